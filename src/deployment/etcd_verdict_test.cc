#include "deployment/etcd_verdict.h"

#include <gtest/gtest.h>

#include <array>

namespace spindown {
namespace {

using enum EtcdDatabaseState;
using enum EtcdVerdict;

EtcdVerdict DecideVerdict(EtcdDatabaseState state, EtcdComparison first, EtcdComparison second) {
  const EtcdVerdict verdict = DecideEtcdVerdict(state, std::array{first, second});
  EXPECT_EQ(DecideEtcdVerdict(state, std::array{second, first}), verdict);
  return verdict;
}

TEST(EtcdVerdictTest, VerifiedDatabaseDecidesAlone) {
  EXPECT_EQ(DecideVerdict(kCopied, {kVerified, true}, {kUnknown}), kIntact);
  EXPECT_EQ(DecideVerdict(kIndependent, {kVerified, false}, {kCopied, true}), kDamaged);
}

TEST(EtcdVerdictTest, TwoIndependentDatabasesMustBeEqual) {
  EXPECT_EQ(DecideVerdict(kIndependent, {kIndependent, true}, {kIndependent, false}), kIntact);
  EXPECT_EQ(DecideVerdict(kIndependent, {kIndependent, false}, {kUnknown}), kUndecided);
  EXPECT_EQ(DecideVerdict(kIndependent, {kIndependent, false}, {kMissing}), kUndecided);
}

TEST(EtcdVerdictTest, DamagedDatabaseAndItsCopyAreNoMajority) {
  for (const EtcdDatabaseState third : {kIndependent, kUnknown}) {
    EXPECT_EQ(DecideVerdict(kIndependent, {kCopied, true}, {third, false}), kUndecided);
    EXPECT_EQ(DecideVerdict(kCopied, {kIndependent, true}, {third, false}), kUndecided);
  }
  EXPECT_EQ(DecideVerdict(kIndependent, {kIndependent, false}, {kCopied, false}), kUndecided);
}

TEST(EtcdVerdictTest, LastIndependentDatabaseIsIntact) {
  EXPECT_EQ(DecideVerdict(kIndependent, {kCopied, true}, {kMissing}), kIntact);
  EXPECT_EQ(DecideVerdict(kIndependent, {kCopied, true}, {kCopied, true}), kIntact);
}

}  // namespace
}  // namespace spindown
