spindown_add_module(manager_testing DEPENDS spindown_metadata_memory spindown_node
                                            spindown_runtime_virtual
                                            spindown_simulator_hardware GTest::gmock)
