#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include "base/result.h"

namespace spindown {

// "VOLUME@NAME", which is also the export name of that snapshot.
struct SnapshotName {
  static constexpr char kSeparator = '@';

  static Result<SnapshotName> Parse(std::string_view text) {
    const size_t index = text.find(kSeparator);
    if (index == std::string_view::npos || index == 0 || index + 1 == text.size() ||
        text.contains('/')) {
      return MakeError(ErrorCode::kInvalidArgument, "invalid snapshot {:?}: expected VOLUME@NAME",
                       text);
    }
    return SnapshotName{std::string(text.substr(0, index)), std::string(text.substr(index + 1))};
  }

  std::string Format() const { return volume_name + kSeparator + snapshot_name; }

  std::string volume_name;
  std::string snapshot_name;
};

struct Snapshot;
struct VolumeRecord;

// The name under which clients open a volume or a snapshot: "VOLUME" or "VOLUME@NAME", either with
// an optional "~TOKEN".
//
// A name without a token denotes whichever volume or snapshot has that name now. A token denotes
// one of them forever. A volume accepts only its fence token or, while that is 0, no token or its
// identity token.
struct ExportName {
  static constexpr char kTokenSeparator = '~';

  // Text without a valid token is taken as a name as a whole.
  static ExportName Parse(std::string_view text);
  std::string Format() const;

  std::string volume_name;
  uint64_t token = 0;
  std::string snapshot_name;  // Empty for the volume itself.
};

// Both are nonzero. Two volumes or snapshots of one name share a token only if they are snapshots
// with the same contents, or with a probability of 2^-32.
uint64_t GetIdentityToken(const VolumeRecord& volume);
uint64_t GetIdentityToken(const VolumeRecord& volume, const Snapshot& snapshot);

// Returns a current name of `volume` that opens no later volume.
ExportName MakeUniqueExportName(const VolumeRecord& volume);

}  // namespace spindown
