#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "gateway/volume_client.h"
#include "metadata/metadata_store.h"

namespace spindown::nbd {

// The common name in a client's certificate. Absent on a server without TLS, which checks no grant.
using ClientIdentity = std::optional<std::string>;

// The volumes as each client sees them. A volume without a grant appears not to exist.
class ExportDirectory {
 public:
  ExportDirectory(MetadataStore& metadata, VolumeClient& volumes)
      : metadata_(metadata), volumes_(volumes) {}

  Task<Result<std::vector<std::string>>> ListExports(ClientIdentity client);
  // Returns the metadata contexts of an export. It looks up only the name of a snapshot.
  Task<Result<std::vector<std::string>>> ListContexts(std::string name, ClientIdentity client);
  Task<Result<VolumeDescription>> DescribeExport(std::string name, ClientIdentity client);
  Task<Result<std::unique_ptr<VolumeConnection>>> OpenExport(std::string name,
                                                             ClientIdentity client,
                                                             std::string client_address);
  // Fails with kNotFound if the volume is deleted or `client` has no grant.
  Task<Result<>> CheckGrant(VolumeId volume, ClientIdentity client);

 private:
  Task<Result<VolumeId>> FindGrantedVolume(std::string name, std::string client);

  MetadataStore& metadata_;
  VolumeClient& volumes_;
};

}  // namespace spindown::nbd
