// Usage: office_load volumes|run JSON
//
// JSON has the fields of OfficeShardOptions. `volumes` prints the volumes of all shards. `run` also
// needs "uri_format", with {} for a volume's name, "attach_unix_time" and "start_unix_time". It
// attaches and writes the new volumes of one shard at once, and prints their times as a line of
// JSON. It then sends the requests, checks every read, and prints one line for each Interval.

#include <nlohmann/json.hpp>

#include <bit>
#include <iostream>
#include <map>

#include "base/result_macros.h"
#include "base/text.h"
#include "office_load/office_shard.h"
#include "replay/replay_worker.h"

namespace spindown {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(OfficeShardOptions, node_count, seed, size_divisor,
                                                volumes_per_server, load_factors, volume_names)

namespace {

constexpr std::chrono::seconds kIntervalDuration = 30s;

// Counts by the upper bound of their bucket, in microseconds.
using Histogram = std::map<uint64_t, uint64_t>;

// The requests that were scheduled in one kIntervalDuration, and have completed
// since the previous output.
struct Interval {
  Histogram reads;
  Histogram writes;
  Histogram read_service_times;
  Histogram write_service_times;
  Histogram send_delays;
  uint64_t failed_count = 0;
  uint64_t stale_count = 0;
};

// Rounds up to a multiple of 0.1 ms that has 6 significant bits.
uint64_t GetBucketBound(Duration latency) {
  constexpr uint64_t kUnitMicroseconds = 100;
  const uint64_t unit_count = (latency / 1us / kUnitMicroseconds) + 1;
  return kUnitMicroseconds * AlignUp(unit_count, uint64_t{1} << std::bit_width(unit_count >> 6));
}

class IntervalPrinter {
 public:
  void RecordRequest(const ReplayedRequest& replayed) {
    const int64_t start_second = replayed.request.time / kIntervalDuration * kIntervalDuration / 1s;
    Interval& interval = intervals_[start_second];
    Histogram& latencies = replayed.request.is_write ? interval.writes : interval.reads;
    ++latencies[GetBucketBound(replayed.latency)];
    Histogram& service_times =
        replayed.request.is_write ? interval.write_service_times : interval.read_service_times;
    ++service_times[GetBucketBound(replayed.service_time)];
    ++interval.send_delays[GetBucketBound(replayed.send_delay)];
    if (!replayed.has_succeeded) ++interval.failed_count;
    if (replayed.is_stale) ++interval.stale_count;
  }

  void PrintIntervals() {
    for (const auto& [start_second, interval] : std::exchange(intervals_, {})) {
      const nlohmann::json line = {{"start_second", start_second},
                                   {"reads", interval.reads},
                                   {"writes", interval.writes},
                                   {"read_service_times", interval.read_service_times},
                                   {"write_service_times", interval.write_service_times},
                                   {"send_delays", interval.send_delays},
                                   {"failed_count", interval.failed_count},
                                   {"stale_count", interval.stale_count}};
      std::cout << line << '\n' << std::flush;
    }
  }

  Task<> PrintPeriodically(Clock& clock, TimePoint start_time) {
    for (TimePoint time = start_time;; time += kIntervalDuration) {
      co_await clock.SleepUntil(time);
      PrintIntervals();
    }
  }

 private:
  std::map<int64_t, Interval> intervals_;
};

struct AttachPhase {
  TimePoint start_time;
  std::vector<double> seconds;
  uint64_t failed_count = 0;
};

// The load omits a volume that fails to connect.
Task<> AttachVolume(ReplayWorker& worker, Clock& clock, uint32_t volume_index, NbdEndpoint endpoint,
                    AttachPhase& phase) {
  co_await clock.SleepUntil(phase.start_time);
  const Result<> connected = co_await worker.ConnectVolume(volume_index, std::move(endpoint));
  if (!connected) std::cerr << "office_load: " << connected.error().message << '\n';
  const WorkloadRequest first_write{
      .volume_index = volume_index, .is_write = true, .range = {0, kSectorSize}};
  if (!connected || !(co_await worker.SendRequest(first_write)).has_succeeded) ++phase.failed_count;
  phase.seconds.push_back(ToSeconds(clock.GetTime() - phase.start_time));
}

TimePoint ConvertUnixTime(Clock& clock, double unix_time) {
  return clock.GetTime() + (WallTime(FromSeconds(unix_time)) - clock.GetWallTime());
}

void PrintVolumes(const Workload& workload) {
  for (const WorkloadVolume& volume : workload.description().volumes) {
    std::cout << nlohmann::json{{"name", volume.name},
                                {"size_bytes", volume.size},
                                {"class", FormatEnum(volume.volume_class)}}
              << '\n';
  }
}

Result<> RunShard(const nlohmann::json& parameters) {
  const OfficeShardOptions options = parameters;
  const std::unique_ptr<Workload> workload = MakeOfficeShard(options);
  const std::vector<WorkloadVolume>& volumes = workload->description().volumes;
  IntervalPrinter printer;
  ReplayContext context{.on_completion =
                            std::bind_front(&IntervalPrinter::RecordRequest, &printer)};
  EventLoop loop;
  ReplayWorker worker(loop, context, volumes.size());
  const std::string uri_format = parameters.at("uri_format");
  AttachPhase attach{.start_time =
                         ConvertUnixTime(loop.clock(), parameters.at("attach_unix_time"))};
  TaskScope scope;
  for (uint32_t index = 0; index < volumes.size(); ++index) {
    if (!options.volume_names.contains(volumes[index].name)) continue;
    const std::string uri = fmt::format(fmt::runtime(uri_format), volumes[index].name);
    SPINDOWN_ASSIGN_OR_RETURN(const NbdEndpoint endpoint, LoadNbdEndpoint(uri));
    scope.Spawn(AttachVolume(worker, loop.clock(), index, endpoint, attach));
  }
  loop.Run(scope.Join());
  std::cout << nlohmann::json{{"phase", "Attach and write"},
                              {"seconds", attach.seconds},
                              {"failed_count", attach.failed_count}}
            << '\n'
            << std::flush;

  const TimePoint start_time = ConvertUnixTime(loop.clock(), parameters.at("start_unix_time"));
  scope.Spawn(printer.PrintPeriodically(loop.clock(), start_time));
  const Result<> sent = loop.Run(worker.SendRequests(*workload, start_time));
  printer.PrintIntervals();
  return sent;
}

Result<> RunCommand(const std::vector<std::string>& arguments) {
  if (arguments.size() != 2 || (arguments[0] != "volumes" && arguments[0] != "run")) {
    return MakeError(ErrorCode::kInvalidArgument, "expected the arguments volumes|run JSON");
  }
  const auto parameters = nlohmann::json::parse(arguments[1]);
  if (arguments[0] == "run") return RunShard(parameters);
  PrintVolumes(*MakeOfficeShard(parameters));
  return {};
}

}  // namespace
}  // namespace spindown

int main(int argument_count, char** arguments) {
  const auto result = spindown::RunCommand({arguments + 1, arguments + argument_count});
  if (!result) std::cerr << "office_load: " << result.error().message << '\n';
  return result ? 0 : 1;
}
