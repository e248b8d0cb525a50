cmake_minimum_required(VERSION 3.25)
project(spindown VERSION 0.4.0 LANGUAGES CXX)

# g++ 12 destroys aggregate and lambda temporaries of a co_await expression twice.
if(NOT CMAKE_CXX_COMPILER_ID STREQUAL "Clang" OR CMAKE_CXX_COMPILER_VERSION VERSION_LESS 19)
  message(FATAL_ERROR "spindown requires clang 19 or later, found "
                      "${CMAKE_CXX_COMPILER_ID} ${CMAKE_CXX_COMPILER_VERSION}")
endif()

set(CMAKE_CXX_STANDARD 23)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
add_compile_options(-Wall -Wextra -Werror -Wno-missing-designated-field-initializers
                    -Wno-missing-field-initializers -Wno-deprecated-declarations)
add_link_options(-fuse-ld=lld)

find_package(absl REQUIRED)
find_package(Boost 1.81 REQUIRED)
find_package(fmt REQUIRED)
find_package(GTest REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(PkgConfig REQUIRED)
find_package(spdlog REQUIRED)

enable_testing()
include(cmake/precompiled_headers.cmake)
include(cmake/module.cmake)

file(GLOB_RECURSE module_files CONFIGURE_DEPENDS
     src/*/CMakeLists.txt tests/*/CMakeLists.txt benchmarks/*/CMakeLists.txt)
foreach(module_file IN LISTS module_files)
  cmake_path(GET module_file PARENT_PATH module_directory)
  add_subdirectory(${module_directory})
endforeach()
add_subdirectory(packaging)
