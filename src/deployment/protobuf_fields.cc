#include "deployment/protobuf_fields.h"

#include <protozero/pbf_reader.hpp>

namespace spindown {

ProtobufFields ParseProtobufFields(std::string_view input) {
  using enum protozero::pbf_wire_type;
  ProtobufFields message;
  try {
    for (protozero::pbf_reader reader(input.data(), input.size()); reader.next();) {
      const uint32_t number = reader.tag();
      if (number < ProtobufFields::kFieldCount && reader.has_wire_type(varint)) {
        message.integers[number] = reader.get_uint64();
      } else if (number < ProtobufFields::kFieldCount && reader.has_wire_type(length_delimited)) {
        const protozero::data_view bytes = reader.get_view();
        message.bytes[number] = {bytes.data(), bytes.size()};
      } else {
        reader.skip();
      }
    }
  } catch (const protozero::exception&) {
    return message;
  }
  return message;
}

}  // namespace spindown
