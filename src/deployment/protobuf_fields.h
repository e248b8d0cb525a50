#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace spindown {

// The first fields of a Protocol Buffers message, indexed by field number.
struct ProtobufFields {
  static constexpr size_t kFieldCount = 6;

  std::array<uint64_t, kFieldCount> integers{};
  std::array<std::string_view, kFieldCount> bytes{};
};

// Removes and returns at most `max_size` bytes from the start of `input`.
std::string_view ConsumeBytes(std::string_view& input, uint64_t max_size);

// Supports only varint and length-delimited fields, like the messages in etcd's files. Malformed
// input yields arbitrary fields.
ProtobufFields ParseProtobufFields(std::string_view input);

}  // namespace spindown
