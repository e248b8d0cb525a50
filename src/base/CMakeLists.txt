pkg_check_modules(isal REQUIRED IMPORTED_TARGET GLOBAL libisal)
spindown_add_module(base DEPENDS absl::btree absl::inlined_vector absl::strings Boost::headers
                                 fmt::fmt PkgConfig::isal spdlog::spdlog)
