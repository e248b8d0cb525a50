spindown_add_module(gateway DEPENDS absl::cleanup spindown_connectivity spindown_metadata spindown_rpc
                            TEST_DEPENDS spindown_gateway_testing)
