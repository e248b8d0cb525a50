spindown_add_module(block_load DEPENDS spindown_load)

# Only `make benchmark` and `make lint` install Ceph's client library.
find_library(RBD_LIBRARY rbd)
if(RBD_LIBRARY)
  add_executable(block_load main.cc rbd/rbd_target.cc)
  target_link_libraries(block_load PRIVATE spindown_block_load nlohmann_json::nlohmann_json
                                           ${RBD_LIBRARY} rados)
endif()
target_include_directories(spindown_block_load PUBLIC ${PROJECT_SOURCE_DIR}/benchmarks)
