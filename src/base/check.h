#pragma once

#include <source_location>

namespace spindown {

// Prints the failed condition with its source location and aborts the process.
[[noreturn]] void FailCheck(const char* condition,
                            std::source_location location = std::source_location::current());

}  // namespace spindown

// Asserts an internal invariant, in every build type. Never use it to validate external input.
#define SPINDOWN_CHECK(...) ((__VA_ARGS__) ? void() : ::spindown::FailCheck(#__VA_ARGS__))
