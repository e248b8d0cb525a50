#pragma once

#include <cstdint>
#include <filesystem>

#include "base/result.h"
#include "deployment/etcd_history.h"

namespace spindown {

std::filesystem::path GetEtcdDatabasePath(const std::filesystem::path& data_directory);

// Checks the tree, the revisions and the value checksums in the database of a stopped etcd member.
// A starting member indexes the stored keys without any check, so a corrupt key would make clients
// see an older value or none. Fails with kCorrupt, also if the database lacks an entry up to
// `snapshot_index`. Adds every stored value to `history`.
Result<> VerifyEtcdDatabase(const std::filesystem::path& data_directory, uint64_t snapshot_index,
                            EtcdHistoryScanner& history);

}  // namespace spindown
