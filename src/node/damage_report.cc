#include "node/damage_report.h"

#include "metadata/records.h"
#include "metadata/schema.h"
#include "rpc/home_messages.h"
#include "rpc/rpc.h"

namespace spindown {

Task<Result<>> SendDamageReport(MetadataStore& metadata, Network& network, HomeKey key,
                                ByteRange range) {
  constexpr Duration kTimeout = 10s;
  const auto stored = co_await GetRecord<EpochRecord>(metadata, key.volume);
  if (HasError(stored, ErrorCode::kNotFound)) co_return {};
  if (!stored) co_return ForwardError(stored);
  const ReportHomeDamageRequest request{key.volume, stored->record.epoch, key.volume_nonce, key.id,
                                        range};
  const Result<EmptyResponse> response = co_await CallPeer(
      network, network.ResolvePeer(stored->record.manager_address), request, kTimeout);
  if (!response) co_return ForwardError(response);
  co_return {};
}

}  // namespace spindown
