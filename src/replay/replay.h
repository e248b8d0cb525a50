#pragma once

// Runs a workload against a real cluster; see docs/evaluation/workloads.md.

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "replay/replay_volumes.h"

namespace spindown {

struct ReplayOptions {
  ApiClientFactory connect_api;
  // Called once for each thread, and must return equal workloads.
  std::function<Result<std::unique_ptr<Workload>>()> make_workload;
  uint32_t thread_count = 1;
  double time_scale = 1;
  Duration start_delay{};  // After the volumes are created.
  uint64_t max_request_size = kMaxWorkloadRequestSize;
  std::string certificate_directory;
  std::string client_name;  // If not empty, it is granted access to the volumes.
  bool keeps_volumes = false;
  std::optional<uint64_t> aging_seed;  // See PlanVolumeSetup.
  // Receives each element of the report's "timeline" as it is measured.
  std::function<void(const ApiJson& sample)> on_sample;
};

// Creates the workload's volumes, sends its requests in real time, deletes the volumes, and returns
// the report. SIGINT or SIGTERM ends the load early. Failed requests and stale reads are counted in
// the report, and are not errors.
Result<ApiJson> RunReplay(const ReplayOptions& options);

}  // namespace spindown
