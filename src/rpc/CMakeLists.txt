spindown_add_module(rpc DEPENDS spindown_runtime absl::flat_hash_map)
