#include "metadata/etcd/etcd_store.h"

#include <gmock/gmock.h>

#include <array>
#include <nlohmann/json.hpp>

#include "http/http_server.h"

namespace spindown {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

const HttpResponse kSuccess{.body = R"({"header": {"revision": "5"}, "succeeded": true})"};
const HttpResponse kStale{.body = R"({"header": {"revision": "4"}})"};
const HttpResponse kNoLeader{.status = 503, .body = "etcdserver: no leader"};
const HttpResponse kNoResponse{.status = 0};

// Three mock members that answer from one list of responses.
class EtcdStoreTest : public testing::Test {
 protected:
  EtcdStoreTest() {
    for (auto& member : members) {
      member = HttpServer::Start(loop, {.listen_address = "127.0.0.1:0"},
                                 std::bind_front(&EtcdStoreTest::HandleRequest, this))
                   .value();
      options.endpoints.push_back("http://" + member->GetLocalAddress());
    }
    store = CreateEtcdStore(loop, options).value();
  }

  Task<HttpResponse> HandleRequest(HttpRequest request) {
    targets.push_back(request.target);
    hosts.push_back(request.headers["host"]);
    last_body = request.body;
    const HttpResponse response = responses.at(targets.size() - 1);
    if (response.status == kNoResponse.status) co_await std::suspend_always();
    co_return response;
  }

  EventLoop loop;
  std::array<std::unique_ptr<HttpServer>, 3> members;
  EtcdOptions options;
  std::unique_ptr<MetadataStore> store;
  std::vector<HttpResponse> responses;
  std::vector<std::string> targets;
  std::vector<std::string> hosts;
  std::string last_body;
};

TEST_F(EtcdStoreTest, TransactionGoesToMemberThatAnsweredRead) {
  responses = {kNoLeader, kNoLeader, kSuccess, kSuccess};
  EXPECT_EQ(loop.Run(store->Commit({})).value(), 5);
  EXPECT_THAT(hosts, ElementsAre(testing::Ne(hosts[2]), testing::Ne(hosts[2]), hosts[2], hosts[2]));
}

TEST_F(EtcdStoreTest, TransactionNeedsAReadOnlyAfterMaxResponseAgeOrAFailure) {
  options.max_response_age = 1h;
  store = CreateEtcdStore(loop, options).value();
  responses = {kSuccess, kSuccess, kNoLeader, kSuccess, kSuccess};
  EXPECT_TRUE(loop.Run(store->Commit({})));
  EXPECT_FALSE(loop.Run(store->Commit({})));
  EXPECT_TRUE(loop.Run(store->Commit({})));
  EXPECT_THAT(targets, ElementsAre("/v3/kv/range", "/v3/kv/txn", "/v3/kv/txn", "/v3/kv/range",
                                   "/v3/kv/txn"));

  options.max_response_age = 0s;
  store = CreateEtcdStore(loop, options).value();
  targets.clear();
  responses.assign(4, kSuccess);
  for (int count = 0; count < 2; ++count) EXPECT_TRUE(loop.Run(store->Commit({})));
  EXPECT_EQ(std::ranges::count(targets, "/v3/kv/range"), 2);
}

TEST_F(EtcdStoreTest, FailedTransactionIsNotRepeated) {
  responses = {kSuccess, kNoLeader};
  const Result<Revision> revision = loop.Run(store->Commit({}));
  ASSERT_TRUE(HasError(revision, ErrorCode::kUnavailable));
  EXPECT_THAT(revision.error().message, HasSubstr("no leader"));
  EXPECT_THAT(targets, ElementsAre("/v3/kv/range", "/v3/kv/txn"));
}

TEST_F(EtcdStoreTest, MalformedResponseIsNeitherConflictNorMissingKey) {
  responses = {kSuccess, {.body = "{}"}, {.body = "{}"}, {.body = "{}"}, {.body = "{}"}};
  EXPECT_TRUE(HasError(loop.Run(store->Commit({})), ErrorCode::kUnavailable));
  EXPECT_TRUE(HasError(loop.Run(store->Get("key")), ErrorCode::kUnavailable));
}

TEST_F(EtcdStoreTest, PagesShareOneRevisionAcrossFailover) {
  responses = {{.body = R"({"header": {"revision": "3"}, "more": true})"},
               kNoLeader,
               {.body = R"({"header": {"revision": "4"}, "more": true})"},
               kSuccess};
  EXPECT_TRUE(loop.Run(store->List("")));
  EXPECT_THAT(last_body, HasSubstr(R"("revision":"3")"));
}

TEST_F(EtcdStoreTest, PageThatFailsWhileEtcdAnswersIsReadInSmallerParts) {
  const HttpResponse truncated{.body = R"({"header": {"revision": "5"}, "kvs": [)"};
  responses = {truncated, truncated, kNoResponse, kSuccess, kSuccess};
  EXPECT_TRUE(loop.Run(store->List("")));
  EXPECT_THAT(last_body, HasSubstr(R"("limit":125)"));
}

TEST_F(EtcdStoreTest, ReadFailsWithTheMajorityInsteadOfWaitingForASilentMember) {
  responses = {kNoLeader, kNoLeader, kNoResponse};
  EXPECT_THAT(loop.Run(store->Get("key")).error().message, HasSubstr("no leader"));
}

TEST_F(EtcdStoreTest, TransactionIsAbandonedWhenItsMemberIsSilent) {
  responses = {kSuccess, kNoResponse, kNoResponse, kSuccess};
  EXPECT_THAT(loop.Run(store->Commit({})).error().message, HasSubstr("failed over"));
}

TEST_F(EtcdStoreTest, TransactionIsAbandonedAfterAnElection) {
  responses = {
      kSuccess, kNoResponse, {.body = R"({"header": {"revision": "5", "raft_term": "2"}})"}};
  EXPECT_THAT(loop.Run(store->Commit({})).error().message, HasSubstr("failed over"));
}

TEST_F(EtcdStoreTest, StaleReadIsRepeatedAtAnotherMember) {
  responses = {kSuccess, kStale, kSuccess};
  ASSERT_TRUE(loop.Run(store->Get("key")));
  EXPECT_TRUE(loop.Run(store->Get("key")));
  EXPECT_EQ(targets.size(), responses.size());
}

TEST_F(EtcdStoreTest, ConfirmedReadRejectsAStaleFirstResponse) {
  const HttpResponse failed_comparison{.body = R"({"header": {"revision": "5"}})"};
  responses = {kStale, failed_comparison};
  EXPECT_TRUE(HasError(loop.Run(store->GetConfirmed("key")), ErrorCode::kUnavailable));
  EXPECT_THAT(last_body, HasSubstr("request_delete_range"));
}

TEST_F(EtcdStoreTest, StoreWhoseRevisionHasDecreasedIsNeverUsedAgain) {
  responses = {kSuccess, kStale, kStale, kNoLeader, kSuccess, kSuccess};
  ASSERT_TRUE(loop.Run(store->Get("key")));
  EXPECT_FALSE(loop.Run(store->Get("key")));
  EXPECT_FALSE(loop.Run(store->Get("key")));
  EXPECT_THAT(loop.Run(store->Commit({})).error().message, HasSubstr("from revision 5 to 4"));
}

TEST_F(EtcdStoreTest, CorruptValueIsReadFromAnotherMember) {
  responses = {kSuccess, kSuccess};
  ASSERT_TRUE(loop.Run(store->Commit({.puts = {{"key", "value"}}})));
  nlohmann::json entry = nlohmann::json::parse(last_body)["success"][0]["request_put"];
  entry["mod_revision"] = "5";
  nlohmann::json range = nlohmann::json::parse(kSuccess.body);
  for (const char* corrupt_field : {"key", "value"}) {
    range["kvs"][0] = entry;
    ++range["kvs"][0][corrupt_field].get_ref<std::string&>().front();
    responses.push_back({.body = range.dump()});
  }
  range["kvs"][0] = entry;
  responses.push_back({.body = range.dump()});
  EXPECT_EQ(loop.Run(store->Get("key")).value().value, "value");
  EXPECT_EQ(targets.size(), responses.size());
}

TEST_F(EtcdStoreTest, InvalidOptionsAreRejected) {
  const std::string address = members[0]->GetLocalAddress();
  EXPECT_FALSE(CreateEtcdStore(loop, {}));
  EXPECT_FALSE(CreateEtcdStore(loop, {.endpoints = {address}}));
  EXPECT_FALSE(CreateEtcdStore(loop, {.endpoints = {"https://" + address}}));
}

}  // namespace
}  // namespace spindown
