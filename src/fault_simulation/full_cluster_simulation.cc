#include "fault_simulation/full_cluster_simulation.h"

#include <algorithm>
#include <deque>

#include "fault_simulation/convergence.h"
#include "fault_simulation/retrying_client.h"

namespace spindown::fault_simulation {
namespace {

constexpr size_t kVolumeCount = 4;
constexpr int kRefusalCount = 20;  // For each volume.
constexpr int kMaxFaultCount = 10;
constexpr double kTrimProbability = 0.05;
constexpr Duration kPollInterval = 6s;

class FullClusterSimulation {
 public:
  explicit FullClusterSimulation(SimulationContext& context) : context_(context) {}

  Task<> Run() {
    if (!co_await CreateVolumes()) co_return;
    TaskScope faults;
    faults.Spawn(RestartProcesses());
    co_await FillVolumes(kVolumeCount);
    if (has_refused_write_) context_.world.probes().RecordHit("scenario.full_cluster");
    are_faults_stopped_ = true;
    co_await faults.Join();
    co_await ReclaimAndVerify();

    for (Volume& volume : volumes_) {
      co_await WriteRange(volume, {0, volume.record.size}, kZeroValue);
    }
    while (!IsAllSpaceReturned()) co_await context_.clock.SleepFor(kPollInterval);
    // These writes fit on the disks only if the trims have unmapped the chunks.
    co_await FillVolumes(1);
    co_await ReclaimAndVerify();
  }

 private:
  struct Volume {
    VolumeRecord record;
    std::unique_ptr<VolumeConnection> connection;
    std::map<uint64_t, WriteValue> sectors;  // The nonzero ones, by offset.
  };

  // Together they have about twice the size that the disks can hold.
  Task<bool> CreateVolumes() {
    const uint32_t node_count = context_.scenario.cluster.node_count;
    while (context_.ListMetadata<NodeRecord>().size() < node_count) {
      co_await context_.clock.SleepFor(1s);
    }
    const uint64_t capacity = uint64_t{node_count} * cluster_.config().node.disk_count *
                              context_.GetMetadata<NodeRecord>(1).home_capacity;
    for (size_t index = 0; index < kVolumeCount; ++index) {
      VolumeSpecification volume{.name = fmt::format("thin{}", index),
                                 .size = AlignUp(capacity / kVolumeCount, kMiB)};
      Result<> created = co_await cluster_.CreateVolumes({volume});
      // Unequal racks hold less.
      for (; HasError(created, ErrorCode::kNoSpace) && volume.size > kMiB;
           created = co_await cluster_.CreateVolumes({volume})) {
        volume.size /= 2;
      }
      if (HasError(created, ErrorCode::kNoSpace)) co_return false;
      auto connection = co_await gateway_.client->Open(volume.name);
      if (!connection) {
        context_.ReportViolation("cannot open {}: {}", volume.name, connection.error().message);
        co_return false;
      }
      volumes_.push_back(
          {context_.GetMetadata<VolumeRecord>((*connection)->volume_id()), *std::move(connection)});
    }
    co_return true;
  }

  Task<> RestartProcesses() {
    while (true) {
      co_await context_.clock.SleepFor(DrawDuration(random_, 500ms, 30s));
      if (are_faults_stopped_ || ++fault_count_ > kMaxFaultCount) co_return;
      if (random_.DrawBernoulli(0.3)) {
        const uint32_t index = random_.DrawBelow(context_.scenario.cluster.controller_count);
        cluster_.KillController(index);
        co_await context_.clock.SleepFor(DrawDuration(random_, 10ms, 5s));
        cluster_.StartController(index);
      } else if (SimulatedServer& server = context_.DrawServer(); server.is_running()) {
        server.KillProcess();
        co_await context_.clock.SleepFor(DrawDuration(random_, 10ms, 5s));
        if (!server.is_running() && server.power().power_state() == BmcPowerState::kOn) {
          server.RestartProcess();
        }
      }
    }
  }

  Task<> FillVolumes(size_t count) {
    TaskScope writers;
    for (size_t index = 0; index < count; ++index) writers.Spawn(FillVolume(volumes_[index]));
    co_await writers.Join();
  }

  // One sector takes a whole chunk.
  Task<> FillVolume(Volume& volume) {
    const uint64_t chunk_size = volume.record.chunk_size;
    const uint64_t chunk_count = volume.record.size / chunk_size;
    std::vector<uint64_t> indexes(chunk_count);
    for (uint64_t index = 0; index < chunk_count; ++index) {
      indexes[index] = std::exchange(indexes[random_.DrawBelow(index + 1)], index);
    }
    int refusal_count = 0;
    for (auto index = indexes.begin(); index != indexes.end() && refusal_count < kRefusalCount;
         ++index) {
      const uint64_t offset =
          (*index * chunk_size) + AlignDown(random_.DrawBelow(chunk_size), kSectorSize);
      if (!co_await WriteRange(volume, {offset, kSectorSize}, ++last_value_)) ++refusal_count;
      if (!random_.DrawBernoulli(kTrimProbability)) continue;
      const uint64_t start = random_.DrawBelow(chunk_count) * chunk_size;
      const uint64_t length = AlignUp(1 + random_.DrawBelow(3 * chunk_size), kSectorSize);
      co_await WriteRange(volume, {start, std::min(length, volume.record.size - start)},
                          kZeroValue);
    }
  }

  // Returns false if the write was refused for lack of disk space.
  Task<bool> WriteRange(Volume& volume, ByteRange range, WriteValue value) {
    while (true) {
      const TimePoint start_time = context_.clock.GetTime();
      const Result<> written =
          co_await (value == kZeroValue
                        ? volume.connection->WriteZeros(range)
                        : volume.connection->Write(range.offset, MakeSectorBytes(value, range)));
      if (written) break;
      // Full logs can refuse any write at its timeout, and it may then have taken effect.
      if (context_.clock.GetTime() - start_time >= cluster_.config().manager.request_timeout) {
        continue;
      }
      if (value == kZeroValue || !HasError(written, ErrorCode::kNoSpace)) {
        context_.ReportViolation("P4: a write of {}+{} to {} failed: {}", range.offset,
                                 range.length, volume.record.name, written.error().message);
      }
      has_refused_write_ = true;
      co_return false;
    }
    volume.sectors.erase(volume.sectors.lower_bound(range.offset),
                         volume.sectors.lower_bound(range.end()));
    if (value != kZeroValue) volume.sectors[range.offset] = value;
    co_return true;
  }

  bool IsAllSpaceReturned() {
    return std::ranges::all_of(
        context_.ListMetadata<VolumeRecord>(), [](const VolumeRecord& volume) {
          return volume.full_runs.empty() &&
                 std::ranges::all_of(volume.runs, [&](const RunPlacement& run) {
                   return run.GetReservedSize() <= volume.chunk_size;
                 });
        });
  }

  Task<> ReclaimAndVerify() {
    do {
      (co_await cluster_.WaitForLeader())->SetReclaimAll(true);
      co_await context_.clock.SleepFor(kPollInterval);
    } while (!FindConvergenceObstacle(context_).empty());
    for (const Volume& volume : volumes_) co_await VerifyVolume(volume);
  }

  Task<> VerifyVolume(const Volume& volume) {
    for (uint64_t offset = 0; offset < volume.record.size; offset += kMiB) {
      const ByteRange range{offset, std::min(kMiB, volume.record.size - offset)};
      const Result<Payload> data = co_await volume.connection->Read(range);
      if (!data) co_return context_.ReportViolation("P4: a read failed: {}", data.error().message);
      SectorValues expected(range.length / kSectorSize, kZeroValue);
      for (auto sector = volume.sectors.lower_bound(offset);
           sector != volume.sectors.lower_bound(range.end()); ++sector) {
        expected[(sector->first - offset) / kSectorSize] = sector->second;
      }
      if (ListSectorValues(offset, *data) == expected) continue;
      context_.ReportViolation("P2: {} differs from its model within {}+{}", volume.record.name,
                               range.offset, range.length);
    }
  }

  SimulationContext& context_;
  SimulatedCluster& cluster_ = context_.cluster;
  Random& random_ = context_.random;
  SimulatedGateway gateway_{cluster_, "gateway:1"};
  std::deque<Volume> volumes_;
  WriteValue last_value_ = kZeroValue;
  int fault_count_ = 0;
  bool are_faults_stopped_ = false;
  bool has_refused_write_ = false;
};

}  // namespace

Task<> SimulateFullCluster(SimulationContext& context) {
  FullClusterSimulation simulation(context);
  co_await simulation.Run();
}

}  // namespace spindown::fault_simulation
