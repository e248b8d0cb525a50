spindown_add_module(fault_simulation DEPENDS spindown_simulator_cluster spindown_workload
                                             absl::flat_hash_map)
