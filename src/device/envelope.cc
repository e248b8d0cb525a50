#include "device/envelope.h"

#include <boost/endian/arithmetic.hpp>

#include <algorithm>
#include <array>
#include <cstring>

#include "base/checksum.h"
#include "base/units.h"

namespace spindown {
namespace {

struct Header {
  std::array<char, 8> magic;
  boost::endian::little_uint32_t version;
  boost::endian::little_uint32_t body_size;
  boost::endian::little_uint32_t body_checksum;
};
static_assert(sizeof(Header) == EnvelopeFormat::kHeaderSize);

// Stale volume data of the simulator can be where an envelope is expected.
bool HasTags(const Payload& data) { return std::ranges::any_of(data.segments(), &Segment::tag); }

Header ParseHeader(const Payload& stored) {
  Header header{};
  if (stored.size() >= sizeof(header) && !HasTags(stored.Slice(0, sizeof(header)))) {
    stored.Slice(0, sizeof(header)).CopyTo({reinterpret_cast<char*>(&header), sizeof(header)});
  }
  return header;
}

// Covers `version`, so that damage to it is not mistaken for another format. Version 1 did
// not cover it, and keeps its plain CRC32C.
uint32_t ComputeChecksum(std::string_view body, uint32_t version) {
  return ComputeCrc32c(body, version - 1);
}

}  // namespace

std::unexpected<Error> MakeVersionError(std::string_view subject, uint32_t actual,
                                        uint32_t supported) {
  return MakeError(ErrorCode::kUnsupportedVersion,
                   "{} has format version {}, but this release supports version {}; {}", subject,
                   actual, supported,
                   actual > supported ? "upgrade spindown" : "use the release that wrote it");
}

Payload EnvelopeFormat::Wrap(std::string_view body) const {
  Header header{.version = version,
                .body_size = static_cast<uint32_t>(body.size()),
                .body_checksum = ComputeChecksum(body, version)};
  magic.copy(header.magic.data(), header.magic.size());
  std::string stored(reinterpret_cast<const char*>(&header), sizeof(header));
  stored.append(body);
  Payload padded = Payload::FromBytes(stored);
  padded.PadWithZeros(kSectorSize);
  return padded;
}

uint64_t EnvelopeFormat::GetStoredSize(const Payload& prefix) const {
  const Header header = ParseHeader(prefix);
  if (std::string_view(header.magic.data(), header.magic.size()) != magic) return 0;
  return AlignUp(kHeaderSize + header.body_size, kSectorSize);
}

Result<std::string> EnvelopeFormat::Unwrap(const Payload& stored) const {
  const uint64_t stored_size = GetStoredSize(stored);
  if (stored_size == 0 || stored_size > stored.size() || HasTags(stored.Slice(0, stored_size))) {
    return MakeError(ErrorCode::kCorrupt, "no complete {} structure", magic);
  }
  const Header header = ParseHeader(stored);
  std::string body = stored.Slice(kHeaderSize, header.body_size).ToString();
  if (ComputeChecksum(body, header.version) != header.body_checksum) {
    return MakeError(ErrorCode::kCorrupt, "checksum mismatch in a {} structure", magic);
  }
  if (header.version != version) {
    return MakeVersionError(magic, header.version, version);
  }
  return body;
}

}  // namespace spindown
