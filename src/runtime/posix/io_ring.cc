#include "runtime/posix/io_ring.h"

#include <absl/cleanup/cleanup.h>
#include <liburing.h>
#include <spdlog/spdlog.h>
#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>

#include <array>

#include "base/check.h"
#include "runtime/posix/asio_completion.h"

namespace spindown {
namespace {

// A ring of this size occupies 8 KiB, so that 1,000 processes fit 8 MiB of locked memory.
constexpr size_t kSubmissionQueueSize = 64;
constexpr size_t kCompletionQueueSize = 2 * kSubmissionQueueSize;
constexpr size_t kMaxBatchSize = 32;
constexpr int kDiscardMode = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE;

struct Batch {
  size_t pending_count = 0;
  WaitQueue completed;
};

// The user data of a submission.
struct Submission {
  FileOperation* operation;
  Batch* batch;
};

void PrepareEntry(io_uring_sqe* entry, int descriptor, const FileOperation& operation) {
  const auto& [kind, range, vectors, result] = operation;
  switch (kind) {
    case FileOperation::Kind::kRead:
      return io_uring_prep_readv(entry, descriptor, vectors.data(), vectors.size(), range.offset);
    case FileOperation::Kind::kWrite:
      return io_uring_prep_writev(entry, descriptor, vectors.data(), vectors.size(), range.offset);
    case FileOperation::Kind::kSyncedWrite:
      return io_uring_prep_writev2(entry, descriptor, vectors.data(), vectors.size(), range.offset,
                                   RWF_DSYNC);
    case FileOperation::Kind::kDiscard:
      return io_uring_prep_fallocate(entry, descriptor, kDiscardMode, range.offset, range.length);
    case FileOperation::Kind::kSync:
      return io_uring_prep_fsync(entry, descriptor, IORING_FSYNC_DATASYNC);
  }
}

ssize_t CallBlocking(int descriptor, const FileOperation& operation) {
  const auto& [kind, range, vectors, result] = operation;
  switch (kind) {
    case FileOperation::Kind::kRead:
      return preadv(descriptor, vectors.data(), vectors.size(), range.offset);
    case FileOperation::Kind::kWrite:
      return pwritev(descriptor, vectors.data(), vectors.size(), range.offset);
    case FileOperation::Kind::kSyncedWrite:
      return pwritev2(descriptor, vectors.data(), vectors.size(), range.offset, RWF_DSYNC);
    case FileOperation::Kind::kDiscard:
      return fallocate(descriptor, kDiscardMode, range.offset, range.length);
    case FileOperation::Kind::kSync:
      return fdatasync(descriptor);
  }
}

}  // namespace

IoRing::IoRing(EventLoop& loop)
    : loop_(loop), ring_(std::make_unique<io_uring>()), completion_slots_(kCompletionQueueSize) {
  if (const int result = io_uring_queue_init(kSubmissionQueueSize, ring_.get(), 0); result < 0) {
    spdlog::warn("io_uring is unavailable ({}); file I/O blocks the event loop",
                 std::generic_category().message(-result));
    ring_.reset();
    return;
  }
  Spawn(SubmitOperations());
  Spawn(PollCompletions());
}

IoRing::~IoRing() {
  if (!ring_) return;
  while (submitted_count_ > 0) {
    io_uring_cqe* completion = nullptr;
    io_uring_wait_cqe(ring_.get(), &completion);
    ReapCompletions();
  }
  tasks_.CancelAll();
  io_uring_queue_exit(ring_.get());
}

Task<> IoRing::Execute(int descriptor, std::span<FileOperation> operations, Order order) {
  if (!ring_) {
    co_await loop_.WaitForEndOfIteration();
    for (FileOperation& operation : operations) {
      const ssize_t result = CallBlocking(descriptor, operation);
      operation.result = result < 0 ? -errno : result;
    }
    co_return;
  }
  while (!operations.empty()) {
    const size_t count = std::min(operations.size(), kMaxBatchSize);
    co_await ExecuteBatch(descriptor, operations.first(count), order);
    operations = operations.subspan(count);
  }
}

Task<> IoRing::ExecuteBatch(int descriptor, std::span<FileOperation> operations, Order order) {
  const Semaphore::Permit permit = co_await completion_slots_.Acquire(operations.size());
  // A chain of linked entries must not span two submissions.
  while (io_uring_sq_space_left(ring_.get()) < operations.size()) {
    co_await operations_submitted_.Wait();
  }
  Batch batch{.pending_count = operations.size()};
  std::array<Submission, kMaxBatchSize> submissions;
  for (size_t index = 0; index < operations.size(); ++index) {
    submissions[index] = {&operations[index], &batch};
    io_uring_sqe* const entry = io_uring_get_sqe(ring_.get());
    PrepareEntry(entry, descriptor, operations[index]);
    io_uring_sqe_set_data(entry, &submissions[index]);
    if (order == Order::kSequential && index + 1 < operations.size()) {
      io_uring_sqe_set_flags(entry, IOSQE_IO_LINK | IOSQE_ASYNC);
    }
  }
  operations_queued_.NotifyOne();
  co_await batch.completed.Wait();
}

Task<> IoRing::SubmitOperations() {
  while (true) {
    if (io_uring_sq_ready(ring_.get()) == 0) co_await operations_queued_.Wait();
    co_await loop_.WaitForEndOfIteration();
    const int queued_count = static_cast<int>(io_uring_sq_ready(ring_.get()));
    // A partial submission, for lack of kernel memory, could separate a sync from its writes.
    SPINDOWN_CHECK(io_uring_submit(ring_.get()) == queued_count);
    submitted_count_ += queued_count;
    operations_submitted_.NotifyAll();
    ReapCompletions();  // Reads from the page cache have already completed.
  }
}

Task<> IoRing::PollCompletions() {
  boost::asio::posix::stream_descriptor registration(loop_.io_context(), ring_->ring_fd);
  const absl::Cleanup release_descriptor = [&] { registration.release(); };
  while (true) {
    co_await registration.async_wait(boost::asio::posix::descriptor_base::wait_read, kUseFuture);
    ReapCompletions();
  }
}

void IoRing::ReapCompletions() {
  io_uring_cqe* completion = nullptr;
  while (io_uring_peek_cqe(ring_.get(), &completion) == 0) {
    const auto [operation, batch] = *static_cast<Submission*>(io_uring_cqe_get_data(completion));
    operation->result = completion->res;
    io_uring_cqe_seen(ring_.get(), completion);
    --submitted_count_;
    if (--batch->pending_count == 0) batch->completed.NotifyOne();
  }
}

}  // namespace spindown
