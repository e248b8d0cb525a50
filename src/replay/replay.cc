#include "replay/replay.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <csignal>
#include <future>
#include <latch>
#include <mutex>

#include "base/result_macros.h"
#include "deployment/volume_connections.h"
#include "replay/power_sampler.h"
#include "replay/replay_worker.h"
#include "runtime/posix/address.h"
#include "runtime/posix/signal_set.h"
#include "simulator/measurement/latency_recorder.h"

namespace spindown {
namespace {

constexpr Duration kMinSampleInterval = 5s;
constexpr Duration kSpinUpTimeout = 1min;
constexpr int kMaxSampleCount = 2000;

TimePoint GetTime() { return std::chrono::steady_clock::now(); }

// Runs one ReplayWorker in each thread, and samples the meters in the calling thread.
class Replay {
 public:
  Replay(const ReplayOptions& options, std::span<const std::unique_ptr<Workload>> workloads)
      : options_(options),
        workloads_(workloads),
        context_{.time_scale = options.time_scale,
                 .max_request_size = options.max_request_size,
                 .on_completion = std::bind_front(&Replay::RecordRequest, this)},
        latencies_(workloads.front()->description().volumes.size(), LatencyTarget{}),
        connected_(std::ssize(workloads)) {
    latencies_.DescribeVolumes(workloads.front()->description().volumes);
  }

  Result<ApiJson> RunLoad(std::span<const std::string> nbd_uris) {
    SPINDOWN_ASSIGN_OR_RETURN(const auto api, options_.connect_api());
    SPINDOWN_RETURN_IF_ERROR(AssignGateways(*api, nbd_uris));
    PowerSampler sampler(*api);
    std::this_thread::sleep_for(options_.start_delay);
    SPINDOWN_RETURN_IF_ERROR(sampler.WaitForSpinUps(kSpinUpTimeout));
    SPINDOWN_RETURN_IF_ERROR(StartWorkers(*api, sampler));
    const Result<> sampled = SampleUntilEnd(sampler);
    for (auto& worker : workers_) SPINDOWN_RETURN_IF_ERROR(worker.get());
    SPINDOWN_RETURN_IF_ERROR(sampled);
    return BuildReport(sampler);
  }

 private:
  // Distributes the volumes over the running gateways. A loopback address can belong to another
  // host, so it is used only if no gateway has another.
  Result<> AssignGateways(ApiClient& api, std::span<const std::string> nbd_uris) {
    SPINDOWN_ASSIGN_OR_RETURN(ApiJson status, api.Call({.target = "/v1/status?volume_limit=0"}));
    std::vector<std::string> addresses;
    for (ApiJson& gateway : status["gateways"]) {
      if (!gateway["pid"].is_null()) addresses.push_back(gateway["address"]);
    }
    if (!std::ranges::all_of(addresses, IsLoopbackAddress)) {
      std::erase_if(addresses, IsLoopbackAddress);
    }
    for (size_t index = 0; index < nbd_uris.size(); ++index) {
      SPINDOWN_ASSIGN_OR_RETURN(NbdEndpoint endpoint,
                                LoadNbdEndpoint(nbd_uris[index], options_.certificate_directory));
      if (!addresses.empty()) endpoint.address = addresses[index % addresses.size()];
      endpoints_.push_back(std::move(endpoint));
    }
    return {};
  }

  Result<> StartWorkers(ApiClient& api, PowerSampler& sampler) {
    std::map<std::string, ApiJson> first_volumes;  // By gateway address.
    for (size_t index = 0; index < endpoints_.size(); ++index) {
      if (first_volumes.contains(endpoints_[index].address)) continue;
      const std::string& name = workloads_.front()->description().volumes[index].name;
      SPINDOWN_ASSIGN_OR_RETURN(first_volumes[endpoints_[index].address],
                                GetVolumeWithConnections(api, name));
    }
    for (size_t index = 0; index < workloads_.size(); ++index) {
      workers_.push_back(std::async(std::launch::async, &Replay::RunWorker, this, index));
    }
    connected_.wait();
    Result<> sampled = TakeSample(sampler);
    for (const auto& [address, volume] : first_volumes) {
      if (!sampled || context_.should_stop) break;
      const Result<ApiJson> connection = FindNewConnection(api, volume, address);
      if (!connection) sampled = ForwardError(connection);
    }
    if (!sampled) context_.should_stop = true;
    start_time_ = GetTime();
    started_.count_down();
    return sampled;
  }

  Result<> RunWorker(size_t index) {
    EventLoop loop;
    ReplayWorker worker(loop, context_, endpoints_.size());
    SignalSet signals(loop, {SIGINT, SIGTERM});
    TaskScope scope;
    scope.Spawn(StopOnSignal(signals));
    Result<> result;
    for (size_t volume = index; result && volume < endpoints_.size(); volume += workloads_.size()) {
      result = loop.Run(worker.ConnectVolume(volume, endpoints_[volume]));
    }
    if (!result) context_.should_stop = true;
    connected_.count_down();
    started_.wait();
    if (result) result = loop.Run(worker.SendRequests(*workloads_[index], start_time_));
    if (!result) context_.should_stop = true;
    return result;
  }

  void RecordRequest(const ReplayedRequest& replayed) {
    const std::scoped_lock lock(statistics_mutex_);
    latencies_.RecordRequest(replayed.request, replayed.request.time + replayed.latency,
                             replayed.has_succeeded);
    send_delays_.Record(replayed.send_delay);
    if (replayed.is_stale) ++stale_read_count_;
  }

  Task<> StopOnSignal(SignalSet& signals) {
    co_await signals.WaitForSignal();
    context_.should_stop = true;
  }

  // Returns the result of the last sample. An earlier one may fail, such as in an election.
  Result<> SampleUntilEnd(PowerSampler& sampler) {
    const Duration duration = context_.ScaleTime(workloads_.front()->description().duration);
    const Duration interval = std::max(kMinSampleInterval, duration / kMaxSampleCount);
    for (Duration time = interval;; time += interval) {
      workers_.front().wait_until(start_time_ + std::min(time, duration));
      Result<> sampled = TakeSample(sampler);
      if (GetTime() >= start_time_ + duration || context_.should_stop) return sampled;
    }
  }

  Result<> TakeSample(PowerSampler& sampler) const {
    SPINDOWN_ASSIGN_OR_RETURN(const ApiJson sample, sampler.TakeSample());
    options_.on_sample(sample);
    return {};
  }

  ApiJson BuildReport(const PowerSampler& sampler) const {
    ApiJson report = ConvertToJson(latencies_.BuildReport());
    const double seconds = ToSeconds(GetTime() - start_time_);
    report["stale_read_count"] = stale_read_count_;
    report["seconds"] = seconds;
    report["requests_per_second"] = send_delays_.count() / seconds;
    report["send_delay_p99_ms"] = send_delays_.GetPercentile(99) / 1.0ms;
    sampler.AddToReport(report);
    return report;
  }

  const ReplayOptions& options_;
  std::span<const std::unique_ptr<Workload>> workloads_;
  std::vector<NbdEndpoint> endpoints_;  // By volume index.
  ReplayContext context_;
  std::mutex statistics_mutex_;  // Guards the next three fields while the workers run.
  LatencyRecorder latencies_;
  LatencyHistogram send_delays_;
  uint64_t stale_read_count_ = 0;
  std::latch connected_;
  std::latch started_{1};
  TimePoint start_time_;
  std::vector<std::future<Result<>>> workers_;
};

}  // namespace

Result<ApiJson> RunReplay(const ReplayOptions& options) {
  std::vector<std::unique_ptr<Workload>> workloads(options.thread_count);
  for (auto& workload : workloads) {
    SPINDOWN_ASSIGN_OR_RETURN(workload, options.make_workload());
  }
  ReplayVolumes volumes(options.connect_api, workloads.front()->description().volumes);
  Result<> created = volumes.CreateAll(options.aging_seed);
  if (created && !options.client_name.empty()) created = volumes.GrantAll(options.client_name);
  Result<ApiJson> report =
      created ? Replay(options, workloads).RunLoad(volumes.nbd_uris()) : ForwardError(created);
  if (report && options.keeps_volumes) return report;
  if (const Result<> deleted = volumes.DeleteAll(); !deleted) {
    spdlog::warn("cannot delete the volumes of the replay: {}", deleted.error().message);
  }
  return report;
}

}  // namespace spindown
