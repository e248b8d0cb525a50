#include "runtime/posix/payload_checksum.h"

#include "base/checksum.h"
#include "runtime/posix/io_vectors.h"

namespace spindown {
namespace {

// Below this size, computing a checksum is as fast as concatenating it.
constexpr uint64_t kMinCachedSize = 64 * kKiB;

// Polynomials over GF(2), with the coefficient of x^0 in the highest bit.
constexpr uint32_t kCrc32cPolynomial = 0x82F63B78;
constexpr uint32_t kOne = 1U << 31U;

uint32_t MultiplyPolynomials(uint32_t left, uint32_t right) {
  uint32_t product = 0;
  for (; left != 0; left <<= 1U) {
    if ((left & kOne) != 0) product ^= right;
    right = (right >> 1U) ^ ((right & 1U) * kCrc32cPolynomial);
  }
  return product;
}

// Returns first * x^(8 * second_size) + second.
uint32_t ConcatenateChecksums(uint32_t first, uint32_t second, uint64_t second_size) {
  for (uint32_t power = kOne >> 8U; first != 0 && second_size > 0; second_size >>= 1U) {
    if ((second_size & 1U) != 0) first = MultiplyPolynomials(first, power);
    power = MultiplyPolynomials(power, power);
  }
  return first ^ second;
}

uint32_t ExtendChecksum(uint32_t checksum, const Segment& segment) {
  if (segment.buffer && segment.length >= kMinCachedSize &&
      segment.length == segment.buffer->bytes().size()) {
    std::optional<uint32_t>& cached = segment.buffer->cached_crc32c();
    if (!cached) cached = ComputeCrc32c(segment.bytes());
    return ConcatenateChecksums(checksum, *cached, segment.length);
  }
  absl::InlinedVector<iovec, 4> vectors;
  AppendIoVectors(segment, vectors);
  for (const auto& [data, size] : vectors) {
    checksum = ComputeCrc32c({static_cast<const char*>(data), size}, checksum);
  }
  return checksum;
}

}  // namespace

uint32_t ComputePayloadCrc32c(const Payload& payload) {
  uint32_t checksum = 0;
  for (const Segment& segment : payload.segments()) checksum = ExtendChecksum(checksum, segment);
  return checksum;
}

}  // namespace spindown
