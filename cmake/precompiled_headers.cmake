# Parsing library headers dominates the compilation of most files. Every module therefore reuses the
# precompiled header of the target library_headers, and every test that of test_headers.

# ccache does not cache compilations that use a precompiled header.
if(CMAKE_CXX_COMPILER_LAUNCHER)
  set(CMAKE_DISABLE_PRECOMPILE_HEADERS ON)
endif()

file(CONFIGURE OUTPUT empty.cc CONTENT "")
foreach(target IN ITEMS library_headers test_headers)
  add_library(${target} OBJECT ${PROJECT_BINARY_DIR}/empty.cc)
  target_link_libraries(${target} PRIVATE spdlog::spdlog)
  target_precompile_headers(${target} PRIVATE
    <algorithm> <chrono> <coroutine> <deque> <expected> <filesystem> <functional> <map> <memory>
    <optional> <random> <ranges> <set> <span> <string> <vector>
    <absl/container/btree_map.h> <absl/container/inlined_vector.h> <boost/intrusive/list.hpp>
    <boost/pfr/core.hpp> <fmt/format.h> <nlohmann/json.hpp> <spdlog/spdlog.h>)
endforeach()
target_link_libraries(test_headers PRIVATE GTest::gmock)
target_precompile_headers(test_headers PRIVATE <gmock/gmock.h> <gtest/gtest.h>)
