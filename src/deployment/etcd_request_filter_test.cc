#include "deployment/etcd_request_filter.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include "metadata/certificate_records.h"
#include "metadata/connection_list.h"
#include "metadata/etcd/etcd_messages.h"
#include "metadata/records.h"

namespace spindown {
namespace {

constexpr const char* kPrefix = "/site/";
constexpr const char* kGatewayName = "gateway/hv1";

Result<std::string> FilterBody(std::string body, const char* path = kEtcdTransactionPath) {
  return FilterGatewayRequest(
      {.method = "POST", .target = path, .body = std::move(body), .client_name = kGatewayName},
      kPrefix);
}

Result<std::string> FilterRange(const std::string& key, const std::string& range_end = "") {
  return FilterBody(EncodeEtcdRange({.key = key, .range_end = range_end}), kEtcdRangePath);
}

Result<std::string> FilterPut(const std::string& key, const std::string& value) {
  return FilterBody(EncodeEtcdTransaction({.puts = {{key, value}}}, kPrefix));
}

testing::AssertionResult IsRefused(const Result<std::string>& result, std::string_view cause) {
  if (result) return testing::AssertionFailure() << "forwarded " << *result;
  return testing::AssertionResult(result.error().code == ErrorCode::kPermissionDenied &&
                                  result.error().message.contains(cause))
         << result.error().message;
}

Transaction BuildConnectionUpdate(uint32_t volume) {
  const std::string key = MakeKey<ConnectionListRecord>(volume);
  return {.comparisons = {{"renewal", 7, true}, {key, 3}},
          .puts = {{key, EncodeRecord(ConnectionListRecord())}}};
}

TEST(EtcdRequestFilterTest, RequestsOfAGatewayAreForwardedUnchanged) {
  for (const std::string& body :
       {EncodeEtcdTransaction(BuildConnectionUpdate(1), kPrefix),
        EncodeEtcdTransactionBatch({BuildConnectionUpdate(1), BuildConnectionUpdate(2)}, kPrefix),
        EncodeEtcdTransaction({.deletes = {kNeverWrittenKey}}, kPrefix),
        EncodeEtcdBatchRead({"leader", "revocations/03", "epochs/0000000001"}, kPrefix)}) {
    EXPECT_EQ(FilterBody(body).value_or(""), body);
  }
  EXPECT_TRUE(FilterRange("/site/"));
  EXPECT_TRUE(FilterRange("/site/volumes/0000000007", "/site/volumes0"));
}

TEST(EtcdRequestFilterTest, ReadStaysWithinThePermittedKeys) {
  EXPECT_TRUE(IsRefused(FilterRange("/site/restored-volumes"), "may not read"));
  EXPECT_TRUE(IsRefused(FilterRange("/other/leader"), "--etcd-prefix"));
  EXPECT_TRUE(IsRefused(FilterRange("/site/", "/site0"), "may not list"));
  EXPECT_TRUE(IsRefused(FilterRange("/site/connections/", "/site/volumes0"), "range_end"));
  EXPECT_TRUE(IsRefused(FilterRange("/site/volumes/", std::string(1, '\0')), "range_end"));
  EXPECT_TRUE(IsRefused(FilterBody(EncodeEtcdBatchRead({"leader", "cap"}, kPrefix)), "'cap'"));
  EXPECT_TRUE(IsRefused(FilterBody(EncodeEtcdTransaction({.comparisons = {{"cap", 1}}}, kPrefix)),
                        "'cap'"));
}

TEST(EtcdRequestFilterTest, OneRefusedWriteRefusesItsBatch) {
  const std::string value = EncodeRecord(ConnectionListRecord());
  for (const char* key : {"leader", "rollback", "volumes/0000000001", "epochs/0000000001",
                          "connections/1", "connections/000000000x", "certificate-renewals/m1"}) {
    const std::string body =
        EncodeEtcdTransactionBatch({BuildConnectionUpdate(1), {.puts = {{key, value}}}}, kPrefix);
    EXPECT_TRUE(IsRefused(FilterBody(body), "may not write key")) << key;
  }
  const Transaction deletion{.deletes = {MakeKey<ConnectionListRecord>(1)}};
  EXPECT_TRUE(IsRefused(FilterBody(EncodeEtcdTransaction(deletion, kPrefix)), "may not delete"));
}

TEST(EtcdRequestFilterTest, GatewayReportsOnlyItsOwnCertificate) {
  const auto filter_report = [](const char* key_name, const char* host) {
    return FilterPut(MakeKey<CertificateExpiryRecord>(key_name),
                     EncodeRecord(CertificateExpiryRecord{.host = host}));
  };
  EXPECT_TRUE(filter_report(kGatewayName, kGatewayName));
  EXPECT_TRUE(IsRefused(filter_report("m1", "m1"), "may not write key"));
  EXPECT_TRUE(IsRefused(filter_report(kGatewayName, "m1"), "another host's name"));
}

TEST(EtcdRequestFilterTest, ValueThatOtherProcessesCannotReadIsRefused) {
  EXPECT_TRUE(IsRefused(FilterPut("gateway-restarts/a", "text"), "malformed value"));
  const std::string body = fmt::format(
      R"({{"success":[{{"request_put":{{"key":"{}","value":"{}"}}}}]}})",
      absl::Base64Escape("/site/gateway-restarts/a"),
      absl::Base64Escape(AddEtcdChecksum("other key", EncodeRecord(GatewayRestartRecord()))));
  EXPECT_TRUE(IsRefused(FilterBody(body), "wrong checksum"));
}

TEST(EtcdRequestFilterTest, UnknownStructureIsRefused) {
  const std::string key = absl::Base64Escape("/site/never-written");
  const auto build_deletion = [](const std::string& fields) {
    return R"({"success":[{"request_delete_range":{)" + fields + "}}]}";
  };
  const std::vector<std::pair<std::string, const char*>> cases = {
      {build_deletion(fmt::format(R"("key":"{}","range_end":"AA==")", key)), "range_end"},
      {build_deletion(fmt::format(R"("key":"{}","rangeEnd":"AA==")", key)), "rangeEnd"},
      {build_deletion(fmt::format(R"("key":"{}\n")", key)), "base64"},
      {build_deletion(R"("key":1)"), "base64"},
      {R"({"failure":[]})", "failure"},
      {R"({"success":"text"})", "success"},
      {R"({"success":[{"requestPut":{}}]})", "requestPut"},
      {R"({"success":[{"request_txn":{},"request_put":{}}]})", "one field"},
      {R"({"success":[{"request_txn":{"success":[{"request_txn":{}}]}}]})", "request_txn"},
      {std::string(100000, '[') + std::string(100000, ']'), "JSON object"},
      {"{}{}", "not JSON"}};
  for (const auto& [body, cause] : cases) EXPECT_TRUE(IsRefused(FilterBody(body), cause)) << cause;
  EXPECT_TRUE(IsRefused(FilterBody("{}", "/v3/kv/put"), "may only POST"));
}

TEST(EtcdRequestFilterTest, RepeatedFieldIsForwardedOnlyAsChecked) {
  const std::string key = absl::Base64Escape("/site/leader");
  const std::string body = fmt::format(R"({{"key":"AA==","key":"{}"}})", key);
  EXPECT_EQ(FilterBody(body, kEtcdRangePath).value_or(""), fmt::format(R"({{"key":"{}"}})", key));
}

}  // namespace
}  // namespace spindown
