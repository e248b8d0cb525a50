#include "workload/load/random_load.h"

#include <algorithm>
#include <cmath>
#include <csignal>
#include <map>

#include "base/random.h"
#include "runtime/posix/signal_set.h"
#include "runtime/semaphore.h"
#include "workload/load/nbd_client.h"

namespace spindown {
namespace {

constexpr uint64_t kRegionCount = 16;
constexpr uint32_t kClientsPerReadOnlyClient = 4;
constexpr double kWriteShare = 0.5;
constexpr double kZeroingShare = 0.03;  // Of the writes.
constexpr size_t kMaxOperationCount = 10'000'000;
constexpr Duration kRetryDelay = 100ms;

class RandomLoad {
 public:
  RandomLoad(EventLoop& loop, const RandomLoadOptions& options)
      : loop_(loop), clock_(loop.clock()), options_(options), random_(options.seed) {
    for (const NbdEndpoint& endpoint : options.endpoints) {
      const auto entry = volumes_.try_emplace(endpoint.export_name, volumes_.size()).first;
      entry->second.gateways.push_back(endpoint);
    }
  }

  // Writes zeros to, or reads, every region of every volume.
  Task<Result<>> AccessAllRegions(bool is_write) {
    for (auto& [name, volume] : volumes_) {
      Client client{.id = next_client_id_++, .volume = volume};
      const Result<> result = co_await AccessRegions(client, is_write);
      if (!result) {
        co_return MakeError(result.error().code, "volume \"{}\": {}", name, result.error().message);
      }
    }
    co_return Result<>();
  }

  Task<> RunClients(SignalSet& signals) {
    end_time_ = clock_.GetTime() + options_.duration;
    TaskScope control_tasks;
    control_tasks.Spawn(StopOnSignal(signals));
    if (options_.move_interval > 0s) control_tasks.Spawn(MovePeriodically());
    TaskScope clients;
    for (auto& [name, volume] : volumes_) {
      for (uint32_t number = 1; number <= options_.clients_per_volume; ++number) {
        clients.Spawn(RunClient({.id = next_client_id_++,
                                 .volume = volume,
                                 .is_read_only = number % kClientsPerReadOnlyClient == 0}));
      }
    }
    co_await clients.Join();
    for (auto& [name, volume] : volumes_) volume.writer_connection.reset();
  }

  std::vector<HistoryOperation> TakeHistory() { return std::move(history_); }

 private:
  struct Volume {
    void MoveWriters() {
      ++move_count;
      writer_connection.reset();
    }

    uint32_t index = 0;
    std::vector<NbdEndpoint> gateways;
    uint64_t move_count = 0;  // Modulo the gateway count, the gateway of the writing clients.
    uint64_t size = 0;
    // Shared, because a write fences the older connections of its volume.
    std::shared_ptr<NbdClient> writer_connection;
    Semaphore connect_mutex{1};
  };

  struct Client {
    uint32_t id = 0;
    Volume& volume;
    bool is_read_only = false;
    std::shared_ptr<NbdClient> connection;
  };

  Task<> StopOnSignal(SignalSet& signals) {
    co_await signals.WaitForSignal();
    end_time_ = clock_.GetTime();
  }

  Task<> MovePeriodically() {
    while (true) {
      co_await clock_.SleepFor(options_.move_interval);
      for (auto& [name, volume] : volumes_) volume.MoveWriters();
    }
  }

  Task<Result<>> AccessRegions(Client& client, bool is_write) {
    Result<> result = co_await RetryUntilTimeout([&] { return ConnectClient(client); });
    if (result && client.volume.size < kRegionCount * kSectorSize) {
      co_return MakeError(ErrorCode::kInvalidArgument, "size {} is too small", client.volume.size);
    }
    for (uint64_t index = 0; index < kRegionCount && result; ++index) {
      result = co_await RetryUntilTimeout([&] {
        return RunOperation(client, GetRegion(client.volume, index), is_write, kZeroValue);
      });
    }
    co_return result;
  }

  Task<Result<>> RetryUntilTimeout(std::function<Task<Result<>>()> make_attempt) {
    const TimePoint deadline = clock_.GetTime() + options_.request_timeout;
    for (size_t attempt_count = 1;; ++attempt_count) {
      const Result<> result = co_await make_attempt();
      if (result || HasError(result, ErrorCode::kPermissionDenied)) co_return result;
      // A wrong URI fails promptly: before the first operation, each gateway gets one attempt.
      const bool has_expired = history_.empty() || clock_.GetTime() > deadline;
      if (has_expired && attempt_count >= options_.endpoints.size()) co_return result;
      co_await clock_.SleepFor(kRetryDelay);
    }
  }

  Task<> RunClient(Client client) {
    const double mean_interval_seconds =
        volumes_.size() * options_.clients_per_volume / options_.request_rate;
    while (clock_.GetTime() < end_time_ && history_.size() < kMaxOperationCount) {
      const TimePoint next_time =
          clock_.GetTime() + FromSeconds(2 * mean_interval_seconds * random_.DrawFraction());
      const bool is_write = !client.is_read_only && random_.DrawBernoulli(kWriteShare);
      const WriteValue value = random_.DrawBernoulli(kZeroingShare) ? kZeroValue : ++last_value_;
      if (!co_await RunOperation(client, DrawRange(client.volume), is_write, value)) {
        co_await clock_.SleepFor(kRetryDelay);
      }
      co_await clock_.SleepUntil(std::min(next_time, end_time_));
    }
  }

  ByteRange GetRegion(const Volume& volume, uint64_t index) const {
    const uint64_t spacing = AlignDown(volume.size / kRegionCount, kSectorSize);
    return {index * spacing, std::min(options_.region_size, spacing)};
  }

  // Half of the requests start in the first 3% of a region. Lengths are up to 64 KiB.
  ByteRange DrawRange(const Volume& volume) {
    const ByteRange region = GetRegion(volume, random_.DrawBelow(kRegionCount));
    const auto position =
        static_cast<uint64_t>(std::pow(random_.DrawFraction(), 5) * region.length);
    const uint64_t offset = region.offset + AlignDown(position, kSectorSize);
    const uint64_t sector_count = 1 + random_.DrawBelow(uint64_t{1} << random_.DrawBelow(8));
    return {offset, std::min(sector_count * kSectorSize, region.end() - offset)};
  }

  Task<Result<>> ConnectClient(Client& client) {
    Volume& volume = client.volume;
    Semaphore::Permit permit;
    if (!client.is_read_only) {
      permit = co_await volume.connect_mutex.Acquire();
      client.connection = volume.writer_connection;
    }
    if (client.connection) co_return Result<>();
    const uint64_t gateway_number = client.is_read_only ? random_() : volume.move_count;
    auto connection = co_await NbdClient::Connect(
        loop_, volume.gateways[gateway_number % volume.gateways.size()], options_.request_timeout);
    if (!connection) {
      AbandonGateway(client);
      co_return ForwardError(connection);
    }
    client.connection = *std::move(connection);
    if (!client.is_read_only) volume.writer_connection = client.connection;
    if (volume.size == 0) volume.size = client.connection->size();
    co_return Result<>();
  }

  static void AbandonGateway(Client& client) {
    if (!client.is_read_only && client.connection == client.volume.writer_connection) {
      client.volume.MoveWriters();
    }
    client.connection.reset();
  }

  Task<Result<>> RunOperation(Client& client, ByteRange range, bool is_write, WriteValue value) {
    if (Result<> connected = co_await ConnectClient(client); !connected) co_return connected;
    HistoryOperation operation{.client = client.id,
                               .volume = client.volume.index,
                               .is_write = is_write,
                               .offset = range.offset,
                               .values = {{range.length, value}},
                               .start_time = clock_.GetTime() - origin_};
    const auto reply = SendRequest(*client.connection, range, is_write, value);
    if (!reply.is_ready()) co_await clock_.WaitFor(reply.completed(), options_.request_timeout);
    Result<Payload> data = MakeError(ErrorCode::kTimeout, "no reply");
    if (reply.is_ready()) data = co_await reply;
    if (!reply.is_ready() || !client.connection->is_connected()) AbandonGateway(client);

    operation.end_time = clock_.GetTime() - origin_;
    operation.has_succeeded = data.has_value();
    if (data && !is_write) operation.values = IdentifySectors(range.offset, *data);
    history_.push_back(std::move(operation));
    if (!data) co_return ForwardError(data);
    co_return Result<>();
  }

  static Future<Result<Payload>> SendRequest(NbdClient& connection, ByteRange range, bool is_write,
                                             WriteValue value) {
    if (!is_write) return connection.Read(range);
    if (value == kZeroValue) return connection.WriteZeros(range);
    return connection.Write(range.offset, MakeSectorBytes(value, range));
  }

  EventLoop& loop_;
  Clock& clock_;
  const RandomLoadOptions& options_;
  Random random_;
  TimePoint origin_ = clock_.GetTime();
  TimePoint end_time_;
  std::map<std::string, Volume> volumes_;
  uint32_t next_client_id_ = 0;
  WriteValue last_value_ = kZeroValue;
  std::vector<HistoryOperation> history_;
};

}  // namespace

Task<Result<RandomLoadResult>> RunRandomLoad(EventLoop& loop, RandomLoadOptions options,
                                             std::function<void()> on_started) {
  RandomLoad load(loop, options);
  const Result<> zeroed = co_await load.AccessAllRegions(/*is_write=*/true);
  if (!zeroed) co_return ForwardError(zeroed);
  {
    SignalSet signals(loop, {SIGINT, SIGTERM});
    on_started();
    co_await load.RunClients(signals);
  }
  Result<> final_read = co_await load.AccessAllRegions(/*is_write=*/false);
  co_return RandomLoadResult{load.TakeHistory(), std::move(final_read)};
}

}  // namespace spindown
