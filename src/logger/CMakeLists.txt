spindown_add_module(logger DEPENDS spindown_hardware spindown_rpc
                    TEST_DEPENDS spindown_runtime_virtual)
