#include "replay/replay_volumes.h"

#include <algorithm>
#include <atomic>
#include <future>

#include "base/result_macros.h"
#include "base/text.h"

namespace spindown {
namespace {

// Placement depends on the order of creation. One thread keeps the order of the simulator.
constexpr size_t kVolumesPerThread = 100;
constexpr size_t kMaxThreadCount = 32;

}  // namespace

Result<> ReplayVolumes::CreateAll(std::optional<uint64_t> aging_seed) {
  for (const SetupStep& step : PlanVolumeSetup(volumes_, aging_seed)) {
    const auto apply_operation = [&](ApiClient& api, size_t index) {
      return ApplyOperation(api, step.operation, step.targets[index]);
    };
    SPINDOWN_RETURN_IF_ERROR(RunForEachIndex(step.targets.size(), apply_operation));
  }
  return {};
}

Result<> ReplayVolumes::GrantAll(const std::string& client_name) {
  return RunForEachIndex(volumes_.size(), [&](ApiClient& api, size_t index) -> Result<> {
    const std::string target = GetVolumePath(index) + "/clients/" + EncodeUrlComponent(client_name);
    SPINDOWN_RETURN_IF_ERROR(api.Call({.method = "PUT", .target = target}));
    return {};
  });
}

Result<> ReplayVolumes::DeleteAll() {
  return RunForEachIndex(volumes_.size(), std::bind_front(&ReplayVolumes::DeleteVolume, this));
}

Result<> ReplayVolumes::ApplyOperation(ApiClient& api, SetupOperation operation,
                                       SetupTarget target) {
  const auto [index, size] = target;
  if (operation == SetupOperation::kCreate) return CreateVolume(api, index, size);
  if (operation == SetupOperation::kDelete) return DeleteVolume(api, index);
  const ApiRequest request{
      .method = "PATCH", .target = GetVolumePath(index), .body = {{"size_bytes", size}}};
  SPINDOWN_RETURN_IF_ERROR(api.Call(request));
  return {};
}

Result<> ReplayVolumes::CreateVolume(ApiClient& api, size_t index, uint64_t size) {
  const WorkloadVolume& volume = volumes_[index];
  const ApiRequest request{.method = "POST",
                           .target = "/v1/volumes",
                           .body = {{"name", volume.name},
                                    {"size_bytes", size},
                                    {"class", FormatEnum(volume.volume_class)},
                                    {"preallocate", true},
                                    {"wait_until_awake", false}},
                           .is_idempotent = false};
  SPINDOWN_ASSIGN_OR_RETURN(ApiJson created, api.Call(request));
  if (!created["nbd_uri"].is_string()) {
    return MakeError(ErrorCode::kUnavailable, "no gateway serves volume \"{}\"", volume.name);
  }
  nbd_uris_[index] = created["nbd_uri"];
  return {};
}

Result<> ReplayVolumes::DeleteVolume(ApiClient& api, size_t index) {
  if (std::exchange(nbd_uris_[index], {}).empty()) return {};
  SPINDOWN_RETURN_IF_ERROR(
      api.Call({.method = "DELETE", .target = GetVolumePath(index) + "?force=true"}));
  return {};
}

std::string ReplayVolumes::GetVolumePath(size_t index) const {
  return "/v1/volumes/" + EncodeUrlComponent(volumes_[index].name);
}

Result<> ReplayVolumes::RunForEachIndex(
    size_t count, const std::function<Result<>(ApiClient&, size_t index)>& action) const {
  std::atomic<size_t> next_index;
  const auto run_actions = [&]() -> Result<> {
    SPINDOWN_ASSIGN_OR_RETURN(const auto api, connect_api_());
    for (size_t index = next_index++; index < count; index = next_index++) {
      SPINDOWN_RETURN_IF_ERROR(action(*api, index));
    }
    return {};
  };
  std::vector<std::future<Result<>>> threads(
      std::min(DivideRoundingUp(count, kVolumesPerThread), kMaxThreadCount));
  for (auto& thread : threads) thread = std::async(std::launch::async, run_actions);
  for (auto& thread : threads) SPINDOWN_RETURN_IF_ERROR(thread.get());
  return {};
}

}  // namespace spindown
