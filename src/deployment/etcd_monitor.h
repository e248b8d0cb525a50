#pragma once

#include <map>
#include <memory>
#include <string>

#include "http/http_client.h"
#include "metadata/etcd/etcd_store.h"

namespace spindown {

// By client URL, why an etcd member is unhealthy. Empty if it has a quorum and no alarm.
using EtcdHealth = std::map<std::string, std::string>;

// Probes every etcd member periodically. The metadata store hides the failure of one member, but an
// operator must repair it before a second one fails.
class EtcdMonitor {
 public:
  EtcdMonitor(EventLoop& loop, const EtcdOptions& options);

  // Runs until it is cancelled.
  Task<> ProbeMembers();
  // Completes only with an error, if `daemon etcd` does not run every member. Other members vote
  // and serve without a check for a rollback or for damage.
  Task<Result<>> RejectUnverifiedMembers();
  // Runs until it is cancelled. Ends each quota alarm, by discarding the history of all keys.
  Task<> ClearSpaceAlarms();
  // A member is unhealthy until it first answers.
  const EtcdHealth& health() const { return health_; }

 private:
  Task<std::string> FindMemberError(std::string url);
  Task<> ProbePeriodically(std::string url);

  Clock& clock_;
  std::unique_ptr<HttpClient> http_;
  EtcdHealth health_;
};

}  // namespace spindown
