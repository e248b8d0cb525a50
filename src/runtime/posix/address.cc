#include "runtime/posix/address.h"

#include <boost/asio/ip/address.hpp>

#include <charconv>

namespace spindown {

Result<HostPort> ParseHostPort(std::string_view address) {
  const size_t separator = address.rfind(':');
  std::string_view host = address.substr(0, separator);
  const bool has_brackets = host.starts_with('[') && host.ends_with(']');
  if (has_brackets) host = host.substr(1, host.size() - 2);

  if (separator != std::string_view::npos && !host.empty() && has_brackets == host.contains(':')) {
    uint16_t port = 0;
    const auto [end, error] = std::from_chars(address.begin() + separator + 1, address.end(), port);
    if (error == std::errc() && end == address.end()) return HostPort{std::string(host), port};
  }
  return MakeError(ErrorCode::kInvalidArgument,
                   "address '{}' is not HOST:PORT with a port from 0 to 65535", address);
}

std::string FormatHostPort(const HostPort& address) {
  return address.host.contains(':') ? fmt::format("[{}]:{}", address.host, address.port)
                                    : fmt::format("{}:{}", address.host, address.port);
}

bool IsLoopbackHost(const std::string& host) {
  boost::system::error_code error;
  return host == "localhost" || boost::asio::ip::make_address(host, error).is_loopback();
}

bool IsLoopbackAddress(std::string_view address) {
  const Result<HostPort> parsed = ParseHostPort(address);
  return parsed && IsLoopbackHost(parsed->host);
}

}  // namespace spindown
