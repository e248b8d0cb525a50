spindown_add_module(controller DEPENDS absl::cleanup spindown_config spindown_policy
                               TEST_DEPENDS spindown_controller_testing)
