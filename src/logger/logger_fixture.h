#pragma once

#include <gtest/gtest.h>

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "logger/held_write_device_fixture.h"
#include "logger/logger.h"
#include "runtime/virtual/virtual_process.h"
#include "simulator/hardware/simulated_disks.h"

namespace spindown {

// One boot of a process that serves the log of one disk.
struct LoggerProcess {
  LoggerProcess(VirtualWorld& world, VirtualStorage& storage, const Config& config, BootId boot_id,
                uint64_t max_index_size)
      : process(world, "logger:1", &storage),
        disks(std::make_unique<SimulatedDisks>(process.runtime(), config)),
        device(disks->GetDisk(0).GetLogRegion()),
        server(process.network()),
        fence(boot_id),
        logger({.runtime = process.runtime(),
                .config = config.logger,
                .device = device,
                .fence = fence,
                .log_filled = log_filled,
                .handle_state_change = [] {},
                .max_index_size = max_index_size}) {
    disks->SetOwner(1, 1);
    server.RegisterCallback<AppendLogRequest>([this](AppendLogRequest&& request, auto reply) {
      logger.AppendRecords(std::move(request), std::move(reply));
    });
  }

  VirtualProcess process;
  std::unique_ptr<SimulatedDisks> disks;
  HeldWriteDevice device;
  RpcServer server;
  EpochFence fence;
  WaitQueue log_filled;
  Logger logger;
};

// The parameter selects tags instead of bytes. Record i of every stream has known contents.
class LoggerFixture : public testing::TestWithParam<bool> {
 protected:
  static constexpr VolumeId kVolume = 7;

  LoggerFixture() {
    config_.node.disk_count = 1;
    config_.disk.log_capacity = 256 * kKiB;
    RestartLogger();
  }

  Logger& logger() { return node_->logger; }
  Disk& disk() { return node_->disks->GetDisk(0); }
  LogGeometry GetGeometry() const { return LogGeometry(config_.disk.log_capacity); }
  uint64_t GetHitCount(std::string_view probe) {
    const auto& hit_counts = world_.probes().hit_counts();
    return hit_counts.contains(probe) ? hit_counts.at(probe) : 0;
  }

  // After a power cut.
  void RestartLogger() {
    if (node_) node_->process.CutPower();
    node_.reset();
    node_.emplace(world_, storage_, config_, ++header_.boot_id, max_index_size_);
  }

  LogRecord MakeRecord(StreamId stream, uint64_t index) const {
    const uint64_t tag = (uint64_t{stream} << 32U) | index;
    const ByteRange range{index * kMiB, (1 + (index % 4)) * record_size_unit_};
    std::string bytes;
    while (!GetParam() && bytes.size() < range.length) bytes += fmt::format("{:0>512}", tag);
    return {.version = Version::Make(1, index + 1),
            .range = range,
            .data = GetParam() ? Payload::FromTag(tag, range.offset, range.length)
                               : Payload::FromBytes(bytes)};
  }

  AppendLogRequest MakeAppend(StreamId stream, uint64_t first_index, uint64_t count = 1) const {
    AppendLogRequest request{.header = header_,
                             .stream = stream,
                             .first_index = first_index,
                             .committed_end_index = first_index};
    while (request.records.size() < count) {
      request.records.push_back(MakeRecord(stream, first_index + request.records.size()));
    }
    return request;
  }

  PendingCall<AppendLogResponse> StartAppend(AppendLogRequest request) {
    Network& network = client_.network();
    return CallPeer(network, network.ResolvePeer("logger:1"), std::move(request), 1min);
  }
  Result<AppendLogResponse> RunAppend(AppendLogRequest request) {
    return world_.RunToCompletion(StartAppend(std::move(request)));
  }
  // Each record is a group.
  void AppendRange(StreamId stream, uint64_t first_index, uint64_t end_index) {
    for (uint64_t index = first_index; index < end_index; ++index) {
      ASSERT_TRUE(RunAppend(MakeAppend(stream, index))) << "index=" << index;
    }
  }

  Result<FetchLogIndexResponse> FetchIndex(StreamId stream, uint64_t first_index = 0) {
    return world_.RunToCompletion(
        logger().FetchIndex({.header = header_, .stream = stream, .first_index = first_index}));
  }
  Task<Result<DataResponse>> ReadPiece(StreamId stream, LogPiece piece) {
    return logger().ReadRecords({.header = header_, .stream = stream, .pieces = {piece}});
  }

  // Also checks that each listed record has the contents that were appended.
  std::vector<uint64_t> ListVerifiedIndexes(StreamId stream, uint64_t first_index = 0) {
    std::vector<uint64_t> indexes;
    const FetchLogIndexResponse response = FetchIndex(stream, first_index).value();
    for (const LogIndexEntry& entry : response.entries) {
      const LogRecord expected = MakeRecord(stream, entry.index);
      EXPECT_EQ(entry.version, expected.version);
      EXPECT_EQ(entry.range, expected.range);
      const auto read = world_.RunToCompletion(ReadPiece(stream, {entry.index, entry.range}));
      EXPECT_TRUE(read && ComputeLogChecksums(read->data) == ComputeLogChecksums(expected.data))
          << "stream=" << stream << " index=" << entry.index;
      indexes.push_back(entry.index);
    }
    return indexes;
  }

  static std::vector<uint64_t> MakeIndexes(uint64_t first_index, uint64_t end_index) {
    std::vector<uint64_t> indexes;
    for (uint64_t index = first_index; index < end_index; ++index) indexes.push_back(index);
    return indexes;
  }

  VirtualWorld world_;
  VirtualStorage storage_{world_, {.holds_tags = GetParam(), .max_latency = 3ms}};
  VirtualProcess client_{world_, "manager:1"};
  Config config_;
  ManagerHeader header_{.volume = kVolume, .epoch = 1};
  uint64_t record_size_unit_ = kKiB;
  uint64_t max_index_size_ = kTiB;
  std::optional<LoggerProcess> node_;
};

}  // namespace spindown
