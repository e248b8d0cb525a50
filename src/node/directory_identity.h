#pragma once

#include <cstdint>
#include <optional>

#include "base/identifiers.h"
#include "runtime/storage.h"
#include "runtime/task.h"

namespace spindown {

inline constexpr uint32_t kDirectoryFormatVersion = 4;
inline constexpr uint32_t kMinDirectoryFormatVersion = 2;

// The contents of the file `identity`, which binds a data directory to one node of one cluster.
struct DirectoryIdentity {
  uint32_t format_version = kDirectoryFormatVersion;
  uint64_t cluster_id = 0;
  NodeId node = 0;
};

// Returns nothing if the file is empty or damaged. Fails with kUnsupportedVersion for a directory
// of an unsupported format version.
Task<Result<std::optional<DirectoryIdentity>>> ReadDirectoryIdentity(Storage& storage);
Task<Result<>> WriteDirectoryIdentity(Storage& storage, DirectoryIdentity identity);

}  // namespace spindown
