#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>

#include "simulator/cluster/simulated_cluster.h"

namespace spindown {

struct SiteSize {
  uint32_t node_count = 0;
  uint32_t rack_count = 0;
  uint32_t volume_count = 0;
};

// A site of equal racks with default timers, three controllers and two gateways. Each volume has
// one reader and one writer, whose latencies are recorded.
class SiteTest : public testing::TestWithParam<SiteSize> {
 protected:
  static constexpr uint64_t kVolumeSize = 256 * kMiB;  // A server holds eight homes.
  static constexpr uint64_t kBlockSize = 4 * kKiB;
  static constexpr uint32_t kControllerCount = 3;

  struct Client {
    std::unique_ptr<VolumeConnection> volume;
    // Both are indexed by `is_write`.
    std::array<std::optional<TimePoint>, 2> start_times;
    std::array<Duration, 2> max_latencies{};
  };

  SiteTest() {
    config_.node.disk_count = 2;
    config_.node.cache_size = 0;
    config_.policy.reserves_repair_space = false;  // The volumes fill the servers.
    config_.disk.log_capacity = 256 * kMiB;
    config_.disk.extent_size = 16 * kMiB;
    config_.disk.capacity =
        config_.disk.log_capacity + DiskLayout::kReservedSize + (kVolumeSize * 17 / 4);
  }
  ~SiteTest() override { EXPECT_EQ(error_count_, 0); }

  auto Await(auto awaitable, Duration timeout = 15min) {
    return world_.RunToCompletion(std::move(awaitable), timeout);
  }
  Leader& GetLeader() { return *cluster_->FindLeader(); }

  void StartSite(SiteSize size, const std::vector<VolumeClass>& classes = {VolumeClass::kStandard},
                 Duration warm_up_time = 6min) {
    cluster_ = std::make_unique<SimulatedCluster>(
        world_, SimulatedClusterOptions{
                    .config = config_,
                    .node_count = size.node_count,
                    .controller_count = kControllerCount,
                    .racks = MakeEqualRackLabels(size.node_count, size.rack_count).value()});
    for (const char* address : {"gateway1:1", "gateway2:1"}) {
      gateways_.emplace_back(*cluster_, address);
    }
    std::vector<VolumeSpecification> volumes(size.volume_count);
    for (size_t index = 0; index < volumes.size(); ++index) {
      volumes[index] = {.name = fmt::format("volume{}", index + 1),
                        .size = kVolumeSize,
                        .volume_class = classes[index % classes.size()],
                        .is_preallocated = true};
    }
    ASSERT_TRUE(Await(cluster_->CreateVolumes(volumes)));
    for (const VolumeSpecification& volume : volumes) {
      VolumeClient& gateway = *gateways_[clients_.size() % gateways_.size()].client;
      Client& client = clients_.emplace_back(Await(gateway.Open(volume.name)).value());
      if (volume.volume_class == VolumeClass::kArchive) continue;
      for (const bool is_write : {false, true}) load_.Spawn(SendRequests(client, is_write));
    }
    world_.RunFor(warm_up_time);
    ResetMeasurements();
  }

  Task<> SendRequests(Client& client, bool is_write) {
    for (;;) {
      co_await world_.clock().SleepFor(Duration(random_.DrawBelow(Duration(1s).count())));
      const uint64_t offset = random_.DrawBelow(16) * (kVolumeSize / 16) + (is_write ? kMiB : 0);
      client.start_times[is_write] = world_.clock().GetTime();
      if (is_write ? !co_await client.volume->Write(offset, block_)
                   : !co_await client.volume->Read({offset, kBlockSize})) {
        ++error_count_;
      }
      client.max_latencies[is_write] = GetMaxLatency(client, is_write);
      client.start_times[is_write].reset();
    }
  }

  // Includes the request that is pending.
  Duration GetMaxLatency(const Client& client, bool is_write) {
    const TimePoint now = world_.clock().GetTime();
    return std::max(client.max_latencies[is_write],
                    now - client.start_times[is_write].value_or(now));
  }
  double GetMaxSeconds(bool is_write) {
    Duration latency{};
    for (const Client& client : clients_) {
      latency = std::max(latency, GetMaxLatency(client, is_write));
    }
    return RecordValue(is_write ? "max_write_seconds" : "max_read_seconds", ToSeconds(latency));
  }
  double GetMaxReadSeconds() { return GetMaxSeconds(false); }
  double GetMaxWriteSeconds() { return GetMaxSeconds(true); }
  double GetStalledVolumeShare() {
    const double count = std::ranges::count_if(clients_, [&](const Client& client) {
      return std::max(GetMaxLatency(client, false), GetMaxLatency(client, true)) > 1s;
    });
    return RecordValue("stalled_volume_share", count / clients_.size());
  }
  // Since ResetMeasurements, or since the election of a later leader.
  double CountEvents(const std::string& type) {
    auto counts = GetLeader().event_log().event_counts();
    const bool is_same_term = GetLeader().store().term() == initial_term_;
    return RecordValue(type, counts[type] - (is_same_term ? initial_event_counts_[type] : 0));
  }
  // `--gtest_output=json` lists these values.
  static double RecordValue(const std::string& name, double value) {
    RecordProperty(name, fmt::format("{:.3f}", value));
    return value;
  }
  void ResetMeasurements() {
    for (Client& client : clients_) client.max_latencies = {};
    initial_event_counts_ = GetLeader().event_log().event_counts();
    initial_term_ = GetLeader().store().term();
  }

  const Payload block_ = Payload::FromBytes(std::string(kBlockSize, 'a'));
  Config config_;
  VirtualWorld world_;
  Random random_{1};
  std::unique_ptr<SimulatedCluster> cluster_;
  std::deque<SimulatedGateway> gateways_;
  std::deque<Client> clients_;
  uint32_t error_count_ = 0;
  std::map<std::string, uint64_t> initial_event_counts_;
  uint64_t initial_term_ = 0;
  TaskScope load_;
};

}  // namespace spindown
