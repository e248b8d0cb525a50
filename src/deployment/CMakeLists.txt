find_package(OpenSSL 3 REQUIRED)
spindown_add_module(deployment DEPENDS nlohmann_json::nlohmann_json OpenSSL::Crypto spindown_redfish
                                       spindown_config spindown_connectivity spindown_etcd
                                       spindown_http spindown_posix
                    TEST_DEPENDS spindown_posix_testing)
