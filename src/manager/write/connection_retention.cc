#include "manager/write/connection_retention.h"

#include <algorithm>
#include <utility>

#include "base/protobuf.h"
#include "metadata/connection_list.h"
#include "metadata/records.h"

namespace spindown::manager {

Task<Result<EmptyResponse>> RetainConnection(MetadataStore& metadata,
                                             RetainConnectionRequest request) {
  auto connection = DecodeProtobuf<ClientConnection>(request.connection);
  if (!connection) co_return ForwardError(connection);
  const auto restart =
      co_await GetRecordOrDefault<GatewayRestartRecord>(metadata, connection->gateway_name);
  if (!restart) co_return ForwardError(restart);
  if (!restart->record.ReplacesInstance(connection->gateway_instance_id)) co_return EmptyResponse{};

  auto list = co_await GetRecord<ConnectionListRecord>(metadata, request.volume);
  if (!list) co_return ForwardError(list);
  const auto is_retained = [&](const ClientConnection& entry) {
    return entry.gateway_instance_id == connection->gateway_instance_id &&
           entry.is_gateway_name_shared;
  };
  if (std::ranges::any_of(list->record.connections, is_retained)) co_return EmptyResponse{};
  std::erase_if(list->record.connections,
                [&](const ClientConnection& entry) { return entry.number == connection->number; });
  list->record.connections.emplace_back(*std::move(connection)).is_gateway_name_shared = true;
  const std::string key = MakeKey<ConnectionListRecord>(request.volume);
  const Result<Revision> committed = co_await metadata.Commit(
      {.comparisons = {{key, list->revision}}, .puts = {{key, EncodeRecord(list->record)}}});
  if (!committed) co_return ForwardError(committed);
  co_return EmptyResponse{};
}

}  // namespace spindown::manager
