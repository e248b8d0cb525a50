#include <array>

#include "controller/api/route.h"

namespace spindown {
namespace {

struct StaticFile {
  std::string_view content_type;
  std::string_view contents;
};

constexpr StaticFile kPage = {
    "text/html; charset=utf-8",
#include "embedded/index.html.inc"
};
constexpr StaticFile kStyleSheet = {
    "text/css; charset=utf-8",
#include "embedded/dashboard.css.inc"
};
constexpr StaticFile kScript = {
    "text/javascript; charset=utf-8",
#include "embedded/dashboard.js.inc"
};
constexpr StaticFile kOpenApi = {
    "application/yaml",
#include "embedded/openapi.yaml.inc"
};

template <const StaticFile& kFile>
Task<Result<HttpResponse>> ServeFile(const ApiCall& /*call*/) {
  co_return MakeApiResponse(kFile.content_type, std::string(kFile.contents));
}

using enum ApiRole;

constexpr auto kRoutes = std::to_array<Route>({
    {"GET", "/", kAnonymous, ServeFile<kPage>},
    {"GET", "/dashboard.css", kAnonymous, ServeFile<kStyleSheet>},
    {"GET", "/dashboard.js", kAnonymous, ServeFile<kScript>},
    {"GET", "/v1/openapi.yaml", kAnonymous, ServeFile<kOpenApi>, /*is_served_by_standby=*/true},
});

}  // namespace

std::span<const Route> GetStaticFileRoutes() { return kRoutes; }

}  // namespace spindown
