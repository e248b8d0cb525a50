#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <memory>

namespace boost::asio {
class thread_pool;  // NOLINT(readability-identifier-naming)
}

namespace spindown::flow {

// Runs the iterations of a loop on several threads, including the caller's.
class ThreadTeam {
 public:
  // Has at least one thread, and no more than the process has CPUs.
  explicit ThreadTeam(size_t max_thread_count);
  ~ThreadTeam();

  size_t thread_count() const { return thread_count_; }
  // Calls visit(index, thread_index) for each index below `count`, and returns afterwards. A thread
  // takes `batch_size` indexes at a time, so their assignment to the threads differs between runs.
  void RunLoop(size_t count, size_t batch_size, absl::FunctionRef<void(size_t, size_t)> visit);

 private:
  size_t thread_count_;
  std::unique_ptr<boost::asio::thread_pool> threads_;  // Null for one thread.
};

}  // namespace spindown::flow
