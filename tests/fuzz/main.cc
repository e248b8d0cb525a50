// The libFuzzer entry points. The last argument is the corpus directory, named after the target.

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/check.h"
#include "base/files.h"
#include "fuzz_target.h"

namespace spindown {
namespace {

const FuzzTarget* selected_target = nullptr;

}  // namespace

extern "C" int LLVMFuzzerInitialize(const int* argument_count, char*** arguments) {
  spdlog::set_level(spdlog::level::off);
  const std::filesystem::path corpus = (*arguments)[*argument_count - 1];
  const auto target =
      std::ranges::find(kFuzzTargets, corpus.filename().string(), &FuzzTarget::name);
  SPINDOWN_CHECK(target != kFuzzTargets.end());
  selected_target = *target;
  SPINDOWN_CHECK(CreatePrivateDirectory(corpus));
  for (int index = 0; const std::string& seed : selected_target->make_seeds()) {
    SPINDOWN_CHECK(WritePrivateFile(corpus / fmt::format("seed-{}", index++), seed));
  }
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  selected_target->run_input({reinterpret_cast<const char*>(data), size});
  return 0;
}

}  // namespace spindown
