spindown_add_module(power DEPENDS absl::strings spindown_runtime)
