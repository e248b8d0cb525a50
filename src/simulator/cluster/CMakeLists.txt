spindown_add_module(simulator_cluster DEPENDS spindown_controller spindown_gateway
                                              spindown_metadata_memory spindown_node
                                              spindown_simulator_hardware
                    TEST_SHARD_COUNT 8)
