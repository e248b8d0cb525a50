spindown_add_module(rpc DEPENDS spindown_runtime absl::node_hash_map)
