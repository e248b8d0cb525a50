#include "cli/client_options.h"

#include <absl/strings/str_split.h>

#include <cstdlib>

#include "base/result_macros.h"
#include "deployment/cluster_launcher.h"
#include "deployment/credentials.h"

namespace spindown {
namespace {

Result<ApiClientOptions> ResolveCluster(const ClientOptions& options) {
  if (!options.endpoints.empty()) {
    std::vector<std::string> endpoints = absl::StrSplit(options.endpoints, ',');
    for (std::string& endpoint : endpoints) {
      if (endpoint.ends_with('/')) endpoint.pop_back();
      if (endpoint.starts_with("https:") && options.ca_file.empty()) {
        return MakeError(ErrorCode::kInvalidArgument, "endpoint {} requires --ca-file", endpoint);
      }
    }
    const char* token = std::getenv("SPINDOWN_TOKEN");
    return ApiClientOptions{.endpoints = endpoints, .token = token != nullptr ? token : ""};
  }
  if (options.directory.empty()) {
    return MakeError(ErrorCode::kInvalidArgument, "--dir or --endpoint is required");
  }
  SPINDOWN_ASSIGN_OR_RETURN(const auto directory, ClusterDirectory::Open(options.directory));
  return LoadApiClientOptions(directory);
}

}  // namespace

void ClientOptions::AddTo(Command command) {
  command.AddOption("--dir", directory, "Directory of a cluster on this host.")
      .SetValueName("DIR")
      .SetEnvironmentVariable("SPINDOWN_DIR");
  command.AddOption("--endpoint", endpoints, "Controller URLs, comma-separated. Overrides --dir.")
      .SetValueName("URL");
  command.AddOption("--token-file", token_file, "API token, unless SPINDOWN_TOKEN holds it.")
      .SetValueName("FILE")
      .SetEnvironmentVariable("SPINDOWN_TOKEN_FILE");
  command.AddOption("--ca-file", ca_file, "CA certificate of an https endpoint.")
      .SetValueName("FILE")
      .SetEnvironmentVariable("SPINDOWN_CA_FILE");
  command.AddFlag("--json", should_print_json, "Print JSON.");
}

Result<std::unique_ptr<ApiClient>> ClientOptions::Connect() const {
  SPINDOWN_ASSIGN_OR_RETURN(ApiClientOptions options, ResolveCluster(*this));
  if (!token_file.empty()) {
    SPINDOWN_ASSIGN_OR_RETURN(options.token, ReadSecret(token_file));
  }
  if (options.token.empty()) {
    return MakeError(ErrorCode::kPermissionDenied,
                     "--endpoint requires an API token in --token-file or SPINDOWN_TOKEN");
  }
  if (!ca_file.empty()) {
    SPINDOWN_ASSIGN_OR_RETURN(options.tls, TlsContext::Load({.ca_certificate = ca_file}));
  }
  return std::make_unique<ApiClient>(std::move(options));
}

Result<ApiJson> ClientOptions::Call(const ApiRequest& request) const {
  SPINDOWN_ASSIGN_OR_RETURN(const auto client, Connect());
  return client->Call(request);
}

void ClientOptions::Print(const ApiJson& response, const ResponsePrinter& print) const {
  if (should_print_json) {
    fmt::print("{}\n", response.dump(2));
  } else {
    print(response);
  }
}

Result<> ClientOptions::CallAndPrint(const ApiRequest& request,
                                     const ResponsePrinter& print) const {
  SPINDOWN_ASSIGN_OR_RETURN(const ApiJson response, Call(request));
  Print(response, print);
  return {};
}

}  // namespace spindown
