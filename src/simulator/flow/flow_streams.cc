#include "simulator/flow/flow_streams.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "manager/state/stream.h"
#include "simulator/flow/flow_parameters.h"
#include "workload/access_pattern.h"

namespace spindown::flow {
namespace {

constexpr Duration kMaxSliceDuration = 5min;

}  // namespace

bool FlowStreams::Reconcile(std::span<const LogPair> pairs, Epoch epoch) {
  bool has_changed = false;
  for (Stream& stream : GetOpenStreams()) stream.rank = pairs.size();
  bool has_replacement = false;
  for (size_t rank = 0; rank < pairs.size(); ++rank) {
    const LogPair& pair = pairs[rank];
    auto stream = std::find_if(streams_.end() - open_count_, streams_.end(),
                               [&](const Stream& other) { return other.record.IsOnPair(pair); });
    if (stream == streams_.end()) {
      Stream opened{.disks = {&context_->GetDisk(pair[0]), &context_->GetDisk(pair[1])}};
      if (opened.NeedsEvacuation()) continue;
      opened.record = {.id = next_stream_id_++,
                       .epoch = epoch,
                       .members = {StreamMember{pair[0], opened.disks[0]->boot_id()},
                                   StreamMember{pair[1], opened.disks[1]->boot_id()}}};
      stream = streams_.insert(streams_.end(), std::move(opened));
      ++open_count_;
      has_changed = true;
    }
    stream->rank = rank;
    const bool awaits_spin_up = std::ranges::any_of(stream->disks, [](const FlowDisk* disk) {
      return disk->view().is_kept_spinning && !disk->IsSpinning();
    });
    has_replacement |= !stream->NeedsEvacuation() && !awaits_spin_up;
  }
  const auto should_seal = [&](const Stream& stream) {
    return stream.rank == pairs.size() || stream.NeedsEvacuation();
  };
  if (has_replacement && std::ranges::any_of(GetOpenStreams(), should_seal)) {
    const std::span<Stream> streams = GetOpenStreams();
    open_count_ = std::ranges::stable_partition(streams, should_seal).size();
    for (Stream& stream : streams.first(streams.size() - open_count_)) stream.record.end_index = 1;
    has_changed = may_have_obsolete_streams_ = true;
  }
  if (!std::exchange(may_have_obsolete_streams_, false)) return has_changed;
  const auto is_obsolete = [](const Stream& stream) {
    return !stream.is_open() && stream.slices.empty();
  };
  return std::erase_if(streams_, is_obsolete) > 0 || has_changed;
}

std::vector<StreamRecord> FlowStreams::ListRecords() const {
  std::vector<StreamRecord> records;
  records.reserve(streams_.size());
  for (const Stream& stream : streams_) records.push_back(stream.record);
  return records;
}

FlowStreams::Stream* FlowStreams::SelectTarget() {
  const auto get_cost = [](const Stream& stream) {
    return std::tuple(stream.GetFillFraction() >= kThrottleThreshold, !stream.IsSpinning(),
                      stream.NeedsEvacuation(), stream.ExceedsReplacementFill(), stream.rank);
  };
  const std::span<Stream> open_streams = GetOpenStreams();
  const auto target = std::ranges::min_element(open_streams, {}, get_cost);
  return target == open_streams.end() ? nullptr : &*target;
}

void FlowStreams::AddSlice(Stream& stream, Slice slice, LoadTally& tally) {
  for (size_t member = 0; member < stream.disks.size(); ++member) {
    slice.positions[member] = stream.disks[member]->appended_size();
    tally.GetLoad(*stream.disks[member]).AddAppends(0, slice.size);
  }
  stream.has_new_slice = true;
  stream.record_count += slice.record_count;
  stream.size += slice.size;
  Slice* const last = stream.slices.empty() ? nullptr : &stream.slices.back();
  if (last == nullptr || slice.start_time < last->start_time ||
      slice.end_time - last->start_time > kMaxSliceDuration) {
    stream.slices.push_back(slice);
    stream.UpdateStartPositions();
    return;
  }
  last->end_time = std::max(last->end_time, slice.end_time);
  last->record_count += slice.record_count;
  last->size += slice.size;
}

void FlowStreams::AppendToStream(Stream& stream, double record_count, double size,
                                 LoadTally& tally) const {
  const TimePoint now = context_->step_time;
  AddSlice(stream, {now, now, record_count, size + (record_count * kRecordOverheadSize)}, tally);
  for (const FlowDisk* const disk : stream.disks) tally.GetLoad(*disk).AddAppends(record_count, 0);
}

void FlowStreams::Append(double record_count, double size, LoadTally& tally) {
  if (Stream* const target = SelectTarget()) AppendToStream(*target, record_count, size, tally);
}

double FlowStreams::GetAppendableShare(double size) {
  const Stream* const target = SelectTarget();
  return target == nullptr ? 0 : std::min(1.0, target->GetFreeAppendSize() / size);
}

void FlowStreams::AppendInBackground(double record_count, double size, LoadTally& tally) {
  Stream& target = *SelectTarget();
  AppendToStream(target, record_count, size, tally);
  target.ReserveAppendSize(size);
}

void FlowStreams::Truncate(TimePoint oldest_pending_time) {
  const TimePoint time = std::min(oldest_pending_time, context_->step_time + 1ns);
  if (std::exchange(truncated_time_, time) == time) return;
  for (Stream& stream : streams_) {
    std::erase_if(stream.slices, [&](const Slice& slice) { return slice.end_time < time; });
    stream.UpdateStartPositions();
    may_have_obsolete_streams_ |= !stream.is_open() && stream.slices.empty();
    stream.record_count = stream.size = 0;
    for (const Slice& slice : stream.slices) {
      stream.record_count += slice.record_count;
      stream.size += slice.size;
    }
  }
}

double FlowStreams::RelogSlice(Stream& source, Stream& target, double live_share, double max_size,
                               LoadTally& tally) {
  Slice& slice = source.slices.front();
  const double live_count = slice.record_count * live_share * (1 - kSequentialShare);
  const double live_size = slice.size * live_share;
  const double seconds =
      context_->model.GetAccessSeconds(live_count * kBackgroundReadCost, live_size);
  FlowDisk* const disk = source.SelectMember();
  max_size = std::min(max_size, target.GetFreeAppendSize());
  const double share =
      std::min(disk->GetAffordableShare(seconds), live_size <= max_size ? 1 : max_size / live_size);
  if (share == 0) return 0;
  disk->AddBackgroundWork(share * seconds, share * live_count);
  AddSlice(target,
           {slice.start_time, slice.end_time, share * slice.record_count * live_share,
            share * live_size},
           tally);
  target.ReserveAppendSize(share * live_size);
  source.record_count -= share * slice.record_count;
  source.size -= share * slice.size;
  slice.record_count *= 1 - share;
  slice.size *= 1 - share;
  if (share == 1) {
    source.slices.erase(source.slices.begin());
    source.UpdateStartPositions();
    may_have_obsolete_streams_ = true;
  }
  return share * live_size;
}

void FlowStreams::RelogStream(Stream& stream, Stream& target, FlowHost& host, double live_share,
                              LoadTally& tally) {
  const bool is_evacuation = stream.NeedsEvacuation();
  const bool is_paced = is_evacuation && !stream.DelaysPowerOff() &&
                        !stream.disks[0]->view().is_drain_urgent &&
                        !stream.disks[1]->view().is_drain_urgent;
  // A full log asks only for its oldest records.
  for (size_t count = is_evacuation ? stream.slices.size() : 1; count > 0; --count) {
    const size_t slice_count = stream.slices.size();
    const double size =
        RelogSlice(stream, target, live_share, is_paced ? host.paced_relog_size : INFINITY, tally);
    if (is_paced) host.paced_relog_size = std::max(0.0, host.paced_relog_size - size);
    if (stream.slices.size() == slice_count) break;
  }
}

ReclaimUrgency FlowStreams::PlanRelogs(bool can_reclaim) {
  ReclaimUrgency urgency = ReclaimUrgency::kNone;
  const Stream* const target = SelectTarget();
  for (Stream& stream : streams_) {
    if (stream.slices.empty()) continue;
    const bool is_evacuation = stream.NeedsEvacuation();
    const double fill_fraction = stream.GetFillFraction();
    if (!is_evacuation && fill_fraction < context_->config.logger.release_fill_fraction) continue;

    const bool can_relog =
        target != nullptr && target != &stream && !target->NeedsEvacuation() &&
        target->GetFillFraction() < (is_evacuation ? 1 : manager::kRelocationLimit);
    const bool is_forced = is_evacuation ? !can_relog : fill_fraction >= kThrottleThreshold;
    urgency = std::max(urgency, is_forced ? ReclaimUrgency::kForced : ReclaimUrgency::kUrgent);
    stream.should_relog = can_relog && (!can_reclaim || stream.DelaysPowerOff());
    has_planned_relogs_ |= stream.should_relog;
  }
  return urgency;
}

void FlowStreams::Relog(FlowHost& host, double live_size, LoadTally& tally) {
  has_planned_relogs_ = false;
  double total_size = 0;
  for (const Stream& stream : streams_) total_size += stream.size;
  const double live_share = live_size < total_size ? live_size / total_size : 1;
  for (Stream& stream : streams_) {
    if (!std::exchange(stream.should_relog, false)) continue;
    Stream& target = *SelectTarget();
    if (&target != &stream) RelogStream(stream, target, host, live_share, tally);
  }
}

FlowDisk* FlowStreams::SelectSourceLog(Random& random) {
  double total_size = 0;
  for (const Stream& stream : streams_) total_size += stream.size;
  double position = total_size * random.DrawFraction();
  for (const Stream& stream : streams_) {
    position -= stream.size;
    if (position < 0) return stream.SelectMember();
  }
  return nullptr;
}

void FlowStreams::ReportLiveRecords(LoadTally& tally) {
  for (Stream& stream : streams_) {
    if (std::exchange(stream.has_new_slice, false)) {
      stream.end_positions = {stream.disks[0]->appended_size(), stream.disks[1]->appended_size()};
    }
    if (stream.slices.empty()) continue;
    for (size_t member = 0; member < stream.disks.size(); ++member) {
      tally.GetLoad(*stream.disks[member])
          .AddLiveRecords(context_->model, stream.record_count, stream.size,
                          stream.start_positions[member], stream.end_positions[member]);
    }
  }
}

bool FlowStreams::AreLogsFull() const {
  return !streams_.empty() && std::ranges::none_of(GetOpenStreams(), [](const Stream& stream) {
    return stream.GetFillFraction() < kThrottleThreshold;
  });
}

}  // namespace spindown::flow
