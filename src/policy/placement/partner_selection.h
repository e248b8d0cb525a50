#pragma once

// The partners of a server are the servers that hold the other homes of its runs. A repair reads
// from them, so their links and disks bound its rate. See journal/partners.md.

#include <cstdint>
#include <span>

#include "policy/cluster_model.h"

namespace spindown {

// The partners that each server should have. A small cluster has fewer than
// `policy.partner_count`, because each further one leaves another server partly filled.
size_t GetPartnerCount(const ClusterModel& model);

// A partner that has space for a run.
struct PartnerCandidate {
  NodeId node = 0;
  uint64_t mirrored_size = 0;  // Of all volumes, between the two servers.
  uint64_t volume_size = 0;    // The part of `mirrored_size` that belongs to the run's volume.
  uint64_t disk_size = 0;  // The part whose first homes are on the disk of the run's first home.
};

struct PartnerRequest {
  size_t missing_partner_count = 0;  // The server has this many fewer than GetPartnerCount.
  size_t volume_partner_count = 1;   // Over which the volume's runs alternate.
  uint64_t max_mirrored_size = 0;    // A partner that has reached it takes no further volume.
  uint64_t max_disk_size = 0;        // Likewise.
  uint64_t min_mirrored_size = 0;    // Each partner gets this much before a missing one is added.
  bool may_split_volume = false;     // The maximums also end a volume's use of a partner.
};

struct PartnerChoice {
  NodeId node = 0;                   // 0 without candidates.
  bool prefers_new_partner = false;  // `node` is used only if no further server is suitable.
};

PartnerChoice SelectPartner(std::span<const PartnerCandidate> candidates,
                            const PartnerRequest& request);

}  // namespace spindown
