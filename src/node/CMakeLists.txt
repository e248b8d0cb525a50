spindown_add_module(node DEPENDS spindown_extent_store spindown_device spindown_logger
                                 spindown_manager spindown_metadata_journal spindown_rpc
                                 spindown_connectivity
                    TEST_DEPENDS spindown_metadata_memory spindown_runtime_virtual
                                 spindown_simulator_hardware spindown_posix_testing)
