#include "runtime/posix/detached_call.h"

#include <sys/wait.h>
#include <unistd.h>

#include <cstdlib>
#include <limits>

namespace spindown {

Result<> RunDetached(const std::function<Result<>()>& function) {
  const pid_t child = fork();
  if (child == 0) {
    // daemon(3) forks again, and ends this child with 0.
    if (daemon(/*nochdir=*/1, /*noclose=*/0) != 0) _exit(EXIT_FAILURE);
    close_range(STDERR_FILENO + 1, std::numeric_limits<unsigned>::max(), 0);
    _exit(function() ? EXIT_SUCCESS : EXIT_FAILURE);
  }
  int status = 0;
  if (child > 0 && waitpid(child, &status, 0) == child && status == 0) return {};
  return MakeError(ErrorCode::kIoError, "cannot start a detached process");
}

}  // namespace spindown
