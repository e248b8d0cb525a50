#include "fault_simulation/seed_runner.h"

#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstring>
#include <map>

#include "base/codec.h"
#include "base/result_macros.h"
#include "runtime/posix/file_descriptor.h"

namespace spindown::fault_simulation {
namespace {

constexpr rlimit kCpuSecondsLimit = {.rlim_cur = 120, .rlim_max = 121};

struct Job {
  uint64_t seed = 0;
  FileDescriptor output;
};

[[noreturn]] void RunChild(const Job& job) {
  setrlimit(RLIMIT_CPU, &kCpuSecondsLimit);
  const std::string encoded = EncodeToString(SimulateSeed(job.seed));
  // Unlike _exit, this runs the leak check of a sanitized build.
  std::exit(write(job.output.value(), encoded.data(), encoded.size()) > 0 ? 0 : 1);
}

Result<> StartJob(uint64_t seed, std::map<pid_t, Job>& jobs) {
  Job job{seed, FileDescriptor(memfd_create("seed-result", MFD_CLOEXEC))};
  std::ignore = std::fflush(nullptr);
  const pid_t process_id = job.output.is_valid() ? fork() : -1;
  if (process_id < 0) {
    return MakeError(ErrorCode::kUnavailable, "cannot start seed {}: {}", seed, strerror(errno));
  }
  if (process_id == 0) RunChild(job);
  jobs.emplace(process_id, std::move(job));
  return {};
}

SeedResult CollectResult(const Job& job, int wait_status) {
  std::string encoded(lseek(job.output.value(), 0, SEEK_END), '\0');
  if (wait_status == 0 && pread(job.output.value(), encoded.data(), encoded.size(), 0) > 0) {
    if (auto result = DecodeFromString<SeedResult>(encoded)) return *std::move(result);
  }
  return {job.seed, WIFSIGNALED(wait_status)
                        ? fmt::format("crash: {}", strsignal(WTERMSIG(wait_status)))
                        : fmt::format("crash: exit code {}", WEXITSTATUS(wait_status))};
}

}  // namespace

Result<> RunSeeds(SeedRange range, uint32_t job_count,
                  const std::function<void(const SeedResult&)>& handle_result) {
  std::map<pid_t, Job> jobs;
  for (uint64_t started_count = 0; started_count < range.seed_count || !jobs.empty();) {
    if (started_count < range.seed_count && jobs.size() < job_count) {
      SPINDOWN_RETURN_IF_ERROR(StartJob(range.first_seed + started_count++, jobs));
      continue;
    }
    int wait_status = 0;
    const pid_t process_id = TEMP_FAILURE_RETRY(wait(&wait_status));
    if (process_id < 0) {
      return MakeError(ErrorCode::kUnavailable, "cannot wait for a seed: {}", strerror(errno));
    }
    if (const auto job = jobs.extract(process_id)) {
      handle_result(CollectResult(job.mapped(), wait_status));
    }
  }
  return {};
}

}  // namespace spindown::fault_simulation
