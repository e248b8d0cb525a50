#pragma once

#include <sys/types.h>

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/units.h"
#include "runtime/posix/file_descriptor.h"

namespace spindown {

// Returns the null-terminated array that exec(3) takes. It points into `arguments`.
std::vector<char*> MakeArgumentPointers(std::vector<std::string>& arguments);

struct ProcessSpecification {
  std::vector<std::string> arguments;  // The first is the program, searched in PATH.
  std::filesystem::path log_path;      // Standard output and standard error are appended to it.
  std::filesystem::path pid_path;
};

// A handle of a process in its own session, which outlives the handle and the process that started
// it. The process holds a POSIX lock on its PID file for its whole life, and is identified by that
// lock. A stale PID file or a reused process ID therefore never refers to another process.
class DetachedProcess {
 public:
  // Fails with kAlreadyExists if a process holds the PID file, and with kNotFound if the program
  // does not exist. The new process is a child of the caller.
  static Result<std::unique_ptr<DetachedProcess>> Start(const ProcessSpecification& specification);
  // Returns the running process that holds `pid_path`, or null.
  static std::unique_ptr<DetachedProcess> Find(const std::filesystem::path& pid_path);

  DetachedProcess(pid_t process_id, FileDescriptor descriptor)
      : process_id_(process_id), descriptor_(std::move(descriptor)) {}
  DetachedProcess(const DetachedProcess&) = delete;
  DetachedProcess& operator=(const DetachedProcess&) = delete;
  // Reaps the process if it is a child that has exited.
  ~DetachedProcess();

  pid_t process_id() const { return process_id_; }
  // A pidfd, which becomes readable when the process exits.
  int descriptor() const { return descriptor_.value(); }

  // Has no effect after the process has exited.
  void SendSignal(int signal_number) const;
  // Blocks for at most `timeout`, and returns whether the process has exited.
  bool WaitForExit(Duration timeout) const;
  bool HasExited() const { return WaitForExit(0s); }

 private:
  pid_t process_id_;
  FileDescriptor descriptor_;
};

}  // namespace spindown
