#pragma once

// The positional encoding of log frames and of the data of release 0.1.0; see
// docs/design/formats/encoding.md. Everything else uses base/protobuf.h.
//
// An aggregate is encoded as its field count followed by its fields in declaration order. A decoder
// leaves absent trailing fields at their defaults, so a stored struct evolves by appending fields
// and never by reordering them. A deleted field becomes Reserved.

#include <boost/pfr/core.hpp>
#include <protozero/varint.hpp>

#include <algorithm>
#include <bit>
#include <cstdint>
#include <optional>
#include <ranges>
#include <string>
#include <string_view>
#include <type_traits>
#include <utility>

#include "base/boxed_optional.h"
#include "base/reserved.h"
#include "base/result.h"
#include "base/units.h"

namespace spindown {
namespace codec_internal {

inline constexpr size_t kMaxVarintSize = protozero::max_varint_length;

template <typename T>
concept Sequence = requires(T sequence) { sequence.emplace_back(); };

}  // namespace codec_internal

class Encoder {
 public:
  // The encoding of the values that were written since the last Clear.
  std::string_view fields() const { return {buffer_.data(), size_}; }
  void Clear() { size_ = 0; }

  template <typename T>
  void Write(const T& value) {
    if constexpr (std::is_enum_v<T>) {
      Write(std::to_underlying(value));
    } else if constexpr (std::is_integral_v<T>) {
      WriteVarint(static_cast<uint64_t>(value));
    } else if constexpr (OptionalField<T>) {
      Write(value.has_value());
      if (value) Write(*value);
    } else if constexpr (std::ranges::range<T>) {
      WriteVarint(value.size());
      for (const auto& element : value) Write(element);
    } else {
      WriteVarint(boost::pfr::tuple_size_v<T>);
      boost::pfr::for_each_field(value, [&](const auto& field) { this->Write(field); });
    }
  }
  // The byte swap moves the zero bits of round numbers to the end that a varint omits.
  void Write(double value) { WriteVarint(std::byteswap(std::bit_cast<uint64_t>(value))); }
  void Write(Duration value) { Write(value.count()); }
  void Write(WallTime value) { Write(value.time_since_epoch()); }
  void Write(const std::string& value);
  template <typename Former>
  void Write(Reserved<Former> /*value*/) {
    Write(Former{});
  }

 private:
  void ReserveSpace(size_t size) {
    if (size_ + size > buffer_.size()) buffer_.resize(2 * (size_ + size));
  }
  void WriteVarint(uint64_t value) {
    ReserveSpace(codec_internal::kMaxVarintSize);
    size_ += protozero::add_varint_to_buffer(&buffer_[size_], value);
  }

  std::string buffer_;
  size_t size_ = 0;
};

// Decodes untrusted input. After the first error, reads yield zeros and Finish reports the error.
// The caller validates the range of enumerations.
class Decoder {
 public:
  explicit Decoder(std::string_view fields) : fields_(fields) {}

  template <typename T>
  void Read(T& value) {
    if constexpr (std::is_enum_v<T>) {
      value = static_cast<T>(Read<std::underlying_type_t<T>>());
    } else if constexpr (std::is_integral_v<T>) {
      const uint64_t encoded = ReadVarint();
      value = static_cast<T>(encoded);
      if (static_cast<uint64_t>(value) != encoded) SetError(ErrorCode::kCorrupt);
    } else if constexpr (OptionalField<T>) {
      value.reset();
      if (Read<bool>()) Read(value.emplace());
    } else if constexpr (codec_internal::Sequence<T>) {
      value.clear();
      for (uint64_t count = ReadVarint(); count > 0 && !error_; --count) Read(value.emplace_back());
    } else if constexpr (std::ranges::range<T>) {
      if (ReadVarint() != value.size()) SetError(ErrorCode::kCorrupt);
      for (auto& element : value) Read(element);
    } else {
      ReadAggregate(value);
    }
  }
  void Read(double& value) { value = std::bit_cast<double>(std::byteswap(ReadVarint())); }
  void Read(Duration& value) { value = Duration(Read<Duration::rep>()); }
  void Read(WallTime& value) { value = WallTime(Read<Duration>()); }
  void Read(std::string& value);
  template <typename Former>
  void Read(Reserved<Former>& /*value*/) {
    Read<Former>();
  }

  template <typename T>
  T Read() {
    T value{};
    Read(value);
    return value;
  }

  // Fails with kCorrupt for malformed or unread input, and with kUnsupportedVersion if an
  // aggregate has more fields than this release declares.
  Result<> Finish() const;

 private:
  template <typename T>
  void ReadAggregate(T& value) {
    const uint64_t field_count = ReadVarint();
    if (field_count > boost::pfr::tuple_size_v<T>) SetError(ErrorCode::kUnsupportedVersion);
    boost::pfr::for_each_field(value, [&](auto& field, size_t index) {
      if (index < field_count) this->Read(field);
    });
  }

  uint64_t ReadVarint() {
    uint64_t value = 0;
    for (size_t index = 0; index < std::min(fields_.size(), codec_internal::kMaxVarintSize);
         ++index) {
      const uint64_t byte = static_cast<uint8_t>(fields_[index]);
      value |= (byte & 0x7FU) << (7 * index);
      if (byte >= 0x80) continue;
      fields_.remove_prefix(index + 1);
      return value;
    }
    SetError(ErrorCode::kCorrupt);
    return 0;
  }
  void SetError(ErrorCode code);

  std::string_view fields_;
  std::optional<ErrorCode> error_;
};

template <typename T>
std::string EncodeToString(const T& value) {
  Encoder encoder;
  encoder.Write(value);
  return std::string(encoder.fields());
}

template <typename T>
Result<T> DecodeFromString(std::string_view fields) {
  Decoder decoder(fields);
  T value = decoder.Read<T>();
  if (const Result<> finished = decoder.Finish(); !finished) return ForwardError(finished);
  return value;
}

}  // namespace spindown
