#include "deployment/etcd_verification.h"

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <random>

#include "base/files.h"
#include "base/result_macros.h"
#include "deployment/etcd_child_process.h"
#include "deployment/etcd_database.h"
#include "deployment/etcd_peer_client.h"
#include "deployment/etcd_verdict.h"
#include "http/http_server.h"
#include "runtime/posix/address.h"
#include "runtime/posix/tcp.h"

namespace spindown {
namespace {

namespace fs = std::filesystem;
using absl::Base64Escape;
using nlohmann::json;

constexpr Duration kRetryInterval = 50ms;
constexpr Duration kMaxRetryInterval = 1s;
constexpr Duration kWarningInterval = 5s;
// A leader that restarts after its own verification drops the marker without a response.
constexpr Duration kMinMarkerTimeout = 500ms;
// A terminating leader otherwise waits seconds for a successor that is restarting too.
constexpr Duration kTerminationTimeout = 300ms;
constexpr int kMaxPageSize = 1000;
constexpr int kMinPageSize = 16;
constexpr int kHashAttemptCount = 2;
// The connections of waiting nodes and gateways must not exclude the other members.
constexpr uint32_t kMaxConnectionCount = 16384;
// Outside the key prefix of the metadata store.
constexpr const char* kMarkerKey = "/spindown-verification";
// On the client port, an unverified member returns status 200, and etcd returns 404.
constexpr const char* kStateTarget = "/spindown/database-state";
constexpr const char* kIndependentBody = "independent";

// A hard link to the database exists until it is verified. etcd installs a snapshot by a rename, so
// the link exposes one, also after a crash. Without a database, an empty file takes its place.
fs::path GetLinkPath(const fs::path& data_directory) {
  return GetEtcdDatabasePath(data_directory).replace_filename("unverified");
}

Result<> LinkDatabase(const fs::path& data_directory) {
  const fs::path path = GetLinkPath(data_directory);
  if (link(GetEtcdDatabasePath(data_directory).c_str(), path.c_str()) == 0) return {};
  if (errno == EEXIST) return {};
  if (errno != ENOENT) return MakeFileError("create", path);
  SPINDOWN_RETURN_IF_ERROR(CreatePrivateDirectory(path.parent_path()));
  return WritePrivateFile(path, "");
}

class EtcdVerification {
 public:
  EtcdVerification(EventLoop& loop, const EtcdMemberOptions& options, std::string child_address)
      : clock_(loop.clock()),
        options_(options),
        child_address_(std::move(child_address)),
        peer_addresses_(options.member_addresses),
        client_(loop, options) {
    std::erase(peer_addresses_, options.address);
  }

  Task<HttpResponse> HandleRequest(HttpRequest request) {
    if (request.target == kStateTarget) {
      const bool is_independent = GetOwnState() == EtcdDatabaseState::kIndependent;
      co_return HttpResponse{.body = is_independent ? kIndependentBody : "copied"};
    }
    if (request.headers.contains(kEtcdUnverifiedHeader)) {
      Result<HttpResponse> response = co_await client_.SendRequest(
          child_address_, {.method = "POST", .target = request.target, .body = request.body},
          kEtcdRequestTimeout);
      if (response) {
        co_return HttpResponse{.status = response->status, .body = std::move(response->body)};
      }
    }
    co_return HttpResponse{.status = 503, .body = "the member has not verified its database yet"};
  }

  Task<Result<>> WaitForVerdict(const DetachedProcess& child) {
    TimePoint warning_time = clock_.GetTime();
    for (; !child.HasExited(); ++attempt_count_) {
      const Result<> verified = co_await TryVerify();
      if (verified || HasError(verified, ErrorCode::kCorrupt)) co_return verified;
      if (clock_.GetTime() >= warning_time + kWarningInterval) {
        warning_time = clock_.GetTime();
        spdlog::warn("etcd cannot serve yet: {}", verified.error().message);
      }
      co_await clock_.SleepFor(std::min(attempt_count_ * kRetryInterval, kMaxRetryInterval));
    }
    co_return MakeError(ErrorCode::kUnavailable, "etcd exited during the verification of {}",
                        options_.data_directory.string());
  }

 private:
  Task<Result<>> TryVerify() {
    const std::vector<EtcdDatabaseState> states = co_await GetPeerStates();
    std::vector<EtcdComparison> comparisons(states.size());
    for (size_t index = 0; index < states.size(); ++index) {
      comparisons[index] = {.state = states[index], .is_equal = IsComparable(states[index])};
    }
    // Useless markers would make an absent member lag until a snapshot replaces its database.
    if (DecideEtcdVerdict(GetOwnState(), comparisons) == EtcdVerdict::kUndecided) {
      co_return MakeError(ErrorCode::kUnavailable,
                          "the verification of its database needs more of the members {}",
                          fmt::join(peer_addresses_, ", "));
    }
    const Result<json> revision = co_await CommitMarker();
    if (!revision) co_return ForwardError(revision);
    std::string outcomes;
    for (size_t index = 0; index < states.size(); ++index) {
      if (!IsComparable(states[index])) continue;
      const Result<bool> is_equal = co_await CompareKeys(peer_addresses_[index], *revision);
      comparisons[index] = is_equal ? EtcdComparison{states[index], *is_equal} : EtcdComparison();
      if (is_equal.value_or(false)) continue;
      outcomes += is_equal ? "; it differs from that of " + peer_addresses_[index]
                           : "; " + is_equal.error().message;
    }
    // A member can have installed a snapshot during the comparison.
    const bool are_states_current = co_await GetPeerStates() == states;
    const EtcdVerdict verdict = are_states_current ? DecideEtcdVerdict(GetOwnState(), comparisons)
                                                   : EtcdVerdict::kUndecided;
    if (verdict == EtcdVerdict::kIntact) co_return {};
    const bool is_damaged = verdict == EtcdVerdict::kDamaged;
    co_return MakeError(is_damaged ? ErrorCode::kCorrupt : ErrorCode::kUnavailable,
                        "the database in {} is {}{}", options_.data_directory.string(),
                        is_damaged ? "damaged" : "not confirmed by an independent one", outcomes);
  }

  EtcdDatabaseState GetOwnState() const {
    std::error_code error;
    const bool is_original = fs::equivalent(GetEtcdDatabasePath(options_.data_directory),
                                            GetLinkPath(options_.data_directory), error);
    return is_original ? EtcdDatabaseState::kIndependent : EtcdDatabaseState::kCopied;
  }

  Task<std::vector<EtcdDatabaseState>> GetPeerStates() {
    std::vector<EtcdDatabaseState> states(peer_addresses_.size());
    for (size_t index = 0; index < states.size(); ++index) {
      states[index] = co_await GetPeerState(peer_addresses_[index]);
    }
    co_return states;
  }

  Task<EtcdDatabaseState> GetPeerState(std::string address) {
    using enum EtcdDatabaseState;
    const Result<HttpResponse> response = co_await client_.SendRequest(
        address, {.target = kStateTarget}, EtcdPeerClient::kProbeTimeout);
    const unsigned status = response ? response->status : 0;
    if (status == 404) co_return kVerified;
    if (status == 200) co_return response->body == kIndependentBody ? kIndependent : kCopied;
    const auto [is_running, log_end] = co_await client_.ProbeProcess(address);
    const bool is_missing =
        log_end ? log_end->index == 0 : !is_running && address == options_.destroyed_member_address;
    co_return is_missing ? kMissing : kUnknown;
  }

  // Returns the revision of a new, unique record. A database that lacks its last records assigns
  // another revision to it than the other members do.
  Task<Result<json>> CommitMarker() {
    std::random_device random;
    const json marker = {{"key", Base64Escape(kMarkerKey)},
                         {"value", Base64Escape(fmt::format("{:x}-{:x}", random(), random()))}};
    Result<json> response = co_await client_.CallMethod(
        child_address_, "kv/put", marker,
        std::min(attempt_count_ * kMinMarkerTimeout, kEtcdRequestTimeout));
    // Only a verified database may be shrunk, because that replaces its file like a snapshot.
    if (HasError(response, ErrorCode::kNoSpace)) {
      std::ignore = co_await client_.DisarmSpaceAlarms(child_address_);
    }
    if (!response) co_return ForwardError(response);
    co_return (*response)["header"]["revision"];
  }

  // Returns whether the member at `address` has the same keys as this one at `revision`.
  Task<Result<bool>> CompareKeys(std::string address, json revision) {
    // These linearizable reads also wait until both members have applied the marker.
    const Result<bool> has_marker =
        co_await CompareRange(address, {{"key", Base64Escape(kMarkerKey)}, {"revision", revision}});
    if (!has_marker.value_or(false)) co_return has_marker;
    if (co_await HasEqualHash(address, std::stoll(revision.get<std::string>()))) co_return true;
    // A hash also covers superseded values, so different hashes do not prove different keys.
    spdlog::warn("the hash of member {} does not match; comparing every key", address);
    const Result<bool> is_equal = co_await CompareRange(
        address,
        {{"key", "AA=="}, {"range_end", "AA=="}, {"limit", page_size_}, {"revision", revision}});
    // etcd limits a page only by its count, so large values can exceed a timeout or a size limit.
    if (!is_equal) page_size_ = std::max(kMinPageSize, page_size_ / 2);
    co_return is_equal;
  }

  Task<bool> HasEqualHash(std::string address, Revision revision) {
    // A compaction between the two requests changes the hash.
    for (int attempt = 0; attempt < kHashAttemptCount; ++attempt) {
      const Result<uint32_t> peer_hash = co_await client_.HashKeys(address, revision);
      const Result<uint32_t> hash = co_await client_.HashKeys(options_.listen_address, revision);
      if (hash && peer_hash && *hash == *peer_hash) co_return true;
    }
    co_return false;
  }

  // Returns whether the member at `address` answers the range `request` like this one.
  Task<Result<bool>> CompareRange(std::string address, json request) {
    while (true) {
      Result<json> peer_page = co_await client_.CallMethod(address, "kv/range", request);
      // This read fails too if the revision has been compacted in the meantime.
      Result<json> page = co_await client_.CallMethod(child_address_, "kv/range", request);
      if (!page) co_return ForwardError(page);
      if (!peer_page) {
        if (peer_page.error().message.contains("mvcc: required revision")) co_return false;
        co_return ForwardError(peer_page);
      }
      const bool has_more = page->value("more", false);
      json& entries = (*page)["kvs"];
      if (entries != (*peer_page)["kvs"] || has_more != peer_page->value("more", false)) {
        co_return false;
      }
      if (!has_more || entries.empty()) co_return true;
      std::string last_key;
      absl::Base64Unescape(entries.back().value("key", ""), &last_key);
      request["key"] = Base64Escape(last_key + '\0');
    }
  }

  Clock& clock_;
  const EtcdMemberOptions& options_;
  std::string child_address_;
  std::vector<std::string> peer_addresses_;
  EtcdPeerClient client_;
  int attempt_count_ = 1;
  int page_size_ = kMaxPageSize;
};

}  // namespace

Result<> VerifyEtcdMember(const EtcdMemberOptions& options, const EtcdExecutor& execute_etcd) {
  EventLoop loop;
  HostPort child_listener{.host = ParseHostPort(options.listen_address).value().host};
  SPINDOWN_ASSIGN_OR_RETURN(auto reservation, ListenTcp(loop, FormatHostPort(child_listener)));
  child_listener.port = ParseHostPort(reservation->GetLocalAddress()).value().port;
  EtcdVerification verification(loop, options, FormatHostPort(child_listener));
  SPINDOWN_ASSIGN_OR_RETURN(
      auto server,
      HttpServer::Start(loop,
                        {.listen_address = options.listen_address,
                         .tls = options.credentials.tls(),
                         .client_authentication = ClientAuthentication::kMemberCertificate,
                         .max_connection_count = kMaxConnectionCount},
                        std::bind_front(&EtcdVerification::HandleRequest, &verification)));
  SPINDOWN_RETURN_IF_ERROR(LinkDatabase(options.data_directory));
  reservation.reset();
  SPINDOWN_ASSIGN_OR_RETURN(const auto child,
                            ForkMemberChild([&] { execute_etcd(FormatHostPort(child_listener)); }));
  Result<> verified = loop.Run(verification.WaitForVerdict(*child));
  server.reset();
  child->SendSignal(SIGTERM);
  while (!child->WaitForExit(kTerminationTimeout)) child->SendSignal(SIGKILL);
  const fs::path link_path = GetLinkPath(options.data_directory);
  if (verified && unlink(link_path.c_str()) != 0) return MakeFileError("remove", link_path);
  return verified;
}

}  // namespace spindown
