find_package(tomlplusplus REQUIRED)
spindown_add_module(config DEPENDS spindown_base tomlplusplus::tomlplusplus)
