#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "runtime/posix/detached_process.h"

namespace spindown {

// Runs `body` in a child process that the kernel kills when the calling thread exits, so that no
// process of an etcd member outlives it. The child exits with a failure if `body` returns.
Result<std::unique_ptr<DetachedProcess>> ForkMemberChild(const std::function<void()>& body);

// The children that run beside etcd each lock one of these files in the data directory.
inline constexpr const char* kMemoryLockName = "mlock.lock";
inline constexpr const char* kProxyLockName = "proxy.lock";

// The lock only identifies the calling process.
FileDescriptor LockMemberChildFile(const std::filesystem::path& data_directory, const char* name);

// Blocks until those children of a stopped member have exited, for at most a few seconds.
void WaitForMemberChildren(const std::filesystem::path& data_directory);

}  // namespace spindown
