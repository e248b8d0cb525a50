#include "http/http_message.h"

#include <boost/url/encode.hpp>
#include <boost/url/parse.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>

namespace spindown {

Result<HttpTarget> ParseHttpTarget(std::string_view target) {
  const auto url = boost::urls::parse_origin_form(target);
  if (!url) return MakeError(ErrorCode::kInvalidArgument, "the request target is malformed");
  HttpTarget parsed{.path = url->path()};
  for (const auto& parameter : url->params()) parsed.query[parameter.key] = parameter.value;
  return parsed;
}

Result<HttpOrigin> ParseHttpOrigin(std::string_view origin) {
  const auto url = boost::urls::parse_absolute_uri(origin);
  if (!url || (url->scheme() != "http" && url->scheme() != "https") || url->has_userinfo() ||
      url->host().empty() || (url->has_port() && url->port_number() == 0) ||
      url->path().size() > 1 || url->has_query()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "URL '{}' is neither http://HOST[:PORT] nor https://HOST[:PORT]", origin);
  }
  const bool uses_tls = url->scheme() == "https";
  const uint16_t default_port = uses_tls ? 443 : 80;
  return HttpOrigin{uses_tls,
                    {url->host_address(), url->has_port() ? url->port_number() : default_port}};
}

std::string EncodeUrlComponent(std::string_view text) {
  return boost::urls::encode(text, boost::urls::unreserved_chars);
}

}  // namespace spindown
