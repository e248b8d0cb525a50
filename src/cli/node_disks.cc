#include "cli/node_disks.h"

#include "base/files.h"
#include "base/result_macros.h"
#include "device/posix/scsi_disks.h"
#include "simulator/hardware/simulated_disks.h"

namespace spindown {

Result<NodeDisks> OpenNodeDisks(EventLoop& loop, Runtime& runtime, Config& config,
                                const std::filesystem::path& data_directory,
                                std::span<const std::string> device_paths,
                                const std::string& log_device_path) {
  if (device_paths.empty() && !log_device_path.empty()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "--log-device requires --device; simulated disks take node.flash_log=true");
  }
  const std::filesystem::path marker_path = data_directory / "uses-devices";
  if (exists(device_paths.empty() ? marker_path : data_directory / "disk00.log")) {
    return MakeError(ErrorCode::kInvalidArgument, "--dir={} belongs to a node that ran {} --device",
                     data_directory.string(), device_paths.empty() ? "with" : "without");
  }
  if (device_paths.empty()) {
    auto disks =
        std::make_unique<SimulatedDisks>(runtime, config, nullptr, BmcAgent::ReadOffSlots());
    std::unique_ptr<BmcAgent> bmc_agent = BmcAgent::Start(loop, *disks);
    return NodeDisks{std::move(disks), std::move(bmc_agent)};
  }
  SPINDOWN_ASSIGN_OR_RETURN(
      std::unique_ptr<DiskArray> disks,
      loop.Run(OpenScsiDisks(loop, runtime, config, device_paths, log_device_path)));
  if (!exists(marker_path)) SPINDOWN_RETURN_IF_ERROR(WritePrivateFile(marker_path, ""));
  return NodeDisks{std::move(disks)};
}

}  // namespace spindown
