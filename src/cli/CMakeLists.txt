find_package(CLI11 REQUIRED)
spindown_add_module(cli DEPENDS
  CLI11::CLI11
  nlohmann_json::nlohmann_json
  spindown_allocator
  spindown_backup
  spindown_bmc_simulator
  spindown_config
  spindown_controller_api
  spindown_deployment
  spindown_fault_simulation
  spindown_load
  spindown_metadata_journal
  spindown_nbd
  spindown_node
  spindown_replay
  spindown_scsi
  spindown_simulator
  spindown_target
)
set_source_files_properties(command.cc PROPERTIES
                            COMPILE_DEFINITIONS SPINDOWN_VERSION="${PROJECT_VERSION}")

add_executable(spindown main.cc)
target_link_libraries(spindown PRIVATE spindown_cli)
set_target_properties(spindown PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
