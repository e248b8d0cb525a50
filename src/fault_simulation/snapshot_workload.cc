#include "fault_simulation/snapshot_workload.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <map>

#include "deployment/api_requests.h"
#include "fault_simulation/simulated_session.h"
#include "metadata/leader_record.h"

namespace spindown::fault_simulation {
namespace {

constexpr size_t kMaxKeptSnapshotCount = 3;  // Of one volume.
constexpr int kDelayedCutBurstCount = 100;

}  // namespace

ExportName SnapshotWorkload::GetExportName(const Cut& cut, const Member& member) const {
  return {.volume_name = context_.scenario.volumes[member.volume - 1].name,
          .snapshot_name = cut.name};
}

Task<> SnapshotWorkload::RunLoop() {
  const Duration max_interval = context_.scenario.fault_phase_duration / 4;
  TaskScope readers;
  while (true) {
    co_await context_.clock.SleepFor(
        DrawDuration(context_.random, max_interval / 50, max_interval));
    if (context_.random.DrawBernoulli(0.5)) {
      co_await DeleteSnapshots();
      co_await CreateCut();
    } else if (!cuts_.empty()) {
      workload_.TriggerBursts();
      const size_t age = context_.random.DrawBelow(std::min(cuts_.size(), kMaxKeptSnapshotCount));
      readers.Spawn(VerifyCut(cuts_[cuts_.size() - 1 - age]));
    }
  }
}

Task<> SnapshotWorkload::CreateCut() {
  Cut& cut = cuts_.emplace_back(fmt::format("cut{}", cuts_.size() + 1));
  std::vector<std::string> names;
  for (VolumeId volume = context_.scenario.volumes.size(); volume > 0; --volume) {
    if ((volume > 1 || !names.empty()) && context_.random.DrawBernoulli(0.3)) continue;
    names.push_back(GetExportName(cut, cut.members.emplace_back(volume)).Format());
  }
  co_await context_.cluster.WaitForLeader();
  workload_.TriggerBursts();
  co_await context_.clock.SleepFor(DrawDuration(context_.random, 100us, 50ms));
  TaskScope delay;
  if (names.size() > 1 && context_.random.DrawBernoulli(0.5)) {
    delay.Spawn(DelayCut(cut.members[context_.random.DrawBelow(names.size())].volume));
  }
  cut.start_time = context_.GetElapsedTime();
  cut.must_exist = (co_await CallApi(context_, MakeSnapshotCreationRequest(names))).has_value();
  cut.end_time = context_.GetElapsedTime();
  if (cut.must_exist) context_.world.probes().RecordHit("operator.snapshot");
}

Task<> SnapshotWorkload::DelayCut(VolumeId volume) {
  const std::vector<LeaderRecord> leaders = context_.ListMetadata<LeaderRecord>();
  if (leaders.empty()) co_return;
  const std::string manager_address = context_.GetMetadata<EpochRecord>(volume).manager_address;
  const auto set_delay = [&](Duration delay) {
    context_.world.fabric().SetLinkDelay(leaders.front().address, manager_address, delay);
  };
  const Duration delay = DrawDuration(context_.random, 30ms, 600ms);
  set_delay(delay);
  const absl::Cleanup delay_remover = [&] { set_delay({}); };
  for (int count = 0; count < kDelayedCutBurstCount; ++count) {
    workload_.TriggerBursts();
    co_await context_.clock.SleepFor(delay / 3);
  }
}

Task<> SnapshotWorkload::DeleteSnapshots() {
  for (VolumeId volume = 1; volume <= context_.scenario.volumes.size(); ++volume) {
    const auto record = context_.GetMetadata<VolumeRecord>(volume);
    if (record.snapshots.size() <= context_.random.DrawBelow(kMaxKeptSnapshotCount)) continue;
    const std::string& name =
        record.snapshots[context_.random.DrawBelow(record.snapshots.size())].name;
    Cut& cut = *std::ranges::find(cuts_, name, &Cut::name);
    if (cut.reader_count > 0) continue;
    cut.must_exist = false;
    std::ignore = co_await CallApi(context_, MakeSnapshotDeletionRequest({record.name, name}));
  }
}

Task<> SnapshotWorkload::VerifySnapshots() {
  for (Cut& cut : cuts_) co_await VerifyCut(cut);
}

Task<> SnapshotWorkload::VerifyCut(Cut& cut) {
  if (!cut.must_exist) co_return;
  ++cut.reader_count;
  for (Member& member : cut.members) {
    const ExportName name = GetExportName(cut, member);
    const SectorValues contents =
        co_await client_.ReadSectors(name, context_.scenario.volumes[member.volume - 1].size);
    if (member.contents.empty()) member.contents = contents;
    client_.CompareSectors(name, contents, member.contents);
    for (size_t index = 0; &cuts_[index] != &cut; ++index) {
      Cut& base = cuts_[index];
      const auto older = std::ranges::find(base.members, member.volume, &Member::volume);
      if (!base.must_exist || older == base.members.end() || older->contents.empty()) continue;
      ++base.reader_count;
      co_await client_.CheckChanges(name, contents, base.name, older->contents);
      --base.reader_count;
    }
  }
  --cut.reader_count;
}

// The instant of a cut follows the start of every write in it, so it must have each write that was
// acknowledged before that, on any of its volumes.
std::vector<HistoryOperation> SnapshotWorkload::BuildHistory() const {
  std::vector<HistoryOperation> history = workload_.history();
  if (cuts_.empty()) return history;
  std::map<WriteValue, Duration> start_times;
  for (const HistoryOperation& operation : history) {
    if (operation.is_write) start_times[operation.values.front().value] = operation.start_time;
  }
  start_times.erase(kZeroValue);
  for (const Cut& cut : cuts_) {
    HistoryOperation read{
        .has_succeeded = true, .start_time = cut.start_time, .end_time = cut.end_time};
    for (const Member& member : cut.members) {
      for (const WriteValue value : member.contents) {
        read.start_time = std::clamp(start_times[value], read.start_time, cut.end_time);
      }
    }
    for (const Member& member : cut.members) {
      read.volume = member.volume;
      read.values.clear();
      for (const WriteValue value : member.contents) read.values.push_back({kSectorSize, value});
      if (!read.values.empty()) history.push_back(read);
    }
  }
  return history;
}

}  // namespace spindown::fault_simulation
