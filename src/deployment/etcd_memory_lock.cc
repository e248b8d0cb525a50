#include "deployment/etcd_memory_lock.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <thread>
#include <utility>

#include "base/files.h"
#include "deployment/etcd_child_process.h"
#include "deployment/etcd_database.h"

namespace spindown {
namespace {

constexpr Duration kPollInterval = 250ms;
constexpr Duration kExitTimeout = 5s;
// Twice etcd's quota, because two mappings overlap while the database grows.
constexpr uint64_t kRequiredLockSize = 4 * kGiB;
constexpr const char* kLockFileName = "mlock.lock";

// Follows the growth of the file, and its replacement by a snapshot or a defragmentation.
[[noreturn]] void LockFileInMemory(const std::filesystem::path& path) {
  void* mapping = MAP_FAILED;
  struct stat mapped{};
  for (bool has_warned = false;; std::this_thread::sleep_for(kPollInterval)) {
    const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
    struct stat current{};
    if (!file.is_valid() || fstat(file.value(), &current) != 0 || current.st_size == 0) continue;
    if (current.st_ino == mapped.st_ino && current.st_size == mapped.st_size) continue;
    void* const previous = mapping;
    mapping = mmap(nullptr, current.st_size, PROT_READ, MAP_SHARED, file.value(), 0);
    const bool is_locked = mapping != MAP_FAILED && mlock(mapping, current.st_size) == 0;
    if (!is_locked && !std::exchange(has_warned, true)) {
      spdlog::warn("{}; RLIMIT_MEMLOCK must exceed twice its size of {} bytes",
                   MakeFileError("mlock", path).error().message, current.st_size);
    }
    if (previous != MAP_FAILED) munmap(previous, mapped.st_size);
    mapped = current;
  }
}

}  // namespace

// The trial also accounts for CAP_IPC_LOCK. It populates no page.
Result<> CheckEtcdMemoryLockLimit() {
  void* const mapping =
      mmap(nullptr, kRequiredLockSize, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  const bool is_locked =
      mapping != MAP_FAILED && mlock2(mapping, kRequiredLockSize, MLOCK_ONFAULT) == 0;
  if (mapping != MAP_FAILED) munmap(mapping, kRequiredLockSize);
  if (is_locked) return {};
  return MakeError(ErrorCode::kLimitExceeded,
                   "RLIMIT_MEMLOCK must be at least {} bytes, or damage to this member's disk can "
                   "spread to other members; raise it, or pass --allow-unlocked-memory",
                   kRequiredLockSize);
}

Result<> StartEtcdMemoryLock(const std::filesystem::path& data_directory) {
  const auto child = ForkMemberChild([&] {
    const FileDescriptor lock_file(open((data_directory / kLockFileName).c_str(),
                                        O_RDWR | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
    std::ignore = lockf(lock_file.value(), F_LOCK, 0);  // It only identifies this process.
    LockFileInMemory(GetEtcdDatabasePath(data_directory));
  });
  return child ? Result<>() : ForwardError(child);
}

void WaitForEtcdMemoryUnlock(const std::filesystem::path& data_directory) {
  if (const auto child = DetachedProcess::Find(data_directory / kLockFileName)) {
    child->WaitForExit(kExitTimeout);
  }
}

}  // namespace spindown
