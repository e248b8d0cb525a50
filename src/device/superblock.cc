#include "device/superblock.h"

#include "base/device_info.h"

namespace spindown {
namespace {

std::string FormatIdentity(const RegionIdentity& identity) {
  return fmt::format("cluster_id={:016x} node={} disk={} region={} size={}", identity.cluster_id,
                     FormatNodeName(identity.disk.node), identity.disk.index, identity.region_name,
                     identity.region_size);
}

}  // namespace

Result<Superblock> DecodeSuperblock(const Payload& stored) {
  if (const auto old = UnwrapRecord<Format2Superblock>(stored)) {
    return Superblock{
        .identity = old->identity, .generation = old->generation, .has_format2_size = true};
  }
  if (const auto body = Superblock::kFormat3.Unwrap(stored)) {
    return DecodeFromString<Superblock>(*body);
  }
  return UnwrapRecord<Superblock>(stored);
}

Result<Superblock> DecodeOwnSuperblock(const Payload& stored, const RegionIdentity& expected) {
  Result<Superblock> actual = DecodeSuperblock(stored);
  if (!actual || actual->identity == expected) return actual;
  return MakeError(ErrorCode::kConflict, "the superblock has {}, expected {}",
                   FormatIdentity(actual->identity), FormatIdentity(expected));
}

Payload EncodeSuperblock(const Superblock& superblock) {
  Payload stored = WrapRecord(superblock);
  stored.PadWithZeros(kMaxPhysicalSectorSize);
  return stored;
}

}  // namespace spindown
