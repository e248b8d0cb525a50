#pragma once

#include <deque>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "deployment/api_client.h"
#include "fault_simulation/client_workload.h"
#include "fault_simulation/retrying_client.h"

namespace spindown::fault_simulation {

// Writes, snapshots, reverts and clones volumes of its own. It repeats each step until it succeeds,
// so it knows the exact contents of every volume and snapshot.
class RevertWorkload {
 public:
  static constexpr std::string_view kNamePrefix = "model";

  RevertWorkload(SimulationContext& context, ClientWorkload& workload)
      : context_(context), client_(context, workload.gateways()) {}

  // Never completes, and may be cancelled.
  Task<> RunLoop();
  // First completes the step that was cancelled.
  Task<> VerifyVolumes();

 private:
  struct Image {
    std::string name;
    SectorValues contents;
  };
  struct Volume : Image {
    std::vector<Image> snapshots;  // Oldest first.
  };
  // It can start over after a cancellation.
  using Step = std::function<Task<>()>;

  Step DrawStep();
  std::string MakeName() { return fmt::format("{}{}", kNamePrefix, ++name_count_); }
  // Returns false if the cluster refuses the command, which then has had no effect.
  Task<bool> RunCommand(ApiRequest request);
  // Clones `origin` unless its name is empty.
  Task<> CreateVolume(Image image, SnapshotName origin);
  Task<> WriteRange(Image& volume, ByteRange range, WriteValue value);
  Task<> CreateSnapshot(Volume& volume, std::string name);
  Task<> RevertVolume(Volume& volume, Image snapshot);
  Task<> DeleteSnapshot(Volume& volume, std::string name);
  Task<> VerifyVolume(const Volume& volume);

  SimulationContext& context_;
  RetryingClient client_;
  std::deque<Volume> volumes_;
  Step current_step_;
  uint32_t name_count_ = 0;
  WriteValue last_value_ = uint64_t{3} << 32U;  // Above those of the other workloads.
};

}  // namespace spindown::fault_simulation
