#include "deployment/etcd_child_process.h"

#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>

#include "base/files.h"

namespace spindown {

Result<std::unique_ptr<DetachedProcess>> ForkMemberChild(const std::function<void()>& body) {
  const pid_t parent = getpid();
  const pid_t child = fork();
  if (child < 0) return MakeFileError("fork", "the etcd member");
  if (child == 0) {
    close_range(STDERR_FILENO + 1, ~0U, 0);
    if (prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && getppid() == parent) body();
    _exit(EXIT_FAILURE);
  }
  FileDescriptor descriptor(static_cast<int>(syscall(SYS_pidfd_open, child, 0)));
  if (!descriptor.is_valid()) return MakeFileError("open", "a child process of the etcd member");
  return std::make_unique<DetachedProcess>(child, std::move(descriptor));
}

}  // namespace spindown
