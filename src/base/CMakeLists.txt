pkg_check_modules(isal REQUIRED IMPORTED_TARGET GLOBAL libisal)
pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET GLOBAL libxxhash)
spindown_add_module(base DEPENDS absl::btree absl::inlined_vector absl::strings Boost::headers
                                 fmt::fmt PkgConfig::isal PkgConfig::xxhash spdlog::spdlog)
