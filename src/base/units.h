#pragma once

#include <chrono>
#include <cstdint>

namespace spindown {

inline constexpr uint64_t kKiB = 1024;
inline constexpr uint64_t kMiB = 1024 * kKiB;
inline constexpr uint64_t kGiB = 1024 * kMiB;
inline constexpr uint64_t kTiB = 1024 * kGiB;
inline constexpr uint64_t kSectorSize = 512;

using Duration = std::chrono::nanoseconds;
// A reading of one monotonic Clock. Readings of different clocks are not comparable.
using TimePoint = std::chrono::time_point<std::chrono::steady_clock, Duration>;
// UTC calendar time. It can jump, so only schedules and reports depend on it.
using WallTime = std::chrono::sys_time<Duration>;

using namespace std::chrono_literals;  // NOLINT(google-build-using-namespace)

constexpr double ToSeconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

constexpr Duration FromSeconds(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

constexpr uint64_t DivideRoundingUp(uint64_t value, uint64_t divisor) {
  return (value + divisor - 1) / divisor;
}

constexpr uint64_t AlignUp(uint64_t value, uint64_t alignment) {
  return DivideRoundingUp(value, alignment) * alignment;
}

constexpr uint64_t AlignDown(uint64_t value, uint64_t alignment) {
  return value - (value % alignment);
}

// The half-open byte range [offset, offset + length).
struct ByteRange {
  uint64_t offset = 0;
  uint64_t length = 0;

  constexpr uint64_t end() const { return offset + length; }
  constexpr bool Overlaps(ByteRange other) const {
    return offset < other.end() && other.offset < end();
  }
  constexpr bool Contains(ByteRange other) const {
    return other.offset >= offset && other.length <= length &&
           other.offset - offset <= length - other.length;
  }
  auto operator<=>(const ByteRange&) const = default;
};

}  // namespace spindown
