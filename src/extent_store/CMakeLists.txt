spindown_add_module(extent_store DEPENDS spindown_device spindown_metadata spindown_rpc
                    TEST_DEPENDS spindown_runtime_virtual spindown_simulator_hardware)
