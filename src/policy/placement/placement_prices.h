#pragma once

#include "policy/placement/usage_history.h"

namespace spindown {

// What activity has recently cost in each period. The totals are integrals over decayed time.
struct PlacementPrices {
  Duration age{};
  Duration unsampled_time{};
  Duration unsampled_run_time{};
  PeriodValues elapsed_seconds{};  // Decays with all time, and the others within their period.
  PeriodValues sampled_seconds{};
  // Of 1 over the stall rate from which the stall budget kept an idle disk spinning.
  PeriodValues stall_price_total{};
};

}  // namespace spindown
