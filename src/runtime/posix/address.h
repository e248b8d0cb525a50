#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"

namespace spindown {

struct HostPort {
  std::string host;  // A DNS name, or an IP address without brackets.
  uint16_t port = 0;
};

// Parses "host:port" or "[IPv6 address]:port". Fails with kInvalidArgument.
Result<HostPort> ParseHostPort(std::string_view address);
std::string FormatHostPort(const HostPort& address);

// True for "localhost", 127.0.0.0/8 and ::1. Resolves no name.
bool IsLoopbackHost(const std::string& host);
// True if `address` is a valid "host:port" with such a host.
bool IsLoopbackAddress(std::string_view address);

}  // namespace spindown
