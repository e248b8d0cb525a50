# Defines the library spindown_<name> from the *.cc files of the current directory, and the test
# executable <name>_test from its *_test.cc files. main.cc belongs to neither. Subdirectories
# without a CMakeLists.txt are part of the module.
#
#   spindown_add_module(<name> [DEPENDS <target>...] [TEST_DEPENDS <target>...]
#                       [TEST_SHARD_COUNT <count>])
function(spindown_add_module name)
  cmake_parse_arguments(PARSE_ARGV 1 argument "" "TEST_SHARD_COUNT" "DEPENDS;TEST_DEPENDS")
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  file(GLOB nested_modules CONFIGURE_DEPENDS */CMakeLists.txt)
  foreach(nested_module IN LISTS nested_modules)
    cmake_path(GET nested_module PARENT_PATH nested_directory)
    file(GLOB_RECURSE nested_sources ${nested_directory}/*.cc)
    list(REMOVE_ITEM sources ${nested_sources})
  endforeach()
  set(test_sources ${sources})
  list(FILTER sources EXCLUDE REGEX "(_test|/main)\\.cc$")
  list(FILTER test_sources INCLUDE REGEX "_test\\.cc$")

  if(sources)
    add_library(spindown_${name} STATIC ${sources})
    target_precompile_headers(spindown_${name} REUSE_FROM library_headers)
    set(scope PUBLIC)
  else()
    add_library(spindown_${name} INTERFACE)
    set(scope INTERFACE)
  endif()
  target_include_directories(spindown_${name} ${scope} ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(spindown_${name} ${scope} ${argument_DEPENDS})

  if(test_sources)
    add_executable(${name}_test ${test_sources})
    target_link_libraries(${name}_test PRIVATE spindown_${name} ${argument_TEST_DEPENDS}
                                               GTest::gmock GTest::gtest_main)
    target_precompile_headers(${name}_test REUSE_FROM test_headers)
    if(argument_TEST_SHARD_COUNT)
      math(EXPR last_index "${argument_TEST_SHARD_COUNT} - 1")
      foreach(index RANGE ${last_index})
        add_test(NAME ${name}_test_${index} COMMAND ${name}_test)
        set_property(TEST ${name}_test_${index} PROPERTY ENVIRONMENT GTEST_SHARD_INDEX=${index}
                     GTEST_TOTAL_SHARDS=${argument_TEST_SHARD_COUNT})
      endforeach()
    else()
      add_test(NAME ${name}_test COMMAND ${name}_test)
    endif()
  endif()
endfunction()
