#include "controller/membership/gateway_heartbeat.h"

#include "metadata/leader_record.h"
#include "metadata/records.h"
#include "rpc/rpc.h"

namespace spindown {

Task<> SendGatewayHeartbeats(Runtime& runtime, MetadataStore& metadata,
                             GatewayHeartbeatRequest heartbeat) {
  constexpr Duration kCallTimeout = 1s;
  ProfileCursor profile_cursor(runtime.profile);
  for (;;) {
    if (const auto leader = co_await GetRecord<LeaderRecord>(metadata, std::string())) {
      const PeerId peer = runtime.network.ResolvePeer(leader->record.address);
      while (true) {
        heartbeat.new_samples = profile_cursor.TakeNewSamples();
        if (!co_await CallPeer(runtime.network, peer, heartbeat, kCallTimeout)) break;
        co_await runtime.clock.SleepFor(kGatewayHeartbeatInterval);
      }
    }
    co_await runtime.clock.SleepFor(kGatewayHeartbeatInterval);
  }
}

}  // namespace spindown
