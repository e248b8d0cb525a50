#include "deployment/protobuf_fields.h"

namespace spindown {
namespace {

uint64_t ConsumeVarint(std::string_view& input) {
  uint64_t value = 0;
  for (unsigned shift = 0; shift < 64 && !input.empty(); shift += 7) {
    const uint64_t byte = static_cast<uint8_t>(ConsumeBytes(input, 1).front());
    value |= (byte & 0x7FU) << shift;
    if (byte < 0x80) break;
  }
  return value;
}

}  // namespace

std::string_view ConsumeBytes(std::string_view& input, uint64_t max_size) {
  const std::string_view bytes = input.substr(0, max_size);
  input.remove_prefix(bytes.size());
  return bytes;
}

ProtobufFields ParseProtobufFields(std::string_view input) {
  constexpr uint64_t kLengthDelimited = 2;
  ProtobufFields message;
  while (!input.empty()) {
    const uint64_t tag = ConsumeVarint(input);
    const uint64_t integer = ConsumeVarint(input);
    const std::string_view bytes = ConsumeBytes(input, tag % 8 == kLengthDelimited ? integer : 0);
    if (const uint64_t field = tag / 8; field < ProtobufFields::kFieldCount) {
      message.integers[field] = integer;
      message.bytes[field] = bytes;
    }
  }
  return message;
}

}  // namespace spindown
