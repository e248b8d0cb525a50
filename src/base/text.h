#pragma once

// Conversions between values and the text of command lines, files and the HTTP API. Each parser
// fails with kInvalidArgument and a message that quotes the rejected text.

#include <array>
#include <span>
#include <string>
#include <string_view>

#include "base/identifiers.h"
#include "base/result.h"

namespace spindown {

// Accepts only decimal digits.
Result<uint64_t> ParseUnsigned(std::string_view text);
// Accepts only finite numbers.
Result<double> ParseNumber(std::string_view text);

// Parses a byte count such as "4096", "64M", "1.5T" or "10GiB". Suffixes are powers of 1,024.
Result<uint64_t> ParseSize(std::string_view text);
// Rounds to one decimal for display, such as "512", "64M" or "1.5T".
std::string FormatSize(uint64_t size);
// Uses the largest suffix that divides `size`, so that ParseSize returns `size` again.
std::string FormatExactSize(uint64_t size);

// The inverse of FormatNodeName.
Result<NodeId> ParseNodeName(std::string_view name);

inline constexpr size_t kMaxNameSize = 64;

// Checks the name of a volume, an NBD client or a host. `kind` is for the error message.
Result<> CheckName(std::string_view kind, std::string_view name,
                   std::string_view allowed_punctuation = "._-");

// Returns the index of `text` in `choices`.
Result<size_t> ParseChoice(std::string_view text, std::span<const std::string_view> choices);

// An enumeration gets names from an overload of GetEnumNames in its namespace, in value order.
constexpr auto GetEnumNames(VolumeClass /*tag*/) {
  return std::to_array<std::string_view>({"standard", "latency", "archive", "spinning"});
}

constexpr auto GetEnumNames(NodePowerState /*tag*/) {
  return std::to_array<std::string_view>({"on", "draining", "off", "booting", "failed"});
}

constexpr auto GetEnumNames(DiskState /*tag*/) {
  return std::to_array<std::string_view>(
      {"active", "idle", "spinning_up", "spinning_down", "standby", "off", "failed"});
}

// Returns "unknown" for a value without a name, which a newer peer can send.
template <typename Enum>
constexpr std::string_view FormatEnum(Enum value) {
  constexpr auto kNames = GetEnumNames(Enum{});
  const auto index = static_cast<size_t>(value);
  return index < kNames.size() ? kNames[index] : "unknown";
}

template <typename Enum>
Result<Enum> ParseEnum(std::string_view text) {
  const Result<size_t> index = ParseChoice(text, GetEnumNames(Enum{}));
  if (!index) return ForwardError(index);
  return static_cast<Enum>(*index);
}

}  // namespace spindown
