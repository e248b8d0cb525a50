#include "simulator/hardware/bmc/bmc_simulator.h"

#include <spdlog/spdlog.h>
#include <boost/uuid/random_generator.hpp>
#include <boost/uuid/uuid_io.hpp>

#include <algorithm>
#include <csignal>

#include "base/files.h"
#include "base/result_macros.h"
#include "http/http_server.h"
#include "power/system_uuid.h"
#include "runtime/posix/signal_set.h"
#include "runtime/scaled_clock.h"
#include "simulator/hardware/bmc/hosted_server.h"
#include "simulator/hardware/bmc/log_rotation.h"
#include "simulator/hardware/bmc/redfish_service.h"

namespace spindown {
namespace {

constexpr Duration kSaveInterval = 10s;
constexpr Duration kLogRotationInterval = 5s;
constexpr uint64_t kMaxLogFileSize = 8 * kMiB;
constexpr Duration kExitPollInterval = 10ms;
constexpr uint64_t kMaxRequestBodySize = 4 * kKiB;

struct SavedMeters {
  static constexpr EnvelopeFormat kFormat{.magic = "SPINWATT", .version = 1};

  std::vector<SavedServerMeters> servers;
};

Result<std::string> LoadOrCreateUuid(const std::filesystem::path& path) {
  const Result<std::string> text = ReadFile(path);
  if (text) return ParseSystemUuid(*text);
  if (!HasError(text, ErrorCode::kNotFound)) return ForwardError(text);
  std::string uuid = to_string(boost::uuids::random_generator()());
  SPINDOWN_RETURN_IF_ERROR(WritePrivateFile(path, uuid));
  return uuid;
}

class BmcSimulator {
 public:
  BmcSimulator(EventLoop& loop, const BmcSimulatorOptions& options)
      : loop_(loop), options_(options), model_clock_(loop.clock(), options.config.time_scale) {}

  Result<> Start() {
    SPINDOWN_RETURN_IF_ERROR(CreatePrivateDirectory(options_.state_directory));
    SPINDOWN_ASSIGN_OR_RETURN(http_server_,
                              HttpServer::Start(loop_,
                                                {.listen_address = options_.listen_address,
                                                 .tls = options_.tls,
                                                 .max_body_size = kMaxRequestBodySize},
                                                [this](HttpRequest request) {
                                                  return HandleRequest(std::move(request));
                                                }));
    SPINDOWN_RETURN_IF_ERROR(LoadServers());
    tasks_.Spawn(SaveMetersPeriodically());
    tasks_.Spawn(RotateLogsPeriodically());
    return {};
  }

  Result<> LoadServers() {
    SPINDOWN_ASSIGN_OR_RETURN(const auto definitions,
                              LoadServerDefinitions(options_.state_directory));
    SPINDOWN_ASSIGN_OR_RETURN(auto saved_meters, LoadMeters());
    RemoveUndefinedServers(definitions);
    std::vector<HostedServer*> startable_servers;
    for (const ServerDefinition& definition : definitions) {
      SPINDOWN_ASSIGN_OR_RETURN(
          const std::string uuid,
          LoadOrCreateUuid(options_.state_directory / (definition.name + ".uuid")));
      const auto [entry, is_inserted] = servers_.try_emplace(
          definition.name,
          HostedServer::Host{loop_, model_clock_, options_.config, options_.state_directory},
          definition, uuid, saved_meters[definition.name]);
      HostedServer& server = entry->second;
      server.SetDefinition(definition);
      const bool is_new = systems_.emplace(definition.name, &server.model()).second;
      if (!server.has_process() && (is_new || server.model().power_state() == BmcPowerState::kOn)) {
        startable_servers.push_back(&server);
      }
    }
    const bool is_cluster_running = HasProcess();
    for (HostedServer* server : startable_servers) {
      if (is_cluster_running && server->HasShutDown()) continue;
      server->model().Reset(ResetType::kForceOff);
      server->model().PowerOnImmediately();
    }
    return {};
  }

  Task<Result<>> Stop() {
    http_server_.reset();
    for (const auto& [name, model] : systems_) model->Reset(ResetType::kGracefulShutdown);
    while (HasProcess()) co_await loop_.clock().SleepFor(kExitPollInterval);
    co_return SaveMeters();
  }

 private:
  Task<HttpResponse> HandleRequest(HttpRequest request) const {
    co_return HandleRedfishRequest(request, options_.get_credentials(), systems_);
  }

  bool HasProcess() const {
    return std::ranges::any_of(servers_,
                               [](const auto& entry) { return entry.second.has_process(); });
  }

  void RemoveUndefinedServers(const std::vector<ServerDefinition>& definitions) {
    for (const auto& [name, model] : RedfishSystems(systems_)) {
      if (std::ranges::binary_search(definitions, name, {}, &ServerDefinition::name)) continue;
      model->Reset(ResetType::kForceOff);
      systems_.erase(name);
    }
    // A server stays until a later reload if its process has yet to be reaped.
    std::erase_if(servers_, [&](const auto& entry) {
      return !systems_.contains(entry.first) && !entry.second.has_process();
    });
  }

  std::filesystem::path GetMetersPath() const { return options_.state_directory / "meters"; }

  Result<std::map<std::string, SavedServerMeters>> LoadMeters() const {
    std::map<std::string, SavedServerMeters> servers;
    const Result<std::string> bytes = ReadFile(GetMetersPath());
    if (HasError(bytes, ErrorCode::kNotFound)) return servers;
    if (!bytes) return ForwardError(bytes);
    const auto saved = UnwrapRecord<SavedMeters>(Payload::FromBytes(*bytes));
    if (HasError(saved, ErrorCode::kCorrupt)) {
      spdlog::warn("{} is damaged; the energy counters restart at 0", GetMetersPath().string());
      return servers;
    }
    if (!saved) return ForwardError(saved);
    for (const SavedServerMeters& server : saved->servers) servers[server.name] = server;
    return servers;
  }

  Result<> SaveMeters() {
    SavedMeters saved;
    for (auto& [name, server] : servers_) saved.servers.push_back(server.SaveMeters());
    return WritePrivateFile(GetMetersPath(), WrapRecord(saved).ToString());
  }

  Task<> SaveMetersPeriodically() {
    while (true) {
      co_await loop_.clock().SleepFor(kSaveInterval);
      if (const Result<> saved = SaveMeters(); !saved) spdlog::warn("{}", saved.error().message);
    }
  }

  Task<> RotateLogsPeriodically() {
    while (true) {
      std::vector<std::string> paths = options_.other_log_files;
      for (const auto& [name, server] : servers_) paths.push_back(server.definition().log_file);
      for (const std::string& path : paths) {
        const Result<> rotated = RotateLogFile(path, kMaxLogFileSize);
        if (!rotated) spdlog::warn("{}", rotated.error().message);
      }
      co_await loop_.clock().SleepFor(kLogRotationInterval);
    }
  }

  EventLoop& loop_;
  const BmcSimulatorOptions& options_;
  ScaledClock model_clock_;
  std::map<std::string, HostedServer> servers_;
  RedfishSystems systems_;
  std::unique_ptr<HttpServer> http_server_;
  TaskScope tasks_;
};

}  // namespace

Task<Result<>> RunBmcSimulator(EventLoop& loop, BmcSimulatorOptions options) {
  SignalSet signals(loop, {SIGHUP, SIGINT, SIGTERM});
  BmcSimulator simulator(loop, options);
  if (const Result<> started = simulator.Start(); !started) co_return started;
  while (co_await signals.WaitForSignal() == SIGHUP) {
    const Result<> loaded = simulator.LoadServers();
    if (!loaded) spdlog::error("cannot reload the servers: {}", loaded.error().message);
  }
  co_return co_await simulator.Stop();
}

}  // namespace spindown
