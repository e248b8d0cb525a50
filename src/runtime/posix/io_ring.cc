#include "runtime/posix/io_ring.h"

#include <liburing.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>

#include "base/check.h"

namespace spindown {
namespace {

// A ring of this size occupies 8 KiB, so that 1,000 processes fit 8 MiB of locked memory.
constexpr size_t kSubmissionQueueSize = 64;
constexpr size_t kMaxBatchSize = 32;
constexpr Duration kSubmitRetryDelay = 1ms;
constexpr int kDiscardMode = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE;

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

IoRing::IoRing(EventLoop& loop) : loop_(loop), ring_(std::make_unique<io_uring>()) {
  int result = io_uring_queue_init(kSubmissionQueueSize, ring_.get(), 0);
  // Linux before 5.5 drops the completions that exceed the ring.
  if (result == 0 && (ring_->features & IORING_FEAT_NODROP) == 0) {
    io_uring_queue_exit(ring_.get());
    result = -EOPNOTSUPP;
  }
  if (result < 0) {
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

Task<> IoRing::ExecuteBlocking(int descriptor, std::span<FileOperation> operations) {
  co_await loop_.WaitForEndOfIteration();
  for (FileOperation& operation : operations) {
    const ssize_t result = CallBlocking(descriptor, operation);
    operation.result = result < 0 ? -errno : result;
  }
}

Task<> IoRing::Execute(int descriptor, std::span<FileOperation> operations, Order order) {
  if (!ring_) co_return co_await ExecuteBlocking(descriptor, operations);
  while (!operations.empty()) {
    const size_t count = std::min(operations.size(), kMaxBatchSize);
    if (co_await ExecuteBatch(descriptor, operations.first(count), order)) {
      operations = operations.subspan(count);
    }
  }
}

Task<bool> IoRing::ExecuteBatch(int descriptor, std::span<FileOperation> operations, Order order) {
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
  queued_batches_.insert(queued_batches_.end(), operations.size(), &batch);
  operations_queued_.NotifyOne();
  co_await batch.completed.Wait();
  // The sync of a split chain may have preceded its writes. A repetition must not hide an error,
  // which a sync reports only once.
  co_return !batch.is_split || order == Order::kConcurrent ||
      std::ranges::any_of(operations,
                          [](const FileOperation& operation) { return operation.result < 0; });
}

Task<> IoRing::SubmitOperations() {
  while (true) {
    if (io_uring_sq_ready(ring_.get()) == 0) co_await operations_queued_.Wait();
    co_await loop_.WaitForEndOfIteration();
    // The kernel stops at an invalid entry, when it lacks memory, or while completions overflow.
    const int result = io_uring_submit(ring_.get());
    SPINDOWN_CHECK(result >= 0 || result == -EAGAIN || result == -EBUSY || result == -EINTR ||
                   result == -ENOMEM);
    const size_t count = std::max(result, 0);
    if (count > 0 && count < queued_batches_.size() &&
        queued_batches_[count - 1] == queued_batches_[count]) {
      queued_batches_[count]->is_split = true;
    }
    queued_batches_.erase(queued_batches_.begin(), queued_batches_.begin() + count);
    submitted_count_ += count;
    operations_submitted_.NotifyAll();
    ReapCompletions();  // Reads from the page cache have already completed.
    if (count == 0) co_await loop_.clock().SleepFor(kSubmitRetryDelay);
  }
}

Task<> IoRing::PollCompletions() {
  DescriptorWatch watch(loop_.poller(), ring_->ring_fd);
  while (true) {
    co_await watch.WaitUntilReadable();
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
