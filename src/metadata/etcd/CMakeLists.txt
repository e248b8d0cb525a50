spindown_add_module(etcd DEPENDS spindown_http spindown_metadata nlohmann_json::nlohmann_json
                    TEST_DEPENDS spindown_metadata_memory spindown_posix_testing)
