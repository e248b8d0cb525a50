pkg_check_modules(ISAL REQUIRED IMPORTED_TARGET libisal)
spindown_add_module(metadata_journal DEPENDS spindown_metadata PkgConfig::ISAL
                    TEST_DEPENDS spindown_metadata_memory spindown_runtime_virtual)
