#pragma once

#include <functional>
#include <memory>
#include <string>

#include "cli/command.h"
#include "deployment/api_client.h"

namespace spindown {

using ResponsePrinter = std::function<void(const ApiJson& response)>;

// The options that every command of the HTTP API shares.
struct ClientOptions {
  static constexpr size_t kPageSize = 2000;

  std::string directory;
  std::string endpoints;
  std::string token_file;
  std::string ca_file;
  bool should_print_json = false;

  void AddTo(Command command);
  bool is_remote() const { return !endpoints.empty() || directory.empty(); }

  // Returns these options with the endpoints and files that the environment supplies.
  ClientOptions ResolveEnvironment() const;
  Result<std::unique_ptr<ApiClient>> Connect() const;
  Result<ApiJson> Call(const ApiRequest& request) const;
  // Prints `response` as JSON with --json, and through `print` otherwise.
  void Print(const ApiJson& response, const ResponsePrinter& print) const;
  Result<> CallAndPrint(const ApiRequest& request, const ResponsePrinter& print) const;
  // Concatenates the array `field` of all pages of `path`, which may have a query.
  Result<ApiJson> FetchPages(const std::string& path, const std::string& field,
                             bool is_cached = false) const;
};

template <typename Options>
struct ClientCommand {
  Command command;
  Options& options;
};

// Adds a subcommand whose Options derive from ClientOptions.
template <typename Options>
ClientCommand<Options> AddClientCommand(Command parent, const std::string& name,
                                        Result<> (*action)(const Options&),
                                        const std::string& help) {
  Command command = parent.AddSubcommand(name, help);
  Options& options = command.BindAction(action);
  options.AddTo(command);
  return {command, options};
}

// Like AddClientCommand, with the argument NAME for Options::name.
template <typename Options>
ClientCommand<Options> AddNamedCommand(Command parent, const std::string& name,
                                       Result<> (*action)(const Options&),
                                       const std::string& help) {
  auto [command, options] = AddClientCommand(parent, name, action, help);
  command.AddOption("NAME", options.name, Options::kNameHelp).RequirePathSegment().Require();
  return {command, options};
}

}  // namespace spindown
