spindown_add_module(connectivity DEPENDS spindown_metadata spindown_rpc
                                 TEST_DEPENDS spindown_metadata_memory)
