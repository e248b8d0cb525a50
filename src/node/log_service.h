#pragma once

#include <functional>
#include <map>
#include <memory>
#include <span>
#include <vector>

#include "logger/log_scrubber.h"
#include "logger/logger.h"
#include "node/node.h"
#include "rpc/read_admission.h"

namespace spindown {

// The referenced objects must outlive the LogService. The functions must not call it inline.
struct LogServiceOptions {
  const NodeOptions& node;
  RpcServer& server;
  EpochFence& fence;
  std::function<void(VolumeId)> request_garbage_collection;
  std::function<void()> request_report;
};

// Runs the loggers of one node: dispatches their requests, and asks the managers that pin a nearly
// full or damaged log to release it.
class LogService {
 public:
  explicit LogService(LogServiceOptions options);

  // Indexed by disk.
  std::span<const std::unique_ptr<Logger>> loggers() const { return loggers_; }
  const LogScrubber& GetScrubber(uint32_t disk_index) const { return *scrubbers_.at(disk_index); }

 private:
  template <typename Request>
  void RegisterMethod(Task<Result<typename Request::Response>> (Logger::*method)(Request));
  Result<Logger*> FindLogger(uint32_t disk_index) const;
  void HandleStateChange(uint32_t disk_index);
  Task<> RelieveFullLogs();
  void StartRead(ReadLogRequest&& request, Reply<DataResponse> reply);
  Task<> SendReleaseRequests(std::vector<ReleaseLogRequest> requests);
  Task<Result<>> ReportDamage(ReleaseLogRequest request);

  LogServiceOptions options_;
  WaitQueue log_filled_;
  std::vector<std::unique_ptr<Logger>> loggers_;
  std::vector<std::unique_ptr<LogScrubber>> scrubbers_;
  std::map<VolumeId, PeerId> managers_;  // A cache of EpochRecords.
  ReadAdmission read_admission_{options_.node.runtime.memory};
  TaskScope tasks_;
};

}  // namespace spindown
