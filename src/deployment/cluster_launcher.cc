#include "deployment/cluster_launcher.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <fstream>

#include "base/files.h"
#include "base/result_macros.h"
#include "deployment/cluster_access.h"
#include "deployment/cluster_shutdown.h"
#include "metadata/feature_level.h"
#include "runtime/posix/tcp.h"

namespace spindown {
namespace {

constexpr Duration kPollInterval = 50ms;
constexpr Duration kStartTimeout = 120s;
constexpr Duration kNodeSpawnTimeout = 15s;
constexpr Duration kEmergencyEndTimeout = 30s;
constexpr Duration kAddressReleaseTimeout = 2s;
// A process that was killed just before the launcher was created can still hold its PID file.
constexpr Duration kKilledProcessExitTime = 250ms;
constexpr std::string_view kOldReleaseAdvice =
    "still runs an earlier release; run `spindown cluster down` first";

TimePoint GetTime() { return std::chrono::steady_clock::now(); }

std::string DescribeExit(const ClusterProcess& process) {
  std::ifstream log(process.specification.log_path);
  std::string last_line = "no output";
  for (std::string line; std::getline(log, line);) last_line = line;
  return fmt::format("{} is not running; {} ends with: {}", process.name,
                     process.specification.log_path.string(), last_line);
}

const ApiJson* FindByField(const ApiJson& objects, const char* field, const ApiJson& value) {
  const auto found = std::ranges::find_if(
      objects, [&](const ApiJson& object) { return object.at(field) == value; });
  return found == objects.end() ? nullptr : &*found;
}

// Fails with kNotFound if the process is not running and should be.
Result<> CheckNode(const ClusterProcess& process, const ApiJson& status) {
  const ApiJson* node = FindByField(status.at("nodes"), "name", process.name);
  const std::string state = node != nullptr ? node->at("power_state") : "unregistered";
  const auto handle = process.Find();
  if (!handle) {
    if (state == "off") return {};
    return MakeError(ErrorCode::kNotFound, "{}", DescribeExit(process));
  }
  if ((state == "on" || state == "draining") && node->at("pid") == handle->process_id()) return {};
  return MakeError(ErrorCode::kUnavailable, "{} is {}", process.name, state);
}

bool HasOnlyFailedDisks(const ApiJson& status) {
  const auto is_failed = [](const ApiJson& disk) { return disk.at("state") == "failed"; };
  return std::ranges::all_of(status.at("nodes"), [&](const ApiJson& node) {
    return std::ranges::all_of(node.at("disks"), is_failed);
  });
}

}  // namespace

ClusterLauncher::ClusterLauncher(const ClusterDirectory& directory)
    : directory_(directory), creation_time_(GetTime()) {
  sigemptyset(&interrupt_signals_);
  for (const int number : {SIGINT, SIGTERM, SIGHUP}) sigaddset(&interrupt_signals_, number);
  sigprocmask(SIG_BLOCK, &interrupt_signals_, &previous_signal_mask_);
}

ClusterLauncher::~ClusterLauncher() {
  for (; !started_.empty(); started_.pop_back()) {
    const ClusterProcess& process = started_.back().description;
    // The BMC simulator needs an orderly exit to end its nodes.
    const bool is_bmc = process.name == GetBmcProcess(directory_).name;
    const Result<> stopped = StopProcesses({process}, is_bmc ? SIGTERM : SIGKILL);
    if (!stopped) spdlog::error("{}", stopped.error().message);
  }
  sigprocmask(SIG_SETMASK, &previous_signal_mask_, nullptr);
}

// A dying process can release its PID file before its listening socket.
Result<> ClusterLauncher::WaitForFreeAddress(const ClusterProcess& process) {
  EventLoop loop;
  return WaitUntil(kAddressReleaseTimeout, [&]() -> Result<> {
    const auto listener = ListenTcp(loop, process.listen_address);
    if (listener) return {};
    return MakeError(ErrorCode::kUnavailable,
                     "cannot start {}: {}; each cluster needs its own free --base-port",
                     process.name, listener.error().message);
  });
}

Result<> ClusterLauncher::StartProcesses(const std::vector<ClusterProcess>& processes) {
  for (const ClusterProcess& process : processes) {
    const ProcessSpecification& specification = process.specification;
    const auto running = process.Find();
    if (running && !running->WaitForExit(creation_time_ + kKilledProcessExitTime - GetTime())) {
      continue;
    }
    // Otherwise the process of another cluster could answer the readiness checks.
    SPINDOWN_RETURN_IF_ERROR(WaitForFreeAddress(process));
    SPINDOWN_RETURN_IF_ERROR(CreatePrivateDirectory(specification.log_path.parent_path()));
    SPINDOWN_RETURN_IF_ERROR(CreatePrivateDirectory(specification.pid_path.parent_path()));
    SPINDOWN_ASSIGN_OR_RETURN(auto handle, DetachedProcess::Start(specification));
    started_.push_back({process, std::move(handle)});
  }
  return {};
}

Result<> ClusterLauncher::WaitUntil(Duration timeout, const std::function<Result<>()>& check) {
  const TimePoint deadline = GetTime() + timeout;
  while (true) {
    const TimePoint start_time = GetTime();
    const Result<> checked = check();
    for (const auto& [description, handle] : started_) {
      if (!handle->HasExited()) continue;
      return MakeError(ErrorCode::kUnavailable, "{}", DescribeExit(description));
    }
    if (checked || HasError(checked, ErrorCode::kPermissionDenied) ||
        HasError(checked, ErrorCode::kUnsupportedVersion)) {
      return checked;
    }
    if (GetTime() >= deadline) {
      return MakeError(ErrorCode::kTimeout, "not ready after {} s: {}", timeout / 1s,
                       checked.error().message);
    }
    // The status of a large cluster must not keep its leader busy.
    const timespec interval = {
        .tv_nsec = std::clamp<Duration>(GetTime() - start_time, kPollInterval, 900ms).count()};
    if (sigtimedwait(&interrupt_signals_, nullptr, &interval) > 0) {
      return MakeError(ErrorCode::kUnavailable, "interrupted by a signal");
    }
  }
}

Result<> ClusterLauncher::WaitForStatus(Duration timeout,
                                        const std::function<Result<>(const ApiJson&)>& check) {
  SPINDOWN_ASSIGN_OR_RETURN(ApiClientOptions options, LoadApiClientOptions(directory_));
  options.retry_timeout = 0s;
  options.response_timeout = 10s;
  ApiClient client(options);
  return WaitUntil(timeout, [&]() -> Result<> {
    SPINDOWN_ASSIGN_OR_RETURN(const ApiJson status,
                              client.Call({.target = "/v1/status?volume_limit=40"}));
    if (status.value("feature_level", 0U) < kSupportedFeatureLevel) {
      return MakeError(ErrorCode::kUnsupportedVersion, "the controller {}", kOldReleaseAdvice);
    }
    Result<> checked = check(status);
    if (!checked && !status.at("outdated_members").empty()) {
      checked.error().message += fmt::format(
          "; possibly one of {} {}", status.at("outdated_members").dump(), kOldReleaseAdvice);
    }
    return checked;
  });
}

Result<> ClusterLauncher::StartEtcd(bool should_bootstrap) {
  SPINDOWN_RETURN_IF_ERROR(StartProcesses(ListEtcdProcesses(directory_, should_bootstrap)));
  EventLoop loop;
  for (const std::string& url : directory_.GetEtcdUrls()) {
    SPINDOWN_ASSIGN_OR_RETURN(const auto store, ConnectToEtcd(loop, directory_, {url}));
    SPINDOWN_RETURN_IF_ERROR(WaitUntil(kStartTimeout, [&]() -> Result<> {
      const Result<KeyValue> read = loop.Run(store->Get("readiness-probe"));
      return read ? Result<>() : ForwardError(read);
    }));
  }
  return {};
}

Result<> ClusterLauncher::StartServices() {
  SPINDOWN_RETURN_IF_ERROR(StartProcesses(ListControllerProcesses(directory_)));
  const std::vector<ClusterProcess> gateways = ListGatewayProcesses(directory_);
  SPINDOWN_RETURN_IF_ERROR(StartProcesses(gateways));
  const ClusterProcess bmc = GetBmcProcess(directory_);
  // A new BMC simulator powers every server on, like the return of the mains after an emergency.
  if (!IsAnyRunning(ListNodeProcesses(directory_))) {
    SPINDOWN_RETURN_IF_ERROR(StopProcesses({bmc}, SIGTERM));
  }
  // SIGHUP makes a running BMC simulator start its new and crashed nodes.
  if (auto handle = bmc.Find()) handle->SendSignal(SIGHUP);
  SPINDOWN_RETURN_IF_ERROR(StartProcesses({bmc}));
  return WaitForStatus(kStartTimeout, [&gateways](const ApiJson& status) -> Result<> {
    for (const ClusterProcess& gateway : gateways) {
      const auto handle = gateway.Find();
      if (!handle || FindByField(status.at("gateways"), "pid", handle->process_id()) == nullptr) {
        return MakeError(ErrorCode::kUnavailable, "{} has not registered", gateway.name);
      }
    }
    return {};
  });
}

Result<> ClusterLauncher::WaitForNodes(const std::vector<NodeId>& nodes) {
  const TimePoint spawn_deadline = GetTime() + kNodeSpawnTimeout + (nodes.size() * 100ms);
  const TimePoint emergency_deadline = GetTime() + kEmergencyEndTimeout;
  Result<> outcome;
  SPINDOWN_RETURN_IF_ERROR(WaitForStatus(kStartTimeout, [&](const ApiJson& status) -> Result<> {
    // The emergency ends when the controller notices the first server that has powered on.
    if (status.at("power").at("is_emergency") == true) {
      outcome = MakeError(ErrorCode::kUnavailable,
                          "a power emergency is in effect; `spindown power restore` ends it");
      if (GetTime() < emergency_deadline) return outcome;
      KeepRunning();  // The controllers must receive that command.
      return {};
    }
    outcome = {};
    for (const NodeId node : nodes) {
      Result<> checked = CheckNode(GetNodeProcess(directory_, node), status);
      if (checked) continue;
      if (!HasError(checked, ErrorCode::kNotFound) || GetTime() < spawn_deadline) return checked;
      outcome = MakeError(ErrorCode::kTimeout, "{}", checked.error().message);
    }
    if (outcome && !nodes.empty() && HasOnlyFailedDisks(status)) {
      outcome =
          MakeError(ErrorCode::kCorrupt, "every disk has failed; {} has the cause",
                    GetNodeProcess(directory_, nodes.front()).specification.log_path.string());
    }
    return {};
  }));
  return outcome;
}

Result<> ClusterLauncher::WaitForVolumes() {
  std::vector<std::string> damaged_names;
  SPINDOWN_RETURN_IF_ERROR(WaitForStatus(kStartTimeout, [&](const ApiJson& status) -> Result<> {
    damaged_names.clear();
    const ApiJson& summary = status.at("volume_summary");
    std::string example;
    for (const ApiJson& volume : status.at("volumes")) {
      if (volume.at("has_lost_records") == true) {
        damaged_names.push_back(volume.at("name").dump());
      } else if (volume.at("state") == "recovering" && example.empty()) {
        example = "volume " + volume.at("name").dump();
      }
    }
    if (example.empty() &&
        summary.at("state_counts").at("recovering") <= summary.at("lost_record_count")) {
      return {};
    }
    return MakeError(ErrorCode::kUnavailable, "{} is recovering; see `spindown status`",
                     example.empty() ? "a volume" : example);
  }));
  if (damaged_names.empty()) return {};
  return MakeError(ErrorCode::kCorrupt,
                   "these volumes have lost log records and cannot serve: {}; restore the files of "
                   "the nodes that `spindown status` names, if possible, and then run `spindown "
                   "volume accept-loss NAME`",
                   fmt::join(damaged_names, ", "));
}

}  // namespace spindown
