spindown_add_module(metadata_journal DEPENDS spindown_metadata PkgConfig::isal
                    TEST_DEPENDS spindown_metadata_memory spindown_runtime_virtual)
