#include "controller/membership/gateway_registry.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "metadata/export_name.h"

namespace spindown {
namespace {

constexpr Duration kRetention = 24h;
constexpr Duration kExpiryCheckInterval = 1h;

struct GatewayListRecord {
  static constexpr std::string_view kKeyPrefix = "gateways";

  std::vector<GatewayHeartbeatRequest> gateways;
};

}  // namespace

Task<Result<>> GatewayRegistry::Load() {
  std::optional<GatewayListRecord> record;
  if (Result<> loaded = co_await context_.store.LoadSingleton(record); !loaded) co_return loaded;
  if (record) {
    for (const GatewayHeartbeatRequest& identity : record->gateways) {
      if (identity.name.empty()) continue;  // From release 0.1.0. It returns with a name.
      gateways_.try_emplace(identity.name, Gateway{identity, context_.GetTime()});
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
  if (gateway.identity != heartbeat) changed_.Set();
  gateway = {std::move(heartbeat), context_.GetTime()};
  return EmptyResponse{};
}

bool GatewayRegistry::IsRunning(const Gateway& gateway) const {
  return context_.GetTime() - gateway.heartbeat_time < context_.config.controller.failure_timeout;
}

bool GatewayRegistry::IsRunning(const std::string& name) const {
  const auto entry = gateways_.find(name);
  return entry != gateways_.end() && IsRunning(entry->second);
}

std::optional<std::string> GatewayRegistry::MakeNbdUri(const VolumeRecord& volume) const {
  if (gateways_.empty()) return std::nullopt;
  const auto running =
      std::ranges::find_if(gateways_, [&](const auto& entry) { return IsRunning(entry.second); });
  const auto& [name, gateway] = running == gateways_.end() ? *gateways_.begin() : *running;
  return fmt::format("{}://{}/{}", gateway.identity.requires_tls ? "nbds" : "nbd",
                     gateway.identity.nbd_address,
                     ExportName{volume.name, volume.fence_token}.Format());
}

Task<> GatewayRegistry::SaveChanges() {
  for (;;) {
    co_await changed_.WaitUntil(context_.runtime.clock, context_.GetTime() + kExpiryCheckInterval);
    std::erase_if(gateways_, [&](const auto& entry) {
      return context_.GetTime() - entry.second.heartbeat_time > kRetention;
    });
    GatewayListRecord record;
    for (const auto& [name, gateway] : gateways_) record.gateways.push_back(gateway.identity);
    const auto saved = co_await context_.store.SaveSingleton(std::optional(std::move(record)));
    if (!saved) spdlog::warn("cannot save the list of gateways: {}", saved.error().message);
  }
}

}  // namespace spindown
