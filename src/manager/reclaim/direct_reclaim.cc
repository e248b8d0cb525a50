#include "manager/reclaim/direct_reclaim.h"

#include <algorithm>
#include <tuple>

#include "base/byte_ranges.h"
#include "manager/snapshot/preserver.h"

namespace spindown::manager {
namespace {

// A disk writes this in under two seconds.
constexpr uint64_t kMaxDataSize = 256 * kMiB;
constexpr size_t kMaxEntryCount = 2048;
// In relation to disk.extent_size: 4 MiB and 64 KiB by default.
constexpr uint64_t kMinExtentCount = 1;
constexpr uint64_t kMaxEntriesPerExtent = 64;
// The home's node may be unable to reach a log that the manager reaches.
constexpr Duration kRetryDelay = 10s;
constexpr Duration kAvailabilityCheckInterval = 1s;

}  // namespace

DirectBatch::DirectBatch(const VolumeCopies& copies, const Run& run, HomeWriter& writer)
    : copies_(copies),
      volume_(copies.volume),
      run_(run),
      writer_(writer),
      is_permitted_(writer.GetHome().is_readable && !run.is_internal() &&
                    copies.runs.lost_ranges().empty() &&
                    volume_.clock().GetTime() >= writer.GetHome().direct_copy_retry_time) {}

bool DirectBatch::TryAddEntry(const Redirect& entry) {
  if (!is_permitted_ || entry.is_zero || data_size_ >= kMaxDataSize ||
      entries_.size() >= kMaxEntryCount || copies_.write_buffer.Contains(entry.version)) {
    return false;
  }
  // Logs that other volumes share are read only for what no home can supply.
  const auto can_supply = [&](const Home& home) {
    return home.watermark >= entry.version && home.CanSupply(entry.range()) &&
           home.status->IsSpinning();
  };
  if (!volume_.directive().is_bulk_writer && std::ranges::any_of(run_.homes(), can_supply)) {
    return false;
  }
  std::vector<LogSource>& sources = request_.log_sources;
  auto source = std::ranges::find(sources, entry.stream, &LogSource::stream);
  if (source == sources.end()) {
    const DiskStatus* const member = SelectMember(entry.stream);
    if (member == nullptr) return false;
    source =
        sources.insert(source, {std::string(volume_.host().cluster.GetAddress(member->id.node)),
                                member->id, member->boot_id, entry.stream});
  }
  request_.records.push_back({static_cast<uint32_t>(source - sources.begin()), entry.index});
  request_.ranges.push_back(entry.range());
  entries_.push_back(entry);
  data_size_ += entry.length;
  return true;
}

bool DirectBatch::IsWorthSending() const {
  const uint64_t extent_size = volume_.host().config.disk.extent_size;
  return data_size_ >= kMinExtentCount * extent_size &&
         data_size_ * kMaxEntriesPerExtent >= entries_.size() * extent_size;
}

// The homes of a run read different members. If one of them shares a node with a member, it gets
// that one.
const DiskStatus* DirectBatch::SelectMember(StreamId stream) const {
  const auto& members = copies_.streams.GetStream(stream).disks;
  const std::span<const Home> homes = run_.homes();
  const size_t home_index = &writer_.GetHome() - homes.data();
  size_t first_member_index = 0;
  for (size_t index = homes.size(); index-- > 0;) {
    for (size_t member_index = 0; member_index < members.size(); ++member_index) {
      if (members[member_index]->id.node != homes[index].disk.node) continue;
      first_member_index = member_index + index;
    }
  }
  const ReadPlanner planner(copies_, writer_.priority());
  for (const size_t distance : {0, 1}) {
    DiskStatus* const member = members[(first_member_index + home_index + distance) % 2];
    if (planner.RankSource({.disk = member, .stream = stream}) == SourceRank::kSpinningLog) {
      return member;
    }
  }
  return nullptr;
}

// The entries can be superseded meanwhile. Like those of a relayed batch, they are committed and at
// most as new as the pass, and their successors stay in the redirect map.
Task<Result<std::span<const Redirect>>> DirectBatch::Send() {
  const ByteRange span = MakeRange(entries_.front().offset, entries_.back().end());
  Result<> status;
  if (copies_.preserver != nullptr) {
    status = co_await copies_.preserver->PreserveRange(run_, span, writer_.priority());
  }
  // A later request would supersede the batch in flight.
  if (status) status = co_await writer_.AwaitSentBatch();
  if (!status) co_return ForwardError(status);

  request_.home = writer_.reference();
  request_.sequence = ++writer_.GetHome().write_sequence;
  request_.priority = writer_.priority();
  // A log that takes appends serves background reads only ten times a second.
  request_.log_priority =
      volume_.directive().is_bulk_writer ? IoPriority::kUrgentReclaim : writer_.priority();
  request_.store_version = copies_.runs.GetStoreVersion();
  const auto call = volume_.CallNode(*writer_.GetHome().status, writer_.boot_id(),
                                     std::move(request_), writer_.GetTimeout());
  while (!call.is_ready() && !writer_.IsTargetLost()) {
    co_await volume_.clock().WaitFor(call.completed(), kAvailabilityCheckInterval);
  }
  Result<CopyHomeResponse> response = MakeError(ErrorCode::kUnavailable, "the home is unavailable");
  if (call.is_ready()) response = co_await call;
  if (!writer_.GetHome().HasData()) {
    co_return MakeError(ErrorCode::kConflict, "home {} has become a placeholder",
                        writer_.GetHome().id);
  }
  const auto end =
      std::ranges::upper_bound(entries_, response ? response->end_offset : 0, {}, &Redirect::end);
  if (end == entries_.begin()) {
    volume_.RecordProbe("manager.direct_reclaim_failed");
    writer_.GetHome().direct_copy_retry_time = volume_.clock().GetTime() + kRetryDelay;
  } else {
    volume_.RecordProbe("manager.reclaimed_directly");
  }
  co_return std::span<const Redirect>(entries_.begin(), end);
}

}  // namespace spindown::manager
