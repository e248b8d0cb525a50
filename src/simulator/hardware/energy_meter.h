#pragma once

#include "base/units.h"

namespace spindown {

// Integrates a piecewise constant power draw. It starts at 0 W.
class EnergyMeter {
 public:
  double watts() const { return watts_; }
  double GetJoules(TimePoint time) const { return joules_ + (watts_ * ToSeconds(time - since_)); }

  void SetWatts(double watts, TimePoint time) {
    joules_ = GetJoules(time);
    watts_ = watts;
    since_ = time;
  }
  void AddJoules(double joules) { joules_ += joules; }

 private:
  double watts_ = 0;
  double joules_ = 0;
  TimePoint since_;
};

}  // namespace spindown
