#include "node/damage_report.h"

#include "metadata/records.h"
#include "metadata/schema.h"
#include "rpc/home_messages.h"
#include "rpc/rpc.h"

namespace spindown {
namespace {

// Sends `make_request(epoch)` to the manager of `volume`. Succeeds if the volume does not exist.
template <typename MakeRequest>
Task<Result<>> CallManager(MetadataStore& metadata, Network& network, VolumeId volume,
                           MakeRequest make_request) {
  constexpr Duration kTimeout = 10s;
  const auto stored = co_await GetRecord<EpochRecord>(metadata, volume);
  if (HasError(stored, ErrorCode::kNotFound)) co_return {};
  if (!stored) co_return ForwardError(stored);
  const Result<EmptyResponse> response =
      co_await CallPeer(network, network.ResolvePeer(stored->record.manager_address),
                        make_request(stored->record.epoch), kTimeout);
  if (!response) co_return ForwardError(response);
  co_return {};
}

}  // namespace

Task<Result<>> SendDamageReport(MetadataStore& metadata, Network& network, HomeKey key,
                                ByteRange range) {
  return CallManager(metadata, network, key.volume, [key, range](Epoch epoch) {
    return ReportHomeDamageRequest{key.volume, epoch, key.volume_nonce, key.id, range};
  });
}

Task<Result<>> SendLogDamageReport(MetadataStore& metadata, Network& network,
                                   ReleaseLogRequest request) {
  return CallManager(metadata, network, request.volume, [request](Epoch) { return request; });
}

}  // namespace spindown
