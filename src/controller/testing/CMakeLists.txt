spindown_add_module(controller_testing DEPENDS GTest::gmock spindown_controller
                                               spindown_metadata_memory spindown_runtime_virtual
                                               spindown_simulator_hardware)
