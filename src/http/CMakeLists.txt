# Linked statically, so that the package does not depend on a Boost version.
set(Boost_USE_STATIC_LIBS ON)
find_package(Boost 1.81 REQUIRED COMPONENTS url)

spindown_add_module(http DEPENDS spindown_posix Boost::url TEST_DEPENDS spindown_posix_testing)
