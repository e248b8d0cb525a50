#pragma once

#include "base/config/setting_visitor.h"

namespace spindown {

struct DiskConfig {
  std::string profile = "sas-10k";
  uint64_t capacity = 0;
  uint64_t log_capacity = 0;
  uint64_t extent_size = 4 * kMiB;

  void VisitSettings(SettingVisitor& visitor) {
    visitor.VisitText("disk.profile", profile,
                      {"sas-10k", "sas-15k", "nearline-7200", "passthrough"},
                      "Mechanics and power draw of the simulated disks.");
    visitor.VisitSize("disk.capacity", capacity, {0, 1024 * kTiB},
                      "Size of a disk, including its log. 0 selects the capacity of the profile.");
    visitor.VisitSize("disk.log_capacity", log_capacity, {0, 1024 * kTiB},
                      "Size of the log of a disk. 0 selects 5% of disk.capacity.");
    visitor.VisitSize("disk.extent_size", extent_size, {4 * kKiB, kGiB},
                      "Unit of space allocation.");
  }
};

}  // namespace spindown
