spindown_add_module(contents DEPENDS absl::flat_hash_map spindown_base)
