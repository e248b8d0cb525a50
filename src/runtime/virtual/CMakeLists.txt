spindown_add_module(runtime_virtual DEPENDS spindown_contents spindown_runtime
                                    TEST_DEPENDS spindown_rpc)
