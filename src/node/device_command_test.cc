// The simulator's figures hold only if it issues the commands of a real process.

#include <gtest/gtest.h>

#include <algorithm>
#include <tuple>

#include "extent_store/extent_store.h"
#include "logger/logger.h"
#include "rpc/home_messages.h"
#include "runtime/posix/posix_environment.h"
#include "runtime/posix/testing/fixtures.h"
#include "runtime/virtual/virtual_process.h"
#include "simulator/hardware/simulated_disks.h"

namespace spindown {
namespace {

using CommandList = std::vector<std::tuple<std::string, uint64_t, uint64_t>>;

class RecordingDevice final : public Device {
 public:
  RecordingDevice(std::unique_ptr<Device> device, CommandList& commands)
      : device_(std::move(device)), commands_(commands) {}

  const DeviceInfo& GetInfo() const override { return device_->GetInfo(); }
  void Read(DeviceCommand& command, CommandObserver& observer) override {
    device_->Read(RecordCommand("read", command), observer);
  }
  void WriteDurably(DeviceCommand& command, CommandObserver& observer) override {
    device_->WriteDurably(RecordCommand("write", command), observer);
  }
  void Discard(DeviceCommand& command, CommandObserver& observer) override {
    device_->Discard(RecordCommand("discard", command), observer);
  }
  Future<Result<DevicePowerState>> GetPowerState() override { return device_->GetPowerState(); }
  Future<Result<>> SpinUp() override { return device_->SpinUp(); }
  Future<Result<>> SpinDown() override { return device_->SpinDown(); }

 private:
  DeviceCommand& RecordCommand(const char* name, DeviceCommand& command) {
    commands_.emplace_back(name, command.range.offset, command.range.length);
    return command;
  }

  std::unique_ptr<Device> device_;
  CommandList& commands_;
};

// A logger and an extent store on one disk, and a fixed load for them.
class StorageLoad {
 public:
  static constexpr uint64_t kStepCount = 40;

  StorageLoad(Runtime& runtime, bool uses_tags) : runtime_(runtime), uses_tags_(uses_tags) {
    server_.RegisterCallback<AppendLogRequest>([this](AppendLogRequest&& request, auto reply) {
      logger_.AppendRecords(std::move(request), std::move(reply));
    });
  }

  // Returns the sorted commands, because the order of concurrent ones depends on timing.
  Task<CommandList> RunSteps() {
    for (uint64_t step = 0; step < kStepCount; ++step) {
      const ByteRange range = DrawRange();
      co_await AccessLog(step, range);
      co_await AccessHome(step, range);
    }
    std::ranges::sort(commands_);
    co_return commands_;
  }

 private:
  static constexpr HomeReference kHome{.id = 1, .run = {0, 8 * kMiB}, .is_preallocated = true};

  ByteRange DrawRange() {
    const uint64_t length = kSectorSize << random_.DrawBelow(10);
    return {AlignDown(random_.DrawBelow(kHome.run.length - length), kSectorSize), length};
  }
  Payload MakeData(uint64_t step, ByteRange range) const {
    return uses_tags_ ? Payload::FromTag(step + 1, range.offset, range.length)
                      : Payload::FromBytes(GenerateRandomBytes(range.length, step));
  }
  template <typename Request>
  Task<> CallServer(Request request) {
    request.header = {.volume = 1, .epoch = 1, .boot_id = 1};
    Network& network = runtime_.network;
    const auto response = co_await CallPeer(network, network.ResolvePeer(network.GetLocalAddress()),
                                            std::move(request), 1min);
    EXPECT_TRUE(response) << response.error().message;
  }

  Task<> AccessLog(uint64_t step, ByteRange range) {
    const LogRecord record{
        .version = Version::Make(1, step + 1), .range = range, .data = MakeData(step, range)};
    co_await CallServer(AppendLogRequest{.stream = 1, .first_index = step, .records = {record}});
    const ReadLogRequest read{
        .header = {.volume = 1, .epoch = 1, .boot_id = 1}, .stream = 1, .pieces = {{step, range}}};
    EXPECT_TRUE(co_await logger_.ReadRecords(read));
  }
  Task<> AccessHome(uint64_t step, ByteRange range) {
    WriteHomeRequest write{.home = kHome, .sequence = step + 1};
    if (step % 7 == 6) {
      write.zero_ranges = {range};
    } else {
      write.pieces = {{range.offset, MakeData(step, range)}};
    }
    if (step % 4 == 3) write.new_watermark = Version::Make(1, step + 1);
    co_await CallServer(write);
    co_await CallServer(ReadHomeRequest{.home = kHome, .ranges = {range}});
    co_await CallServer(ReadHomeRequest{.home = kHome, .ranges = {DrawRange()}});
  }

  Runtime& runtime_;
  bool uses_tags_;
  Random random_{1};
  Config config_{.node = {.disk_count = 1}};
  CommandList commands_;
  SimulatedDisks disks_{runtime_, config_, [this](std::unique_ptr<Device> medium) {
                          return std::make_unique<RecordingDevice>(std::move(medium), commands_);
                        }};
  RpcServer server_{runtime_.network};
  EpochFence fence_{1};
  WaitQueue log_filled_;
  Logger logger_{
      {runtime_, config_.logger, disks_.GetDisk(0).GetLogRegion(), fence_, log_filled_, [] {}}};
  std::unique_ptr<ExtentStore> extent_store_ = MakeExtentStore(
      {runtime_, server_, fence_, config_, {&disks_.GetDisk(0).GetHomeRegion()}, [] {}});
};

TEST(DeviceCommandTest, SimulatorAndRealProcessIssueTheSameCommands) {
  CommandList simulated;
  {
    VirtualWorld world;
    VirtualStorage storage(world, {.holds_tags = true, .max_latency = 0s});
    VirtualProcess process(world, "n01:1", &storage);
    StorageLoad load(process.runtime(), /*uses_tags=*/true);
    simulated = world.RunToCompletion(load.RunSteps());
  }
  ASSERT_GE(simulated.size(), 5 * StorageLoad::kStepCount);

  const TemporaryDirectory directory;
  EventLoop loop;
  const auto environment = PosixEnvironment::Create(loop, {.listen_address = "127.0.0.1:0",
                                                           .data_directory = directory.path()})
                               .value();
  StorageLoad load(environment->runtime(), /*uses_tags=*/false);
  EXPECT_EQ(loop.Run(load.RunSteps()), simulated);
}

}  // namespace
}  // namespace spindown
