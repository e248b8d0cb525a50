#include "runtime/posix/worker_pool.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>

namespace spindown {
namespace asio = boost::asio;

WorkerPool::WorkerPool(EventLoop& loop, uint32_t thread_count)
    : loop_(loop), threads_(std::make_unique<asio::thread_pool>(thread_count)) {}

WorkerPool::~WorkerPool() = default;

void WorkerPool::Enqueue(Job job) {
  asio::post(*threads_, [this, owned_job = std::make_unique<Job>(std::move(job))]() mutable {
    owned_job->run();
    asio::post(loop_.io_context(), [finished = std::move(owned_job)] { finished->complete(); });
  });
}

}  // namespace spindown
