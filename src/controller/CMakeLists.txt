spindown_add_module(controller DEPENDS absl::cleanup spindown_config spindown_connectivity spindown_policy
                                       spindown_metadata_journal spindown_posix
                               TEST_DEPENDS spindown_controller_testing)
