spindown_add_module(fault_simulation DEPENDS spindown_simulator_cluster spindown_workload
                                             spindown_controller_api absl::flat_hash_map)
