spindown_add_module(logger DEPENDS spindown_device spindown_rpc absl::flat_hash_map
                    TEST_DEPENDS spindown_runtime_virtual spindown_simulator_hardware)
