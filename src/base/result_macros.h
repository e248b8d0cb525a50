#pragma once

// Error propagation in functions that return a Result and are not coroutines.

#include "base/result.h"

#define SPINDOWN_RETURN_IF_ERROR(...)                            \
  do {                                                           \
    if (auto checked_result = (__VA_ARGS__); !checked_result) {  \
      return std::unexpected(std::move(checked_result.error())); \
    }                                                            \
  } while (false)

#define SPINDOWN_CONCATENATE_EXPANDED(left, right) left##right
#define SPINDOWN_CONCATENATE(left, right) SPINDOWN_CONCATENATE_EXPANDED(left, right)

// NOLINTBEGIN(bugprone-macro-parentheses): `target` can be a declaration.
#define SPINDOWN_ASSIGN_THROUGH(result, target, ...)              \
  auto result = (__VA_ARGS__);                                    \
  if (!result) return std::unexpected(std::move(result.error())); \
  target = std::move(*result)
// NOLINTEND(bugprone-macro-parentheses)

// Example: SPINDOWN_ASSIGN_OR_RETURN(const uint64_t size, ParseSize(text));
#define SPINDOWN_ASSIGN_OR_RETURN(target, ...) \
  SPINDOWN_ASSIGN_THROUGH(SPINDOWN_CONCATENATE(result_, __LINE__), target, __VA_ARGS__)
