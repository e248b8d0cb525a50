#include "gateway/nbd/export_directory.h"

#include <algorithm>

#include "metadata/records.h"
#include "metadata/schema.h"

namespace spindown::nbd {
namespace {

bool HasGrant(const VolumeRecord& volume, const ClientIdentity& client) {
  return !client || std::ranges::binary_search(volume.allowed_clients, *client);
}

}  // namespace

Task<Result<std::vector<std::string>>> ExportDirectory::ListExports(ClientIdentity client) {
  const auto volumes = co_await ListRecords<VolumeRecord>(metadata_);
  if (!volumes) co_return ForwardError(volumes);
  std::vector<std::string> names;
  for (const Stored<VolumeRecord>& volume : *volumes) {
    if (HasGrant(volume.record, client)) names.push_back(volume.record.name);
  }
  std::ranges::sort(names);
  co_return names;
}

Task<Result<std::unique_ptr<VolumeConnection>>> ExportDirectory::OpenExport(std::string name,
                                                                            ClientIdentity client) {
  auto connection = co_await volumes_.Open(name);
  if (!client) co_return connection;
  if (connection) {
    const Result<> granted = co_await CheckGrant((*connection)->volume_id(), client);
    if (!granted) connection = ForwardError(granted);
  }
  if (!HasError(connection, ErrorCode::kNotFound)) co_return connection;
  co_return MakeError(ErrorCode::kNotFound,
                      R"(volume "{}" does not exist or is not granted to client "{}")", name,
                      *client);
}

Task<Result<>> ExportDirectory::CheckGrant(VolumeId volume, ClientIdentity client) {
  const auto stored = co_await GetRecord<VolumeRecord>(metadata_, volume);
  if (!stored) co_return ForwardError(stored);
  if (HasGrant(stored->record, client)) co_return Result<>();
  co_return MakeError(ErrorCode::kNotFound, "the client has no grant for volume {}", volume);
}

}  // namespace spindown::nbd
