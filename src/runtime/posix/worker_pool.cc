#include "runtime/posix/worker_pool.h"

#include <sys/eventfd.h>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>

#include "base/check.h"

namespace spindown {
namespace asio = boost::asio;

WorkerPool::WorkerPool(EventLoop& loop, uint32_t thread_count)
    : finish_event_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)),
      threads_(std::make_unique<asio::thread_pool>(thread_count)) {
  SPINDOWN_CHECK(finish_event_.is_valid());
  tasks_.Spawn(AwaitFinishedJobs(loop));
}

WorkerPool::~WorkerPool() {
  threads_.reset();
  CompleteFinishedJobs();
}

void WorkerPool::Enqueue(Job job) {
  asio::post(*threads_, [this, owned_job = std::make_unique<Job>(std::move(job))]() mutable {
    owned_job->run();
    {
      const std::scoped_lock lock(mutex_);
      finished_jobs_.push_back(std::move(owned_job));
    }
    eventfd_write(finish_event_.value(), 1);
  });
}

Task<> WorkerPool::AwaitFinishedJobs(EventLoop& loop) {
  DescriptorWatch watch(loop.poller(), finish_event_.value());
  while (true) {
    co_await watch.WaitUntilReadable();
    eventfd_t count = 0;
    eventfd_read(finish_event_.value(), &count);
    CompleteFinishedJobs();
  }
}

void WorkerPool::CompleteFinishedJobs() {
  std::vector<std::unique_ptr<Job>> jobs;
  {
    const std::scoped_lock lock(mutex_);
    jobs.swap(finished_jobs_);
  }
  for (const std::unique_ptr<Job>& job : jobs) job->complete();
}

}  // namespace spindown
