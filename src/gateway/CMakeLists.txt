spindown_add_module(gateway DEPENDS spindown_connectivity spindown_metadata spindown_rpc
                            TEST_DEPENDS spindown_gateway_testing)
