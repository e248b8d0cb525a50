#pragma once

#include <filesystem>
#include <memory>
#include <span>
#include <string>

#include "base/config/config.h"
#include "device/disk.h"
#include "runtime/posix/event_loop.h"
#include "simulator/hardware/bmc/bmc_agent.h"

namespace spindown {

struct NodeDisks {
  std::unique_ptr<DiskArray> array;
  std::unique_ptr<BmcAgent> bmc_agent;  // Meters simulated disks and injects their faults.
};

// Opens the SCSI disks at `device_paths` and the log device, or simulated ones in `data_directory`
// if there are none. Refuses a directory that a node has used with the other kind, because its data
// would seem lost.
Result<NodeDisks> OpenNodeDisks(EventLoop& loop, Runtime& runtime, Config& config,
                                const std::filesystem::path& data_directory,
                                std::span<const std::string> device_paths,
                                const std::string& log_device_path);

}  // namespace spindown
