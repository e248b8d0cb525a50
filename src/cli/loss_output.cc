#include "cli/loss_output.h"

#include "base/text.h"

namespace spindown {

void PrintLosses(const ApiJson& response) {
  for (const ApiJson& volume : response.at("volumes")) {
    const std::string name = volume.at("name");
    const uint32_t working_count = volume.at("working_copies");
    if (volume.at("remaining_copies") == 0) {
      fmt::print("Volume {} has lost data: no copy remains.\n", name);
    } else if (working_count == 0) {
      fmt::print(
          "Volume {} has lost a copy; the others are unverified or on failed nodes or disks.\n",
          name);
    } else {
      fmt::print("Volume {} has lost a copy; working copies left: {}.\n", name, working_count);
    }
    if (const uint64_t size = volume.at("single_copy_bytes"); size > 0) {
      fmt::print("{} of volume {} keep a single copy until space is free.\n", FormatSize(size),
                 name);
    }
  }
}

}  // namespace spindown
