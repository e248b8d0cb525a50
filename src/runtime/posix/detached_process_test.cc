#include "runtime/posix/detached_process.h"

#include <gtest/gtest.h>

#include <csignal>

#include "base/files.h"
#include "runtime/posix/testing/fixtures.h"

namespace spindown {
namespace {

class DetachedProcessTest : public testing::Test {
 protected:
  Result<std::unique_ptr<DetachedProcess>> StartProcess(std::vector<std::string> arguments) {
    return DetachedProcess::Start({std::move(arguments), log_path, pid_path});
  }

  TemporaryDirectory directory;
  std::filesystem::path log_path = directory.path() / "log";
  std::filesystem::path pid_path = directory.path() / "pid";
};

TEST_F(DetachedProcessTest, PidFileIsExclusiveUntilTheProcessExits) {
  const auto process = StartProcess({"sleep", "60"}).value();
  EXPECT_EQ(DetachedProcess::Find(pid_path)->process_id(), process->process_id());
  EXPECT_TRUE(HasError(StartProcess({"true"}), ErrorCode::kAlreadyExists));
  process->SendSignal(SIGKILL);
  ASSERT_TRUE(process->WaitForExit(1min));
  EXPECT_EQ(DetachedProcess::Find(pid_path), nullptr);
}

TEST_F(DetachedProcessTest, UnlockedPidFileNamesNoProcess) {
  ASSERT_TRUE(WritePrivateFile(pid_path, std::to_string(getpid())));
  EXPECT_EQ(DetachedProcess::Find(pid_path), nullptr);
}

TEST_F(DetachedProcessTest, BothOutputStreamsGoToTheLog) {
  ASSERT_TRUE(StartProcess({"sh", "-c", "echo out; echo error >&2"}).value()->WaitForExit(1min));
  EXPECT_EQ(ReadFile(log_path).value(), "out\nerror\n");
}

TEST_F(DetachedProcessTest, MissingProgramIsReported) {
  EXPECT_TRUE(HasError(StartProcess({directory.path() / "missing"}), ErrorCode::kNotFound));
}

}  // namespace
}  // namespace spindown
