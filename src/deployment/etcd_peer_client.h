#pragma once

#include <nlohmann/json.hpp>

#include <memory>
#include <optional>
#include <string>

#include "deployment/etcd_log.h"
#include "deployment/etcd_maintenance.h"
#include "deployment/etcd_member.h"
#include "http/http_client.h"
#include "metadata/metadata_store.h"

namespace spindown {

// The requests that a starting etcd member sends to the other members.
class EtcdPeerClient {
 public:
  static constexpr Duration kProbeTimeout = 2s;
  // On the peer port, a waiting member returns its EtcdLogPosition, and etcd returns status 404.
  static constexpr const char* kLogEndTarget = "/spindown/log-end";
  // Likewise for its optional EtcdHistory.
  static constexpr const char* kHistoryTarget = "/spindown/history";

  // Neither field is set if the member does not answer.
  struct ProcessState {
    bool is_running = false;
    std::optional<EtcdLogPosition> log_end;  // Of a member that waits for its admission.
  };

  // `options` must outlive this object.
  EtcdPeerClient(EventLoop& loop, const EtcdMemberOptions& options);

  Task<ProcessState> ProbeProcess(std::string address);
  // Fails unless the member waits for its admission.
  Task<Result<std::optional<EtcdHistory>>> GetWaitingHistory(std::string address);
  // Reads the history under the key prefix of `own` from a member with a quorum.
  Task<Result<std::optional<EtcdHistory>>> ReadHistory(std::string address, EtcdHistory own);
  // Returns the CRC-32C over the keys that exist at `revision`, and over the uncompacted history up
  // to it. It fails unless the member at `address` has applied `revision`.
  Task<Result<uint32_t>> HashKeys(std::string address, Revision revision);
  // Sends `request` to the client listener at `address`.
  Task<Result<HttpResponse>> SendRequest(std::string address, HttpRequest request,
                                         Duration timeout);
  // Calls /v3/`method`, also at an unverified member.
  Task<Result<nlohmann::json>> CallMethod(const std::string& address, std::string method,
                                          nlohmann::json body,
                                          Duration timeout = kEtcdRequestTimeout);
  Task<Result<>> DisarmSpaceAlarms(const std::string& address);

 private:
  const EtcdMemberOptions& options_;
  std::unique_ptr<HttpClient> http_;
};

}  // namespace spindown
