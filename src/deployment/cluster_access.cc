#include "deployment/cluster_access.h"

#include "base/result_macros.h"
#include "deployment/credentials.h"
#include "deployment/etcd_log.h"
#include "metadata/etcd/etcd_store.h"
#include "metadata/records.h"
#include "metadata/schema.h"

namespace spindown {

Result<std::unique_ptr<MetadataStore>> ConnectToEtcd(EventLoop& loop,
                                                     const ClusterDirectory& directory,
                                                     const std::vector<std::string>& urls) {
  SPINDOWN_ASSIGN_OR_RETURN(const auto credentials,
                            DaemonCredentials::Load(directory.GetDaemonCredentialsDirectory()));
  return CreateEtcdStore(loop, {.endpoints = urls, .tls = credentials.etcd_tls()});
}

Result<NodeId> FindUnusedNodeId(const ClusterDirectory& directory) {
  EventLoop loop;
  SPINDOWN_ASSIGN_OR_RETURN(const auto store,
                            ConnectToEtcd(loop, directory, directory.GetEtcdUrls()));
  SPINDOWN_ASSIGN_OR_RETURN(const auto nodes, loop.Run(ListRecords<NodeRecord>(*store)));
  return nodes.empty() ? 1 : nodes.back().record.id + 1;
}

bool HasEtcdQuorumData(const ClusterDirectory& directory) {
  uint32_t intact_count = 0;
  for (uint32_t index = 0; index < kEtcdMemberCount; ++index) {
    intact_count += HasEtcdData(directory.GetEtcdDirectory(index)) ? 1 : 0;
  }
  return intact_count > kEtcdMemberCount / 2 && !exists(directory.GetRestoreMarkerPath());
}

Result<ApiClientOptions> LoadApiClientOptions(const ClusterDirectory& directory) {
  SPINDOWN_ASSIGN_OR_RETURN(const auto credentials,
                            DaemonCredentials::Load(directory.GetDaemonCredentialsDirectory()));
  ApiClientOptions options = {.tls = credentials.tls(),
                              .cluster_owner = credentials.cluster_owner()};
  SPINDOWN_ASSIGN_OR_RETURN(
      options.token, ReadSecret(directory.GetCredentialsDirectory() / kAdministratorTokenFile));
  for (uint32_t index = 0; index < kControllerCount; ++index) {
    options.endpoints.push_back(directory.MakeUrl(directory.GetApiAddress(index)));
  }
  return options;
}

}  // namespace spindown
