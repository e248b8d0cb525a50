spindown_add_module(fuzz DEPENDS spindown_gateway_testing spindown_logger spindown_nbd
                                 spindown_posix_testing spindown_workload)

# run_libfuzzer.sh configures a build with coverage instrumentation.
if(CMAKE_CXX_FLAGS MATCHES "fuzzer-no-link")
  add_executable(fuzzer main.cc)
  target_link_libraries(fuzzer PRIVATE spindown_fuzz)
  target_link_options(fuzzer PRIVATE -fsanitize=fuzzer)
endif()
