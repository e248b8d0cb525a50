#pragma once

#include <fmt/format.h>

#include <string>
#include <string_view>

#include "base/identifiers.h"

namespace spindown {

inline constexpr std::string_view kRevocationKeyPrefix = "revocations/";

// Returns a key without a value, which every transaction that revokes a grant of `volume` rewrites.
// While its revision stays the same, a gateway need not read the VolumeRecord again. The volumes
// share a few such keys, so one small request confirms all grants of a gateway.
inline std::string MakeRevocationKey(VolumeId volume) {
  constexpr VolumeId kKeyCount = 16;
  return fmt::format("{}{:02}", kRevocationKeyPrefix, volume % kKeyCount);
}

}  // namespace spindown
