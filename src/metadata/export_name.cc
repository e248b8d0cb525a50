#include "metadata/export_name.h"

#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include "base/checksum.h"
#include "metadata/schema.h"

namespace spindown {
namespace {

ExportName ParseWithoutToken(std::string_view text) {
  const Result<SnapshotName> snapshot = SnapshotName::Parse(text);
  if (!snapshot) return {.volume_name{text}};
  return {.volume_name = snapshot->volume_name, .snapshot_name = snapshot->snapshot_name};
}

}  // namespace

ExportName ExportName::Parse(std::string_view text) {
  const size_t separator_index = text.find(kTokenSeparator);
  ExportName name = ParseWithoutToken(text.substr(0, separator_index));
  const bool has_token =
      separator_index != std::string_view::npos &&
      absl::SimpleHexAtoi(std::string(text.substr(separator_index + 1)), &name.token) &&
      name.Format() == text;
  return has_token ? name : ParseWithoutToken(text);
}

std::string ExportName::Format() const {
  std::string text =
      snapshot_name.empty() ? volume_name : SnapshotName{volume_name, snapshot_name}.Format();
  if (token != 0) text += fmt::format("{}{:x}", kTokenSeparator, token);
  return text;
}

// The random nonce distinguishes the volumes that have one ID after a restore of older metadata.
uint64_t GetIdentityToken(const VolumeRecord& volume) {
  return (uint64_t{volume.id} << 32U) | volume.nonce;
}

// Clients store this token, so its computation must never change.
uint64_t GetIdentityToken(const VolumeRecord& volume, const Snapshot& snapshot) {
  const std::string identity =
      fmt::format("{} {} {}", GetIdentityToken(volume), snapshot.version.value, snapshot.size);
  return (uint64_t{volume.id} << 32U) | ComputeCrc32c(identity);
}

ExportName MakeUniqueExportName(const VolumeRecord& volume) {
  return {volume.name, volume.fence_token != 0 ? volume.fence_token : GetIdentityToken(volume)};
}

}  // namespace spindown
