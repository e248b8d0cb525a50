// Runs the same cases against a real etcd and the simulator's in-memory store.

#include <gmock/gmock.h>

#include <csignal>

#include "metadata/etcd/etcd_store.h"
#include "metadata/large_transaction.h"
#include "metadata/memory/memory_metadata_store.h"
#include "runtime/posix/detached_process.h"
#include "runtime/posix/testing/fixtures.h"

namespace spindown {
namespace {

using namespace std::string_literals;  // NOLINT(google-build-using-namespace)
using testing::ElementsAre;
using testing::FieldsAre;

struct MemoryBackend {
  template <typename T>
  T RunTask(Task<T> task) {
    return world.RunToCompletion(std::move(task));
  }

  VirtualWorld world;
  VirtualProcess process{world, "client:1"};
  MemoryMetadataServer server{world};
  std::unique_ptr<MetadataStore> store = std::make_unique<MemoryMetadataStore>(server, process);
};

// One etcd member that requires client certificates.
struct EtcdBackend {
  EtcdBackend() {
    auto client_port = ListenTcp(loop, "127.0.0.1:0").value();
    auto peer_port = ListenTcp(loop, "127.0.0.1:0").value();
    endpoint = "https://" + std::exchange(client_port, nullptr)->GetLocalAddress();
    const std::string peer_url = "http://" + std::exchange(peer_port, nullptr)->GetLocalAddress();
    const TlsFiles files = authority.IssueMemberCertificate("member");
    const ProcessSpecification specification{
        .arguments = {"etcd", "--data-dir=" + (directory.path() / "data").string(),
                      "--listen-client-urls=" + endpoint, "--advertise-client-urls=" + endpoint,
                      "--listen-peer-urls=" + peer_url, "--initial-advertise-peer-urls=" + peer_url,
                      "--initial-cluster=default=" + peer_url, "--heartbeat-interval=10",
                      "--election-timeout=100", "--cert-file=" + files.certificate.string(),
                      "--key-file=" + files.private_key.string(),
                      "--trusted-ca-file=" + files.ca_certificate.string(), "--client-cert-auth"},
        .log_path = directory.path() / "log",
        .pid_path = directory.path() / "pid"};
    process = DetachedProcess::Start(specification).value();
    store = CreateClient(files, "/first/");
    const TimePoint deadline = loop.clock().GetTime() + 30s;
    while (!RunTask(store->Get("ready")) && loop.clock().GetTime() < deadline) {
      SPINDOWN_CHECK(!process->WaitForExit(20ms));
    }
  }
  ~EtcdBackend() {
    process->SendSignal(SIGKILL);
    EXPECT_TRUE(process->WaitForExit(1min));
  }

  std::unique_ptr<MetadataStore> CreateClient(const TlsFiles& files, std::string key_prefix) {
    return CreateEtcdStore(loop, {{endpoint}, key_prefix, TlsContext::Load(files).value()}).value();
  }
  template <typename T>
  T RunTask(Task<T> task) {
    return loop.Run(std::move(task));
  }

  TemporaryDirectory directory;
  TestCertificateAuthority authority;
  EventLoop loop;
  std::string endpoint;
  std::unique_ptr<DetachedProcess> process;
  std::unique_ptr<MetadataStore> store;
};

template <typename Backend>
class MetadataConformanceTest : public testing::Test {
 protected:
  KeyValue GetEntry(std::string key) { return backend.RunTask(backend.store->Get(key)).value(); }
  std::vector<KeyValue> ListEntries(std::string prefix) {
    return backend.RunTask(backend.store->List(prefix)).value();
  }
  Result<Revision> CommitTransaction(Transaction transaction) {
    return backend.RunTask(backend.store->Commit(std::move(transaction)));
  }

  Backend backend;
};

using Backends = testing::Types<MemoryBackend, EtcdBackend>;
TYPED_TEST_SUITE(MetadataConformanceTest, Backends);

TYPED_TEST(MetadataConformanceTest, EmptyValueDiffersFromMissingKey) {
  EXPECT_THAT(this->GetEntry("key"), FieldsAre("key", "", 0));
  const Revision revision = this->CommitTransaction({.puts = {{"key", ""}}}).value();
  EXPECT_THAT(this->GetEntry("key"), FieldsAre("key", "", revision));
  EXPECT_EQ(this->CommitTransaction({.deletes = {"missing"}}).value(), revision);
  EXPECT_GT(this->CommitTransaction({.deletes = {"key"}}).value(), revision);
  EXPECT_THAT(this->GetEntry("key"), FieldsAre("key", "", 0));
}

TYPED_TEST(MetadataConformanceTest, ConfirmedReadCreatesNoRevision) {
  const auto get_confirmed = [&] {
    return this->backend.RunTask(this->backend.store->GetConfirmed("key")).value();
  };
  EXPECT_THAT(get_confirmed(), FieldsAre("key", "", 0));
  const Revision revision = this->CommitTransaction({.puts = {{"key", "1"}}}).value();
  EXPECT_THAT(get_confirmed(), FieldsAre("key", "1", revision));
  EXPECT_EQ(this->CommitTransaction({.puts = {{"key", "2"}}}).value(), revision + 1);
}

TYPED_TEST(MetadataConformanceTest, FailedComparisonChangesNothing) {
  const Transaction creation{.comparisons = {{"a", 0}}, .puts = {{"a", "1"}}};
  const Revision revision = this->CommitTransaction(creation).value();
  EXPECT_TRUE(HasError(this->CommitTransaction(creation), ErrorCode::kConflict));

  Transaction update{{{"a", revision}, {"b", revision}}, {{"b", "2"}}, {"a"}};
  EXPECT_TRUE(HasError(this->CommitTransaction(update), ErrorCode::kConflict));
  EXPECT_THAT(this->ListEntries(""), ElementsAre(FieldsAre("a", "1", revision)));
  update.comparisons[1].expected_revision = 0;
  EXPECT_TRUE(this->CommitTransaction(update));
  EXPECT_THAT(this->ListEntries(""), ElementsAre(FieldsAre("b", "2", revision + 1)));
}

TYPED_TEST(MetadataConformanceTest, BinaryPrefixSelectsExactlyItsKeys) {
  const std::string value = GenerateRandomBytes(kKiB);
  const Transaction transaction{
      .puts = {{"a\xFF\xFF", value}, {"a\xFF\0"s, ""}, {"a\xFE", ""}, {"b", ""}}};
  const Revision revision = this->CommitTransaction(transaction).value();
  EXPECT_THAT(this->ListEntries("a\xFF"), ElementsAre(FieldsAre("a\xFF\0"s, "", revision),
                                                      FieldsAre("a\xFF\xFF", value, revision)));
}

TYPED_TEST(MetadataConformanceTest, ListSpansPagesOfLargestTransactions) {
  constexpr size_t kKeyCount = 20 * Transaction::kMaxOperationCount;
  Transaction transaction;
  for (size_t index = 0; index < kKeyCount; ++index) {
    transaction.comparisons.push_back({fmt::format("key/{:04}", index), 0});
    transaction.puts.push_back({transaction.comparisons.back().key, std::to_string(index)});
    if (transaction.puts.size() < Transaction::kMaxOperationCount) continue;
    ASSERT_TRUE(this->CommitTransaction(std::exchange(transaction, {})));
  }
  const std::vector<KeyValue> entries = this->ListEntries("key/");
  ASSERT_EQ(entries.size(), kKeyCount);
  for (size_t index = 0; index < kKeyCount; ++index) {
    EXPECT_EQ(entries[index].value, std::to_string(index));
  }
}

TYPED_TEST(MetadataConformanceTest, ListCanOmitKeysThatWereNotModified) {
  ASSERT_TRUE(this->CommitTransaction({.puts = {{"a", ""}, {"b", ""}, {"c", ""}}}));
  const Revision revision = this->CommitTransaction({.puts = {{"b", "new"}}}).value();
  EXPECT_THAT(this->backend.RunTask(this->backend.store->ListModified("", revision)).value(),
              ElementsAre(FieldsAre("b", "new", revision)));
}

TYPED_TEST(MetadataConformanceTest, CountsTheKeysOfAPrefix) {
  ASSERT_TRUE(this->CommitTransaction({.puts = {{"a/1", ""}, {"a/2", ""}, {"b/1", ""}}}));
  EXPECT_EQ(this->backend.RunTask(this->backend.store->CountKeys("a/")).value(), 2);
  EXPECT_EQ(this->backend.RunTask(this->backend.store->CountKeys("c/")).value(), 0);
}

using EtcdIsolationTest = MetadataConformanceTest<EtcdBackend>;

TEST_F(EtcdIsolationTest, OtherPrefixesAndClientCertificatesSeeNoKeys) {
  ASSERT_TRUE(CommitTransaction({.puts = {{"key", "value"}}}));
  const TlsFiles member_files = backend.authority.IssueMemberCertificate("n02");
  auto client = backend.CreateClient(member_files, "/second/");
  EXPECT_TRUE(backend.RunTask(client->List("")).value().empty());
  TestCertificateAuthority nbd_authority;
  TlsFiles tenant_files = nbd_authority.IssueCertificate("tenant");
  tenant_files.ca_certificate = member_files.ca_certificate;
  client = backend.CreateClient(tenant_files, "/first/");
  EXPECT_FALSE(backend.RunTask(client->Get("key")));
}

TYPED_TEST(MetadataConformanceTest, BatchReadKeepsTheOrderOfPresentMissingAndRepeatedKeys) {
  const Revision revision = this->CommitTransaction({.puts = {{"a", "1"}, {"b", "2"}}}).value();
  EXPECT_THAT(this->backend.RunTask(this->backend.store->GetBatch({"b", "c", "a", "b"})).value(),
              ElementsAre(FieldsAre("b", "2", revision), FieldsAre("c", "", 0),
                          FieldsAre("a", "1", revision), FieldsAre("b", "2", revision)));
}

TYPED_TEST(MetadataConformanceTest, ComparisonCanAllowAHigherRevision) {
  const Revision revision = this->CommitTransaction({.puts = {{"key", ""}}}).value();
  const auto has_at_least = [&](const char* key, Revision min_revision) {
    return this->CommitTransaction({.comparisons = {{key, min_revision, true}}}).has_value();
  };
  EXPECT_TRUE(has_at_least("key", revision - 1));
  EXPECT_TRUE(has_at_least("key", revision));
  EXPECT_FALSE(has_at_least("key", revision + 1));
  EXPECT_TRUE(has_at_least("missing", 0));
  EXPECT_FALSE(has_at_least("missing", 1));
}

TYPED_TEST(MetadataConformanceTest, EachTransactionOfABatchHasItsOwnOutcome) {
  const Revision revision = this->CommitTransaction({.puts = {{"shared", ""}, {"b", ""}}}).value();
  const auto commit_creations = [&](Revision shared_revision) {
    std::vector<Transaction> batch;
    for (const char* key : {"a", "b", "c"}) {
      batch.push_back({{{"shared", shared_revision}, {key, 0}}, {{key, "new"}}});
    }
    return this->backend.RunTask(this->backend.store->CommitBatch(batch)).value();
  };
  for (const Result<Revision>& outcome : commit_creations(revision - 1)) {
    EXPECT_TRUE(HasError(outcome, ErrorCode::kConflict));
  }
  const CommitOutcomes outcomes = commit_creations(revision);
  EXPECT_EQ(outcomes[0].value(), revision + 1);
  EXPECT_TRUE(HasError(outcomes[1], ErrorCode::kConflict));
  EXPECT_EQ(outcomes[2].value(), revision + 1);
  EXPECT_THAT(this->ListEntries(""),
              ElementsAre(FieldsAre("a", "new", revision + 1), FieldsAre("b", "", revision),
                          FieldsAre("c", "new", revision + 1), FieldsAre("shared", "", revision)));
}

TYPED_TEST(MetadataConformanceTest, LargestBatchOfTransactionsIsAccepted) {
  constexpr size_t kCount = Transaction::kMaxBatchedOperationCount;
  std::vector<Transaction> batch(kCount);
  for (size_t index = 0; index < kCount * kCount; ++index) {
    const std::string key = std::to_string(index);
    batch[index / kCount].comparisons.push_back({key, 0});
    batch[index / kCount].puts.push_back({key, ""});
  }
  const CommitOutcomes outcomes =
      this->backend.RunTask(this->backend.store->CommitBatch(batch)).value();
  EXPECT_TRUE(std::ranges::all_of(outcomes, &Result<Revision>::has_value));
  EXPECT_EQ(this->ListEntries("").size(), kCount * kCount);
}

TYPED_TEST(MetadataConformanceTest, LargeTransactionIsAtomic) {
  Transaction transaction;
  for (size_t index = 0; index < kMaxLargeTransactionKeyCount; ++index) {
    transaction.puts.push_back({fmt::format("key{}", index), "value"});
    if (index >= Transaction::kMaxBatchedOperationCount) continue;
    transaction.comparisons.push_back({transaction.puts.back().key, 0});
  }
  const Revision revision = this->CommitTransaction(transaction).value();
  EXPECT_TRUE(HasError(this->CommitTransaction(transaction), ErrorCode::kConflict));
  EXPECT_THAT(this->ListEntries(""),
              testing::AllOf(testing::SizeIs(kMaxLargeTransactionKeyCount),
                             testing::Each(testing::Field(&KeyValue::revision, revision))));
}

using EtcdLimitTest = MetadataConformanceTest<EtcdBackend>;

// etcd refuses the first size, and its gRPC server the second.
TEST_F(EtcdLimitTest, OversizedTransactionFailsPermanently) {
  for (const uint64_t size : {1700 * kKiB, 4 * kMiB}) {
    EXPECT_TRUE(HasError(CommitTransaction({.puts = {{"key", std::string(size, 'x')}}}),
                         ErrorCode::kLimitExceeded));
  }
}

}  // namespace
}  // namespace spindown
