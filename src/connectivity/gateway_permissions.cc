#include "connectivity/gateway_permissions.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <algorithm>
#include <array>

#include "base/result_macros.h"
#include "connectivity/read_relay.h"
#include "metadata/certificate_records.h"
#include "metadata/cluster_record.h"
#include "metadata/connection_list.h"
#include "metadata/epoch_change_record.h"
#include "metadata/feature_level.h"
#include "metadata/history_records.h"
#include "metadata/leader_record.h"
#include "metadata/records.h"
#include "metadata/revocation_key.h"
#include "metadata/schema.h"
#include "metadata/settings_record.h"
#include "rpc/link_messages.h"
#include "rpc/rpc.h"

namespace spindown {
namespace {

constexpr std::array kMethods = {
    // To a manager.
    Method::kOpenVolume, Method::kAttachVolume, Method::kReadVolume, Method::kWriteVolume,
    Method::kGetAllocation, Method::kRetainConnection, Method::kGetGrants, Method::kHoldSnapshots,
    Method::kReadSnapshot, Method::kMapSnapshot,
    // To a logger. Unlike kConfirmEpoch, it changes nothing.
    Method::kConfirmEpochs,
    // To a controller.
    Method::kGatewayHeartbeat, Method::kAddSamples, Method::kReportLinks, Method::kRelayRead};

// An entry that ends with '/' matches each key with that prefix.
constexpr auto kReadableKeys = std::to_array<std::string_view>(
    {"",  // Has no value. The client of etcd reads it to select a member.
     ClusterRecord::kKeyPrefix, RestoreRecord::kKeyPrefix, RollbackRecord::kKeyPrefix,
     LeaderRecord::kKeyPrefix, kRenewalKey, SettingsRecord::kKeyPrefix,
     FeatureLevelRecord::kKeyPrefix, VolumeRecord::kKeyPrefix, VolumeNameRecord::kKeyPrefix,
     kRevocationKeyPrefix, EpochRecord::kKeyPrefix, EpochPageRecord::kKeyPrefix,
     EpochChangeRecord::kKeyPrefix, ConnectionListRecord::kKeyPrefix,
     GatewayRestartRecord::kKeyPrefix, CertificateRenewalRecord::kKeyPrefix,
     CertificateExpiryRecord::kKeyPrefix});

constexpr std::array kListableDirectories = {VolumeRecord::kKeyPrefix,
                                             ConnectionListRecord::kKeyPrefix};

std::unexpected<Error> MakeRefusal(std::string_view operation, std::string_view key) {
  constexpr size_t kMaxQuotedSize = 80;
  return MakeError(ErrorCode::kPermissionDenied, "a gateway may not {} key '{}'", operation,
                   absl::CEscape(std::string(key.substr(0, kMaxQuotedSize))));
}

template <typename Request>
Request CopyRequest(const Message& request) {
  return TypedMessage<Request>::Unwrap(*request.Clone());
}

template <typename Record>
Result<Record> DecodeValue(std::string_view key, std::string_view value) {
  auto stored = DecodeRecord<Record>({std::string(key), std::string(value), /*revision=*/1});
  if (!stored) return MakeRefusal("write a malformed value to", key);
  return std::move(stored->record);
}

bool IsConnectionListKey(std::string_view key) {
  return key.starts_with(ConnectionListRecord::kKeyPrefix) &&
         key.size() == MakeKey<ConnectionListRecord>(VolumeId{0}).size() &&
         std::ranges::all_of(key.substr(ConnectionListRecord::kKeyPrefix.size()),
                             absl::ascii_isdigit);
}

}  // namespace

Result<> AuthorizeGatewayCall(MethodId method, const Message& request) {
  const auto is_method = [method](Method other) { return std::to_underlying(other) == method; };
  if (std::ranges::none_of(kMethods, is_method)) {
    return MakeError(ErrorCode::kPermissionDenied, "a gateway may not call method {}", method);
  }
  if (is_method(Method::kReportLinks)) {
    if (const NodeId node = CopyRequest<ReportLinksRequest>(request).node; node != 0) {
      return MakeError(ErrorCode::kPermissionDenied,
                       "a gateway may not report the links of node {}", node);
    }
  } else if (is_method(Method::kRelayRead)) {
    const auto read = CopyRequest<RelayReadRequest>(request);
    for (const std::string& key : read.keys) SPINDOWN_RETURN_IF_ERROR(AuthorizeGatewayRead(key));
  }
  return {};
}

Result<> AuthorizeGatewayRead(std::string_view key) {
  const auto matches = [key](std::string_view entry) {
    return entry.ends_with('/') ? key.starts_with(entry) : key == entry;
  };
  if (std::ranges::none_of(kReadableKeys, matches)) return MakeRefusal("read", key);
  return {};
}

Result<std::string_view> AuthorizeGatewayList(std::string_view first_key) {
  for (const std::string_view directory : kListableDirectories) {
    if (first_key.starts_with(directory)) return directory;
  }
  return MakeRefusal("list from", first_key);
}

// A RollbackRecord is refused, because it stops the whole cluster.
Result<> AuthorizeGatewayPut(std::string_view key, std::string_view value,
                             std::string_view certificate_name) {
  if (IsConnectionListKey(key)) {
    SPINDOWN_RETURN_IF_ERROR(DecodeValue<ConnectionListRecord>(key, value));
  } else if (key.starts_with(GatewayRestartRecord::kKeyPrefix)) {
    SPINDOWN_RETURN_IF_ERROR(DecodeValue<GatewayRestartRecord>(key, value));
  } else if (key == MakeKey<CertificateExpiryRecord>(certificate_name)) {
    SPINDOWN_ASSIGN_OR_RETURN(const auto report, DecodeValue<CertificateExpiryRecord>(key, value));
    if (report.host != certificate_name) return MakeRefusal("write another host's name to", key);
  } else {
    return MakeRefusal("write", key);
  }
  return {};
}

}  // namespace spindown
