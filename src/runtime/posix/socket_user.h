#pragma once

// Authenticates the other end of a loopback TCP connection by its user ID; see sock_diag(7).

#include <sys/types.h>
#include <boost/asio/ip/tcp.hpp>

#include "base/result.h"

namespace spindown {

// Both fail with kPermissionDenied unless the socket is open, and belongs to `owner`, to root or to
// the user of this process.
Result<> CheckClientUser(const boost::asio::ip::tcp::endpoint& client,
                         const boost::asio::ip::tcp::endpoint& server, uid_t owner);
Result<> CheckListenerUser(const boost::asio::ip::tcp::endpoint& server, uid_t owner);

}  // namespace spindown
