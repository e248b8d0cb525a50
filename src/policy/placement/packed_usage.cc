#include "policy/placement/packed_usage.h"

#include <bit>

#include "base/codec.h"

namespace spindown {
namespace {

// Most sizes are multiples of 1 MiB, so the rotation leaves a short varint.
constexpr int kSizeRotation = 20;

// `Usage` is a DiskUsage, possibly constant.
template <typename Usage, typename Visitor>
void VisitSizes(Usage& usage, Visitor visit) {
  auto& [size, first_gear_size, archive_size, first_gear_archive_size, small_volume_size,
         home_count, incoming_size, unreserved_size] = usage;
  for (auto* const field : {&size, &first_gear_size, &archive_size, &first_gear_archive_size,
                            &small_volume_size, &incoming_size, &unreserved_size}) {
    visit(*field);
  }
}

void WriteSize(Encoder& encoder, uint64_t size) { encoder.Write(std::rotr(size, kSizeRotation)); }
uint64_t ReadSize(Decoder& decoder) { return std::rotl(decoder.Read<uint64_t>(), kSizeRotation); }

template <typename Map>
void WriteMirroredSizes(Encoder& encoder, const Map& sizes) {
  encoder.Write(sizes.size());
  for (const auto& [key, size] : sizes) {
    encoder.Write(key.first);
    encoder.Write(key.second);
    WriteSize(encoder, size);
  }
}

template <typename Map>
void ReadMirroredSizes(Decoder& decoder, Map& sizes) {
  typename Map::sequence_type entries(decoder.Read<size_t>());
  for (auto& [key, size] : entries) {
    decoder.Read(key.first);
    decoder.Read(key.second);
    size = ReadSize(decoder);
  }
  sizes.adopt_sequence(boost::container::ordered_unique_range, std::move(entries));
}

}  // namespace

std::vector<char> PackUsage(const SpaceMap::VolumeUsage& usage) {
  Encoder encoder;
  encoder.Write(usage.disks.size());
  for (const auto& [disk, disk_usage] : usage.disks) {
    encoder.Write(disk);
    encoder.Write(disk_usage.home_count);
    VisitSizes(disk_usage, [&](uint64_t size) { WriteSize(encoder, size); });
  }
  WriteMirroredSizes(encoder, usage.mirrored_sizes);
  WriteMirroredSizes(encoder, usage.disk_mirrored_sizes);
  return {encoder.fields().begin(), encoder.fields().end()};
}

SpaceMap::VolumeUsage UnpackUsage(std::span<const char> bytes) {
  Decoder decoder({bytes.data(), bytes.size()});
  SpaceMap::VolumeUsage usage;
  decltype(usage.disks)::sequence_type disks(decoder.Read<size_t>());
  for (auto& [disk, disk_usage] : disks) {
    decoder.Read(disk);
    decoder.Read(disk_usage.home_count);
    VisitSizes(disk_usage, [&](uint64_t& size) { size = ReadSize(decoder); });
  }
  usage.disks.adopt_sequence(boost::container::ordered_unique_range, std::move(disks));
  ReadMirroredSizes(decoder, usage.mirrored_sizes);
  ReadMirroredSizes(decoder, usage.disk_mirrored_sizes);
  return usage;
}

}  // namespace spindown
