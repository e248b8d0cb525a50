#include "runtime/posix/socket_user.h"

#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <unistd.h>

#include <cstring>
#include <expected>
#include <system_error>

#include "runtime/posix/file_descriptor.h"

namespace spindown {
namespace {

using boost::asio::ip::tcp;

constexpr uint32_t kLoopbackInterfaceIndex = 1;  // In every network namespace.

void CopyAddress(const boost::asio::ip::address& address, void* destination) {
  const auto copy_bytes = [&](const auto& bytes) {
    std::memcpy(destination, bytes.data(), bytes.size());
  };
  if (address.is_v4()) {
    copy_bytes(address.to_v4().to_bytes());
  } else {
    copy_bytes(address.to_v6().to_bytes());
  }
}

// Returns the user of the socket at `local` that is connected to `remote`, or that listens if the
// port of `remote` is 0. The error is an errno value.
std::expected<uid_t, int> FindSocketUser(const tcp::endpoint& local, const tcp::endpoint& remote) {
  struct {
    nlmsghdr header;
    inet_diag_req_v2 body;
  } request{};
  request.header.nlmsg_len = sizeof(request);
  request.header.nlmsg_type = SOCK_DIAG_BY_FAMILY;
  request.header.nlmsg_flags = NLM_F_REQUEST;
  request.body.sdiag_family = local.protocol().family();
  request.body.sdiag_protocol = IPPROTO_TCP;
  inet_diag_sockid& id = request.body.id;
  id.idiag_sport = htons(local.port());
  id.idiag_dport = htons(remote.port());
  CopyAddress(local.address(), &id.idiag_src);
  CopyAddress(remote.address(), &id.idiag_dst);
  id.idiag_if = kLoopbackInterfaceIndex;  // Also matches a socket that is bound to no device.
  id.idiag_cookie[0] = id.idiag_cookie[1] = INET_DIAG_NOCOOKIE;

  struct {
    nlmsghdr header;
    union {
      inet_diag_msg socket;
      nlmsgerr error;
    };
  } response{};
  // The kernel queues its response before send returns.
  const FileDescriptor netlink(socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
  if (!netlink.is_valid() || send(netlink.value(), &request, sizeof(request), 0) < 0 ||
      recv(netlink.value(), &response, sizeof(response), MSG_DONTWAIT) < 0) {
    return std::unexpected(errno);
  }
  if (response.header.nlmsg_type != SOCK_DIAG_BY_FAMILY) {
    return std::unexpected(-response.error.error);
  }
  // A closed socket has no inode, and can be reported as root's. Instead of a connection that no
  // longer exists, the kernel reports a listener on its port.
  if (response.socket.idiag_inode == 0 || response.socket.id.idiag_dport != id.idiag_dport) {
    return std::unexpected(ENOTCONN);
  }
  return response.socket.idiag_uid;
}

Result<> CheckUser(const std::expected<uid_t, int>& user, uid_t owner) {
  if (!user) {
    return MakeError(ErrorCode::kPermissionDenied,
                     "the peer has closed its socket, or the kernel lacks tcp_diag: {}",
                     std::generic_category().message(user.error()));
  }
  if (*user == owner || *user == 0 || *user == geteuid()) return {};
  return MakeError(ErrorCode::kPermissionDenied,
                   "the peer runs as user {}, but the cluster belongs to user {} and was created "
                   "without --allow-local-users",
                   *user, owner);
}

}  // namespace

Result<> CheckClientUser(const tcp::endpoint& client, const tcp::endpoint& server, uid_t owner) {
  return CheckUser(FindSocketUser(client, server), owner);
}

Result<> CheckListenerUser(const tcp::endpoint& server, uid_t owner) {
  return CheckUser(FindSocketUser(server, tcp::endpoint(server.protocol(), 0)), owner);
}

}  // namespace spindown
