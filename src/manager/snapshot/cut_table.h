#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "manager/state/state_committer.h"
#include "manager/write/write_path.h"
#include "rpc/snapshot_messages.h"

namespace spindown::manager {

// The cuts of one volume that the leader may still publish as snapshots; see BeginCutRequest.
// A version that has ceased to be a snapshot never becomes one again, because SlotTable reuses the
// slots of its entries without erasing those.
class CutTable {
 public:
  // `apply_versions` is called when AppendVersions has gained a version.
  CutTable(VolumeContext& volume, RunTable& runs, StateCommitter& committer,
           AppendQueue& append_queue, WritePath& write_path, std::function<void()> apply_versions)
      : volume_(volume),
        runs_(runs),
        committer_(committer),
        append_queue_(append_queue),
        write_path_(write_path),
        apply_versions_(std::move(apply_versions)) {}

  bool is_holding_writes() const { return holding_cut_id_ != 0; }
  void AppendVersions(std::vector<Version>& versions) const;
  // The record revision of the cuts, or 0 without any.
  Revision GetRevision() const { return cuts_.empty() ? 0 : record_revision_; }

  Task<Result<EmptyResponse>> BeginCut(BeginCutRequest request);
  Task<Result<EndCutResponse>> EndCut(EndCutRequest request);
  // Drops the cuts that the applied record has published or abandoned.
  void DropResolvedCuts();

 private:
  bool IsLastVersionRetired() const;
  bool CanChooseVersion() const;
  Task<> ReleaseWritesAfter(Duration timeout, uint64_t cut_id);
  // Returns true if that cut was holding the writes.
  bool ReleaseWrites(uint64_t cut_id);

  VolumeContext& volume_;
  RunTable& runs_;
  StateCommitter& committer_;
  AppendQueue& append_queue_;
  WritePath& write_path_;
  std::function<void()> apply_versions_;
  std::map<uint64_t, std::optional<Version>> cuts_;  // By ID.
  Revision record_revision_ = 0;
  uint64_t holding_cut_id_ = 0;
  Version last_cut_version_;
  TaskScope timers_;
};

}  // namespace spindown::manager
