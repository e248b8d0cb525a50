#pragma once

#include <cstdint>
#include <map>

#include "rpc/control_messages.h"

namespace spindown {

// In ascending order of what a report includes.
enum class ReportScope : uint8_t {
  kEvents,    // It leaves the activity of many volumes to a later report.
  kActivity,  // Every change, except the growth of a HomeDiskReport::pending_age.
  kPeriodic,  // Every change, and some unchanged volumes.
};

// Numbers the reports of one node, and omits the volumes that the leader knows already.
//
// A report includes each volume that has changed since the last report that the leader has
// acknowledged. A leader that has applied that report, or a later one, is therefore current after
// applying it, whichever reports were lost in between. The same rule sets
// VolumeReport::has_only_activity.
class ReportFilter {
 public:
  // Sets the sequence numbers of `report`, and moves volumes to `unchanged_volumes`.
  void FilterReport(NodeReport& report, ReportScope scope);
  // Receives HeartbeatResponse::report_sequence. With 0, the next report is complete.
  void SetAcknowledgedSequence(uint64_t sequence) { acknowledged_sequence_ = sequence; }

 private:
  struct ReportedPart {
    size_t hash = 0;
    uint64_t change_sequence = 0;  // Of the first report with the current contents.
  };
  struct ReportedVolume {
    ReportedPart activity;
    ReportedPart rest;
    uint64_t last_sequence = 0;  // Of the last report that had the volume.
  };

  void DeferActivity(NodeReport& report);
  // Returns true if the leader may lack the part.
  bool UpdatePart(size_t hash, bool is_due, ReportedPart& part) const;

  std::map<VolumeId, ReportedVolume> volumes_;
  uint64_t sequence_ = 0;
  uint64_t acknowledged_sequence_ = 0;
  uint64_t periodic_report_count_ = 0;
};

}  // namespace spindown
