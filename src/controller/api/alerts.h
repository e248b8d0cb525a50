#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "controller/leader.h"
#include "deployment/etcd_monitor.h"
#include "metadata/certificate_records.h"

namespace spindown {

// The condition of a rule in packaging/prometheus/alerts.yml, for operators without Prometheus.
struct Alert {
  std::string_view name;  // Of the rule, after "Spindown".
  bool is_critical = false;
  std::string_view summary;
  std::vector<std::string> details;  // One for each affected volume, node or gateway.
};

// Returns the conditions that hold now, however briefly. The critical ones come first. Of the
// volumes, it examines those of `volume_ids`.
std::vector<Alert> ListAlerts(const Leader& leader, const EtcdHealth& etcd_health,
                              std::span<const CertificateExpiryRecord> certificates,
                              const std::set<VolumeId>& volume_ids);

}  // namespace spindown
