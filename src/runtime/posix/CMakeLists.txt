find_package(OpenSSL 3 REQUIRED)
find_package(Threads REQUIRED)
pkg_check_modules(liburing REQUIRED IMPORTED_TARGET liburing)

spindown_add_module(posix DEPENDS spindown_runtime absl::flat_hash_map OpenSSL::SSL PkgConfig::isal
                                  PkgConfig::liburing Threads::Threads
                    TEST_DEPENDS spindown_posix_testing spindown_rpc)
