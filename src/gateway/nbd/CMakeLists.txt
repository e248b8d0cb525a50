spindown_add_module(nbd DEPENDS spindown_gateway spindown_posix
                        TEST_DEPENDS spindown_gateway_testing)
