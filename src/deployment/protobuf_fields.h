#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace spindown {

// The first fields of a Protocol Buffers message, indexed by field number.
struct ProtobufFields {
  static constexpr size_t kFieldCount = 7;

  std::array<uint64_t, kFieldCount> integers{};
  std::array<std::string_view, kFieldCount> bytes{};
};

// Keeps varint and length-delimited fields. Malformed input yields the fields before the error.
ProtobufFields ParseProtobufFields(std::string_view input);

}  // namespace spindown
