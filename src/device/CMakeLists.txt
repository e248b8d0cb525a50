spindown_add_module(device DEPENDS spindown_runtime PkgConfig::isal
                    TEST_DEPENDS spindown_runtime_virtual spindown_simulator_hardware)
