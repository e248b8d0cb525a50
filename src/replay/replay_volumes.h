#pragma once

#include <functional>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "deployment/api_client.h"
#include "workload/workload.h"

namespace spindown {

// Called from several threads at once.
using ApiClientFactory = std::function<Result<std::unique_ptr<ApiClient>>()>;

// The volumes of one replay in a cluster. `volumes` must outlive this object.
class ReplayVolumes {
 public:
  ReplayVolumes(ApiClientFactory connect_api, std::span<const WorkloadVolume> volumes)
      : connect_api_(std::move(connect_api)), volumes_(volumes), nbd_uris_(volumes.size()) {}

  // Creates the volumes preallocated. Fails if a name is in use.
  Result<> CreateAll();
  Result<> GrantAll(const std::string& client_name);
  // Deletes only the volumes that CreateAll created, also if it failed.
  Result<> DeleteAll();

  std::span<const std::string> nbd_uris() const { return nbd_uris_; }

 private:
  Result<> RunForEachVolume(const std::function<Result<>(ApiClient&, size_t index)>& action) const;

  ApiClientFactory connect_api_;
  std::span<const WorkloadVolume> volumes_;
  std::vector<std::string> nbd_uris_;  // Empty for a volume that was not created.
};

}  // namespace spindown
