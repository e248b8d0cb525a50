#include "manager/snapshot/cut_table.h"

#include <algorithm>
#include <utility>

namespace spindown::manager {
namespace {

constexpr size_t kMaxCutCount = 16;
constexpr Duration kPollInterval = 1ms;

std::unexpected<Error> MakeAbandonedError(const VolumeContext& volume) {
  return MakeError(ErrorCode::kUnavailable, "the cut of volume {} was abandoned",
                   volume.record().name);
}

}  // namespace

void CutTable::AppendVersions(std::vector<Version>& versions) const {
  for (const auto& [id, version] : cuts_) {
    if (version) versions.push_back(*version);
  }
}

void CutTable::DropResolvedCuts() {
  if (record_revision_ != volume_.record_revision()) cuts_.clear();
  record_revision_ = volume_.record_revision();
}

bool CutTable::IsLastVersionRetired() const {
  return write_path_.GetLastVersion() == last_cut_version_ && !runs_.HasSnapshot(last_cut_version_);
}

// A version without a record commits at once, so all earlier ones must have committed.
bool CutTable::CanChooseVersion() const {
  return !write_path_.HasPartlySentWrite() &&
         (!IsLastVersionRetired() || runs_.committed_version() == last_cut_version_);
}

Task<Result<EmptyResponse>> CutTable::BeginCut(BeginCutRequest request) {
  // A duplicate must not begin a second hold, which could follow the end of another volume's.
  if (request.record_revision != record_revision_ || cuts_.size() >= kMaxCutCount ||
      !cuts_.try_emplace(request.cut_id).second) {
    co_return MakeAbandonedError(volume_);
  }
  holding_cut_id_ = request.cut_id;
  timers_.Spawn(ReleaseWritesAfter(request.hold_timeout, request.cut_id));
  while (holding_cut_id_ == request.cut_id && !CanChooseVersion()) {
    co_await volume_.clock().SleepFor(kPollInterval);
  }
  if (holding_cut_id_ != request.cut_id || !cuts_.contains(request.cut_id)) {
    co_return MakeError(ErrorCode::kOutOfOrder, "an unfinished write has outlasted hold_timeout");
  }
  if (IsLastVersionRetired()) {
    volume_.RecordProbe("snapshot.retired_version_skipped");
    runs_.set_committed_version(write_path_.AllocateVersion());
  }
  last_cut_version_ = write_path_.GetLastVersion();
  cuts_[request.cut_id] = last_cut_version_;
  apply_versions_();
  co_return EmptyResponse{};
}

Task<Result<EndCutResponse>> CutTable::EndCut(EndCutRequest request) {
  const bool was_held = ReleaseWrites(request.cut_id);
  const auto cut = cuts_.find(request.cut_id);
  const std::optional<Version> version = cut == cuts_.end() ? std::nullopt : cut->second;
  if (!version) co_return MakeAbandonedError(volume_);
  while (runs_.committed_version() < *version) co_await append_queue_.committed().Wait();
  // The proof of a snapshot after a loss of records needs a decided version that includes it.
  co_await committer_.Commit();
  co_return EndCutResponse{*version, was_held};
}

Task<> CutTable::ReleaseWritesAfter(Duration timeout, uint64_t cut_id) {
  co_await volume_.clock().SleepFor(timeout);
  if (ReleaseWrites(cut_id)) volume_.RecordProbe("snapshot.hold_expired");
}

bool CutTable::ReleaseWrites(uint64_t cut_id) {
  if (holding_cut_id_ != cut_id) return false;
  holding_cut_id_ = 0;
  write_path_.SendWaitingWrites();
  return true;
}

}  // namespace spindown::manager
