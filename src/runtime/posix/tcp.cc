#include "runtime/posix/tcp.h"

#include <netinet/tcp.h>
#include <spdlog/spdlog.h>

#include <vector>

#include "runtime/posix/asio_completion.h"
#include "runtime/posix/socket_error.h"
#include "runtime/posix/socket_user.h"
#include "runtime/posix/tcp_stream.h"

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
  fcntl(socket, F_SETFD, FD_CLOEXEC);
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

class TcpListener final : public Listener {
 public:
  // Throws boost::system::system_error.
  TcpListener(EventLoop& loop, const HostPort& address, ClientUsers users,
              Duration keepalive_timeout)
      : loop_(loop),
        owner_(users == ClientUsers::kAll ? std::nullopt : loop.cluster_owner()),
        acceptor_(loop.io_context(), *tcp::resolver(loop.io_context())
                                          .resolve(address.host, std::to_string(address.port))
                                          .begin()),
        local_address_(FormatHostPort({address.host, acceptor_.local_endpoint().port()})) {
    ConfigureSocket(acceptor_.native_handle(), keepalive_timeout);
    acceptor_.non_blocking(true);
  }

  Task<std::unique_ptr<ByteStream>> Accept() override {
    while (true) {
      // Waiting before each accept keeps a full backlog from starving the accepted connections.
      co_await acceptor_.async_wait(tcp::acceptor::wait_read, kUseFuture);
      TcpSocket socket(loop_.io_context());
      tcp::endpoint peer;
      error_code error;
      std::ignore = acceptor_.accept(socket, peer, error);
      if (!error && IsPermitted(socket, peer)) {
        fcntl(socket.native_handle(), F_SETFD, FD_CLOEXEC);
        co_return std::make_unique<TcpStream>(loop_, std::move(socket), ToHostPort(peer));
      }
      if (error && error != boost::asio::error::would_block) {
        spdlog::warn("cannot accept a connection on {}: {}", local_address_, error.message());
        co_await loop_.clock().SleepFor(kAcceptRetryDelay);
      }
    }
  }

  const std::string& GetLocalAddress() const override { return local_address_; }

 private:
  bool IsPermitted(const TcpSocket& socket, const tcp::endpoint& peer) const {
    if (!owner_) return true;
    error_code ignored_error;  // The check then finds no socket.
    const Result<> checked = CheckClientUser(peer, socket.local_endpoint(ignored_error), *owner_);
    if (!checked) {
      spdlog::warn("refusing a connection on {}: {}", local_address_, checked.error().message);
    }
    return checked.has_value();
  }

  EventLoop& loop_;
  std::optional<uid_t> owner_;
  tcp::acceptor acceptor_;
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
      : loop_(loop), deadline_(loop.clock().GetTime() + timeout), socket_(loop.io_context()) {}

  Task<error_code> ConnectToHost(const HostPort& address) {
    // Parsing a numeric address first avoids starting Asio's resolver thread.
    error_code error;
    const auto ip_address = boost::asio::ip::make_address(address.host, error);
    if (!error) co_return co_await ConnectToEndpoint({ip_address, address.port});

    tcp::resolver resolver(loop_.io_context());
    const auto resolution =
        resolver.async_resolve(address.host, std::to_string(address.port), kUseFuture);
    co_await loop_.clock().WaitUntil(resolution.completed(), deadline_);
    if (!resolution.is_ready()) co_return boost::asio::error::timed_out;
    tcp::resolver::results_type entries;
    std::tie(error, entries) = co_await resolution;
    for (const auto& entry : entries) {
      const error_code attempt_error = co_await ConnectToEndpoint(entry.endpoint());
      if (!attempt_error) co_return attempt_error;
      if (!error || GetErrorPriority(attempt_error) >= GetErrorPriority(error)) {
        error = attempt_error;
      }
    }
    co_return error;
  }

  const tcp::endpoint& endpoint() const { return endpoint_; }
  TcpSocket TakeSocket() { return std::move(socket_); }

 private:
  Task<error_code> ConnectToEndpoint(tcp::endpoint endpoint) {
    error_code error;
    endpoint_ = endpoint;
    socket_ = TcpSocket(loop_.io_context());
    std::ignore = socket_.open(endpoint.protocol(), error);
    if (error) co_return error;
    ConfigureSocket(socket_.native_handle());
    // Lets a restarting server bind its port even if this socket got it as its ephemeral port.
    SetOption(socket_.native_handle(), SOL_SOCKET, SO_REUSEADDR, 1);
    SetErrorQueueEnabled(socket_.native_handle(), endpoint, true);

    const auto connection = socket_.async_connect(endpoint, kUseFuture);
    co_await loop_.clock().WaitUntil(connection.completed(), deadline_);
    if (!connection.is_ready()) co_return boost::asio::error::timed_out;
    std::tie(error) = co_await connection;
    // A host without a listener answers with a TCP reset. ICMP "port unreachable" has the same
    // errno, but comes from a firewall, and says nothing about the peer's process.
    if (error == boost::asio::error::connection_refused && HasIcmpError(socket_.native_handle())) {
      co_return boost::asio::error::host_unreachable;
    }
    SetErrorQueueEnabled(socket_.native_handle(), endpoint, false);
    // Without a listener, a socket whose ephemeral port equals the target's connects to itself.
    if (!error && socket_.local_endpoint(error) == endpoint) {
      co_return boost::asio::error::connection_refused;
    }
    co_return error;
  }

  EventLoop& loop_;
  TimePoint deadline_;
  tcp::endpoint endpoint_;
  TcpSocket socket_;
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
  try {
    return std::make_unique<TcpListener>(loop, *local, users, keepalive_timeout);
  } catch (const boost::system::system_error& error) {
    return MakeError(ErrorCode::kUnavailable, "cannot listen on {}: {}", address,
                     error.code().message());
  }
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
  TcpSocket socket = connector.TakeSocket();
  SetOption(socket.native_handle(), IPPROTO_TCP, TCP_USER_TIMEOUT, stall_timeout / 1ms);
  co_return std::make_unique<TcpStream>(loop, std::move(socket), *std::move(peer));
}

}  // namespace spindown
