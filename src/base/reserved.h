#pragma once

namespace spindown {

// Keeps the number of a deleted field of an encoded struct, since that number is the field's
// position. Decoders skip the field. `Former` is its last type, which the positional encoding needs
// for that.
template <typename Former>
struct Reserved {
  bool operator==(const Reserved&) const = default;
};

template <typename T>
inline constexpr bool kIsReserved = false;
template <typename Former>
inline constexpr bool kIsReserved<Reserved<Former>> = true;

}  // namespace spindown
