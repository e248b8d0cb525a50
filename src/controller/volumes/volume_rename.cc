// The part of the VolumeService that renames a volume; see "Reused names" in docs/reference/nbd.md.

#include <algorithm>
#include <utility>

#include "base/text.h"
#include "controller/volumes/volume_service.h"
#include "controller/volumes/volume_wait.h"

namespace spindown {

Task<Result<>> VolumeService::StoreRename(VolumeId id, std::string name,
                                          Transaction::Comparison condition) {
  if (Result<> valid = CheckName("volume", name); !valid) co_return valid;
  // Excludes an uncommitted creation of either name, and every deletion.
  const VolumeLocks::Guard guard = co_await cluster_.locks().LockAll();
  const Result<VolumeEntry*> volume = FindVolumeById(cluster_, id);
  if (!volume) co_return ForwardError(volume);
  if (cluster_.FindVolumeByName(name) != nullptr) {
    co_return MakeError(ErrorCode::kAlreadyExists, "volume {} already exists", name);
  }
  VolumeRecord record = (*volume)->record();
  const std::string old_name = std::exchange(record.name, name);
  DeletedVolumesRecord deleted_volumes = deleted_volumes_;
  FencedNames& fenced_names = deleted_volumes.fenced_names;
  // Even a name that never had a client needs a token: without etcd, a gateway can still resolve
  // the old name to this volume, and only the manager's check of the token refuses that client.
  record.fence_token =
      DrawFenceToken(environment_.random(), std::max(record.fence_token, fenced_names.max_token));
  fenced_names.InsertName(old_name, record.fence_token);
  const Result<Revision> revision =
      co_await store_.Write({.comparisons = {std::move(condition)},
                             .puts = {MakePut(id, record), MakePut("", deleted_volumes),
                                      MakePut(name, VolumeNameRecord{name, id})},
                             .deletes = {MakeKey<VolumeNameRecord>(old_name)}});
  if (!revision) co_return ForwardError(revision);
  deleted_volumes_ = std::move(deleted_volumes);
  creator_.set_fenced_names(deleted_volumes_.fenced_names);
  events_.RecordEvent("volume_renamed", name, fmt::format("its name was {}", old_name));
  cluster_.ApplyVolumeRecord({std::move(record), *revision});
  co_return {};
}

}  // namespace spindown
