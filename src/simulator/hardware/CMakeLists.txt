spindown_add_module(simulator_hardware DEPENDS spindown_device spindown_power
                                       TEST_DEPENDS spindown_runtime_virtual)
