#pragma once

// Access to the API and the metadata of a single-host cluster.

#include <memory>
#include <string>
#include <vector>

#include "deployment/api_client.h"
#include "deployment/cluster_directory.h"
#include "metadata/metadata_store.h"

namespace spindown {

// Returns the endpoints and the administrator's token of the cluster in `directory`.
Result<ApiClientOptions> LoadApiClientOptions(const ClusterDirectory& directory);

Result<std::unique_ptr<MetadataStore>> ConnectToEtcd(EventLoop& loop,
                                                     const ClusterDirectory& directory,
                                                     const std::vector<std::string>& urls);

// Returns an ID above that of every node that has ever registered.
Result<NodeId> FindUnusedNodeId(const ClusterDirectory& directory);

// False if the metadata must be restored before the cluster can start.
bool HasEtcdQuorumData(const ClusterDirectory& directory);

}  // namespace spindown
