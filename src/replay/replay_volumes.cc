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

Result<> ReplayVolumes::CreateAll() {
  return RunForEachVolume([this](ApiClient& api, size_t index) -> Result<> {
    const WorkloadVolume& volume = volumes_[index];
    const ApiRequest request{.method = "POST",
                             .target = "/v1/volumes",
                             .body = {{"name", volume.name},
                                      {"size_bytes", volume.size},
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
  });
}

Result<> ReplayVolumes::GrantAll(const std::string& client_name) {
  return RunForEachVolume([&](ApiClient& api, size_t index) -> Result<> {
    const std::string target =
        fmt::format("/v1/volumes/{}/clients/{}", EncodeUrlComponent(volumes_[index].name),
                    EncodeUrlComponent(client_name));
    SPINDOWN_RETURN_IF_ERROR(api.Call({.method = "PUT", .target = target}));
    return {};
  });
}

Result<> ReplayVolumes::DeleteAll() {
  return RunForEachVolume([this](ApiClient& api, size_t index) -> Result<> {
    if (std::exchange(nbd_uris_[index], {}).empty()) return {};
    SPINDOWN_RETURN_IF_ERROR(api.Call(
        {.method = "DELETE",
         .target = "/v1/volumes/" + EncodeUrlComponent(volumes_[index].name) + "?force=true"}));
    return {};
  });
}

Result<> ReplayVolumes::RunForEachVolume(
    const std::function<Result<>(ApiClient&, size_t index)>& action) const {
  std::atomic<size_t> next_index;
  const auto run_actions = [&]() -> Result<> {
    SPINDOWN_ASSIGN_OR_RETURN(const auto api, connect_api_());
    for (size_t index = next_index++; index < volumes_.size(); index = next_index++) {
      SPINDOWN_RETURN_IF_ERROR(action(*api, index));
    }
    return {};
  };
  std::vector<std::future<Result<>>> threads(
      std::min(DivideRoundingUp(volumes_.size(), kVolumesPerThread), kMaxThreadCount));
  for (auto& thread : threads) thread = std::async(std::launch::async, run_actions);
  for (auto& thread : threads) SPINDOWN_RETURN_IF_ERROR(thread.get());
  return {};
}

}  // namespace spindown
