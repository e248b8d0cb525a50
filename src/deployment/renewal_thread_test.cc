#include "deployment/renewal_thread.h"

#include <gtest/gtest.h>

#include <atomic>

#include "runtime/posix/testing/fixtures.h"

namespace spindown {
namespace {

constexpr Duration kElectionTimeout = 400ms;

class CountingStore final : public MetadataStore {
 public:
  explicit CountingStore(std::atomic<int>& commit_count) : commit_count_(commit_count) {}

  Task<Result<KeyValue>> Get(std::string /*key*/) override { co_return KeyValue(); }
  Task<Result<std::vector<KeyValue>>> List(std::string /*prefix*/) override { co_return {}; }
  Task<Result<Revision>> Commit(Transaction transaction) override {
    EXPECT_EQ(transaction.puts.at(0).key, "renewal");
    co_return ++commit_count_;
  }

 private:
  std::atomic<int>& commit_count_;
};

// The loop stalls whenever a test does not run it.
class RenewalThreadTest : public testing::Test {
 protected:
  void StartThread(bool is_leader) {
    const auto build_renewal = [is_leader] {
      return is_leader ? std::optional(Transaction{.puts = {{"renewal", ""}}}) : std::nullopt;
    };
    const auto create_store = [this](EventLoop&) {
      return std::make_unique<CountingStore>(commit_count_);
    };
    thread_.emplace(loop_, RenewalThread::Options{kElectionTimeout, build_renewal, create_store});
  }

  // Each attempt is a new stall, so that a host that starves the thread only delays the test.
  void StallUntilRenewal() {
    for (const int count = commit_count_; commit_count_ == count;) {
      RunLoopFor(loop_, kElectionTimeout / 4);
      std::this_thread::sleep_for(kElectionTimeout);
    }
  }

  std::atomic<int> commit_count_ = 0;
  EventLoop loop_;
  std::optional<RenewalThread> thread_;
};

TEST_F(RenewalThreadTest, RenewalsEndInALongStallAndResumeInTheNextOne) {
  StartThread(/*is_leader=*/true);
  StallUntilRenewal();
  std::this_thread::sleep_for(RenewalThread::kMaxStallTimeoutCount * kElectionTimeout);
  const int count_at_limit = commit_count_;

  std::this_thread::sleep_for(2 * kElectionTimeout);
  EXPECT_LE(commit_count_, count_at_limit + 1);  // One can have been due just before the limit.

  StallUntilRenewal();
  EXPECT_GT(commit_count_, count_at_limit);
}

TEST_F(RenewalThreadTest, StalledStandbyRenewsNothing) {
  StartThread(/*is_leader=*/false);
  std::this_thread::sleep_for(kElectionTimeout);

  EXPECT_EQ(commit_count_, 0);
}

}  // namespace
}  // namespace spindown
