#include "simulator/flow/thread_team.h"

#include <sched.h>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>

#include <algorithm>
#include <atomic>
#include <latch>

namespace spindown::flow {
namespace {

size_t CountAvailableCpus() {
  cpu_set_t cpus;
  return sched_getaffinity(0, sizeof(cpus), &cpus) == 0 ? CPU_COUNT(&cpus) : 1;
}

// A thread that gets its CPU only after the end of the loop still reads this.
struct LoopProgress {
  explicit LoopProgress(size_t count) : remaining_count(static_cast<ptrdiff_t>(count)) {}

  std::atomic<size_t> next_index = 0;
  std::latch remaining_count;
};

}  // namespace

ThreadTeam::ThreadTeam(size_t max_thread_count)
    : thread_count_(std::clamp<size_t>(max_thread_count, 1, CountAvailableCpus())) {
  if (thread_count_ > 1) threads_ = std::make_unique<boost::asio::thread_pool>(thread_count_ - 1);
}

ThreadTeam::~ThreadTeam() = default;

void ThreadTeam::RunLoop(size_t count, size_t batch_size,
                         absl::FunctionRef<void(size_t, size_t)> visit) {
  const auto progress = std::make_shared<LoopProgress>(count);
  const auto run_batches = [progress, count, batch_size, visit](size_t thread_index) {
    for (size_t start = 0; (start = progress->next_index.fetch_add(batch_size)) < count;) {
      const size_t end = std::min(count, start + batch_size);
      for (size_t index = start; index < end; ++index) visit(index, thread_index);
      progress->remaining_count.count_down(static_cast<ptrdiff_t>(end - start));
    }
  };
  for (size_t thread_index = 1; thread_index < thread_count_; ++thread_index) {
    boost::asio::post(*threads_, [run_batches, thread_index] { run_batches(thread_index); });
  }
  run_batches(0);
  progress->remaining_count.wait();
}

}  // namespace spindown::flow
