#include "fault_simulation/revert_workload.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "deployment/api_requests.h"
#include "fault_simulation/simulated_session.h"

namespace spindown::fault_simulation {
namespace {

constexpr uint64_t kVolumeSize = 69 * kKiB;  // It ends within a unit of any size.
constexpr uint64_t kMaxWriteSize = 8 * kKiB;
constexpr size_t kMaxModelVolumeCount = 3;
constexpr size_t kMaxModelSnapshotCount = 3;

}  // namespace

Task<> RevertWorkload::RunLoop() {
  const Duration max_interval = context_.scenario.fault_phase_duration / 8;
  while (true) {
    co_await context_.clock.SleepFor(
        DrawDuration(context_.random, max_interval / 1000, max_interval));
    current_step_ = DrawStep();
    co_await current_step_();
    current_step_ = nullptr;
  }
}

RevertWorkload::Step RevertWorkload::DrawStep() {
  Random& random = context_.random;
  const std::string name = MakeName();
  if (volumes_.empty()) {
    return [=, this] { return CreateVolume({name, SectorValues(kVolumeSize / kSectorSize)}, {}); };
  }
  Volume* const volume = &volumes_[random.DrawBelow(volumes_.size())];
  if (random.DrawBernoulli(0.5)) {
    const uint64_t offset = AlignDown(random.DrawBelow(kVolumeSize), kSectorSize);
    const ByteRange range{
        offset,
        std::min(AlignUp(1 + random.DrawBelow(kMaxWriteSize), kSectorSize), kVolumeSize - offset)};
    const WriteValue value = random.DrawBernoulli(0.1) ? kZeroValue : ++last_value_;
    return [=, this] { return WriteRange(*volume, range, value); };
  }
  if (volume->snapshots.size() <= random.DrawBelow(kMaxModelSnapshotCount)) {
    return [=, this] { return CreateSnapshot(*volume, name); };
  }
  const Image snapshot = volume->snapshots[random.DrawBelow(volume->snapshots.size())];
  if (volumes_.size() < kMaxModelVolumeCount && random.DrawBernoulli(0.2)) {
    return [=, this] {
      return CreateVolume({name, snapshot.contents}, {volume->name, snapshot.name});
    };
  }
  return DrawChoice<Step>(random, {[=, this] { return RevertVolume(*volume, snapshot); },
                                   [=, this] { return DeleteSnapshot(*volume, snapshot.name); },
                                   [=, this] { return VerifyVolume(*volume); }});
}

Task<bool> RevertWorkload::RunCommand(ApiRequest request) {
  for (;; co_await context_.clock.SleepFor(1s)) {
    const Result<ApiJson> result = co_await CallApi(context_, request);
    if (result || HasError(result, ErrorCode::kAlreadyExists)) co_return true;
    spdlog::info("{} failed: {}", request.target, result.error().message);
    if (HasError(result, ErrorCode::kConflict) || HasError(result, ErrorCode::kNoSpace) ||
        HasError(result, ErrorCode::kNotFound)) {
      co_return false;
    }
  }
}

Task<> RevertWorkload::CreateVolume(Image image, SnapshotName origin) {
  const ApiRequest request =
      origin.volume_name.empty()
          ? MakeVolumeCreationRequest(image.name, kVolumeSize, {.should_return_immediately = true})
          : MakeCloneRequest(origin, image.name);
  if (!co_await RunCommand(request)) co_return;
  // This write races with the copy of a clone.
  co_await WriteRange(image, {kVolumeSize - kMaxWriteSize, kMaxWriteSize / 2}, ++last_value_);
  volumes_.push_back({std::move(image)});
}

Task<> RevertWorkload::WriteRange(Image& volume, ByteRange range, WriteValue value) {
  co_await client_.Call({volume.name},
                        {.type = SessionRequest::Type::kWrite, .range = range, .value = value});
  std::fill_n(&volume.contents[range.offset / kSectorSize], range.length / kSectorSize, value);
}

Task<> RevertWorkload::CreateSnapshot(Volume& volume, std::string name) {
  const ExportName snapshot{.volume_name = volume.name, .snapshot_name = name};
  if (!co_await RunCommand(MakeSnapshotCreationRequest({snapshot.Format()}))) co_return;
  // After kAlreadyExists, only an answer of the manager shows that a restore keeps the snapshot.
  co_await client_.Call(snapshot,
                        {.type = SessionRequest::Type::kGetAllocation, .range = {0, kSectorSize}});
  volume.snapshots.push_back({std::move(name), volume.contents});
}

Task<> RevertWorkload::RevertVolume(Volume& volume, Image snapshot) {
  // A refusal can follow an attempt that has taken effect.
  while (!co_await RunCommand(MakeRevertRequest({volume.name, snapshot.name}))) {
    co_await context_.clock.SleepFor(5s);
  }
  volume.contents = std::move(snapshot.contents);
}

Task<> RevertWorkload::DeleteSnapshot(Volume& volume, std::string name) {
  std::erase_if(volume.snapshots, [&](const Image& snapshot) { return snapshot.name == name; });
  co_await RunCommand(MakeSnapshotDeletionRequest({volume.name, name}));
}

Task<> RevertWorkload::VerifyVolume(const Volume& volume) {
  ExportName name{volume.name};
  client_.CompareSectors(name, co_await client_.ReadSectors(name, kVolumeSize), volume.contents);
  for (const Image* base = nullptr; const Image& snapshot : volume.snapshots) {
    name.snapshot_name = snapshot.name;
    client_.CompareSectors(name, co_await client_.ReadSectors(name, kVolumeSize),
                           snapshot.contents);
    if (base != nullptr) {
      co_await client_.CheckChanges(name, snapshot.contents, base->name, base->contents);
    }
    base = &snapshot;
  }
}

Task<> RevertWorkload::VerifyVolumes() {
  if (current_step_) co_await current_step_();
  current_step_ = nullptr;
  for (const Volume& volume : volumes_) co_await VerifyVolume(volume);
}

}  // namespace spindown::fault_simulation
