#pragma once

// The Protocol Buffers encoding of aggregates; see docs/design/formats/encoding.md.
//
// A field's number is its position in the struct, from 1. A decoder skips unknown fields and leaves
// absent ones at their defaults. A struct therefore evolves by appending fields, and never by
// reordering them or by changing a default. A deleted field becomes Reserved.

#include <absl/container/fixed_array.h>
#include <boost/pfr/core.hpp>
#include <protozero/pbf_reader.hpp>
#include <protozero/pbf_writer.hpp>

#include <array>
#include <cstdint>
#include <optional>
#include <ranges>
#include <string>
#include <string_view>
#include <type_traits>
#include <utility>

#include "base/boxed_optional.h"
#include "base/check.h"
#include "base/payload.h"
#include "base/reserved.h"
#include "base/result.h"
#include "base/units.h"

namespace spindown {
namespace protobuf {

template <typename T>
concept Varint = std::is_integral_v<T> || std::is_enum_v<T> || std::same_as<T, Duration> ||
                 std::same_as<T, WallTime>;

template <typename T>
concept Number = Varint<T> || std::same_as<T, double>;

template <typename T>
concept Repeated = std::ranges::range<T> && !std::same_as<T, std::string>;

// Where a message is required, any other type is field 1 of a message.
template <typename T>
concept Struct = std::is_aggregate_v<T> && !Repeated<T>;

template <typename T>
const T& GetDefaultValue() {
  static const T kDefaultValue{};
  return kDefaultValue;
}

template <Varint T>
constexpr uint64_t ToVarint(T value) {
  if constexpr (std::same_as<T, WallTime>) {
    return ToVarint<Duration>(value.time_since_epoch());
  } else if constexpr (std::same_as<T, Duration>) {
    return static_cast<uint64_t>(value.count());
  } else {
    return static_cast<uint64_t>(value);
  }
}

// Truncates a `varint` that is out of range.
template <Varint T>
constexpr T FromVarint(uint64_t varint) {
  if constexpr (std::same_as<T, WallTime> || std::same_as<T, Duration>) {
    return T(Duration(static_cast<Duration::rep>(varint)));
  } else {
    return static_cast<T>(varint);
  }
}

// Decodes untrusted input, and throws protozero::exception if it is malformed.
class Decoder {
 public:
  explicit Decoder(Payload attachment) : attachment_(std::move(attachment)) {}

  template <typename T>
  void ReadMessage(protozero::pbf_reader reader, T& message) {
    if constexpr (!Struct<T>) {
      size_t element_count = 0;
      while (reader.next(1)) ReadField(reader, message, element_count);
    } else {
      std::array<size_t, boost::pfr::tuple_size_v<T>> element_counts{};
      while (reader.next()) {
        const size_t field_index = reader.tag() - 1;
        if (field_index >= element_counts.size()) reader.skip();
        boost::pfr::for_each_field(message, [&](auto& field, size_t index) {
          if (index == field_index) this->ReadField(reader, field, element_counts[index]);
        });
      }
    }
  }

  bool is_attachment_consumed() const { return attachment_offset_ == attachment_.size(); }

 private:
  using WireType = protozero::pbf_wire_type;

  static void Require(bool condition) {
    if (!condition) throw protozero::exception();
  }

  template <typename T>
  void ReadField(protozero::pbf_reader& reader, T& field, size_t& element_count) {
    if constexpr (kIsReserved<T>) {
      reader.skip();
    } else if constexpr (OptionalField<T>) {
      ReadValue(reader, field.emplace());
    } else if constexpr (Repeated<T>) {
      if constexpr (Number<typename T::value_type>) {
        if (reader.has_wire_type(WireType::length_delimited)) {
          ReadPacked(reader, field, element_count);
          return;
        }
      }
      if constexpr (requires { field.reserve(1); }) {
        if (field.empty()) field.reserve(CountAdjacentElements(reader));
      }
      ReadValue(reader, AppendElement(field, element_count));
    } else {
      ReadValue(reader, field);
    }
  }

  template <typename T>
  static void ReadPacked(protozero::pbf_reader& reader, T& field, size_t& element_count) {
    if constexpr (Varint<typename T::value_type>) {
      for (const uint64_t varint : reader.get_packed_uint64()) {
        AssignVarint(AppendElement(field, element_count), varint);
      }
    } else {
      for (const double value : reader.get_packed_double()) {
        AppendElement(field, element_count) = value;
      }
    }
  }

  template <typename T>
  static auto& AppendElement(T& field, size_t& element_count) {
    if constexpr (requires { field.emplace_back(); }) {
      return field.emplace_back();
    } else {
      Require(element_count < field.size());
      return field[element_count++];
    }
  }

  template <Varint T>
  static void AssignVarint(T& value, uint64_t varint) {
    value = FromVarint<T>(varint);
    Require(ToVarint(value) == varint);
  }

  template <typename T>
  void ReadValue(protozero::pbf_reader& reader, T& value) {
    if constexpr (Varint<T>) {
      AssignVarint(value, ReadVarint(reader));
    } else {
      // The enclosing struct's initializer must not supply the fields that the encoder omitted.
      value = T{};
      ReadMessage(protozero::pbf_reader(ReadBytes(reader)), value);
    }
  }
  static void ReadValue(protozero::pbf_reader& reader, double& value);
  static void ReadValue(protozero::pbf_reader& reader, std::string& value);
  void ReadValue(protozero::pbf_reader& reader, Payload& value);

  // Counts the current field and its direct successors with the same number. A vector of exactly
  // that capacity is never moved, and wastes no memory in a process that keeps it.
  static size_t CountAdjacentElements(protozero::pbf_reader reader);
  static uint64_t ReadVarint(protozero::pbf_reader& reader);
  static protozero::data_view ReadBytes(protozero::pbf_reader& reader);

  Payload attachment_;
  uint64_t attachment_offset_ = 0;
};

}  // namespace protobuf

// Encodes a message into `fields`. The contents of Payload values go to `attachment` without a
// copy.
struct ProtobufEncoder {
  std::string fields;
  Payload attachment;

  template <typename T>
  void Write(const T& message) {
    protozero::pbf_writer writer(fields);
    WriteMessage(writer, message);
  }

 private:
  template <typename T>
  void WriteMessage(protozero::pbf_writer& writer, const T& message) {
    if constexpr (!protobuf::Struct<T>) {
      WriteField(writer, 1, message, message);
    } else {
      [[maybe_unused]] const T& defaults = protobuf::GetDefaultValue<T>();
      [&]<uint32_t... kIndexes>(std::integer_sequence<uint32_t, kIndexes...>) {
        (this->WriteField(writer, kIndexes + 1, boost::pfr::get<kIndexes>(message),
                          boost::pfr::get<kIndexes>(defaults)),
         ...);
      }(std::make_integer_sequence<uint32_t, boost::pfr::tuple_size_v<T>>());
    }
  }

  template <typename T>
  void WriteField(protozero::pbf_writer& writer, uint32_t number, const T& field,
                  const T& default_value) {
    if constexpr (kIsReserved<T>) {
      return;
    } else if constexpr (OptionalField<T>) {
      if (field) WriteValue(writer, number, *field);
    } else if constexpr (protobuf::Number<T> || std::same_as<T, std::string>) {
      if (field != default_value) WriteValue(writer, number, field);
    } else if constexpr (!protobuf::Repeated<T>) {
      WriteValue(writer, number, field);
    } else if constexpr (protobuf::Varint<typename T::value_type>) {
      WritePackedVarints(writer, number, field);
    } else if constexpr (protobuf::Number<typename T::value_type>) {
      writer.add_packed_double(number, field.begin(), field.end());
    } else {
      for (const auto& element : field) WriteValue(writer, number, element);
    }
  }

  // protozero's packed fields append each byte separately.
  template <typename T>
  static void WritePackedVarints(protozero::pbf_writer& writer, uint32_t number, const T& field) {
    if (field.empty()) return;
    absl::FixedArray<char> bytes(field.size() * protozero::max_varint_length);
    size_t size = 0;
    for (const auto element : field) {
      size += protozero::add_varint_to_buffer(bytes.data() + size, protobuf::ToVarint(element));
    }
    writer.add_bytes(number, bytes.data(), size);
  }

  template <typename T>
  void WriteValue(protozero::pbf_writer& writer, uint32_t number, const T& value) {
    if constexpr (protobuf::Varint<T>) {
      WriteVarint(writer, number, protobuf::ToVarint(value));
    } else {
      const size_t previous_size = fields.size();
      {
        protozero::pbf_writer nested_writer(writer, number);
        WriteMessage(nested_writer, value);
      }
      // protozero omits an empty message, which would drop an element or an optional value.
      if (fields.size() == previous_size) WriteValue(writer, number, std::string());
    }
  }
  static void WriteValue(protozero::pbf_writer& writer, uint32_t number, double value);
  static void WriteValue(protozero::pbf_writer& writer, uint32_t number, const std::string& value);
  void WriteValue(protozero::pbf_writer& writer, uint32_t number, const Payload& value);
  static void WriteVarint(protozero::pbf_writer& writer, uint32_t number, uint64_t value);
};

// Requires a `message` without Payload contents.
template <typename T>
std::string EncodeProtobuf(const T& message) {
  ProtobufEncoder encoder;
  encoder.Write(message);
  SPINDOWN_CHECK(encoder.attachment.empty());
  return std::move(encoder.fields);
}

// Fails with kCorrupt for malformed input. The caller validates the range of enumerations.
template <typename T>
Result<T> DecodeProtobuf(std::string_view fields, Payload attachment = {}) {
  protobuf::Decoder decoder(std::move(attachment));
  Result<T> message{std::in_place};
  bool is_valid = false;
  try {
    decoder.ReadMessage({fields.data(), fields.size()}, *message);
    is_valid = decoder.is_attachment_consumed();
  } catch (const protozero::exception&) {
    is_valid = false;
  }
  if (!is_valid) message = MakeError(ErrorCode::kCorrupt, "encoded data is malformed");
  return message;
}

}  // namespace spindown
