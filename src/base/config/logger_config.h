#pragma once

#include "base/config/setting_visitor.h"

namespace spindown {

struct LoggerConfig {
  uint64_t max_group_commit_size = 2 * kMiB;
  uint64_t max_queued_size = 256 * kMiB;
  double release_fill_fraction = 0.7;

  void VisitSettings(SettingVisitor& visitor) {
    visitor.VisitSize("logger.max_group_commit_size", max_group_commit_size, {64 * kKiB, 4 * kMiB},
                      "Largest write of a group commit to a rotating disk.");
    visitor.VisitSize("logger.max_queued_size", max_queued_size, {4 * kMiB, 64 * kGiB},
                      "Appends that may wait for one disk before further ones are refused.");
    visitor.VisitNumber("logger.release_fill_fraction", release_fill_fraction, {0.2, 0.99},
                        "Fill of a log at which it asks managers to release its oldest records.");
  }
};

}  // namespace spindown
