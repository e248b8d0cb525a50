pkg_check_modules(libarchive REQUIRED IMPORTED_TARGET GLOBAL libarchive)
spindown_add_module(workload DEPENDS spindown_base absl::flat_hash_map PkgConfig::libarchive
                             TEST_DEPENDS spindown_posix_testing)
