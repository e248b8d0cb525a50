#pragma once

#include <functional>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "deployment/api_client.h"
#include "workload/volume_setup.h"

namespace spindown {

// Called from several threads at once.
using ApiClientFactory = std::function<Result<std::unique_ptr<ApiClient>>()>;

// The volumes of one replay in a cluster. `volumes` must outlive this object.
class ReplayVolumes {
 public:
  ReplayVolumes(ApiClientFactory connect_api, std::span<const WorkloadVolume> volumes)
      : connect_api_(std::move(connect_api)), volumes_(volumes), nbd_uris_(volumes.size()) {}

  // Creates the volumes preallocated, by the steps of PlanVolumeSetup. Fails if a name is in use.
  Result<> CreateAll(std::optional<uint64_t> aging_seed);
  Result<> GrantAll(const std::string& client_name);
  // Deletes only the volumes that CreateAll created, also if it failed.
  Result<> DeleteAll();

  std::span<const std::string> nbd_uris() const { return nbd_uris_; }

 private:
  Result<> ApplyOperation(ApiClient& api, SetupOperation operation, SetupTarget target);
  Result<> CreateVolume(ApiClient& api, size_t index, uint64_t size);
  Result<> DeleteVolume(ApiClient& api, size_t index);
  std::string GetVolumePath(size_t index) const;
  // Calls `action` for each index below `count`, on several threads if there are many.
  Result<> RunForEachIndex(size_t count,
                           const std::function<Result<>(ApiClient&, size_t index)>& action) const;

  ApiClientFactory connect_api_;
  std::span<const WorkloadVolume> volumes_;
  std::vector<std::string> nbd_uris_;  // Empty for a volume that was not created.
};

}  // namespace spindown
