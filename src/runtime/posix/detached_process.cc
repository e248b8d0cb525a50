#include "runtime/posix/detached_process.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <csignal>

#include "base/files.h"

namespace spindown {
namespace {

constexpr mode_t kOwnerOnlyMode = S_IRUSR | S_IWUSR;
constexpr struct flock kExclusiveLock = {.l_type = F_WRLCK, .l_whence = SEEK_SET};

std::unique_ptr<DetachedProcess> OpenProcess(pid_t process_id) {
  FileDescriptor descriptor(static_cast<int>(syscall(SYS_pidfd_open, process_id, 0)));
  if (!descriptor.is_valid()) return nullptr;
  return std::make_unique<DetachedProcess>(process_id, std::move(descriptor));
}

// Returns 0 if no process holds the lock.
pid_t GetLockHolder(const FileDescriptor& pid_file) {
  struct flock lock = kExclusiveLock;
  return fcntl(pid_file.value(), F_GETLK, &lock) == 0 && lock.l_type != F_UNLCK ? lock.l_pid : 0;
}

// Runs in the child. Returns only on failure, with errno set.
void ExecuteDetached(char* const* arguments, const FileDescriptor& log_file,
                     const FileDescriptor& pid_file) {
  if (fcntl(pid_file.value(), F_SETLK, &kExclusiveLock) != 0) {
    errno = EEXIST;
    return;
  }
  if (setsid() < 0 || dup2(open("/dev/null", O_RDONLY), STDIN_FILENO) < 0 ||
      dup2(log_file.value(), STDOUT_FILENO) < 0 || dup2(log_file.value(), STDERR_FILENO) < 0) {
    return;
  }
  // An inherited pipe that stayed open would block the caller's own parent.
  close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC);
  if (fcntl(pid_file.value(), F_SETFD, 0) != 0) return;
  sigset_t no_signals;
  sigemptyset(&no_signals);
  sigprocmask(SIG_SETMASK, &no_signals, nullptr);
  execvp(arguments[0], arguments);
}

// Returns the ID of the child once it has executed the program, or -1 with errno set.
pid_t ForkAndExecute(std::vector<std::string> arguments, const FileDescriptor& log_file,
                     const FileDescriptor& pid_file) {
  const std::vector<char*> pointers = MakeArgumentPointers(arguments);
  std::array<int, 2> error_pipe{};
  if (pipe2(error_pipe.data(), O_CLOEXEC) != 0) return -1;
  const FileDescriptor error_reader(error_pipe[0]);

  const pid_t child = fork();
  if (child == 0) {
    ExecuteDetached(pointers.data(), log_file, pid_file);
    std::ignore = write(error_pipe[1], &errno, sizeof(errno));
    _exit(EXIT_FAILURE);
  }
  close(error_pipe[1]);
  int child_error = 0;
  if (child < 0 || TEMP_FAILURE_RETRY(read(error_reader.value(), &child_error, sizeof(int))) <= 0) {
    return child;
  }
  waitpid(child, nullptr, 0);
  errno = child_error;
  return -1;
}

}  // namespace

std::vector<char*> MakeArgumentPointers(std::vector<std::string>& arguments) {
  std::vector<char*> pointers(arguments.size() + 1);
  std::ranges::transform(arguments, pointers.begin(), [](auto& text) { return text.data(); });
  return pointers;
}

Result<std::unique_ptr<DetachedProcess>> DetachedProcess::Start(
    const ProcessSpecification& specification) {
  const auto& [arguments, log_path, pid_path] = specification;
  const FileDescriptor log_file(
      open(log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, kOwnerOnlyMode));
  if (!log_file.is_valid()) return MakeFileError("open", log_path);
  const FileDescriptor pid_file(
      open(pid_path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, kOwnerOnlyMode));
  if (!pid_file.is_valid()) return MakeFileError("open", pid_path);

  const pid_t child = ForkAndExecute(arguments, log_file, pid_file);
  if (child < 0 && errno == EEXIST) {
    return MakeError(ErrorCode::kAlreadyExists, "process {} already holds {}",
                     GetLockHolder(pid_file), pid_path.string());
  }
  if (child < 0) return MakeFileError("execute", arguments.front());
  std::unique_ptr<DetachedProcess> process = OpenProcess(child);
  if (process && ftruncate(pid_file.value(), 0) == 0 &&
      dprintf(pid_file.value(), "%d\n", child) > 0) {
    return process;
  }
  const auto failure = MakeFileError("record the process in", pid_path);
  kill(child, SIGKILL);
  waitpid(child, nullptr, 0);
  return failure;
}

std::unique_ptr<DetachedProcess> DetachedProcess::Find(const std::filesystem::path& pid_path) {
  const FileDescriptor pid_file(open(pid_path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!pid_file.is_valid()) return nullptr;
  const pid_t holder = GetLockHolder(pid_file);
  if (holder == 0) return nullptr;
  std::unique_ptr<DetachedProcess> process = OpenProcess(holder);
  // The holder can exit, and its ID can be reused, before the pidfd is open.
  return GetLockHolder(pid_file) == holder ? std::move(process) : nullptr;
}

DetachedProcess::~DetachedProcess() {
  siginfo_t status{};
  waitid(P_PIDFD, descriptor(), &status, WEXITED | WNOHANG);
}

void DetachedProcess::SendSignal(int signal_number) const {
  syscall(SYS_pidfd_send_signal, descriptor(), signal_number, nullptr, 0);
}

bool DetachedProcess::WaitForExit(Duration timeout) const {
  pollfd request = {.fd = descriptor(), .events = POLLIN};
  const int timeout_ms = std::max(0, static_cast<int>(timeout / 1ms));
  return TEMP_FAILURE_RETRY(poll(&request, 1, timeout_ms)) > 0;
}

}  // namespace spindown
