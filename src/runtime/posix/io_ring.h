#pragma once

#include <sys/uio.h>

#include <memory>
#include <span>
#include <vector>

#include "base/units.h"
#include "runtime/posix/event_loop.h"

struct io_uring;  // NOLINT(readability-identifier-naming)

namespace spindown {

// One system call on a file.
struct FileOperation {
  enum class Kind { kRead, kWrite, kSyncedWrite, kDiscard, kSync };

  Kind kind = Kind::kSync;
  ByteRange range;
  std::span<const iovec> vectors;  // At most IOV_MAX, with a total length of range.length.
  int64_t result = 0;              // The system call's return value, or the negated error number.
};

// Executes file operations through io_uring, with one system call for each iteration of the event
// loop. Where the kernel denies io_uring, as in most containers, operations block the event loop.
//
// Only the queue depth of each device bounds the operations in progress, so a file that hangs
// delays no other. A ring for each device would exceed the limit on locked memory on a host with
// many nodes.
class IoRing {
 public:
  enum class Order {
    kConcurrent,
    kSequential,  // The operations after an incomplete one may be skipped.
  };

  explicit IoRing(EventLoop& loop);
  // Blocks until the kernel has completed the submitted operations, then cancels the tasks.
  ~IoRing();

  // Runs `task` until it completes or the ring is destroyed. Only such a task may await Execute,
  // because the kernel uses the buffers in its frame.
  void Spawn(Task<> task) { tasks_.Spawn(std::move(task)); }
  Task<> Execute(int descriptor, std::span<FileOperation> operations, Order order);
  // Like Execute, but in order and on the thread of the event loop.
  Task<> ExecuteBlocking(int descriptor, std::span<FileOperation> operations);

 private:
  struct Batch {
    size_t pending_count = 0;
    bool is_split = false;  // The kernel took its entries in several submissions.
    WaitQueue completed;
  };
  // The user data of an entry.
  struct Submission {
    FileOperation* operation;
    Batch* batch;
  };

  // Returns false if the operations must be repeated, because their order was not enforced.
  Task<bool> ExecuteBatch(int descriptor, std::span<FileOperation> operations, Order order);
  Task<> SubmitOperations();
  Task<> PollCompletions();
  void ReapCompletions();

  EventLoop& loop_;
  std::unique_ptr<io_uring> ring_;      // Null if io_uring is unavailable.
  std::vector<Batch*> queued_batches_;  // For each entry that the kernel has not taken.
  uint32_t submitted_count_ = 0;  // Operations that the kernel has accepted and not completed.
  WaitQueue operations_queued_;
  WaitQueue operations_submitted_;
  TaskScope tasks_;
};

}  // namespace spindown
