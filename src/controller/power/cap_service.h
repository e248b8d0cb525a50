#pragma once

#include <optional>
#include <string>

#include "controller/operations.h"
#include "controller/power/power_meter.h"
#include "controller/state/leader_context.h"

namespace spindown {

// Exists while a cap is set.
struct CapRecord {
  static constexpr std::string_view kKeyPrefix = "cap";

  PowerCap cap;
  std::optional<double> shed_percent;
  uint32_t shed_base_count = 0;  // Powered servers before the first shed under this cap.
  std::optional<WallTime> expiry_time;
  bool operator==(const CapRecord&) const = default;
};

struct ShedReserve {
  uint32_t machine_count = 0;
  double watts = 0;
  Duration estimated_time{};
};

// Stores the power cap and presents it to the policy. BootSequencer enforces it.
class CapService {
 public:
  CapService(LeaderContext& context, PowerMeter& meter) : context_(context), meter_(meter) {}

  Task<Result<>> Load();
  Task<Result<CapOutcome>> SetCap(CapRequest request);
  Task<Result<>> ClearCap();

  const std::optional<CapRecord>& record() const { return record_; }
  ShedReserve GetShedReserve() const;
  // Why it is unknown whether `cap` is met. Empty unless it limits watts that are not all metered.
  std::string FindMeteringGap(const PowerCap& cap) const;

 private:
  CapRecord MakeRecord(const CapRequest& request) const;
  // Requires `mutex_`.
  Task<Result<>> CommitRecord(std::optional<CapRecord> record, std::string reason);
  void ApplyRecord(std::optional<CapRecord> record);
  void PreviewCap(CapOutcome& outcome) const;
  Task<> WaitForCap(CapOutcome& outcome);
  const NodeEntry* FindExcessNode() const;
  std::string FindObstacle() const;
  Task<> ExpireCaps();

  LeaderContext& context_;
  PowerMeter& meter_;
  std::optional<CapRecord> record_;
  Trigger record_changed_;
  Semaphore mutex_{1};
  TaskScope tasks_;
};

}  // namespace spindown
