#include "cli/client_options.h"

#include <absl/strings/str_split.h>

#include <cstdlib>

#include "base/result_macros.h"
#include "cli/table.h"
#include "deployment/cluster_access.h"
#include "deployment/cluster_processes.h"
#include "deployment/credentials.h"

namespace spindown {
namespace {

// Returns `option_value`, or the value of the environment variable if the option is absent.
std::string ResolveOption(const std::string& option_value, const char* variable_name) {
  const char* variable_value = std::getenv(variable_name);
  return option_value.empty() && variable_value != nullptr ? variable_value : option_value;
}

Result<> LoadCredentials(const std::string& token_file, const std::string& ca_file,
                         ApiClientOptions& client) {
  if (!token_file.empty()) {
    SPINDOWN_ASSIGN_OR_RETURN(client.token, ReadSecret(token_file));
  }
  if (!ca_file.empty()) {
    SPINDOWN_ASSIGN_OR_RETURN(client.tls, TlsContext::Load({.ca_certificate = ca_file}));
  }
  return {};
}

// Ignores the credentials in the environment, which belong to a remote cluster.
Result<ApiClientOptions> ResolveLocalCluster(const ClientOptions& options) {
  SPINDOWN_ASSIGN_OR_RETURN(const auto directory, ClusterDirectory::Open(options.directory));
  if (!IsAnyRunning(ListControllerProcesses(directory))) {
    return MakeError(ErrorCode::kUnavailable,
                     "no controller is running; `spindown cluster up --dir {}` starts the cluster",
                     options.directory);
  }
  SPINDOWN_ASSIGN_OR_RETURN(ApiClientOptions client, LoadApiClientOptions(directory));
  SPINDOWN_RETURN_IF_ERROR(LoadCredentials(options.token_file, options.ca_file, client));
  return client;
}

Result<ApiClientOptions> ResolveRemoteCluster(const ClientOptions& options) {
  ApiClientOptions client = {.endpoints = absl::StrSplit(options.endpoints, ',', absl::SkipEmpty()),
                             .token = ResolveOption("", "SPINDOWN_TOKEN")};
  if (client.endpoints.empty()) {
    return MakeError(ErrorCode::kInvalidArgument, "--dir or --endpoint is required");
  }
  SPINDOWN_RETURN_IF_ERROR(LoadCredentials(options.token_file, options.ca_file, client));
  for (std::string& endpoint : client.endpoints) {
    if (endpoint.ends_with('/')) endpoint.pop_back();
    SPINDOWN_RETURN_IF_ERROR(CheckOriginIsSecure(endpoint));
    if (endpoint.starts_with("https:") && !client.tls) {
      return MakeError(ErrorCode::kInvalidArgument, "endpoint {} requires --ca-file", endpoint);
    }
  }
  if (client.token.empty()) {
    return MakeError(ErrorCode::kPermissionDenied,
                     "--endpoint requires an API token in --token-file or SPINDOWN_TOKEN");
  }
  return client;
}

}  // namespace

void ClientOptions::AddTo(Command command) {
  command.AddOption("--dir", directory, "Directory of a cluster on this host.")
      .SetValueName("DIR")
      .SetEnvironmentVariable("SPINDOWN_DIR")
      .MarkAsClientOption();
  command
      .AddOption("--endpoint", endpoints,
                 "Controllers of a remote cluster. Overrides --dir. Default without --dir: "
                 "$SPINDOWN_ENDPOINT.")
      .SetValueName("URL[,URL]")
      .MarkAsClientOption();
  command
      .AddOption("--token-file", token_file,
                 "API token. Default for a remote cluster: $SPINDOWN_TOKEN_FILE, or the token in "
                 "$SPINDOWN_TOKEN.")
      .SetValueName("FILE")
      .MarkAsClientOption();
  command
      .AddOption("--ca-file", ca_file,
                 "CA certificate. Default for a remote cluster: $SPINDOWN_CA_FILE.")
      .SetValueName("FILE")
      .MarkAsClientOption();
  command.AddFlag("--json", should_print_json, "Print JSON.").MarkAsClientOption();
}

ClientOptions ClientOptions::ResolveEnvironment() const {
  ClientOptions resolved = *this;
  if (!is_remote()) return resolved;
  resolved.endpoints = ResolveOption(endpoints, "SPINDOWN_ENDPOINT");
  resolved.token_file = ResolveOption(token_file, "SPINDOWN_TOKEN_FILE");
  resolved.ca_file = ResolveOption(ca_file, "SPINDOWN_CA_FILE");
  return resolved;
}

Result<std::unique_ptr<ApiClient>> ClientOptions::Connect() const {
  SPINDOWN_ASSIGN_OR_RETURN(
      ApiClientOptions options,
      is_remote() ? ResolveRemoteCluster(ResolveEnvironment()) : ResolveLocalCluster(*this));
  return std::make_unique<ApiClient>(std::move(options));
}

Result<ApiJson> ClientOptions::Call(const ApiRequest& request) const {
  SPINDOWN_ASSIGN_OR_RETURN(const auto client, Connect());
  return client->Call(request);
}

void ClientOptions::Print(const ApiJson& response, const ResponsePrinter& print) const {
  if (should_print_json) {
    PrintJson(response);
  } else {
    print(response);
  }
}

Result<ApiJson> ClientOptions::FetchPages(const std::string& path, const std::string& field,
                                          bool is_cached) const {
  SPINDOWN_ASSIGN_OR_RETURN(const auto client, Connect());
  ApiJson elements = ApiJson::array();
  for (ApiJson after = 0; !after.is_null(); is_cached = true) {
    SPINDOWN_ASSIGN_OR_RETURN(
        ApiJson page, client->Call({.target = fmt::format("{}{}limit={}&after={}&cached={}", path,
                                                          path.contains('?') ? '&' : '?', kPageSize,
                                                          after.dump(), is_cached)}));
    for (ApiJson& element : page.at(field)) elements.push_back(std::move(element));
    after = page.value("next_after", ApiJson());
  }
  ApiJson response;
  response[field] = std::move(elements);
  return response;
}

Result<> ClientOptions::CallAndPrint(const ApiRequest& request,
                                     const ResponsePrinter& print) const {
  SPINDOWN_ASSIGN_OR_RETURN(const ApiJson response, Call(request));
  Print(response, print);
  return {};
}

}  // namespace spindown
