#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "runtime/posix/byte_stream.h"
#include "runtime/posix/event_loop.h"

namespace spindown {

inline constexpr Duration kDefaultKeepaliveTimeout = 1min;

// Makes an idle connection fail about `timeout` after its peer's host has gone silent. `timeout`
// must be from 20 s to 12 minutes.
void EnableKeepalive(int socket, Duration timeout = kDefaultKeepaliveTimeout);

// kAll exempts a listener from EventLoop::cluster_owner, for a protocol that authenticates clients.
enum class ClientUsers : uint8_t { kClusterOwner, kAll };

// `address` is "host:port"; port 0 selects a free port. Fails with kInvalidArgument if it is
// malformed, and with kUnavailable if it cannot be bound.
Result<std::unique_ptr<Listener>> ListenTcp(EventLoop& loop, std::string_view address,
                                            ClientUsers users = ClientUsers::kClusterOwner,
                                            Duration keepalive_timeout = kDefaultKeepaliveTimeout);

// Fails with kInvalidArgument, kUnavailable or kTimeout. A nonzero `stall_timeout` resets the
// connection if the peer accepts no sent data for that long.
Task<Result<std::unique_ptr<ByteStream>>> ConnectTcp(EventLoop& loop, std::string address,
                                                     Duration timeout, Duration stall_timeout = {});

}  // namespace spindown
