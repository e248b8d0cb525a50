spindown_add_module(manager
                    DEPENDS spindown_metadata spindown_rpc absl::flat_hash_map
                    TEST_DEPENDS spindown_manager_testing)
