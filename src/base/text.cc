#include "base/text.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <optional>

namespace spindown {
namespace {

constexpr std::array<std::string_view, 6> kSizeSuffixes = {"", "K", "M", "G", "T", "P"};

constexpr uint64_t GetSuffixMultiplier(size_t index) { return uint64_t{1} << (10 * index); }

std::optional<uint64_t> ParseSizeSuffix(std::string_view text) {
  const std::string suffix = absl::AsciiStrToUpper(std::string(text));
  for (size_t index = 0; index < kSizeSuffixes.size(); ++index) {
    const std::string letter(kSizeSuffixes[index]);
    if (suffix == letter || suffix == letter + (index == 0 ? "B" : "IB")) {
      return GetSuffixMultiplier(index);
    }
  }
  return std::nullopt;
}

template <typename T>
std::optional<T> ParseEntireText(std::string_view text) {
  T value{};
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc() || end != text.end()) return std::nullopt;
  return value;
}

}  // namespace

Result<uint64_t> ParseUnsigned(std::string_view text) {
  if (const auto value = ParseEntireText<uint64_t>(text)) return *value;
  return MakeError(ErrorCode::kInvalidArgument, "'{}' is not an unsigned 64-bit integer", text);
}

Result<double> ParseNumber(std::string_view text) {
  const auto value = ParseEntireText<double>(text);
  if (value && std::isfinite(*value)) return *value;
  return MakeError(ErrorCode::kInvalidArgument, "'{}' is not a number", text);
}

Result<uint64_t> ParseSize(std::string_view text) {
  const std::string_view digits = text.substr(0, text.find_first_not_of("0123456789."));
  const auto multiplier = ParseSizeSuffix(text.substr(digits.size()));
  const auto number = ParseEntireText<double>(digits);
  if (!multiplier || !number) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "'{}' is not a size; expected bytes with an optional suffix K, M, G or T",
                     text);
  }
  const double size = *number * static_cast<double>(*multiplier);
  if (size >= 0x1p63) return MakeError(ErrorCode::kInvalidArgument, "size '{}' is too large", text);
  // A double does not represent every integer above 2^53.
  if (const auto integer = ParseEntireText<uint64_t>(digits)) return *integer * *multiplier;
  if (size != std::floor(size)) {
    return MakeError(ErrorCode::kInvalidArgument, "size '{}' is not a whole number of bytes", text);
  }
  return static_cast<uint64_t>(size);
}

std::string FormatSize(uint64_t size) {
  size_t index = kSizeSuffixes.size() - 1;
  while (index > 0 && size < GetSuffixMultiplier(index)) --index;
  const uint64_t multiplier = GetSuffixMultiplier(index);
  return fmt::format("{:.{}f}{}", static_cast<double>(size) / static_cast<double>(multiplier),
                     size % multiplier == 0 ? 0 : 1, kSizeSuffixes[index]);
}

std::string FormatExactSize(uint64_t size) {
  size_t index = size == 0 ? 0 : kSizeSuffixes.size() - 1;
  while (size % GetSuffixMultiplier(index) != 0) --index;
  return fmt::format("{}{}", size / GetSuffixMultiplier(index), kSizeSuffixes[index]);
}

Result<NodeId> ParseNodeName(std::string_view name) {
  const auto node = name.starts_with('n') ? ParseEntireText<NodeId>(name.substr(1)) : std::nullopt;
  if (node && *node != 0) return *node;
  return MakeError(ErrorCode::kInvalidArgument, "'{}' is not a node name such as n01", name);
}

Result<> CheckName(std::string_view kind, std::string_view name,
                   std::string_view allowed_punctuation) {
  const auto is_allowed = [allowed_punctuation](char character) {
    return absl::ascii_isalnum(character) || allowed_punctuation.contains(character);
  };
  if (!name.empty() && name.size() <= kMaxNameSize && absl::ascii_isalnum(name.front()) &&
      std::ranges::all_of(name, is_allowed)) {
    return {};
  }
  return MakeError(ErrorCode::kInvalidArgument,
                   "invalid {} name {:?}: expected 1 to {} letters, digits or characters of {:?}, "
                   "starting with a letter or a digit",
                   kind, name.substr(0, 2 * kMaxNameSize), kMaxNameSize, allowed_punctuation);
}

Result<size_t> ParseChoice(std::string_view text, std::span<const std::string_view> choices) {
  const auto choice = std::ranges::find(choices, text);
  if (choice != choices.end()) return choice - choices.begin();
  return MakeError(ErrorCode::kInvalidArgument, "'{}' is not one of {}", text,
                   fmt::join(choices, ", "));
}

}  // namespace spindown
