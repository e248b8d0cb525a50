#include "deployment/etcd_request_filter.h"

#include <absl/strings/escaping.h>
#include <nlohmann/json.hpp>

#include <algorithm>

#include "base/result_macros.h"
#include "connectivity/gateway_permissions.h"
#include "metadata/etcd/etcd_messages.h"

namespace spindown {
namespace {

using nlohmann::json;
using FieldNames = std::initializer_list<std::string_view>;

template <typename... Arguments>
std::unexpected<Error> MakeRefusal(fmt::format_string<Arguments...> format,
                                   Arguments&&... arguments) {
  return MakeError(ErrorCode::kPermissionDenied, format, std::forward<Arguments>(arguments)...);
}

// etcd accepts several spellings of a field, so an unknown name is never ignored.
Result<> CheckFields(const json& object, FieldNames scalar_names, FieldNames array_names = {}) {
  if (!object.is_object()) return MakeRefusal("expected a JSON object, not {}", object.type_name());
  for (const auto& [name, value] : object.items()) {
    const FieldNames& names = value.is_array() ? array_names : scalar_names;
    if (value.is_object() || std::ranges::count(names, name) == 0) {
      return MakeRefusal("a gateway may not send field {:.40?} of type {}", name,
                         value.type_name());
    }
  }
  return {};
}

// A missing field is empty. Decoders differ on any other than the canonical encoding.
Result<std::string> DecodeBytes(const json& object, const char* name) {
  std::string bytes;
  const auto field = object.find(name);
  if (field == object.end()) return bytes;
  const auto* const text = field->get_ptr<const std::string*>();
  if (text == nullptr || !absl::Base64Unescape(*text, &bytes) ||
      absl::Base64Escape(bytes) != *text) {
    return MakeRefusal("field \"{}\" is not canonical base64", name);
  }
  return bytes;
}

class RequestChecker {
 public:
  RequestChecker(std::string_view key_prefix, std::string_view certificate_name)
      : key_prefix_(key_prefix), certificate_name_(certificate_name) {}

  Result<> CheckRange(const json& range) const {
    SPINDOWN_RETURN_IF_ERROR(CheckFields(
        range, {"key", "range_end", "limit", "count_only", "min_mod_revision", "revision"}));
    SPINDOWN_ASSIGN_OR_RETURN(const std::string key, DecodeKey(range));
    SPINDOWN_ASSIGN_OR_RETURN(const std::string range_end, DecodeBytes(range, "range_end"));
    if (range_end.empty()) return AuthorizeGatewayRead(key);
    SPINDOWN_ASSIGN_OR_RETURN(const std::string_view directory, AuthorizeGatewayList(key));
    if (range_end == GetPrefixRangeEnd(AddPrefix(directory))) return {};
    return MakeRefusal("field \"range_end\" is not the end of '{}'", directory);
  }

  Result<> CheckTransaction(const json& transaction, bool is_nested = false) const {
    SPINDOWN_RETURN_IF_ERROR(CheckFields(transaction, {}, {"compare", "success"}));
    for (const auto& [name, elements] : transaction.items()) {
      for (const json& element : elements) {
        SPINDOWN_RETURN_IF_ERROR(name == "compare" ? CheckComparison(element)
                                                   : CheckOperation(element, is_nested));
      }
    }
    return {};
  }

 private:
  std::string AddPrefix(std::string_view key) const {
    return fmt::format("{}{}", key_prefix_, key);
  }

  Result<std::string> DecodeKey(const json& object) const {
    SPINDOWN_ASSIGN_OR_RETURN(const std::string key, DecodeBytes(object, "key"));
    if (key.starts_with(key_prefix_)) return key.substr(key_prefix_.size());
    return MakeRefusal("a key lacks this proxy's --etcd-prefix {}", key_prefix_);
  }

  Result<> CheckComparison(const json& comparison) const {
    SPINDOWN_RETURN_IF_ERROR(CheckFields(comparison, {"key", "target", "result", "mod_revision"}));
    SPINDOWN_ASSIGN_OR_RETURN(const std::string key, DecodeKey(comparison));
    return AuthorizeGatewayRead(key);
  }

  Result<> CheckOperation(const json& operation, bool is_nested) const {
    if (!operation.is_object() || operation.size() != 1) {
      return MakeRefusal("an operation must be a JSON object with one field");
    }
    const std::string& name = operation.begin().key();
    const json& request = operation.front();
    if (name == "request_range") return CheckBatchedRead(request);
    if (name == "request_put") return CheckPut(request);
    if (name == "request_delete_range") return CheckDeletion(request);
    if (name == "request_txn" && !is_nested) return CheckTransaction(request, /*is_nested=*/true);
    return MakeRefusal("a gateway may not send operation {:.40?}", name);
  }

  Result<> CheckBatchedRead(const json& range) const {
    SPINDOWN_RETURN_IF_ERROR(CheckFields(range, {"key"}));
    return CheckRange(range);
  }

  Result<> CheckPut(const json& put) const {
    SPINDOWN_RETURN_IF_ERROR(CheckFields(put, {"key", "value"}));
    SPINDOWN_ASSIGN_OR_RETURN(const std::string key, DecodeKey(put));
    SPINDOWN_ASSIGN_OR_RETURN(const std::string stored, DecodeBytes(put, "value"));
    const std::string_view value = RemoveEtcdChecksum(stored);
    SPINDOWN_RETURN_IF_ERROR(AuthorizeGatewayPut(key, value, certificate_name_));
    // A wrong checksum would fail each listing, and the verification of a restarted member.
    if (stored == AddEtcdChecksum(AddPrefix(key), value)) return {};
    return MakeRefusal("the value of key {:.80?} has a wrong checksum", key);
  }

  Result<> CheckDeletion(const json& deletion) const {
    SPINDOWN_RETURN_IF_ERROR(CheckFields(deletion, {"key"}));
    SPINDOWN_ASSIGN_OR_RETURN(const std::string key, DecodeKey(deletion));
    if (key == kNeverWrittenKey) return {};
    return MakeRefusal("a gateway may not delete key {:.80?}", key);
  }

  std::string_view key_prefix_;
  std::string_view certificate_name_;
};

}  // namespace

Result<std::string> FilterGatewayRequest(const HttpRequest& request, std::string_view key_prefix) {
  const bool is_range = request.target == kEtcdRangePath;
  if (request.method != "POST" || (!is_range && request.target != kEtcdTransactionPath)) {
    return MakeRefusal("a gateway may only POST to {} and {}", kEtcdRangePath,
                       kEtcdTransactionPath);
  }
  const json body = json::parse(request.body, /*cb=*/nullptr, /*allow_exceptions=*/false);
  if (body.is_discarded()) return MakeRefusal("the body is not JSON");
  const RequestChecker checker(key_prefix, request.client_name);
  SPINDOWN_RETURN_IF_ERROR(is_range ? checker.CheckRange(body) : checker.CheckTransaction(body));
  return body.dump();
}

}  // namespace spindown
