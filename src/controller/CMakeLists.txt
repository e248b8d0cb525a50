spindown_add_module(controller DEPENDS absl::cleanup spindown_config spindown_policy)
