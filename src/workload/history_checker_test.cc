#include "workload/history_checker.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/random.h"

namespace spindown {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

HistoryOperation MakeRead(WriteValue value, int start, int end) {
  return {.has_succeeded = true,
          .values = {{kSectorSize, value}},
          .start_time = start * 1s,
          .end_time = end * 1s};
}

HistoryOperation MakeWrite(WriteValue value, int start, int end) {
  HistoryOperation operation = MakeRead(value, start, end);
  operation.is_write = true;
  return operation;
}

HistoryOperation MakeAbandonedWrite(WriteValue value, int start, int end, uint32_t client = 0) {
  HistoryOperation operation = MakeWrite(value, start, end);
  operation.has_succeeded = false;
  operation.client = client;
  return operation;
}

std::vector<std::string> FindViolations(const std::vector<HistoryOperation>& history) {
  return CheckHistory(history);
}

TEST(HistoryCheckerTest, ReadAfterOverwriteIsStale) {
  EXPECT_THAT(FindViolations({MakeWrite(1, 0, 1), MakeWrite(2, 2, 3), MakeRead(1, 4, 5)}),
              ElementsAre(HasSubstr("stale read")));
}

TEST(HistoryCheckerTest, ZerosAfterAcknowledgedWriteNeedZeroingWrite) {
  EXPECT_THAT(FindViolations({MakeWrite(0, 0, 1), MakeWrite(1, 2, 3), MakeRead(0, 4, 5)}),
              ElementsAre(HasSubstr("lost write")));
  EXPECT_THAT(FindViolations({MakeWrite(0, 0, 2), MakeWrite(1, 2, 3), MakeRead(0, 4, 5)}),
              IsEmpty());
}

TEST(HistoryCheckerTest, ZeroingWriteTakesEffectOnlyOnce) {
  std::vector history = {MakeWrite(0, 0, 9), MakeWrite(1, 1, 2), MakeRead(0, 3, 4),
                         MakeWrite(2, 5, 6), MakeRead(0, 7, 8)};
  EXPECT_THAT(FindViolations(history), ElementsAre(HasSubstr("lost write")));
  history.push_back(MakeWrite(0, 0, 4));
  EXPECT_THAT(FindViolations(history), IsEmpty());
}

TEST(HistoryCheckerTest, AbandonedZeroingWriteMustNotReplaceLaterWriteOfItsClient) {
  std::vector history = {MakeAbandonedWrite(0, 0, 1), MakeWrite(1, 2, 3), MakeRead(0, 4, 5)};
  EXPECT_THAT(FindViolations(history), ElementsAre(HasSubstr("lost write")));
  history.front().client = 1;
  EXPECT_THAT(FindViolations(history), IsEmpty());
}

TEST(HistoryCheckerTest, ValueFromAnotherVolumeIsCorrupt) {
  HistoryOperation read = MakeRead(1, 2, 3);
  read.volume = 1;
  EXPECT_THAT(FindViolations({MakeWrite(1, 0, 1), read}), ElementsAre(HasSubstr("corrupt")));
}

TEST(HistoryCheckerTest, AbandonedWriteMustNotReplaceLaterWriteOfItsClient) {
  EXPECT_THAT(FindViolations({MakeAbandonedWrite(1, 0, 1), MakeWrite(2, 2, 3), MakeRead(1, 4, 5)}),
              ElementsAre(HasSubstr("replayed write")));
  EXPECT_THAT(FindViolations({MakeAbandonedWrite(1, 0, 1, /*client=*/1), MakeWrite(2, 2, 3),
                              MakeRead(1, 4, 5)}),
              IsEmpty());
}

TEST(HistoryCheckerTest, EachSectorIsItsOwnRegister) {
  HistoryOperation write = MakeWrite(1, 0, 3);
  write.values = {{4 * kSectorSize, 1}};
  HistoryOperation read = MakeRead(1, 2, 5);
  read.values = {{3 * kSectorSize, 1}, {2 * kSectorSize, kZeroValue}};
  EXPECT_THAT(FindViolations({write, read}), IsEmpty());
  read.start_time = 4s;
  EXPECT_THAT(FindViolations({write, read}), ElementsAre(HasSubstr("offset 1536")));
}

bool SearchLinearization(const std::vector<HistoryOperation>& remaining, WriteValue value) {
  if (std::ranges::none_of(remaining, &HistoryOperation::has_succeeded)) return true;
  for (size_t index = 0; index < remaining.size(); ++index) {
    const HistoryOperation& next = remaining[index];
    const bool has_predecessor = std::ranges::any_of(remaining, [&](const HistoryOperation& other) {
      return other.has_succeeded && other.end_time < next.start_time;
    });
    if (has_predecessor || (!next.is_write && next.values[0].value != value)) continue;
    std::vector<HistoryOperation> rest = remaining;
    rest.erase(rest.begin() + index);
    std::erase_if(rest, [&](const HistoryOperation& other) {
      return next.is_write && other.client == next.client && other.end_time < next.start_time;
    });
    if (SearchLinearization(rest, next.values[0].value)) return true;
  }
  return false;
}

std::vector<HistoryOperation> DrawHistory(Random& random, double zeroing_probability) {
  std::vector<HistoryOperation> history;
  for (uint32_t client = 1; client <= 6; ++client) {
    const int start = random.DrawBelow(12);
    const int end = start + random.DrawBelow(5);
    const WriteValue value = random.DrawBernoulli(zeroing_probability) ? kZeroValue : client;
    history.push_back(client <= 3 ? MakeWrite(value, start, end)
                                  : MakeRead(random.DrawBelow(4), start + 3, end + 3));
    history.back().client = client;
    history.back().has_succeeded = random.DrawBernoulli(0.8);
  }
  return history;
}

TEST(HistoryCheckerTest, AgreesWithExhaustiveSearchForUniqueValues) {
  Random random(1);
  int linearizable_count = 0;
  for (int iteration = 0; iteration < 20000; ++iteration) {
    const auto history = DrawHistory(random, 0);
    const bool is_linearizable = SearchLinearization(history, kZeroValue);
    ASSERT_EQ(FindViolations(history).empty(), is_linearizable) << iteration;
    linearizable_count += is_linearizable;
  }
  EXPECT_THAT(linearizable_count, testing::AllOf(testing::Gt(2000), testing::Lt(18000)));
}

TEST(HistoryCheckerTest, ZeroingWritesCauseNoFalsePositive) {
  Random random(2);
  for (int iteration = 0; iteration < 20000; ++iteration) {
    const auto history = DrawHistory(random, 0.3);
    if (SearchLinearization(history, kZeroValue)) ASSERT_THAT(FindViolations(history), IsEmpty());
  }
}

// Without `has_shared_clients`, each write has its own client, so none counts as replayed.
std::vector<HistoryOperation> DrawHistoryWithManyZeros(Random& random, bool has_shared_clients) {
  std::vector<HistoryOperation> history;
  for (uint32_t value = 1; value <= 10; ++value) {
    const int start = random.DrawBelow(20);
    const int end = start + random.DrawBelow(random.DrawBernoulli(0.3) ? 16 : 3);
    if (value <= 4) {
      history.push_back(MakeRead(kZeroValue, start, end));
      continue;
    }
    const bool is_zeroing = random.DrawBernoulli(0.4);
    history.push_back(MakeWrite(is_zeroing ? kZeroValue : value, start, end));
    history.back().client = has_shared_clients ? value % 2 : value;
    history.back().has_succeeded = random.DrawBernoulli(0.7);
    if (is_zeroing || random.DrawBernoulli(0.7)) continue;
    const int read_start = start + random.DrawBelow(6);
    history.push_back(MakeRead(value, read_start, read_start + 1));
  }
  return history;
}

TEST(HistoryCheckerTest, AgreesWithExhaustiveSearchForZeros) {
  Random random(3);
  int reuse_count = 0;
  for (int iteration = 0; iteration < 20000; ++iteration) {
    const auto history = DrawHistoryWithManyZeros(random, /*has_shared_clients=*/false);
    const std::vector<std::string> violations = FindViolations(history);
    ASSERT_EQ(violations.empty(), SearchLinearization(history, kZeroValue)) << iteration;
    reuse_count += !violations.empty() && violations.front().contains("no zeroing write remains");
  }
  EXPECT_GT(reuse_count, 100);
}

TEST(HistoryCheckerTest, ReplayRuleForZerosCausesNoFalsePositive) {
  Random random(4);
  for (int iteration = 0; iteration < 20000; ++iteration) {
    const auto history = DrawHistoryWithManyZeros(random, /*has_shared_clients=*/true);
    if (SearchLinearization(history, kZeroValue)) ASSERT_THAT(FindViolations(history), IsEmpty());
  }
}

}  // namespace
}  // namespace spindown
