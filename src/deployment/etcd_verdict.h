#pragma once

#include <cstdint>
#include <span>

namespace spindown {

enum class EtcdDatabaseState : uint8_t {
  kUnknown,      // The member does not answer, or waits for its admission.
  kMissing,      // The member has no intact data, or is declared destroyed.
  kIndependent,  // Unverified, and from the member's own disk.
  kCopied,       // Unverified, and possibly the snapshot of an unverified leader.
  kVerified,
};

constexpr bool IsComparable(EtcdDatabaseState state) {
  return state != EtcdDatabaseState::kUnknown && state != EtcdDatabaseState::kMissing;
}

// Of this member's database with that of another member.
struct EtcdComparison {
  EtcdDatabaseState state = EtcdDatabaseState::kUnknown;
  bool is_equal = false;
};

enum class EtcdVerdict : uint8_t { kUndecided, kIntact, kDamaged };

// Assumes that the disk of at most one member is damaged. A database is intact if it equals a
// verified one, if it and an equal one are independent, or if it equals all that exist. It is
// damaged if it differs from a verified one. `comparisons` has one entry for each other member.
EtcdVerdict DecideEtcdVerdict(EtcdDatabaseState own_state,
                              std::span<const EtcdComparison> comparisons);

}  // namespace spindown
