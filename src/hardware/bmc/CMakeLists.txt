spindown_add_module(bmc DEPENDS spindown_hardware spindown_http spindown_posix
                                nlohmann_json::nlohmann_json
                    TEST_DEPENDS spindown_runtime_virtual)
