#include "deployment/etcd_client_proxy.h"

#include <netinet/in.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <csignal>

#include "base/files.h"
#include "base/result_macros.h"
#include "deployment/etcd_child_process.h"
#include "deployment/etcd_database.h"
#include "deployment/etcd_database_link.h"
#include "deployment/etcd_peer_client.h"
#include "deployment/etcd_verification.h"
#include "runtime/posix/posix_environment.h"
#include "runtime/posix/tcp.h"

namespace spindown {
namespace {

constexpr Duration kPollInterval = 50ms;
constexpr size_t kBufferSize = 16 * kKiB;
// etcd increments it before it installs a received snapshot.
constexpr std::string_view kSnapshotMetric = "\netcd_snap_db_fsync_duration_seconds_count ";

// etcd inherits the socket, which never listens. It keeps the kernel from assigning the port again.
Result<std::string> ReserveLoopbackAddress() {
  const int descriptor = socket(AF_INET, SOCK_STREAM, 0);
  const int is_enabled = 1;
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof(address);
  if (descriptor < 0 || bind(descriptor, reinterpret_cast<sockaddr*>(&address), size) != 0 ||
      setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled)) != 0 ||
      getsockname(descriptor, reinterpret_cast<sockaddr*>(&address), &size) != 0) {
    return MakeFileError("bind", "a loopback port for etcd");
  }
  return fmt::format("127.0.0.1:{}", ntohs(address.sin_port));
}

Result<> CheckAddressIsFree(const std::string& address) {
  EventLoop loop;
  SPINDOWN_RETURN_IF_ERROR(ListenTcp(loop, address));
  return {};
}

class EtcdClientProxy {
 public:
  EtcdClientProxy(EventLoop& loop, const EtcdMemberOptions& options, std::string etcd_address)
      : loop_(loop),
        options_(options),
        etcd_address_(std::move(etcd_address)),
        client_(loop, options) {}

  // Completes only with an error.
  Task<Result<>> ServeClients() {
    while (true) {
      const Result<std::string> snapshot_count = co_await ForwardUntilSnapshot();
      if (!snapshot_count) co_return ForwardError(snapshot_count);
      spdlog::warn("etcd has installed a snapshot; verifying its database");
      // etcd applies the marker of the verification after every snapshot in `snapshot_count`.
      const Result<> verified = co_await VerifyRunningEtcdMember(loop_, options_, etcd_address_);
      if (!verified) co_return verified;
      verified_snapshot_count_ = *snapshot_count;
    }
  }

 private:
  // Returns the new value of kSnapshotMetric, after it has closed every connection.
  Task<Result<std::string>> ForwardUntilSnapshot() {
    const auto listener = ListenTcp(loop_, options_.listen_address);
    if (!listener) co_return ForwardError(listener);
    TaskScope acceptor;
    acceptor.Spawn(AcceptConnections(**listener));
    const std::filesystem::path& directory = options_.data_directory;
    const std::string link_path = GetEtcdDatabaseLinkPath(directory);
    const std::string new_link_path = link_path + ".new";
    for (;; co_await loop_.clock().SleepFor(kPollInterval)) {
      if (IsEtcdDatabaseLinked(directory)) continue;
      // A bootstrap or a defragmentation creates a new file too. The link precedes the request, so
      // that the count includes the linked file if that is a snapshot.
      unlink(new_link_path.c_str());
      if (link(GetEtcdDatabasePath(directory).c_str(), new_link_path.c_str()) != 0) {
        if (errno == ENOENT) continue;
        co_return MakeFileError("create", new_link_path);
      }
      const Result<std::string> snapshot_count = co_await GetSnapshotCount();
      if (HasError(snapshot_count, ErrorCode::kUnsupportedVersion)) co_return snapshot_count;
      if (!snapshot_count) continue;
      if (*snapshot_count != verified_snapshot_count_) co_return snapshot_count;
      if (rename(new_link_path.c_str(), link_path.c_str()) != 0) {
        co_return MakeFileError("replace", link_path);
      }
    }
  }

  Task<Result<std::string>> GetSnapshotCount() {
    const Result<HttpResponse> response =
        co_await client_.SendRequest(etcd_address_, {.target = "/metrics"}, kEtcdRequestTimeout);
    if (!response) co_return ForwardError(response);
    const std::string& metrics = response->body;
    const size_t name_offset = metrics.find(kSnapshotMetric);
    if (name_offset == std::string::npos) {
      co_return MakeError(
          response->status == 200 ? ErrorCode::kUnsupportedVersion : ErrorCode::kUnavailable,
          "etcd does not report the metric {}", kSnapshotMetric.substr(1));
    }
    const size_t value_offset = name_offset + kSnapshotMetric.size();
    co_return metrics.substr(value_offset, metrics.find('\n', value_offset) - value_offset);
  }

  Task<> AcceptConnections(Listener& listener) {
    TaskScope connections;
    while (true) connections.Spawn(ForwardConnection(co_await listener.Accept()));
  }

  Task<> ForwardConnection(std::unique_ptr<ByteStream> client) {
    const auto server = co_await ConnectTcp(loop_, etcd_address_, kEtcdRequestTimeout);
    if (!server) co_return;
    TaskScope requests;
    requests.Spawn(ForwardBytes(*client, **server));
    co_await ForwardBytes(**server, *client);
  }

  Task<> ForwardBytes(ByteStream& source, ByteStream& destination) {
    std::array<char, kBufferSize> buffer{};
    do {
      const Result<size_t> size = co_await source.ReadSome(buffer);
      if (!size) break;
      // etcd renames a snapshot before it reads from it, so this check must follow the read.
      while (!IsEtcdDatabaseLinked(options_.data_directory)) {
        co_await loop_.clock().SleepFor(kPollInterval);
      }
      destination.Send(std::string_view(buffer.data(), *size));
    } while (co_await destination.Flush(0));
    destination.Close();
  }

  EventLoop& loop_;
  const EtcdMemberOptions& options_;
  std::string etcd_address_;
  EtcdPeerClient client_;
  std::string verified_snapshot_count_ = "0";
};

}  // namespace

Result<std::string> StartEtcdClientProxy(const EtcdMemberOptions& options) {
  SPINDOWN_RETURN_IF_ERROR(CheckAddressIsFree(options.listen_address));
  SPINDOWN_ASSIGN_OR_RETURN(std::string etcd_address, ReserveLoopbackAddress());
  SPINDOWN_RETURN_IF_ERROR(LinkEtcdDatabase(options.data_directory));
  const pid_t member_process_id = getpid();
  SPINDOWN_RETURN_IF_ERROR(ForkMemberChild([&] {
    const FileDescriptor lock_file = LockMemberChildFile(options.data_directory, kProxyLockName);
    RaiseDescriptorLimit();
    EventLoop loop;
    EtcdClientProxy proxy(loop, options, etcd_address);
    spdlog::error("{}", loop.Run(proxy.ServeClients()).error().message);
    kill(member_process_id, SIGKILL);
  }));
  return etcd_address;
}

}  // namespace spindown
