find_package(OpenSSL 3 REQUIRED)
find_package(Threads REQUIRED)
pkg_check_modules(liburing REQUIRED IMPORTED_TARGET liburing)

spindown_add_module(posix DEPENDS spindown_runtime OpenSSL::SSL PkgConfig::isal
                                  PkgConfig::liburing Threads::Threads)
