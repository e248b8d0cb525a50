#include "manager/read/read_barrier.h"

#include <algorithm>

#include "manager/state/commit_postponement.h"

namespace spindown::manager {
namespace {

constexpr int kMaxConcurrentRoundCount = 4;
// A request waits for the end of a round that is younger than this, which batches requests.
constexpr Duration kMinOverlapAge = 2ms;
// After a longer round, the next one tries another pair.
constexpr Duration kSlowRoundDuration = 6ms;
// A read that meets a stalled logger still has time for a round on the next pair.
constexpr Duration kMinRoundTimeout = 12ms;
// The metadata store is not asked while the timeout is shorter, and another pair may answer.
constexpr Duration kMinFallbackTimeout = 100ms;
// A large cluster always has some slow machines, and each such round costs etcd two requests.
constexpr Duration kMinFallbackTimeoutInLargeCluster = 400ms;
constexpr Duration kMaxRoundTimeout = 2s;

bool AreMembersRunning(const Stream& stream) {
  return std::ranges::all_of(stream.disks, &DiskStatus::IsNodeRunning);
}

}  // namespace

ReadBarrier::ReadBarrier(VolumeContext& volume, StateCommitter& committer,
                         const AppendQueue& append_queue)
    : volume_(volume),
      committer_(committer),
      append_queue_(append_queue),
      timeout_(kMinRoundTimeout) {
  for (int count = 0; count < kMaxConcurrentRoundCount; ++count) tasks_.Spawn(RunRounds());
}

ReadBarrier::Ticket ReadBarrier::TakeTicket() {
  if (HasPassed(started_round_) || volume_.clock().GetTime() - last_start_time_ >= kMinOverlapAge) {
    round_requested_.NotifyOne();
  }
  return requested_round_ = started_round_ + 1;
}

Task<> ReadBarrier::Pass() {
  const Ticket ticket = TakeTicket();
  while (!HasPassed(ticket)) co_await round_passed_.Wait();
}

Task<> ReadBarrier::RunRounds() {
  TimePoint wait_start_time;
  for (uint64_t round = 0;;) {
    while (HasPassed(round) && requested_round_ <= started_round_) co_await round_requested_.Wait();
    if (HasPassed(round)) wait_start_time = volume_.clock().GetTime();
    round = ++started_round_;
    last_start_time_ = volume_.clock().GetTime();
    if (const Stream* const stream = SelectStream()) {
      const PairRound pair_round{round, stream_index_, last_start_time_, timeout_};
      const Future<Result<>> confirmed = ConfirmEpoch(*stream);
      while (!confirmed.is_ready()) co_await confirmed.completed().Wait();
      EndPairRound(pair_round, confirmed.PeekValue());
      if (HasPassed(round) || timeout_ < kMinFallbackTimeout) continue;
      if (timeout_ < kMinFallbackTimeoutInLargeCluster && IsClusterLarge(volume_.host())) continue;
    }
    if (metadata_round_.empty()) {
      round = ++started_round_;
      metadata_round_.Spawn(RunMetadataRound(round));
    }
    if (!HasPassed(round)) {
      // The delay grows, because thousands of volumes can wait for an overloaded metadata store.
      const Duration age = std::min(volume_.clock().GetTime() - wait_start_time, kMaxRoundTimeout);
      co_await volume_.clock().WaitFor(round_passed_,
                                       std::max({timeout_ / 8, age / 4, kMinRoundTimeout}));
    }
  }
}

void ReadBarrier::EndPairRound(const PairRound& round, const Result<>& confirmed) {
  const Duration duration = volume_.clock().GetTime() - round.start_time;
  if (!confirmed || duration > kSlowRoundDuration) stream_index_ = round.stream_index + 1;
  timeout_ =
      std::clamp(2 * (confirmed ? duration : round.timeout), kMinRoundTimeout, kMaxRoundTimeout);
  if (confirmed) CompleteRound(round.number);
  if (HasError(confirmed, ErrorCode::kFenced)) volume_.Stop(confirmed.error().message);
}

Task<> ReadBarrier::RunMetadataRound(uint64_t round) {
  volume_.RecordProbe("manager.barrier_in_metadata_store");
  if (co_await committer_.ConfirmEpoch()) CompleteRound(round);
}

void ReadBarrier::CompleteRound(uint64_t round) {
  passed_round_ = std::max(passed_round_, round);
  round_passed_.NotifyAll();
}

// Returns the first open stream from `stream_index_`, cyclically. The removal of a sealed stream
// may have committed, in which case a recovery does not fence its members.
const Stream* ReadBarrier::SelectStream() {
  const auto& appenders = append_queue_.appenders();
  for (size_t count = 0; count < appenders.size(); ++count, ++stream_index_) {
    if (stream_index_ >= appenders.size()) stream_index_ = 0;
    const Stream& stream = appenders[stream_index_]->stream();
    if (AreMembersRunning(stream)) return &stream;
  }
  return nullptr;
}

Future<Result<>> ReadBarrier::ConfirmEpoch(const Stream& stream) const {
  EpochConfirmer::Pair pair;
  for (size_t index = 0; index < pair.size(); ++index) {
    const DiskStatus& disk = *stream.disks[index];
    pair[index] = {disk.peer, disk.id.node, stream.members[index].boot_id};
  }
  return volume_.host().epoch_confirmer.ConfirmEpoch(pair, {volume_.id(), volume_.epoch()},
                                                     timeout_);
}

bool ReadBarrier::CanDelegateTo(StreamId stream) const {
  return std::ranges::any_of(append_queue_.appenders(), [&](const auto& appender) {
    return appender->stream().id == stream && AreMembersRunning(appender->stream());
  });
}

std::optional<BarrierStream> ReadBarrier::ProposeStream(StreamId known_stream) {
  const Stream* const stream = SelectStream();
  if (stream == nullptr || stream->id == known_stream) return std::nullopt;
  // With a local member, this barrier takes half of the messages of the gateway's. That matters
  // only where no read waits for a seek; see journal/passthrough-cost-of-0.4.0.md.
  const auto is_local = [&](const DiskStatus* disk) {
    return disk->id.node == volume_.host().node;
  };
  if (!volume_.host().tuning.has_seeks && std::ranges::any_of(stream->disks, is_local)) {
    return std::nullopt;
  }
  BarrierStream proposal{.id = stream->id};
  for (size_t index = 0; const auto& member : stream->members) {
    const NodeId node = member.disk.node;
    proposal.members[index++] = {node, member.boot_id,
                                 std::string(volume_.host().cluster.GetAddress(node))};
  }
  return proposal;
}

}  // namespace spindown::manager
