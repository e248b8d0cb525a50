spindown_add_module(base DEPENDS absl::btree absl::inlined_vector absl::strings Boost::headers
                                 fmt::fmt spdlog::spdlog)
