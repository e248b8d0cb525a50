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
// A verified member waits for the verdicts of the others for at most this time, plus this multiple
// of the duration of its own comparison.
constexpr Duration kMinPeerWaitTime = 1s;
constexpr int kPeerWaitFactor = 3;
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
constexpr const char* kVerifiedBody = "verified";

template <typename T>
Task<> StoreResult(Task<T> task, T& result) {
  result = co_await task;
}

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
      if (is_verified_) co_return HttpResponse{.body = kVerifiedBody};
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
    while (!child.HasExited()) {
      const TimePoint start_time = clock_.GetTime();
      const Result<> verified = co_await TryVerify();
      if (verified) co_await WaitForPeerVerdicts(clock_.GetTime() - start_time);
      if (verified || HasError(verified, ErrorCode::kCorrupt)) co_return verified;
      if (clock_.GetTime() >= warning_time + kWarningInterval) {
        warning_time = clock_.GetTime();
        spdlog::warn("etcd cannot serve yet: {}", verified.error().message);
      }
      co_await clock_.SleepFor(
          std::clamp(marker_count_ * kRetryInterval, kRetryInterval, kMaxRetryInterval));
    }
    co_return MakeError(ErrorCode::kUnavailable, "etcd exited during the verification of {}",
                        options_.data_directory.string());
  }

 private:
  // The restart of this member would abort the comparisons of the others. Their next ones would be
  // slow, because all waiting clients connect to the first member that serves.
  Task<> WaitForPeerVerdicts(Duration comparison_time) {
    is_verified_ = true;
    const TimePoint deadline =
        clock_.GetTime() + kMinPeerWaitTime + (kPeerWaitFactor * comparison_time);
    const auto is_verifying = [](EtcdDatabaseState state) {
      return IsComparable(state) && state != EtcdDatabaseState::kVerified;
    };
    while (std::ranges::any_of(co_await GetPeerStates(), is_verifying) &&
           clock_.GetTime() < deadline) {
      co_await clock_.SleepFor(kRetryInterval);
    }
  }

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
    const std::vector<Result<bool>> results = co_await CompareKeys(states, *revision);
    const std::vector<EtcdDatabaseState> final_states = co_await GetPeerStates();
    std::string outcomes;
    for (size_t index = 0; index < states.size(); ++index) {
      const Result<bool>& is_equal = results[index];
      // The member can have installed a snapshot during the comparison.
      if (final_states[index] != states[index] || !is_equal) comparisons[index] = {};
      if (!IsComparable(states[index]) || is_equal.value_or(false)) continue;
      comparisons[index].is_equal = false;
      outcomes += is_equal ? "; it differs from that of " + peer_addresses_[index]
                           : "; " + is_equal.error().message;
    }
    const EtcdVerdict verdict = DecideEtcdVerdict(GetOwnState(), comparisons);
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
    TaskScope requests;
    for (size_t index = 0; index < states.size(); ++index) {
      requests.Spawn(StoreResult(GetPeerState(peer_addresses_[index]), states[index]));
    }
    co_await requests.Join();
    co_return states;
  }

  Task<EtcdDatabaseState> GetPeerState(std::string address) {
    using enum EtcdDatabaseState;
    const Result<HttpResponse> response = co_await client_.SendRequest(
        address, {.target = kStateTarget}, EtcdPeerClient::kProbeTimeout);
    const unsigned status = response ? response->status : 0;
    if (status == 404 || (status == 200 && response->body == kVerifiedBody)) co_return kVerified;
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
        std::min(++marker_count_ * kMinMarkerTimeout, kEtcdRequestTimeout));
    // Only a verified database may be shrunk, because that replaces its file like a snapshot.
    if (HasError(response, ErrorCode::kNoSpace)) {
      std::ignore = co_await client_.DisarmSpaceAlarms(child_address_);
    }
    if (!response) co_return ForwardError(response);
    co_return (*response)["header"]["revision"];
  }

  // Returns, for each peer whose entry of `states` is comparable, whether it has the same keys as
  // this member at `revision`.
  Task<std::vector<Result<bool>>> CompareKeys(std::vector<EtcdDatabaseState> states,
                                              json revision) {
    std::vector<Result<bool>> results(states.size(), false);
    // These linearizable reads also wait until each member has applied the marker.
    const json marker_request = {{"key", Base64Escape(kMarkerKey)}, {"revision", revision}};
    TaskScope requests;
    for (size_t index = 0; index < states.size(); ++index) {
      if (!IsComparable(states[index])) continue;
      requests.Spawn(
          StoreResult(CompareRange(peer_addresses_[index], marker_request), results[index]));
    }
    co_await requests.Join();
    std::vector<size_t> indexes;
    for (size_t index = 0; index < results.size(); ++index) {
      if (results[index].value_or(false)) indexes.push_back(index);
    }
    // A compaction between the requests changes the hash.
    for (int attempt = 0; attempt < kHashAttemptCount && !indexes.empty(); ++attempt) {
      co_await ErasePeersWithEqualHash(indexes, std::stoll(revision.get<std::string>()));
    }
    for (const size_t index : indexes) {
      results[index] = co_await CompareEveryKey(peer_addresses_[index], revision);
    }
    co_return results;
  }

  // `indexes` refer to `peer_addresses_`. All members compute their hashes concurrently.
  Task<> ErasePeersWithEqualHash(std::vector<size_t>& indexes, Revision revision) {
    std::vector<Result<uint32_t>> peer_hashes(peer_addresses_.size());
    TaskScope requests;
    for (const size_t index : indexes) {
      requests.Spawn(
          StoreResult(client_.HashKeys(peer_addresses_[index], revision), peer_hashes[index]));
    }
    const Result<uint32_t> hash = co_await client_.HashKeys(options_.listen_address, revision);
    co_await requests.Join();
    std::erase_if(indexes, [&](size_t index) { return hash && peer_hashes[index] == *hash; });
  }

  // A hash also covers superseded values, so different hashes do not prove different keys.
  Task<Result<bool>> CompareEveryKey(std::string address, json revision) {
    spdlog::warn("the hash of member {} does not match; comparing every key", address);
    const Result<bool> is_equal = co_await CompareRange(
        address,
        {{"key", "AA=="}, {"range_end", "AA=="}, {"limit", page_size_}, {"revision", revision}});
    // etcd limits a page only by its count, so large values can exceed a timeout or a size limit.
    if (!is_equal) page_size_ = std::max(kMinPageSize, page_size_ / 2);
    co_return is_equal;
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
  bool is_verified_ = false;
  int marker_count_ = 0;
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
