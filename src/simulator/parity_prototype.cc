#include "simulator/parity_prototype.h"

#include <algorithm>
#include <cstdlib>

#include "base/byte_ranges.h"
#include "simulator/load_driver.h"
#include "simulator/volume_footprint.h"

namespace spindown {
namespace {

constexpr size_t kPeerCount = 7;
constexpr uint64_t kBlockSize = 64 * kKiB;
constexpr Duration kFailoverTime = 2s;
// The cache, the logs or a spinning partner answer within this time.
constexpr Duration kOverdueTime = 100ms;
constexpr Duration kParityAccessTime = 8ms;

}  // namespace

void ParityPrototype::RecordFault(VolumeId volume) {
  const auto get_index = [&](VolumeId id) -> uint32_t {
    return std::ranges::find(driver_.volume_ids(), id) - driver_.volume_ids().begin();
  };
  stalls_[get_index(volume)];
  if (!volumes_.empty()) return;
  fault_time_ = clock_.GetTime();
  for (const VolumeRecord& record : ReadRecords<VolumeRecord>(cluster_.metadata())) {
    volumes_[get_index(record.id)] = record;
    if (record.volume_class == VolumeClass::kArchive) continue;
    for (const RunPlacement& run : record.runs) {
      const ByteRange range = IntersectRanges(run.range, {0, record.size});
      if (range.length >= kGiB) peer_runs_.push_back({get_index(record.id), range, run.disks[0].node});
    }
  }
  tasks_.Spawn(PrintStalls());
}

Task<bool> ParityPrototype::Read(uint32_t volume_index, ByteRange range) {
  const TimePoint start_time = clock_.GetTime();
  const Promise<bool> promise;
  const Future<bool> outcome = promise.GetFuture();
  tasks_.Spawn(ReadFromCluster(volume_index, range, promise));
  if (std::getenv("SPINDOWN_PARITY_READS") != nullptr) {
    tasks_.Spawn(Reconstruct(volume_index, range, promise));
  }
  const bool has_succeeded = co_await outcome;
  const Duration latency = clock_.GetTime() - start_time;
  Stalls& stalls = stalls_[volume_index];
  ++stalls.read_count;
  if (latency > 1s) ++stalls.over_1s_count;
  if (latency > 30s) ++stalls.over_30s_count;
  stalls.max_latency = std::max(stalls.max_latency, latency);
  co_return has_succeeded;
}

Task<> ParityPrototype::ReadFromCluster(uint32_t volume_index, ByteRange range,
                                        Promise<bool> outcome) {
  const ReadOutcome result = co_await driver_.ReadRange(volume_index, range);
  SPINDOWN_CHECK(result != ReadOutcome::kStale);
  if (!outcome.GetFuture().is_ready()) outcome.SetValue(result == ReadOutcome::kCorrect);
}

Task<> ParityPrototype::ReadPeer(uint32_t volume_index, ByteRange range) {
  const ReadOutcome result = co_await driver_.ReadRange(volume_index, range);
  SPINDOWN_CHECK(result == ReadOutcome::kCorrect);
}

std::vector<ParityPrototype::PeerRun> ParityPrototype::SelectPeers(uint32_t volume_index,
                                                                   const RunPlacement& run) const {
  Random random(run.range.offset + volume_index);
  std::vector<PeerRun> peers;
  while (peers.size() < kPeerCount) {
    const PeerRun& peer = peer_runs_[random.DrawBelow(peer_runs_.size())];
    if (!IsAffected(peer.volume_index) && std::ranges::count(peers, peer.node, &PeerRun::node) == 0) {
      peers.push_back(peer);
    }
  }
  return peers;
}

bool ParityPrototype::IsUnchanged(uint32_t volume_index, ByteRange range) const {
  return std::ranges::all_of(IdentifySectors(range.offset, checker_.BeginRead(volume_index, range)),
                             [](const ValueRun& run) { return run.value == kZeroValue; });
}

Task<> ParityPrototype::Reconstruct(uint32_t volume_index, ByteRange range, Promise<bool> outcome) {
  const auto& runs = volumes_.at(volume_index).runs;
  const RunPlacement& run = *std::ranges::find_if(
      runs, [&](const RunPlacement& other) { return other.range.Contains({range.offset, 1}); });
  if (cluster_.GetServer(run.disks[0].node).is_running()) co_return;
  co_await clock_.SleepUntil(std::max(clock_.GetTime(), fault_time_ + kFailoverTime) + kOverdueTime);
  if (outcome.GetFuture().is_ready()) co_return;

  const ByteRange blocks = AlignOutward(range, kBlockSize);
  bool is_cached = true;
  for (uint64_t offset = blocks.offset; offset < blocks.end(); offset += kBlockSize) {
    is_cached &= cached_blocks_.contains({volume_index, offset});
  }
  if (is_cached) co_return outcome.SetValue(true);

  const auto map_range = [&](const PeerRun& peer, ByteRange own) {
    const uint64_t period = AlignDown(peer.range.length, kMiB) - (4 * kMiB);
    return ByteRange{peer.range.offset + ((own.offset - run.range.offset) % period), own.length};
  };
  const std::vector<PeerRun> peers = SelectPeers(volume_index, run);
  const auto can_reconstruct = [&](ByteRange own) {
    return std::ranges::all_of(peers, [&](const PeerRun& peer) {
      return IsUnchanged(peer.volume_index, map_range(peer, own));
    });
  };
  if (!can_reconstruct(range)) {
    ++changed_count_;
    co_return;
  }
  const bool fills_cache = can_reconstruct(blocks);
  const Duration spin_up_time = ResolveDiskProfile(cluster_.config().disk).spin_up_time;
  const TimePoint ready_time =
      parity_ready_times_.try_emplace(run.disks[1], clock_.GetTime() + spin_up_time).first->second;
  TaskScope reads;
  for (const PeerRun& peer : peers) {
    reads.Spawn(ReadPeer(peer.volume_index, map_range(peer, fills_cache ? blocks : range)));
  }
  co_await clock_.SleepUntil(std::max(clock_.GetTime(), ready_time) + kParityAccessTime);
  co_await reads.Join();
  ++reconstructed_count_;
  for (uint64_t offset = blocks.offset; fills_cache && offset < blocks.end(); offset += kBlockSize) {
    cached_blocks_.emplace(volume_index, offset);
  }
  if (!outcome.GetFuture().is_ready()) outcome.SetValue(true);
}

Task<> ParityPrototype::PrintStalls() {
  while (true) {
    co_await clock_.SleepFor(1min);
    Stalls total;
    uint32_t over_1s_volume_count = 0;
    uint32_t over_30s_volume_count = 0;
    for (const auto& [volume_index, stalls] : stalls_) {
      total.read_count += stalls.read_count;
      total.over_1s_count += stalls.over_1s_count;
      total.over_30s_count += stalls.over_30s_count;
      total.max_latency = std::max(total.max_latency, stalls.max_latency);
      if (stalls.over_1s_count > 0) ++over_1s_volume_count;
      if (stalls.over_30s_count > 0) ++over_30s_volume_count;
    }
    fmt::print(stderr,
               "stalls: volumes={} over_1s={} over_30s={} reads={} over_1s={} over_30s={} "
               "max={:.1f}s reconstructed={} changed={}\n",
               stalls_.size(), over_1s_volume_count, over_30s_volume_count, total.read_count,
               total.over_1s_count, total.over_30s_count, ToSeconds(total.max_latency),
               reconstructed_count_, changed_count_);
  }
}

}  // namespace spindown
