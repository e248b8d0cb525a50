#include "metadata/etcd/etcd_messages.h"

#include <absl/strings/escaping.h>
#include <nlohmann/json.hpp>

#include <algorithm>
#include <stdexcept>

#include "base/checksum.h"

namespace spindown {
namespace {

using absl::Base64Escape;
using nlohmann::json;

constexpr std::string_view kChecksumMarker = "#crc32c=";
constexpr size_t kChecksumSize = kChecksumMarker.size() + 8;

std::string FormatChecksum(std::string_view key, std::string_view value) {
  return fmt::format("{}{:08x}", kChecksumMarker, ComputeCrc32c(value, ComputeCrc32c(key)));
}

struct ChecksumError : std::invalid_argument {
  using std::invalid_argument::invalid_argument;
};

// The four functions below throw std::exception on malformed input.

std::string DecodeBytes(const json& object, const char* name) {
  std::string bytes;
  if (!absl::Base64Unescape(object.value(name, ""), &bytes)) {
    throw std::invalid_argument(fmt::format("field '{}' is not base64", name));
  }
  return bytes;
}

Revision DecodeRevision(const json& object, const char* name) {
  return std::stoll(object.at(name).get<std::string>());
}

Revision DecodeStoreRevision(const json& response) {
  return DecodeRevision(response.at("header"), "revision");
}

KeyValue DecodeEntry(const json& object) {
  KeyValue entry{.key = DecodeBytes(object, "key"),
                 .revision = DecodeRevision(object, "mod_revision")};
  const std::string stored = DecodeBytes(object, "value");
  entry.value = RemoveEtcdChecksum(stored);
  if (!stored.ends_with(FormatChecksum(entry.key, entry.value))) {
    throw ChecksumError(fmt::format("checksum mismatch for key {}", absl::CEscape(entry.key)));
  }
  return entry;
}

std::unexpected<Error> MakeDecodeError(const std::exception& cause) {
  return MakeError(ErrorCode::kUnavailable, "malformed response from etcd: {}", cause.what());
}

std::unexpected<Error> MakeConflictError() {
  return MakeError(ErrorCode::kConflict, "a compared metadata key was modified concurrently");
}

json BuildTransactionRequest(const Transaction& transaction, const std::string& key_prefix) {
  json comparisons = json::array();
  for (const auto& [key, expected_revision, allows_higher_revision] : transaction.comparisons) {
    const Revision operand = allows_higher_revision ? expected_revision - 1 : expected_revision;
    comparisons.push_back({{"key", Base64Escape(key_prefix + key)},
                           {"target", "MOD"},
                           {"result", allows_higher_revision ? "GREATER" : "EQUAL"},
                           {"mod_revision", std::to_string(operand)}});
  }
  json operations = json::array();
  for (const auto& [key, value] : transaction.puts) {
    const std::string full_key = key_prefix + key;
    operations.emplace_back()["request_put"] = {
        {"key", Base64Escape(full_key)}, {"value", Base64Escape(AddEtcdChecksum(full_key, value))}};
  }
  for (const std::string& key : transaction.deletes) {
    operations.emplace_back()["request_delete_range"]["key"] = Base64Escape(key_prefix + key);
  }
  if (operations.size() > Transaction::kMaxOperationCount) {
    // etcd limits the length of each list, plus that of the longest list of the outer transaction.
    json groups = json::array();
    for (size_t index = 0; index < operations.size(); ++index) {
      if (index % Transaction::kMaxBatchedOperationCount == 0) groups.emplace_back();
      groups.back()["request_txn"]["success"].push_back(std::move(operations[index]));
    }
    operations = std::move(groups);
  }
  return {{"compare", std::move(comparisons)}, {"success", std::move(operations)}};
}

}  // namespace

std::string AddEtcdChecksum(std::string_view key, std::string_view value) {
  return std::string(value) + FormatChecksum(key, value);
}

std::string_view RemoveEtcdChecksum(std::string_view stored) {
  return stored.substr(0, stored.size() - std::min(stored.size(), kChecksumSize));
}

bool HasWrongEtcdChecksum(std::string_view key, std::string_view stored) {
  const std::string_view value = RemoveEtcdChecksum(stored);
  const std::string_view checksum = stored.substr(value.size());
  return checksum.starts_with(kChecksumMarker) && checksum != FormatChecksum(key, value);
}

std::string GetPrefixRangeEnd(std::string prefix) {
  while (prefix.ends_with('\xFF')) prefix.pop_back();
  if (prefix.empty()) return {'\0'};  // etcd's notation for no upper bound.
  ++prefix.back();
  return prefix;
}

std::string EncodeEtcdRange(const EtcdRangeRequest& request) {
  return json{{"key", Base64Escape(request.key)},
              {"range_end", Base64Escape(request.range_end)},
              {"limit", request.limit},
              {"count_only", request.is_count_only},
              {"min_mod_revision", std::to_string(request.min_revision)},
              {"revision", std::to_string(request.revision)}}
      .dump();
}

std::string EncodeEtcdBatchRead(const std::vector<std::string>& keys,
                                const std::string& key_prefix) {
  json operations = json::array();
  for (const std::string& key : keys) {
    operations.emplace_back()["request_range"]["key"] = Base64Escape(key_prefix + key);
  }
  return json{{"success", std::move(operations)}}.dump();
}

std::string EncodeEtcdTransaction(const Transaction& transaction, const std::string& key_prefix) {
  return BuildTransactionRequest(transaction, key_prefix).dump();
}

std::string EncodeEtcdTransactionBatch(std::vector<Transaction> transactions,
                                       const std::string& key_prefix) {
  Transaction common{.comparisons = transactions.front().comparisons};
  const auto is_in = [](const Transaction& transaction, const Transaction::Comparison& comparison) {
    return std::ranges::count(transaction.comparisons, comparison) > 0;
  };
  for (const Transaction& transaction : transactions) {
    std::erase_if(common.comparisons,
                  [&](const auto& entry) { return !is_in(transaction, entry); });
  }
  json request = BuildTransactionRequest(common, key_prefix);
  for (Transaction& transaction : transactions) {
    std::erase_if(transaction.comparisons, [&](const auto& entry) { return is_in(common, entry); });
    request["success"].emplace_back()["request_txn"] =
        BuildTransactionRequest(transaction, key_prefix);
  }
  return request.dump();
}

Result<EtcdRangeResponse> DecodeEtcdRange(std::string_view body) try {
  json response = json::parse(body);
  EtcdRangeResponse range{.store_revision = DecodeStoreRevision(response),
                          .raft_term = std::stoull(response["header"].value("raft_term", "0")),
                          .has_more = response.value("more", false),
                          .key_count = std::stoull(response.value("count", "0"))};
  for (const json& entry : response["kvs"]) range.entries.push_back(DecodeEntry(entry));
  for (json& part : response["responses"]) {
    for (const json& entry : part["response_range"]["kvs"]) {
      range.entries.push_back(DecodeEntry(entry));
    }
  }
  return range;
} catch (const ChecksumError& cause) {
  return MakeError(ErrorCode::kCorrupt, "{}", MakeDecodeError(cause).error().message);
} catch (const std::exception& cause) {
  return MakeDecodeError(cause);
}

Result<Revision> DecodeEtcdTransaction(std::string_view body) try {
  const json response = json::parse(body);
  const Revision revision = DecodeStoreRevision(response);
  if (response.value("succeeded", false)) return revision;
  return MakeConflictError();
} catch (const std::exception& cause) {
  return MakeDecodeError(cause);
}

Result<CommitOutcomes> DecodeEtcdTransactionBatch(std::string_view body, size_t count) try {
  const json response = json::parse(body);
  const Revision revision = DecodeStoreRevision(response);
  CommitOutcomes outcomes(count, MakeConflictError());
  if (!response.value("succeeded", false)) return outcomes;
  for (size_t index = 0; index < count; ++index) {
    const json& nested = response.at("responses").at(index).at("response_txn");
    if (nested.value("succeeded", false)) outcomes[index] = revision;
  }
  return outcomes;
} catch (const std::exception& cause) {
  return MakeDecodeError(cause);
}

}  // namespace spindown
