pkg_check_modules(isal REQUIRED IMPORTED_TARGET GLOBAL libisal)
spindown_add_module(device DEPENDS spindown_runtime PkgConfig::isal
                    TEST_DEPENDS spindown_runtime_virtual)
