#pragma once

#include <filesystem>

#include "base/result.h"

namespace spindown {

// Fails with kLimitExceeded unless this process may lock a database of etcd's maximum size.
Result<> CheckEtcdMemoryLockLimit();

// Starts a child process that locks the member's database in the page cache until the caller exits.
// etcd then never rereads a page from the disk after its verification. Otherwise a leader could
// send a page whose write was lost to a serving member, in a snapshot. etcd 3.4 cannot do this
// itself. The child logs a warning if the database exceeds RLIMIT_MEMLOCK.
Result<> StartEtcdMemoryLock(const std::filesystem::path& data_directory);

// Blocks until that child of a stopped member has exited, for at most a few seconds.
void WaitForEtcdMemoryUnlock(const std::filesystem::path& data_directory);

}  // namespace spindown
