#include "base/codec.h"

namespace spindown {

void Encoder::Write(const std::string& value) {
  WriteVarint(value.size());
  fields += value;
}

void Decoder::Read(std::string& value) {
  const uint64_t size = ReadVarint();
  if (size > fields_.size()) {
    SetError(ErrorCode::kCorrupt);
    return;
  }
  value = fields_.substr(0, size);
  fields_.remove_prefix(size);
}

Result<> Decoder::Finish() const {
  if (error_ == ErrorCode::kUnsupportedVersion) {
    return MakeError(*error_, "encoded data has fields of a newer release; upgrade spindown");
  }
  if (error_ || !fields_.empty()) {
    return MakeError(ErrorCode::kCorrupt, "encoded data is malformed");
  }
  return {};
}

uint64_t Decoder::ReadVarint() {
  uint64_t value = 0;
  for (unsigned shift = 0; shift < 64 && !fields_.empty(); shift += 7) {
    const uint64_t byte = static_cast<uint8_t>(fields_.front());
    fields_.remove_prefix(1);
    value |= (byte & 0x7FU) << shift;
    if (byte < 0x80) return value;
  }
  SetError(ErrorCode::kCorrupt);
  return 0;
}

void Decoder::SetError(ErrorCode code) {
  if (!error_) error_ = code;
  fields_ = {};
}

}  // namespace spindown
