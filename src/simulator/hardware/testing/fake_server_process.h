#pragma once

#include "simulator/hardware/server_power_model.h"

namespace spindown {

// A ServerProcess for tests.
struct FakeServerProcess final : ServerProcess {
  uint32_t Start() override { return ++start_count; }
  void RequestShutdown() override { ++shutdown_request_count; }
  void CutPower() override { ++power_cut_count; }
  std::vector<DiskMeterReading> ReadDiskMeters() override { return readings; }

  uint32_t start_count = 0;
  uint32_t shutdown_request_count = 0;
  uint32_t power_cut_count = 0;
  std::vector<DiskMeterReading> readings;
};

}  // namespace spindown
