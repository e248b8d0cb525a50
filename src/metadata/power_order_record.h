#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/units.h"

namespace spindown {

// How often the sender of an emergency renews it, and how long it may take to find a new leader.
inline constexpr Duration kEmergencyRenewalInterval = 1s;
inline constexpr Duration kMaxEmergencyRenewalDelay = 6s;

// Who sent a power request, and when it was first attempted.
struct PowerOrigin {
  std::string source;  // Empty for a request that names none, such as one of release 0.1.0.
  std::string host;
  std::string boot_id;  // Of the host. Empty: the request is applied in the order of arrival.
  uint64_t monotonic_ns = 0;
  bool operator==(const PowerOrigin&) const = default;
};

// Keyed by "cap" or "emergency", and written together with that record.
struct PowerOrderRecord {
  static constexpr std::string_view kKeyPrefix = "power-order/";

  struct Sender {
    PowerOrigin last_origin;
    std::vector<std::string> earlier_boot_ids;  // The oldest first.
    bool has_limit_ended = false;               // Since `last_origin` was admitted.
  };
  std::vector<Sender> senders;  // The least recent first.
  // Of the limit. It orders the stored limit and a copy that a standby has fetched from the leader.
  // A change of the emergency sets the upper 32 bits to at least the term.
  uint64_t version = 0;
};

}  // namespace spindown
