#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "gateway/nbd/grant_lease.h"
#include "gateway/volume_client.h"
#include "metadata/metadata_store.h"
#include "rpc/connection_messages.h"

namespace spindown::nbd {

// The common name in a client's certificate. Absent on a server without TLS, which checks no grant.
using ClientIdentity = std::optional<std::string>;

// The volumes as each client sees them. A volume without a grant appears not to exist.
class ExportDirectory {
 public:
  // Only the revocation keys are read from `polled_metadata`.
  ExportDirectory(Clock& clock, MetadataStore& metadata, MetadataStore& polled_metadata,
                  VolumeClient& volumes)
      : clock_(clock), metadata_(metadata), polled_metadata_(polled_metadata), volumes_(volumes) {}

  // Concurrent calls share their reads, so clients cannot multiply the load on the metadata store.
  Task<Result<std::vector<std::string>>> ListExports(ClientIdentity client);
  // Returns the metadata contexts of an export. It looks up only the name of a snapshot.
  Task<Result<std::vector<std::string>>> ListContexts(std::string name, ClientIdentity client);
  Task<Result<VolumeDescription>> DescribeExport(std::string name, ClientIdentity client);
  Task<Result<std::unique_ptr<VolumeConnection>>> OpenExport(std::string name,
                                                             ClientIdentity client,
                                                             std::string client_address);
  // The last time at which many calls of OpenExport were in progress. They then share their
  // requests, and so all end late.
  TimePoint GetLastBurstTime() const {
    return opening_count_ >= kMinBurstSize ? clock_.GetTime() : burst_end_time_;
  }
  // For an open export. Fails with kNotFound once the metadata store shows that `client` has lost
  // its grant or, while that store is unreachable, once the volume's manager does. Until then
  // it renews `lease` whenever one of them answers. A deletion is no revocation.
  Task<Result<>> FailWhenRevoked(VolumeId volume, std::string client, GrantLease& lease);

 private:
  static constexpr size_t kMinBurstSize = 32;

  struct PendingList {
    ClientIdentity client;
    Promise<Result<std::vector<std::string>>> names;
  };

  Task<> ServePendingLists();
  // Fails with kNotFound if the volume is deleted or `client` has no grant.
  Task<Result<>> CheckGrant(VolumeId volume, ClientIdentity client);
  // These three fail with kNotFound if the volume is deleted.
  Task<Result<bool>> ReadStoredGrant(VolumeId volume, ClientIdentity client);
  // `checked_revision` is that of the revocation key before the last read that showed the grant.
  Task<Result<bool>> RecheckStoredGrant(VolumeId volume, std::string client,
                                        std::optional<Revision>& checked_revision);
  Task<Result<bool>> ReadManagerGrant(VolumeId volume, std::string client);
  Task<Result<VolumeId>> FindGrantedVolume(std::string name, std::string client);

  Clock& clock_;
  MetadataStore& metadata_;
  MetadataStore& polled_metadata_;
  VolumeClient& volumes_;
  size_t opening_count_ = 0;
  TimePoint burst_end_time_ = TimePoint::min();
  std::map<VolumeId, VolumeGrants> stored_grants_;  // The newest that the store has returned.
  std::vector<PendingList> pending_lists_;
  TaskScope lister_;
};

}  // namespace spindown::nbd
