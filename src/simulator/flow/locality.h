#pragma once

#include <algorithm>
#include <cmath>
#include <numbers>

#include "workload/access_pattern.h"

namespace spindown::flow {

// The closed form of an AccessPattern.
class Locality {
 public:
  explicit Locality(uint64_t volume_size = 0)
      : harmonic_number_(std::numbers::egamma +
                         std::log1p(static_cast<double>(volume_size) /
                                    (kAccessRangeSize * kRangesPerWorkingSetRange))) {}

  // Returns the probability that a request which starts a run touches a part of the volume that
  // none of `earlier_request_count` has. Each range of the working set has `part_count` parts.
  //
  // The range of rank r takes 1 / (r * harmonic_number_) of the working set's runs, so the sum of
  // the probabilities of a repetition grows with the logarithm of their count.
  double GetNewPartProbability(double earlier_request_count, double part_count) const {
    constexpr double kLogarithmFactor = 2.5;  // The exact one rises from 1.64 to 3.17.
    const double run_count = earlier_request_count * (1 - kSequentialShare) * kWorkingSetShare;
    const double repetition_probability =
        std::log1p(kLogarithmFactor * run_count / (part_count * harmonic_number_)) /
        harmonic_number_;
    return 1 - (kWorkingSetShare * std::min(repetition_probability, 1.0));
  }

 private:
  double harmonic_number_;
};

}  // namespace spindown::flow
