spindown_add_module(gateway_testing DEPENDS spindown_metadata_memory spindown_posix spindown_rpc
                                            spindown_runtime_virtual)
