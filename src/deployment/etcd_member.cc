#include "deployment/etcd_member.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/files.h"
#include "base/result_macros.h"
#include "http/http_client.h"
#include "runtime/posix/address.h"
#include "runtime/posix/detached_process.h"

namespace spindown {
namespace {

using nlohmann::json;

constexpr Duration kRequestTimeout = 5s;
constexpr Duration kReplacementTimeout = 60s;
constexpr Duration kRetryInterval = 250ms;

Result<std::string> GetPeerUrl(const DaemonCredentials& credentials, const std::string& address) {
  SPINDOWN_RETURN_IF_ERROR(credentials.CheckAddress(address));
  SPINDOWN_ASSIGN_OR_RETURN(HostPort peer, ParseHostPort(address));
  ++peer.port;
  return credentials.MakeUrl(FormatHostPort(peer));
}

// Changes the membership through one other member.
class MembershipClient {
 public:
  MembershipClient(const DaemonCredentials& credentials, const std::string& address)
      : http_(HttpClient::Create(loop_, credentials.tls())), url_(credentials.MakeUrl(address)) {}

  Result<> ReplaceMember(const std::string& peer_url) {
    const json peer_urls = json::array({peer_url});
    SPINDOWN_ASSIGN_OR_RETURN(json list, Call("list", json::object()));
    for (json& member : list["members"]) {
      if (member["peerURLs"] != peer_urls) continue;
      SPINDOWN_RETURN_IF_ERROR(Call("remove", {{"ID", member["ID"]}}));
    }
    SPINDOWN_RETURN_IF_ERROR(Call("add", {{"peerURLs", peer_urls}}));
    return {};
  }

 private:
  Result<json> Call(const std::string& operation, const json& body) {
    HttpRequest request = {
        .method = "POST", .target = "/v3/cluster/member/" + operation, .body = body.dump()};
    SPINDOWN_ASSIGN_OR_RETURN(const HttpResponse response,
                              loop_.Run(http_->Send(url_, std::move(request), kRequestTimeout)));
    json parsed = json::parse(response.body, nullptr, /*allow_exceptions=*/false);
    if (response.status == 200 && parsed.is_object()) return parsed;
    return MakeError(ErrorCode::kUnavailable, "member {} at {} failed: {}", operation, url_,
                     response.body);
  }

  EventLoop loop_;
  std::unique_ptr<HttpClient> http_;
  std::string url_;
};

// etcd refuses membership changes until its members have been connected for five seconds.
Result<> ReplaceMember(const EtcdMemberOptions& options, const std::string& peer_url) {
  spdlog::warn("{} has no etcd data; replacing the member", options.data_directory.string());
  const auto deadline = std::chrono::steady_clock::now() + kReplacementTimeout;
  Result<> replaced = MakeError(ErrorCode::kUnavailable, "there is no other member");
  while (options.member_addresses.size() > 1 && std::chrono::steady_clock::now() < deadline) {
    for (const std::string& address : options.member_addresses) {
      if (address == options.address) continue;
      replaced = MembershipClient(options.credentials, address).ReplaceMember(peer_url);
      if (replaced) return {};
    }
    std::this_thread::sleep_for(kRetryInterval);
  }
  return MakeError(ErrorCode::kUnavailable,
                   "cannot replace the etcd member {} (a new cluster needs --bootstrap): {}",
                   options.address, replaced.error().message);
}

void AppendTlsArguments(const TlsFiles& files, std::vector<std::string>& arguments) {
  for (const char* prefix : {"--", "--peer-"}) {
    arguments.push_back(fmt::format("{}client-cert-auth", prefix));
    arguments.push_back(fmt::format("{}trusted-ca-file={}", prefix, files.ca_certificate.string()));
    arguments.push_back(fmt::format("{}cert-file={}", prefix, files.certificate.string()));
    arguments.push_back(fmt::format("{}key-file={}", prefix, files.private_key.string()));
  }
}

Result<std::vector<std::string>> BuildArguments(const EtcdMemberOptions& options,
                                                const std::string& peer_url) {
  const DaemonCredentials& credentials = options.credentials;
  std::vector<std::string> members;
  for (const std::string& address : options.member_addresses) {
    SPINDOWN_ASSIGN_OR_RETURN(const std::string url, GetPeerUrl(credentials, address));
    members.push_back(fmt::format("{}={}", address, url));
  }
  SPINDOWN_ASSIGN_OR_RETURN(const std::string listen_peer_url,
                            GetPeerUrl(credentials, options.listen_address));
  std::vector<std::string> arguments = {
      "etcd",
      "--name=" + options.address,
      "--data-dir=" + options.data_directory.string(),
      "--listen-client-urls=" + credentials.MakeUrl(options.listen_address),
      "--advertise-client-urls=" + credentials.MakeUrl(options.address),
      "--listen-peer-urls=" + listen_peer_url,
      "--initial-advertise-peer-urls=" + peer_url,
      fmt::format("--initial-cluster={}", fmt::join(members, ",")),
      fmt::format("--initial-cluster-state={}", options.should_bootstrap ? "new" : "existing"),
      "--auto-compaction-mode=periodic",
      "--auto-compaction-retention=1m",
      "--snapshot-count=10000",
      "--pre-vote",
      "--logger=zap",
      "--log-level=warn"};
  if (credentials.tls()) AppendTlsArguments(credentials.GetTlsFiles(), arguments);
  return arguments;
}

}  // namespace

bool HasEtcdData(const std::filesystem::path& data_directory) {
  std::error_code error;
  return !std::filesystem::is_empty(data_directory / "member" / "wal", error) && !error;
}

Result<> ExecuteEtcdMember(const EtcdMemberOptions& options) {
  if (std::ranges::count(options.member_addresses, options.address) != 1) {
    return MakeError(ErrorCode::kInvalidArgument, "the etcd members {} must include {} once",
                     fmt::join(options.member_addresses, ","), options.address);
  }
  SPINDOWN_ASSIGN_OR_RETURN(const std::string peer_url,
                            GetPeerUrl(options.credentials, options.address));
  SPINDOWN_ASSIGN_OR_RETURN(std::vector<std::string> arguments, BuildArguments(options, peer_url));
  SPINDOWN_RETURN_IF_ERROR(CreatePrivateDirectory(options.data_directory));
  if (!options.should_bootstrap && !HasEtcdData(options.data_directory)) {
    SPINDOWN_RETURN_IF_ERROR(ReplaceMember(options, peer_url));
    // A database without its write-ahead log belongs to the removed ID.
    std::filesystem::remove_all(options.data_directory / "member");
  }
  // etcd exits if an ETCD_* variable of the environment duplicates one of its arguments.
  const std::array<char*, 1> empty_environment = {nullptr};
  execvpe("etcd", MakeArgumentPointers(arguments).data(), empty_environment.data());
  return MakeFileError("execute", "etcd (Debian package etcd-server)");
}

}  // namespace spindown
