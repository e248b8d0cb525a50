#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <string>

#include "base/config/controller_config.h"
#include "controller/history/sample_store.h"
#include "rpc/rpc.h"
#include "runtime/runtime.h"

namespace spindown {

// The referenced objects must outlive the LatencyHistory.
struct LatencyHistoryOptions {
  Runtime& runtime;
  RpcServer& server;
  const ControllerConfig& config;
  std::function<bool()> is_leader;
  std::function<std::string()> get_leader_address;  // Empty if none is known.
  // Opened, or null for a controller that stores no copy. Only jobs access it.
  SampleStore* store = nullptr;
  // Runs a job beside the event loop. It runs one at a time, in the order of the calls.
  std::function<Task<>(std::function<void()>)> run_job;
};

struct HistoryResult {
  std::map<VolumeId, std::map<int64_t, VolumeSample>> volumes;  // By the first minute of a step.
  std::optional<int64_t> oldest_minute;                         // Unset for an empty history.
};

// One controller's part of the latency history; see rpc/sample_messages.h. The event loop only
// passes encoded samples on. The copies are not synchronized: a controller lacks the samples of the
// time for which it was down, so a query takes each point from the copy with the most requests.
class LatencyHistory {
 public:
  explicit LatencyHistory(LatencyHistoryOptions options);

  int64_t GetCurrentMinute() const;
  // Omits the copies that do not answer within `timeout`. Fails with kInvalidArgument, and with
  // kUnavailable or kTimeout if none answers.
  Task<Result<HistoryResult>> QueryCopies(QuerySamplesRequest query, Duration timeout);

 private:
  Result<EmptyResponse> HandleSamples(AddSamplesRequest request);
  Task<> StoreSamples(int64_t minute, std::vector<EncodedSample> samples);
  Task<Result<QuerySamplesResponse>> QueryStore(QuerySamplesRequest query);
  std::vector<PeerId> ListPeers();
  Task<> JoinLeader();
  Task<> MaintainStore();

  LatencyHistoryOptions options_;
  Clock& clock_;
  Network& network_;
  std::map<std::string, TimePoint> join_times_;  // By the address of a standby.
  std::map<uint64_t, uint64_t> last_sequences_;  // By AddSamplesRequest::source_id.
  size_t queued_sample_count_ = 0;
  size_t query_count_ = 0;
  TaskScope tasks_;
};

}  // namespace spindown
