#pragma once

#include <optional>
#include <string>
#include <vector>

#include "controller/operations.h"
#include "controller/power/power_meter.h"
#include "controller/power/request_order.h"
#include "controller/state/leader_context.h"

namespace spindown {

struct SourceCap {
  std::string source;
  PowerCap cap;
  std::optional<double> shed_percent;
  std::optional<WallTime> expiry_time;
  bool operator==(const SourceCap&) const = default;
};

// Exists while a cap is set. The other fields describe the combination of `sources`.
struct CapRecord {
  static constexpr std::string_view kKeyPrefix = "cap";

  PowerCap cap;
  std::optional<double> shed_percent;
  uint32_t shed_base_count = 0;  // Powered servers before the first shed under this cap.
  std::optional<WallTime> expiry_time;
  std::vector<SourceCap> sources;  // Empty in a record of release 0.1.0.
  bool operator==(const CapRecord&) const = default;
};

struct ShedReserve {
  uint32_t machine_count = 0;
  double watts = 0;
  Duration estimated_time{};
};

// Stores the cap of each source and presents the lowest to the policy. BootSequencer enforces it.
class CapService {
 public:
  CapService(LeaderContext& context, PowerMeter& meter) : context_(context), meter_(meter) {}

  Task<Result<>> Load();
  Task<Result<CapOutcome>> SetCap(CapRequest request);
  Task<Result<>> ClearCap(RestoreRequest request);

  const std::optional<CapRecord>& record() const { return record_; }
  ShedReserve GetShedReserve() const;
  // Why it is unknown whether `cap` is met. Empty unless it limits watts that are not all metered.
  std::string FindMeteringGap(const PowerCap& cap) const;

 private:
  std::vector<SourceCap> GetSourceCaps() const;
  CapRecord MakeRecord(const CapRequest& request) const;
  // Requires `mutex_`.
  Task<Result<>> CommitRecord(std::optional<CapRecord> record, std::string reason);
  void ApplyRecord(std::optional<CapRecord> record);
  void PreviewCap(const PowerCap& cap, CapOutcome& outcome) const;
  Task<> WaitForCap(std::string source, CapOutcome& outcome);
  const NodeEntry* FindExcessNode() const;
  std::string FindObstacle() const;
  Task<> ExpireCaps();

  LeaderContext& context_;
  PowerMeter& meter_;
  std::optional<CapRecord> record_;
  RequestOrder order_{context_.store, "cap"};
  Trigger record_changed_;
  Semaphore mutex_{1};
  TaskScope tasks_;
};

}  // namespace spindown
