#include "controller/membership/gateway_registry.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "runtime/posix/address.h"

namespace spindown {
namespace {

constexpr Duration kRetention = 24h;
constexpr Duration kExpiryCheckInterval = 1h;

}  // namespace

Task<Result<>> GatewayRegistry::Load() {
  std::optional<GatewayListRecord> record;
  if (Result<> loaded = co_await store_.LoadSingleton(record); !loaded) co_return loaded;
  if (record) {
    for (const GatewayIdentity& identity : record->gateways) {
      if (identity.name.empty()) continue;  // From release 0.1.0. It returns with a name.
      gateways_.try_emplace(identity.name, Gateway{identity, environment_.GetTime()});
    }
  }
  tasks_.Spawn(SaveChanges());
  co_return {};
}

Result<EmptyResponse> GatewayRegistry::HandleHeartbeat(GatewayHeartbeatRequest heartbeat) {
  if (gateways_.size() >= kMaxGatewayCount && !gateways_.contains(heartbeat.name)) {
    return MakeError(ErrorCode::kLimitExceeded, "the controller lists at most {} gateways",
                     kMaxGatewayCount);
  }
  Gateway& gateway = gateways_[heartbeat.name];
  GatewayIdentity identity{std::move(heartbeat.nbd_address), heartbeat.process_id,
                           heartbeat.requires_tls, std::move(heartbeat.name),
                           heartbeat.feature_level};
  if (gateway.identity != identity) changed_.Set();
  gateway = {std::move(identity), environment_.GetTime()};
  return EmptyResponse{};
}

bool GatewayRegistry::IsRunning(const Gateway& gateway) const {
  return environment_.GetTime() - gateway.heartbeat_time <
         environment_.config().controller.failure_timeout;
}

bool GatewayRegistry::IsRunning(const std::string& name) const {
  const auto entry = gateways_.find(name);
  return entry != gateways_.end() && IsRunning(entry->second);
}

std::optional<std::string> GatewayRegistry::MakeNbdUri(const ExportName& export_name) const {
  if (gateways_.empty()) return std::nullopt;
  const auto& [name, gateway] = *std::ranges::min_element(gateways_, {}, [&](const auto& entry) {
    return std::pair(!IsRunning(entry.second),
                     IsLoopbackAddress(entry.second.identity.nbd_address));
  });
  return fmt::format("{}://{}/{}", gateway.identity.requires_tls ? "nbds" : "nbd",
                     gateway.identity.nbd_address, export_name.Format());
}

Task<> GatewayRegistry::SaveChanges() {
  for (;;) {
    co_await changed_.WaitUntil(environment_.clock(),
                                environment_.GetTime() + kExpiryCheckInterval);
    std::erase_if(gateways_, [&](const auto& entry) {
      return environment_.GetTime() - entry.second.heartbeat_time > kRetention;
    });
    GatewayListRecord record;
    for (const auto& [name, gateway] : gateways_) record.gateways.push_back(gateway.identity);
    const auto saved = co_await store_.SaveSingleton(std::optional(std::move(record)));
    if (!saved) spdlog::warn("cannot save the list of gateways: {}", saved.error().message);
  }
}

}  // namespace spindown
