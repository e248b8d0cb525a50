find_package(OpenSSL REQUIRED)
pkg_check_modules(PROMETHEUS_CORE REQUIRED IMPORTED_TARGET prometheus-cpp-core)

spindown_add_module(controller_api
                    DEPENDS absl::time nlohmann_json::nlohmann_json OpenSSL::Crypto
                            PkgConfig::PROMETHEUS_CORE spindown_controller spindown_deployment
                            spindown_http
                    TEST_DEPENDS spindown_controller_testing)

# Writes each static file as a string literal, which static_files.cc includes.
foreach(path IN ITEMS docs/reference/openapi.yaml web/index.html web/dashboard.css web/dashboard.js
                      web/api.js web/display.js web/energy.js web/latency.js web/overview.js
                      web/volumes.js)
  cmake_path(GET path FILENAME name)
  file(READ ${PROJECT_SOURCE_DIR}/${path} contents)
  file(CONFIGURE OUTPUT embedded/${name}.inc CONTENT "R\"embedded(@contents@)embedded\"\n" @ONLY)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/${path})
endforeach()
target_include_directories(spindown_controller_api PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
