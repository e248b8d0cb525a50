#include "base/codec.h"

namespace spindown {

void Encoder::Write(const std::string& value) {
  WriteVarint(value.size());
  ReserveSpace(value.size());
  size_ += value.copy(&buffer_[size_], value.size());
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

void Decoder::SetError(ErrorCode code) {
  if (!error_) error_ = code;
  fields_ = {};
}

}  // namespace spindown
