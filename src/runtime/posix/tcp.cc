#include "runtime/posix/tcp.h"

#include <netinet/tcp.h>
#include <spdlog/spdlog.h>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

#include <vector>

#include "runtime/posix/socket_error.h"
#include "runtime/posix/socket_user.h"
#include "runtime/posix/tcp_stream.h"
#include "runtime/posix/worker_pool.h"

namespace spindown {
namespace {

using boost::asio::ip::tcp;
using boost::system::error_code;

constexpr Duration kAcceptRetryDelay = 100ms;

void SetOption(int socket, int level, int name, int value) {
  setsockopt(socket, level, name, &value, sizeof(value));
}

// Where BBR is the default, its pacing slows bulk transfers; see journal/event-loop.md. Reno is
// always available to an unprivileged process.
void SelectCongestionControl(int socket) {
  for (const std::string name : {"cubic", "reno"}) {
    if (setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, name.data(), name.size()) == 0) return;
  }
}

// Accepted sockets inherit the options of their listener.
void ConfigureSocket(int socket, Duration keepalive_timeout = kDefaultKeepaliveTimeout) {
  SelectCongestionControl(socket);
  SetOption(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  EnableKeepalive(socket, keepalive_timeout);
}

// While it is enabled, ICMP errors are queued, and each one ends an established connection.
void SetErrorQueueEnabled(int socket, const tcp::endpoint& peer, bool is_enabled) {
  const bool is_ipv6 = peer.address().is_v6();
  SetOption(socket, is_ipv6 ? IPPROTO_IPV6 : IPPROTO_IP, is_ipv6 ? IPV6_RECVERR : IP_RECVERR,
            is_enabled ? 1 : 0);
}

bool HasIcmpError(int socket) { return recv(socket, nullptr, 0, MSG_ERRQUEUE) >= 0; }

HostPort ToHostPort(const tcp::endpoint& endpoint) {
  return {endpoint.address().to_string(), endpoint.port()};
}

error_code GetLastError() { return {errno, boost::system::system_category()}; }

FileDescriptor OpenSocket(const tcp::endpoint& endpoint) {
  return FileDescriptor(
      socket(endpoint.protocol().family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
}

tcp::endpoint GetLocalEndpoint(const FileDescriptor& socket) {
  tcp::endpoint endpoint;
  socklen_t size = endpoint.capacity();
  getsockname(socket.value(), endpoint.data(), &size);
  return endpoint;
}

// Blocks. The result has at least one endpoint, or an error.
std::pair<std::vector<tcp::endpoint>, error_code> ResolveHost(const HostPort& address) {
  boost::asio::io_context context;
  error_code error;
  const auto entries =
      tcp::resolver(context).resolve(address.host, std::to_string(address.port), error);
  if (!error && entries.empty()) error = boost::asio::error::host_not_found;
  return {{entries.begin(), entries.end()}, error};
}

class TcpListener final : public Listener {
 public:
  // Requires a listening `socket`.
  TcpListener(EventLoop& loop, FileDescriptor socket, const std::string& host, ClientUsers users)
      : loop_(loop),
        owner_(users == ClientUsers::kAll ? std::nullopt : loop.cluster_owner()),
        socket_(std::move(socket)),
        watch_(loop.poller(), socket_.value()),
        local_address_(FormatHostPort({host, GetLocalEndpoint(socket_).port()})) {}

  Task<std::unique_ptr<ByteStream>> Accept() override {
    while (true) {
      // Waiting before each accept keeps a full backlog from starving the accepted connections.
      co_await watch_.WaitUntilReadable();
      tcp::endpoint peer;
      socklen_t size = peer.capacity();
      FileDescriptor socket(
          accept4(socket_.value(), peer.data(), &size, SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (socket.is_valid()) {
        if (!IsPermitted(socket, peer)) continue;
        co_return std::make_unique<TcpStream>(loop_, std::move(socket), ToHostPort(peer));
      }
      if (const error_code error = GetLastError();
          error != boost::asio::error::would_block &&
          error != boost::asio::error::connection_aborted) {
        spdlog::warn("cannot accept a connection on {}: {}", local_address_, error.message());
        co_await loop_.clock().SleepFor(kAcceptRetryDelay);
      }
    }
  }

  const std::string& GetLocalAddress() const override { return local_address_; }

 private:
  bool IsPermitted(const FileDescriptor& socket, const tcp::endpoint& peer) const {
    if (!owner_) return true;
    const Result<> checked = CheckClientUser(peer, GetLocalEndpoint(socket), *owner_);
    if (!checked) {
      spdlog::warn("refusing a connection on {}: {}", local_address_, checked.error().message);
    }
    return checked.has_value();
  }

  EventLoop& loop_;
  std::optional<uid_t> owner_;
  FileDescriptor socket_;
  DescriptorWatch watch_;
  std::string local_address_;
};

// Orders the errors of a host's addresses. A listener binds only one address, so a refusal proves
// its absence only if every address that the local host supports has refused.
int GetErrorPriority(const error_code& error) {
  if (error == boost::system::errc::address_family_not_supported ||
      error == boost::system::errc::address_not_available) {
    return 0;
  }
  return error == boost::asio::error::connection_refused ? 1 : 2;
}

// One attempt to connect, which tries each IP address of the host in turn.
class Connector {
 public:
  Connector(EventLoop& loop, Duration timeout)
      : loop_(loop), deadline_(loop.clock().GetTime() + timeout) {}

  Task<error_code> ConnectToHost(const HostPort& address) {
    // Parsing a numeric address first avoids starting the resolver's thread.
    error_code error;
    const auto ip_address = boost::asio::ip::make_address(address.host, error);
    if (!error) co_return co_await ConnectToEndpoint({ip_address, address.port});

    const auto resolution =
        loop_.GetResolverPool().Call([address] { return ResolveHost(address); });
    co_await loop_.clock().WaitUntil(resolution.completed(), deadline_);
    if (!resolution.is_ready()) co_return boost::asio::error::timed_out;
    std::vector<tcp::endpoint> endpoints;
    std::tie(endpoints, error) = co_await resolution;
    for (const tcp::endpoint& endpoint : endpoints) {
      const error_code attempt_error = co_await ConnectToEndpoint(endpoint);
      if (!attempt_error) co_return attempt_error;
      if (!error || GetErrorPriority(attempt_error) >= GetErrorPriority(error)) {
        error = attempt_error;
      }
    }
    co_return error;
  }

  const tcp::endpoint& endpoint() const { return endpoint_; }
  FileDescriptor TakeSocket() { return std::move(socket_); }

 private:
  Task<error_code> ConnectToEndpoint(tcp::endpoint endpoint) {
    endpoint_ = endpoint;
    socket_ = OpenSocket(endpoint);
    if (!socket_.is_valid()) co_return GetLastError();
    ConfigureSocket(socket_.value());
    // Lets a restarting server bind its port even if this socket got it as its ephemeral port.
    SetOption(socket_.value(), SOL_SOCKET, SO_REUSEADDR, 1);
    SetErrorQueueEnabled(socket_.value(), endpoint, true);

    const error_code error = co_await AwaitConnection();
    // A host without a listener answers with a TCP reset. ICMP "port unreachable" has the same
    // errno, but comes from a firewall, and says nothing about the peer's process.
    if (error == boost::asio::error::connection_refused && HasIcmpError(socket_.value())) {
      co_return boost::asio::error::host_unreachable;
    }
    SetErrorQueueEnabled(socket_.value(), endpoint, false);
    // Without a listener, a socket whose ephemeral port equals the target's connects to itself.
    if (!error && GetLocalEndpoint(socket_) == endpoint) {
      co_return boost::asio::error::connection_refused;
    }
    co_return error;
  }

  Task<error_code> AwaitConnection() {
    if (connect(socket_.value(), endpoint_.data(), endpoint_.size()) == 0) co_return error_code();
    if (errno != EINPROGRESS) co_return GetLastError();
    DescriptorWatch watch(loop_.poller(), socket_.value());
    if (!co_await loop_.clock().WaitUntil(watch.SubscribeToOutput(), deadline_)) {
      co_return boost::asio::error::timed_out;
    }
    int error_number = 0;
    socklen_t size = sizeof(error_number);
    getsockopt(socket_.value(), SOL_SOCKET, SO_ERROR, &error_number, &size);
    co_return error_code(error_number, boost::system::system_category());
  }

  EventLoop& loop_;
  TimePoint deadline_;
  tcp::endpoint endpoint_;
  FileDescriptor socket_;
};

}  // namespace

void EnableKeepalive(int socket, Duration timeout) {
  constexpr std::chrono::duration<int> kProbeInterval = 6s;  // Linux sends at most 127 probes.
  SetOption(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  SetOption(socket, IPPROTO_TCP, TCP_KEEPIDLE, kProbeInterval.count());
  SetOption(socket, IPPROTO_TCP, TCP_KEEPINTVL, kProbeInterval.count());
  SetOption(socket, IPPROTO_TCP, TCP_KEEPCNT, static_cast<int>(timeout / kProbeInterval) - 1);
}

Result<std::unique_ptr<Listener>> ListenTcp(EventLoop& loop, std::string_view address,
                                            ClientUsers users, Duration keepalive_timeout) {
  const Result<HostPort> local = ParseHostPort(address);
  if (!local) return ForwardError(local);
  const auto make_error = [&](const error_code& error) {
    return MakeError(ErrorCode::kUnavailable, "cannot listen on {}: {}", address, error.message());
  };
  const auto [endpoints, error] = ResolveHost(*local);
  if (error) return make_error(error);
  const tcp::endpoint& endpoint = endpoints.front();
  FileDescriptor socket = OpenSocket(endpoint);
  if (!socket.is_valid()) return make_error(GetLastError());
  SetOption(socket.value(), SOL_SOCKET, SO_REUSEADDR, 1);
  ConfigureSocket(socket.value(), keepalive_timeout);
  if (bind(socket.value(), endpoint.data(), endpoint.size()) != 0 ||
      listen(socket.value(), SOMAXCONN) != 0) {
    return make_error(GetLastError());
  }
  return std::make_unique<TcpListener>(loop, std::move(socket), local->host, users);
}

Task<Result<std::unique_ptr<ByteStream>>> ConnectTcp(EventLoop& loop, std::string address,
                                                     Duration timeout, Duration stall_timeout) {
  Result<HostPort> peer = ParseHostPort(address);
  if (!peer) co_return ForwardError(peer);
  Connector connector(loop, timeout);
  if (const error_code error = co_await connector.ConnectToHost(*peer)) {
    co_return MakeError(ClassifySocketError(error.value()), "cannot connect to {}: {}", address,
                        error.message());
  }
  if (const auto owner = loop.cluster_owner();
      owner && connector.endpoint().address().is_loopback()) {
    // Any user can bind the port of a process that is down.
    if (const Result<> checked = CheckListenerUser(connector.endpoint(), *owner); !checked) {
      co_return MakeError(ErrorCode::kUnavailable, "cannot connect to {}: {}", address,
                          checked.error().message);
    }
  }
  FileDescriptor socket = connector.TakeSocket();
  SetOption(socket.value(), IPPROTO_TCP, TCP_USER_TIMEOUT, stall_timeout / 1ms);
  co_return std::make_unique<TcpStream>(loop, std::move(socket), *std::move(peer));
}

}  // namespace spindown
