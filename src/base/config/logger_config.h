#pragma once

#include "base/config/setting_visitor.h"

namespace spindown {

struct LoggerConfig {
  uint64_t max_group_commit_size = 2 * kMiB;

  void VisitSettings(SettingVisitor& visitor) {
    visitor.VisitSize("logger.max_group_commit_size", max_group_commit_size, {64 * kKiB, 64 * kMiB},
                      "Largest disk write of a group commit.");
  }
};

}  // namespace spindown
