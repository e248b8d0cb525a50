#include <array>

#include "controller/api/route.h"

namespace spindown {
namespace {

struct StaticFile {
  std::string_view content_type;
  std::string_view contents;
};

constexpr std::string_view kScriptType = "text/javascript; charset=utf-8";

constexpr StaticFile kPage = {
    "text/html; charset=utf-8",
#include "embedded/index.html.inc"
};
constexpr StaticFile kStyleSheet = {
    "text/css; charset=utf-8",
#include "embedded/dashboard.css.inc"
};
constexpr StaticFile kScript = {
    kScriptType,
#include "embedded/dashboard.js.inc"
};
constexpr StaticFile kApiScript = {
    kScriptType,
#include "embedded/api.js.inc"
};
constexpr StaticFile kDisplayScript = {
    kScriptType,
#include "embedded/display.js.inc"
};
constexpr StaticFile kEnergyScript = {
    kScriptType,
#include "embedded/energy.js.inc"
};
constexpr StaticFile kLatencyScript = {
    kScriptType,
#include "embedded/latency.js.inc"
};
constexpr StaticFile kOverviewScript = {
    kScriptType,
#include "embedded/overview.js.inc"
};
constexpr StaticFile kVolumesScript = {
    kScriptType,
#include "embedded/volumes.js.inc"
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
    {"GET", "/api.js", kAnonymous, ServeFile<kApiScript>},
    {"GET", "/display.js", kAnonymous, ServeFile<kDisplayScript>},
    {"GET", "/energy.js", kAnonymous, ServeFile<kEnergyScript>},
    {"GET", "/latency.js", kAnonymous, ServeFile<kLatencyScript>},
    {"GET", "/overview.js", kAnonymous, ServeFile<kOverviewScript>},
    {"GET", "/volumes.js", kAnonymous, ServeFile<kVolumesScript>},
    {"GET", "/v1/openapi.yaml", kAnonymous, ServeFile<kOpenApi>, /*is_served_by_standby=*/true},
});

}  // namespace

std::span<const Route> GetStaticFileRoutes() { return kRoutes; }

}  // namespace spindown
