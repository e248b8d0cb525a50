#include "gateway/nbd/export_directory.h"

#include <algorithm>

#include "gateway/nbd/protocol.h"
#include "metadata/export_name.h"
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
    if (HasGrant(volume.record, client)) {
      names.push_back(ExportName{volume.record.name, volume.record.fence_token}.Format());
      for (const Snapshot& snapshot : volume.record.snapshots) {
        names.push_back(SnapshotName{volume.record.name, snapshot.name}.Format());
      }
    }
  }
  std::ranges::sort(names);
  co_return names;
}

Task<Result<std::vector<std::string>>> ExportDirectory::ListContexts(std::string name,
                                                                     ClientIdentity client) {
  std::vector contexts{std::string(kAllocationContext)};
  const Result<SnapshotName> parsed = SnapshotName::Parse(name);
  if (!parsed) co_return contexts;
  const auto id = co_await GetRecordOrDefault<VolumeNameRecord>(metadata_, parsed->volume_name);
  if (!id) co_return ForwardError(id);
  const auto volume = co_await GetRecordOrDefault<VolumeRecord>(metadata_, id->record.id);
  if (!volume) co_return ForwardError(volume);
  for (const Snapshot& snapshot : volume->record.snapshots) {
    if (snapshot.name == parsed->snapshot_name && HasGrant(volume->record, client)) {
      co_return contexts;
    }
    contexts.push_back(std::string(kDirtyBitmapPrefix) + snapshot.name);
  }
  co_return MakeError(ErrorCode::kNotFound, R"(snapshot "{}" does not exist or is not granted)",
                      name);
}

Task<Result<VolumeDescription>> ExportDirectory::DescribeExport(std::string name,
                                                                ClientIdentity client) {
  if (client) {
    const Result<VolumeId> granted = co_await FindGrantedVolume(name, *client);
    if (!granted) co_return ForwardError(granted);
  }
  co_return co_await volumes_.Describe(std::move(name));
}

// The grant is checked first, so that a client without one cannot appear as connected.
Task<Result<std::unique_ptr<VolumeConnection>>> ExportDirectory::OpenExport(
    std::string name, ClientIdentity client, std::string client_address) {
  const ClientDescription description{std::move(client_address), client.value_or("")};
  if (!client) co_return co_await volumes_.OpenForClient(name, description);
  const Result<VolumeId> granted = co_await FindGrantedVolume(name, *client);
  if (!granted) co_return ForwardError(granted);
  auto connection = co_await volumes_.OpenForClient(name, description);
  if (!connection || (*connection)->volume_id() == *granted) co_return connection;
  co_return MakeError(ErrorCode::kNotFound, R"(volume "{}" was deleted)", name);
}

Task<Result<VolumeId>> ExportDirectory::FindGrantedVolume(std::string name, std::string client) {
  const std::string volume_name = ExportName::Parse(name).volume_name;
  auto stored = co_await GetRecord<VolumeNameRecord>(metadata_, volume_name);
  for (int count = 1; count < kMaxLookupCount && !stored && !HasError(stored, ErrorCode::kNotFound);
       ++count) {
    stored = co_await GetRecord<VolumeNameRecord>(metadata_, volume_name);
  }
  if (stored) {
    const Result<> granted = co_await CheckGrant(stored->record.id, client);
    if (granted) co_return stored->record.id;
    stored = ForwardError(granted);
  }
  if (!HasError(stored, ErrorCode::kNotFound)) co_return ForwardError(stored);
  co_return MakeError(ErrorCode::kNotFound,
                      R"(volume "{}" does not exist or is not granted to client "{}")", name,
                      client);
}

Task<Result<>> ExportDirectory::CheckGrant(VolumeId volume, ClientIdentity client) {
  const auto stored = co_await GetRecord<VolumeRecord>(metadata_, volume);
  if (!stored) co_return ForwardError(stored);
  if (HasGrant(stored->record, client)) co_return Result<>();
  co_return MakeError(ErrorCode::kNotFound, "the client has no grant for volume {}", volume);
}

}  // namespace spindown::nbd
