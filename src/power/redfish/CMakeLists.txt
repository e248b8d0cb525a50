spindown_add_module(redfish DEPENDS nlohmann_json::nlohmann_json spindown_http spindown_power
                            TEST_DEPENDS spindown_runtime_virtual)
