#include "base/protobuf.h"

namespace spindown {
namespace protobuf {

void Decoder::ReadValue(protozero::pbf_reader& reader, double& value) {
  Require(reader.has_wire_type(WireType::fixed64));
  value = reader.get_double();
}

void Decoder::ReadValue(protozero::pbf_reader& reader, std::string& value) {
  value = ReadBytes(reader).to_string();
}

void Decoder::ReadValue(protozero::pbf_reader& reader, Payload& value) {
  const uint64_t size = ReadVarint(reader);
  Require(size <= attachment_.size() - attachment_offset_);
  value = attachment_.Slice(attachment_offset_, size);
  attachment_offset_ += size;
}

size_t Decoder::CountAdjacentElements(protozero::pbf_reader reader) {
  const protozero::pbf_tag_type number = reader.tag();
  size_t count = 1;
  for (reader.skip(); reader.next() && reader.tag() == number; reader.skip()) ++count;
  return count;
}

uint64_t Decoder::ReadVarint(protozero::pbf_reader& reader) {
  Require(reader.has_wire_type(WireType::varint));
  return reader.get_uint64();
}

protozero::data_view Decoder::ReadBytes(protozero::pbf_reader& reader) {
  Require(reader.has_wire_type(WireType::length_delimited));
  return reader.get_view();
}

}  // namespace protobuf

void ProtobufEncoder::WriteValue(protozero::pbf_writer& writer, uint32_t number, double value) {
  writer.add_double(number, value);
}

void ProtobufEncoder::WriteValue(protozero::pbf_writer& writer, uint32_t number,
                                 const std::string& value) {
  writer.add_bytes(number, value);
}

void ProtobufEncoder::WriteValue(protozero::pbf_writer& writer, uint32_t number,
                                 const Payload& value) {
  WriteVarint(writer, number, value.size());
  attachment.Append(value);
}

void ProtobufEncoder::WriteVarint(protozero::pbf_writer& writer, uint32_t number, uint64_t value) {
  writer.add_uint64(number, value);
}

}  // namespace spindown
