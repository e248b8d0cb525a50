#include "manager/recovery/snapshot_proof.h"

#include <algorithm>

namespace spindown::manager {

SnapshotProof::SnapshotProof(const RunTable& runs, const VolumeState& stored_state,
                             bool lacks_stored_indexes)
    : runs_(runs),
      stored_state_(stored_state),
      lacks_stored_indexes_(lacks_stored_indexes),
      oldest_remaining_versions_(runs.size(), Version{UINT64_MAX}) {}

void SnapshotProof::AddRemainingRecord(ByteRange range, Version version) {
  const size_t index = runs_.FindRunIndex(range.offset);
  if (version <= runs_[index].min_watermark()) return;
  oldest_remaining_versions_[index] = std::min(oldest_remaining_versions_[index], version);
  if (version <= stored_state_.decided_version) return;
  // An entry of the table can have outlived the data of its slot. A write to a lost range can have
  // outlived the entry that passes the loss on to a snapshot, and the homes can have zeros there.
  may_need_undecided_store_record_ |=
      runs_[index].is_internal() || !runs_.lost_ranges().FindPresent(range).empty();
}

Version SnapshotProof::GetCompleteVersion(size_t run_index, const KeptHome& kept) const {
  const Version decided_version = stored_state_.decided_version;
  if (kept.home == nullptr || kept.store_version > decided_version ||
      run_index >= stored_state_.runs.size()) {
    return {};
  }
  const std::optional<Version> last_version = stored_state_.runs[run_index].last_version;
  if (!last_version) return {};
  if (!lacks_stored_indexes_) return decided_version;
  const Version watermark = kept.home->watermark;
  // A remaining record would hide the home's data of a missing record that had superseded it.
  return std::min({decided_version, watermark < *last_version ? watermark : decided_version,
                   Version{oldest_remaining_versions_[run_index].value - 1}});
}

std::vector<Version> SnapshotProof::ListUnprovenSnapshots(
    std::span<const KeptHome> kept_homes) const {
  const std::vector<Version>& versions = runs_.snapshot_versions();
  if (may_need_undecided_store_record_) return versions;
  Version exact_version = stored_state_.decided_version;
  for (size_t index = 0; index < runs_.size(); ++index) {
    const Version complete_version = GetCompleteVersion(index, kept_homes[index]);
    if (runs_[index].is_internal() && complete_version < stored_state_.decided_version) {
      return versions;
    }
    exact_version = std::min(exact_version, complete_version);
  }
  return {std::ranges::upper_bound(versions, exact_version), versions.end()};
}

}  // namespace spindown::manager
