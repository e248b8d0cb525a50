#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/result.h"

namespace spindown {

// A server of the BMC simulator.
struct ServerDefinition {
  std::string name;                    // The Redfish ID, such as "n01".
  std::vector<std::string> arguments;  // Of the node process, starting with the program's path.
  std::string log_file;                // Receives its standard output and error.
};

// Creates or replaces the definition in the `state_directory` of a BMC simulator.
Result<> SaveServerDefinition(const std::filesystem::path& state_directory,
                              const ServerDefinition& definition);

Result<> RemoveServerDefinition(const std::filesystem::path& state_directory,
                                const std::string& name);

// The PID file of the server's process, for DetachedProcess::Find.
std::filesystem::path GetServerPidPath(const std::filesystem::path& state_directory,
                                       const std::string& name);

// Returns the definitions in name order.
Result<std::vector<ServerDefinition>> LoadServerDefinitions(
    const std::filesystem::path& state_directory);

}  // namespace spindown
