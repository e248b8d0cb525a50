#pragma once

#include <array>
#include <string>
#include <string_view>
#include <vector>

namespace spindown {

// A parser of untrusted input, for both the seeded test (fuzz_test.cc) and libFuzzer (main.cc).
struct FuzzTarget {
  std::string_view name;
  // Returns valid inputs to mutate.
  std::vector<std::string> (*make_seeds)();
  // Returns whether the parser accepted `input`. Aborts if one of its guarantees is violated.
  bool (*run_input)(std::string_view input);
};

extern const FuzzTarget kLogFuzzTarget;
extern const FuzzTarget kNbdFuzzTarget;
extern const FuzzTarget kRpcFuzzTarget;
extern const FuzzTarget kTraceFuzzTarget;

inline constexpr std::array kFuzzTargets = {&kLogFuzzTarget, &kNbdFuzzTarget, &kRpcFuzzTarget,
                                            &kTraceFuzzTarget};

}  // namespace spindown
