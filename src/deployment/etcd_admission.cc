#include "deployment/etcd_admission.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>
#include <tuple>

#include "base/codec.h"
#include "base/result_macros.h"
#include "deployment/etcd_database.h"
#include "deployment/etcd_log.h"
#include "deployment/etcd_peer_client.h"
#include "http/http_server.h"

namespace spindown {
namespace {

using nlohmann::json;

// etcd aborts a transfer to a restarting member after an election timeout, without a response.
constexpr Duration kTransferTimeout = 1s;
constexpr Duration kRetryInterval = 50ms;
constexpr Duration kWarningInterval = 5s;

Task<HttpResponse> ServeLogEnd(HttpRequest request, EtcdLogPosition end,
                               std::optional<EtcdHistory> history) {
  if (request.target == EtcdPeerClient::kHistoryTarget) {
    co_return HttpResponse{.body = EncodeToString(history)};
  }
  if (request.target != EtcdPeerClient::kLogEndTarget) co_return HttpResponse{.status = 503};
  co_return HttpResponse{.body = EncodeToString(end)};
}

// A corrupt member counts as one without data.
Result<EtcdLogSummary> InspectDirectory(const std::filesystem::path& data_directory) {
  Result<EtcdLogSummary> log = ReadEtcdLog(data_directory);
  const Result<> verified =
      log ? VerifyEtcdDatabase(data_directory, log->snapshot_index, log->history)
          : ForwardError(log);
  if (verified) return log;
  if (!HasError(verified, ErrorCode::kCorrupt)) return ForwardError(verified);
  spdlog::error("{}", verified.error().message);
  return EtcdLogSummary();
}

class EtcdAdmission {
 public:
  // Resets `log` if it belongs to another history than the other members have.
  EtcdAdmission(EventLoop& loop, const EtcdMemberOptions& options, EtcdLogSummary& log)
      : clock_(loop.clock()), options_(options), log_(log), client_(loop, options) {}

  Task<Result<>> WaitUntilAdmitted() {
    for (TimePoint warning_time = clock_.GetTime();; co_await clock_.SleepFor(kRetryInterval)) {
      const Result<> admitted = co_await TryAdmit();
      if (admitted || HasError(admitted, ErrorCode::kInvalidArgument)) co_return admitted;
      if (clock_.GetTime() < warning_time + kWarningInterval) continue;
      warning_time = clock_.GetTime();
      spdlog::warn("etcd cannot start yet: {}", admitted.error().message);
    }
  }

 private:
  // The addresses of the other members, by state.
  struct Survey {
    std::vector<std::string> running;
    std::vector<std::string> waiting_with_newer_log;
    std::vector<std::string> unreachable;
  };

  Task<Result<>> TryAdmit() {
    const Survey survey = co_await SurveyMembers();
    if (survey.running.size() > options_.member_addresses.size() / 2) {
      co_return co_await JoinQuorum(survey.running);
    }
    std::vector<EtcdHistory> histories;
    histories.reserve(peer_histories_.size());
    for (const auto& [address, history] : peer_histories_) histories.push_back(history);
    const std::optional<EtcdHistory> own_history = log_.history.GetHistory();
    if (own_history && IsEtcdHistoryOutdated(*own_history, histories)) DiscardLog();
    if (log_.member_id == 0) {
      co_return MakeError(
          ErrorCode::kUnavailable,
          "{} has no intact data, and the other members have no quorum; a new cluster "
          "needs --bootstrap",
          options_.data_directory.string());
    }
    if (!survey.unreachable.empty()) {
      co_return MakeError(ErrorCode::kUnavailable,
                          "member {0} does not answer and may have the newest log; start it, or "
                          "pass --destroyed-member {0} if its data is lost",
                          survey.unreachable.front());
    }
    if (!survey.waiting_with_newer_log.empty()) {
      co_return MakeError(ErrorCode::kUnavailable, "member {} has a newer log and starts first",
                          survey.waiting_with_newer_log.front());
    }
    co_return {};
  }

  void DiscardLog() {
    spdlog::error("{} is not from the `metadata restore` that the other members have",
                  options_.data_directory.string());
    log_ = {};
  }

  // Returns false if the member at `address` no longer waits for its admission.
  Task<bool> UpdatePeerHistory(std::string address) {
    const auto history = co_await client_.GetWaitingHistory(address);
    if (history && *history) peer_histories_[address] = **history;
    co_return history.has_value();
  }

  Task<Survey> SurveyMembers() {
    Survey survey;
    for (const std::string& address : options_.member_addresses) {
      if (address == options_.address) continue;
      auto [is_running, end] = co_await client_.ProbeProcess(address);
      if (end && !co_await UpdatePeerHistory(address)) end.reset();
      if (is_running) {
        survey.running.push_back(address);
      } else if (end && std::tie(*end, address) > std::tie(log_.end, options_.address)) {
        survey.waiting_with_newer_log.push_back(address);
      } else if (!end && address != options_.destroyed_member_address) {
        survey.unreachable.push_back(address);
      }
    }
    co_return survey;
  }

  Task<Result<>> JoinQuorum(std::vector<std::string> addresses) {
    // A linearizable read makes the term and the member list of that member current.
    const std::string address = addresses[attempt_count_++ % addresses.size()];
    Result<json> read = co_await client_.CallMethod(address, "kv/range", {{"key", "AA=="}});
    if (!read) co_return ForwardError(read);
    if (const std::optional<EtcdHistory> own_history = log_.history.GetHistory()) {
      const auto history = co_await client_.ReadHistory(address, *own_history);
      if (!history) co_return ForwardError(history);
      if (*history != own_history) DiscardLog();
    }
    Result<json> list = co_await client_.CallMethod(address, "cluster/member/list", json::object());
    if (!list) co_return ForwardError(list);
    const auto is_this_member = [&](json& member) {
      return member["ID"] == std::to_string(log_.member_id);
    };
    if (std::ranges::none_of((*list)["members"], is_this_member)) {
      co_return co_await ReplaceMember(address, (*list)["members"]);
    }

    json& header = (*read)["header"];
    if (first_term_.is_null()) first_term_ = header["raft_term"];
    if (header["raft_term"] != first_term_) co_return {};
    // Only the leader accepts the request. If that is `address`, the next attempt succeeds.
    const json transfer = {{"targetID", header["member_id"]}};
    for (const std::string& leader_address : addresses) {
      const Result<json> transferred = co_await client_.CallMethod(
          leader_address, "maintenance/transfer-leadership", transfer, kTransferTimeout);
      if (transferred) break;
    }
    co_return MakeError(ErrorCode::kUnavailable, "the other members have not begun a new term");
  }

  // Returns the IDs of the `members` that this one replaces. etcd would exit unless the others are
  // exactly those of --members, and its vote would then be missing from every quorum.
  Task<Result<std::vector<json>>> FindReplacedMembers(json members) {
    std::set<std::string> expected_urls;
    for (const std::string& address : options_.member_addresses) {
      if (address != options_.address) expected_urls.insert(options_.GetPeerUrl(address));
    }
    const std::string& destroyed = options_.destroyed_member_address;
    std::set<std::string> other_urls;
    std::vector<json> replaced_ids;
    for (json& member : members) {
      const std::string url = member["peerURLs"].at(0);
      const bool is_destroyed = !destroyed.empty() && url == options_.GetPeerUrl(destroyed) &&
                                !expected_urls.contains(url) &&
                                !(co_await client_.ProbeProcess(destroyed)).is_running;
      if (is_destroyed || url == options_.GetPeerUrl(options_.address)) {
        replaced_ids.push_back(member["ID"]);
      } else {
        other_urls.insert(url);
      }
    }
    if (other_urls == expected_urls) co_return replaced_ids;
    co_return MakeError(ErrorCode::kInvalidArgument,
                        "the other etcd members have the peer URLs {}, but --members gives {}; to "
                        "replace a member at a new address, stop it and pass --destroyed-member",
                        fmt::join(other_urls, ","), fmt::join(expected_urls, ","));
  }

  // etcd refuses membership changes until its members have been connected for five seconds.
  Task<Result<>> ReplaceMember(std::string address, json members) {
    const json peer_urls = json::array({options_.GetPeerUrl(options_.address)});
    const Result<std::vector<json>> replaced_ids = co_await FindReplacedMembers(std::move(members));
    if (!replaced_ids) co_return ForwardError(replaced_ids);
    for (const json& id : *replaced_ids) {
      const Result<json> removed =
          co_await client_.CallMethod(address, "cluster/member/remove", {{"ID", id}});
      if (!removed) co_return ForwardError(removed);
    }
    const Result<json> added =
        co_await client_.CallMethod(address, "cluster/member/add", {{"peerURLs", peer_urls}});
    if (!added) co_return ForwardError(added);
    spdlog::warn("{} has no intact data of a current etcd member; replacing the member",
                 options_.data_directory.string());
    std::error_code error;
    std::filesystem::remove_all(options_.data_directory / "member", error);
    if (!error) co_return {};
    co_return MakeError(ErrorCode::kIoError, "cannot empty {}: {}",
                        options_.data_directory.string(), error.message());
  }

  Clock& clock_;
  const EtcdMemberOptions& options_;
  EtcdLogSummary& log_;
  std::map<std::string, EtcdHistory> peer_histories_;  // By address, as of their last wait.
  EtcdPeerClient client_;
  json first_term_;  // In which the other members first answered a linearizable read.
  size_t attempt_count_ = 0;
};

}  // namespace

Result<> WaitForEtcdAdmission(const EtcdMemberOptions& options, bool is_damaged) {
  EventLoop loop;
  EtcdLogSummary log;
  // Holding the port also proves that no earlier process of this member still runs.
  SPINDOWN_ASSIGN_OR_RETURN(
      const auto server,
      HttpServer::Start(loop,
                        {.listen_address = GetEtcdPeerAddress(options.listen_address),
                         .tls = options.credentials.tls(),
                         .client_authentication = ClientAuthentication::kMemberCertificate},
                        [&log](HttpRequest request) {
                          return ServeLogEnd(std::move(request), log.end, log.history.GetHistory());
                        }));
  if (!is_damaged) {
    SPINDOWN_ASSIGN_OR_RETURN(log, InspectDirectory(options.data_directory));
  }
  spdlog::info("the log of etcd member {:x} ends at term={} index={}", log.member_id, log.end.term,
               log.end.index);
  return loop.Run(EtcdAdmission(loop, options, log).WaitUntilAdmitted());
}

}  // namespace spindown
