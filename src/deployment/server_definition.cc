#include "deployment/server_definition.h"

#include <nlohmann/json.hpp>

#include <algorithm>

#include "base/files.h"
#include "base/result_macros.h"

namespace spindown {
namespace {

constexpr std::string_view kExtension = ".json";

std::filesystem::path GetDefinitionPath(const std::filesystem::path& state_directory,
                                        std::string name) {
  return state_directory / name.append(kExtension);
}

Result<ServerDefinition> LoadServerDefinition(const std::filesystem::path& path) {
  SPINDOWN_ASSIGN_OR_RETURN(const std::string text, ReadFile(path));
  try {
    const auto json = nlohmann::json::parse(text);
    ServerDefinition definition{path.stem(), json.at("arguments"), json.at("log_file")};
    if (!definition.arguments.empty()) return definition;
    return MakeError(ErrorCode::kCorrupt, "{}: \"arguments\" is empty", path.string());
  } catch (const nlohmann::json::exception& exception) {
    return MakeError(ErrorCode::kCorrupt, "{}: {}", path.string(), exception.what());
  }
}

}  // namespace

Result<> SaveServerDefinition(const std::filesystem::path& state_directory,
                              const ServerDefinition& definition) {
  SPINDOWN_RETURN_IF_ERROR(CreatePrivateDirectory(state_directory));
  const nlohmann::json json = {{"arguments", definition.arguments},
                               {"log_file", definition.log_file}};
  return WritePrivateFile(GetDefinitionPath(state_directory, definition.name), json.dump(2));
}

Result<> RemoveServerDefinition(const std::filesystem::path& state_directory,
                                const std::string& name) {
  const std::filesystem::path path = GetDefinitionPath(state_directory, name);
  if (std::remove(path.c_str()) != 0 && errno != ENOENT) return MakeFileError("remove", path);
  return {};
}

std::filesystem::path GetServerPidPath(const std::filesystem::path& state_directory,
                                       const std::string& name) {
  return state_directory / (name + ".pid");
}

Result<std::vector<ServerDefinition>> LoadServerDefinitions(
    const std::filesystem::path& state_directory) {
  std::vector<ServerDefinition> definitions;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(state_directory, error)) {
    if (entry.path().extension() != kExtension) continue;
    SPINDOWN_ASSIGN_OR_RETURN(definitions.emplace_back(), LoadServerDefinition(entry.path()));
  }
  if (error) return MakeFileError("list", state_directory);
  std::ranges::sort(definitions, {}, &ServerDefinition::name);
  return definitions;
}

}  // namespace spindown
