#include "controller/api/api_server.h"

#include <absl/strings/match.h>
#include <absl/strings/str_join.h>
#include <openssl/crypto.h>

#include <algorithm>
#include <optional>
#include <ranges>

#include "controller/api/request_reader.h"
#include "controller/api/route.h"

namespace spindown {
namespace {

struct HttpError {
  unsigned status = 0;
  std::string_view code;
};

HttpError ClassifyError(ErrorCode code) {
  switch (code) {
    case ErrorCode::kInvalidArgument:
      return {400, "invalid_argument"};
    case ErrorCode::kNotFound:
      return {404, "not_found"};
    case ErrorCode::kAlreadyExists:
      return {409, "already_exists"};
    case ErrorCode::kConflict:
      return {409, "conflict"};
    case ErrorCode::kNoSpace:
      return {409, "no_space"};
    case ErrorCode::kLimitExceeded:
      return {409, "limit_exceeded"};
    case ErrorCode::kNotLeader:
    case ErrorCode::kUnavailable:
      return {503, "unavailable"};
    case ErrorCode::kTimeout:
      return {504, "timeout"};
    default:
      return {500, "internal"};
  }
}

HttpResponse MakeErrorResponse(HttpError error, std::string_view message,
                               HttpHeaders headers = {}) {
  HttpResponse response =
      MakeApiResponse({{"error", {{"code", error.code}, {"message", message}}}});
  response.status = error.status;
  response.headers.merge(headers);
  return response;
}

HttpResponse MakeErrorResponse(const Error& error) {
  return MakeErrorResponse(ClassifyError(error.code), error.message);
}

// Removes "/segment" from the front of `path` and returns it.
std::string_view TakeSegment(std::string_view& path) {
  const std::string_view segment = path.substr(0, path.find('/', 1));
  path.remove_prefix(segment.size());
  return segment;
}

// Returns the segments of `path` that match placeholders, if it matches `pattern`.
std::optional<std::vector<std::string>> MatchPath(std::string_view pattern, std::string_view path) {
  std::vector<std::string> parameters;
  while (!pattern.empty() || !path.empty()) {
    const std::string_view expected = TakeSegment(pattern);
    const std::string_view actual = TakeSegment(path);
    if (expected.starts_with("/{") && actual.size() > 1) {
      parameters.emplace_back(actual.substr(1));
    } else if (expected != actual) {
      return std::nullopt;
    }
  }
  return parameters;
}

ApiRole Authenticate(const ApiTokens& tokens, const HttpHeaders& headers) {
  constexpr std::string_view kScheme = "Bearer ";
  const auto header = headers.find("authorization");
  if (header == headers.end() ||
      !absl::StartsWithIgnoreCase(header->second, std::string(kScheme))) {
    return ApiRole::kAnonymous;
  }
  const std::string_view presented = std::string_view(header->second).substr(kScheme.size());
  const auto matches = [&](const std::string& token) {
    return token.size() == presented.size() &&
           CRYPTO_memcmp(token.data(), presented.data(), presented.size()) == 0;
  };
  if (std::ranges::any_of(tokens.administrator, matches)) return ApiRole::kAdministrator;
  if (std::ranges::any_of(tokens.power, matches)) return ApiRole::kPower;
  return std::ranges::any_of(tokens.read_only, matches) ? ApiRole::kReadOnly : ApiRole::kAnonymous;
}

HttpResponse RejectUnroutedRequest(const std::string& method, const std::string& path) {
  std::vector<std::string> methods;
  for (const Route& route : GetAllRoutes()) {
    if (MatchPath(route.path, path)) methods.emplace_back(route.method);
  }
  if (methods.empty()) {
    return MakeErrorResponse({ErrorCode::kNotFound, fmt::format("no resource at {}", path)});
  }
  return MakeErrorResponse({405, "method_not_allowed"},
                           fmt::format("{} does not support the method {}", path, method),
                           {{"allow", absl::StrJoin(methods, ", ")}});
}

HttpResponse RejectRole(ApiRole role, const Route& route) {
  if (role == ApiRole::kAnonymous) {
    return MakeErrorResponse({401, "unauthenticated"},
                             "expected a valid token in the header 'Authorization: Bearer TOKEN'",
                             {{"www-authenticate", "Bearer"}});
  }
  return MakeErrorResponse({403, "permission_denied"},
                           fmt::format("the token may not call {} {}", route.method, route.path));
}

}  // namespace

HttpResponse MakeApiRejection(unsigned status, const std::string& message) {
  return MakeErrorResponse({status, ClassifyError(ErrorCode::kInvalidArgument).code}, message);
}

Task<HttpResponse> ApiHandler::HandleRequest(HttpRequest request) {
  Result<HttpTarget> target = ParseHttpTarget(request.target);
  if (!target) co_return MakeErrorResponse(target.error());
  const std::vector<Route> routes = GetAllRoutes();
  const auto route = std::ranges::find_if(routes, [&](const Route& candidate) {
    return candidate.method == request.method && MatchPath(candidate.path, target->path);
  });
  if (route == routes.end()) co_return RejectUnroutedRequest(request.method, target->path);
  if (const ApiRole role = Authenticate(tokens_, request.headers); role < route->role) {
    co_return RejectRole(role, *route);
  }
  if (!route->reads_body && !request.body.empty()) {
    const Result<> checked = BodyReader(request.body).Finish();
    if (!checked) co_return MakeErrorResponse(checked.error());
  }

  if (Leader* const leader = controller_.leader();
      leader != nullptr && !route->is_served_by_standby && leader->MayHaveSuccessor()) {
    const Result<> checked = co_await leader->CheckForSuccessor();
    if (!checked) co_return MakeErrorResponse(checked.error());
  }
  const ApiCall call{.controller = controller_,
                     .etcd_health = etcd_health_,
                     .summarizer = summarizer_,
                     .certificates = certificates_,
                     .target = *target,
                     .parameters = *MatchPath(route->path, target->path),
                     .body = std::move(request.body),
                     .is_cancelled = std::move(request.is_cancelled),
                     .history = history_};
  if (const Result<Leader*> leader = call.GetLeader(); !leader && !route->is_served_by_standby) {
    const std::string& url = controller_.leader_api_url();
    if (url.empty() || url == controller_.api_url()) co_return MakeErrorResponse(leader.error());
    co_return MakeErrorResponse({307, "not_leader"}, fmt::format("the leader is {}", url),
                                {{"location", url + request.target}});
  }
  Result<HttpResponse> response = co_await route->handler(call);
  co_return response ? *std::move(response) : MakeErrorResponse(response.error());
}

}  // namespace spindown
