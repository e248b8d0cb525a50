#include "simulator/gates.h"

#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

namespace spindown {
namespace {

using Json = nlohmann::ordered_json;

// Returns whether a report that misses 99% passes the gate beside that baseline.
bool PassesVolumeGate(double fraction, double baseline_fraction) {
  Json report = {{"volume_target_fraction", fraction},
                 {"failed_gates", Json::array({"volume_target_fraction"})}};
  ApplyBaselineToGates({{"volume_target_fraction", baseline_fraction}}, report);
  return report["failed_gates"].empty();
}

TEST(GatesTest, VolumeGateFollowsOnlyABaselineThatMissesIt) {
  EXPECT_FALSE(PassesVolumeGate(0.985, 0.99));
  EXPECT_TRUE(PassesVolumeGate(0.961, 0.97));
  EXPECT_FALSE(PassesVolumeGate(0.959, 0.97));
}

}  // namespace
}  // namespace spindown
