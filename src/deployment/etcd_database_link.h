#pragma once

// A hard link to a member's database exists until it is verified, and while the member runs behind
// a client proxy. etcd installs a snapshot by a rename, so the link exposes one, also after a
// crash.

#include <filesystem>

#include "base/result.h"

namespace spindown {

std::filesystem::path GetEtcdDatabaseLinkPath(const std::filesystem::path& data_directory);

// Keeps an existing link. Without a database, it creates an empty file instead.
Result<> LinkEtcdDatabase(const std::filesystem::path& data_directory);

bool IsEtcdDatabaseLinked(const std::filesystem::path& data_directory);

}  // namespace spindown
