#include "deployment/etcd_verdict.h"

namespace spindown {

EtcdVerdict DecideEtcdVerdict(EtcdDatabaseState own_state,
                              std::span<const EtcdComparison> comparisons) {
  using enum EtcdDatabaseState;
  bool is_confirmed = false;
  bool is_unanimous = true;
  for (const auto& [state, is_equal] : comparisons) {
    if (state == kVerified && !is_equal) return EtcdVerdict::kDamaged;
    const bool are_independent = state == kIndependent && own_state == kIndependent;
    is_confirmed |= is_equal && (state == kVerified || are_independent);
    is_unanimous &= is_equal || state == kMissing;
  }
  return is_confirmed || is_unanimous ? EtcdVerdict::kIntact : EtcdVerdict::kUndecided;
}

}  // namespace spindown
