#include "deployment/etcd_member.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdio>

#include "base/files.h"
#include "base/result_macros.h"
#include "deployment/etcd_admission.h"
#include "deployment/etcd_log.h"
#include "deployment/etcd_memory_lock.h"
#include "deployment/etcd_verification.h"
#include "runtime/posix/address.h"
#include "runtime/posix/detached_process.h"

namespace spindown {
namespace {

Result<> ValidateOptions(const EtcdMemberOptions& options) {
  if (std::ranges::count(options.member_addresses, options.address) != 1) {
    return MakeError(ErrorCode::kInvalidArgument, "the etcd members {} must include {} once",
                     fmt::join(options.member_addresses, ","), options.address);
  }
  if (!options.destroyed_member_address.empty()) {
    SPINDOWN_RETURN_IF_ERROR(options.credentials.CheckAddress(options.destroyed_member_address));
  }
  for (const std::string& address : options.member_addresses) {
    SPINDOWN_RETURN_IF_ERROR(options.credentials.CheckAddress(address));
  }
  return options.credentials.CheckAddress(options.listen_address);
}

// The admission parses etcd's log and database, and deletes those that it finds corrupt.
Result<> CheckEtcdVersion() {
  // NOLINTNEXTLINE(bugprone-command-processor): the command is a constant.
  FILE* const output = popen("etcd --version 2>&1", "re");
  if (output == nullptr) return MakeFileError("execute", "etcd");
  std::string line(256, '\0');
  line.resize(std::fread(line.data(), 1, line.size(), output));
  pclose(output);
  line.resize(std::min(line.size(), line.find('\n')));
  if (line.starts_with("etcd Version: 3.4.") || line.starts_with("etcd Version: 3.5.")) return {};
  return MakeError(ErrorCode::kUnsupportedVersion,
                   "etcd 3.4 or 3.5 (Debian package etcd-server) must be in PATH, but `etcd "
                   "--version` printed: {}",
                   line);
}

void AppendTlsArguments(const TlsFiles& files, std::vector<std::string>& arguments) {
  for (const char* prefix : {"--", "--peer-"}) {
    arguments.push_back(fmt::format("{}client-cert-auth", prefix));
    arguments.push_back(fmt::format("{}trusted-ca-file={}", prefix, files.ca_certificate.string()));
    arguments.push_back(fmt::format("{}cert-file={}", prefix, files.certificate.string()));
    arguments.push_back(fmt::format("{}key-file={}", prefix, files.private_key.string()));
  }
}

std::vector<std::string> BuildArguments(const EtcdMemberOptions& options,
                                        const std::string& client_address, bool is_new_cluster) {
  const DaemonCredentials& credentials = options.credentials;
  std::vector<std::string> members = options.member_addresses;
  for (std::string& member : members) member += "=" + options.GetPeerUrl(member);
  std::vector<std::string> arguments = {
      "etcd", "--name=" + options.address, "--data-dir=" + options.data_directory.string(),
      "--listen-client-urls=" + credentials.MakeUrl(client_address),
      "--advertise-client-urls=" + credentials.MakeUrl(options.address),
      "--listen-peer-urls=" + options.GetPeerUrl(options.listen_address),
      "--initial-advertise-peer-urls=" + options.GetPeerUrl(options.address),
      fmt::format("--initial-cluster={}", fmt::join(members, ",")),
      fmt::format("--initial-cluster-state={}", is_new_cluster ? "new" : "existing"),
      "--auto-compaction-mode=periodic", "--auto-compaction-retention=1m",
      // Twice the default, so that a value of metadata version 1 also fits in version 2.
      "--max-request-bytes=3145728",
      // The Raft log in memory then stops growing at 6,000 entries.
      "--snapshot-count=1000",
      // Four times the default, which saves CPU time. The Raft log makes each write durable.
      "--backend-batch-interval=400ms",
      // Half of etcd's defaults, because a manager failover can have to wait for an election.
      "--heartbeat-interval=50", "--election-timeout=500", "--pre-vote", "--logger=zap",
      "--log-level=warn"};
  if (credentials.tls()) AppendTlsArguments(credentials.GetTlsFiles(), arguments);
  return arguments;
}

std::unexpected<Error> ExecuteEtcd(std::vector<std::string> arguments) {
  // etcd exits if an ETCD_* variable of the environment duplicates one of its arguments.
  const std::array<char*, 1> empty_environment = {nullptr};
  execvpe("etcd", MakeArgumentPointers(arguments).data(), empty_environment.data());
  return MakeFileError("execute", "etcd");
}

Result<> AdmitAndVerifyMember(const EtcdMemberOptions& options) {
  const auto execute_etcd = [&](const std::string& client_address) {
    auto arguments = BuildArguments(options, client_address, /*is_new_cluster=*/false);
    // The verification must also write to a full database.
    arguments.emplace_back("--quota-backend-bytes=-1");
    spdlog::error("{}", ExecuteEtcd(std::move(arguments)).error().message);
  };
  for (bool is_damaged = false;; is_damaged = true) {
    SPINDOWN_RETURN_IF_ERROR(WaitForEtcdAdmission(options, is_damaged));
    if (options.member_addresses.size() == 1) return {};
    Result<> verified = VerifyEtcdMember(options, execute_etcd);
    if (!HasError(verified, ErrorCode::kCorrupt)) return verified;
    spdlog::error("{}", verified.error().message);
  }
}

}  // namespace

std::string GetEtcdPeerAddress(const std::string& address) {
  HostPort peer = ParseHostPort(address).value();
  ++peer.port;
  return FormatHostPort(peer);
}

Result<> CheckEtcdDamageTolerance(const EtcdMemberOptions& options, bool is_new_cluster) {
  // Members on loopback addresses share one machine, so they cannot tolerate damage to it anyway.
  if (IsLoopbackHost(ParseHostPort(options.address)->host)) return {};
  if (is_new_cluster && options.member_addresses.size() == 1 && !options.allows_single_member) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "--members has one address, so a rollback of one disk can cause stale reads; "
                     "list three members in separate racks, or pass --allow-single-member");
  }
  return options.allows_unlocked_memory ? Result<>() : CheckEtcdMemoryLockLimit();
}

Result<> ExecuteEtcdMember(const EtcdMemberOptions& options) {
  SPINDOWN_RETURN_IF_ERROR(ValidateOptions(options));
  SPINDOWN_RETURN_IF_ERROR(CheckEtcdVersion());
  // The admission can empty the data directory, after which the member must not bootstrap.
  const bool is_new_cluster = options.should_bootstrap && !HasEtcdData(options.data_directory);
  SPINDOWN_RETURN_IF_ERROR(CheckEtcdDamageTolerance(options, is_new_cluster));
  SPINDOWN_RETURN_IF_ERROR(CreatePrivateDirectory(options.data_directory));
  SPINDOWN_RETURN_IF_ERROR(StartEtcdMemoryLock(options.data_directory));
  if (!is_new_cluster) SPINDOWN_RETURN_IF_ERROR(AdmitAndVerifyMember(options));
  return ExecuteEtcd(BuildArguments(options, options.listen_address, is_new_cluster));
}

}  // namespace spindown
