#pragma once

#include <span>
#include <string>

#include "controller/leader.h"
#include "deployment/etcd_monitor.h"
#include "metadata/certificate_records.h"

namespace spindown {

// Returns the metrics of docs/reference/metrics.md in the Prometheus text format, from memory.
// `leader` is null on a standby. FormatVolumeMetrics has those of the volumes.
std::string FormatMetrics(const Leader* leader, const EtcdHealth& etcd_health,
                          std::span<const CertificateExpiryRecord> certificates);

}  // namespace spindown
