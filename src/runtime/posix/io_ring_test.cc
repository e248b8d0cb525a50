#include "runtime/posix/io_ring.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <liburing.h>

#include <climits>

#include "runtime/future.h"
#include "runtime/posix/file_descriptor.h"

namespace spindown {
namespace {

class IoRingTest : public testing::Test {
 protected:
  void SetUp() override {
    io_uring probe{};
    if (io_uring_queue_init(1, &probe, 0) < 0) GTEST_SKIP() << "io_uring is unavailable";
    io_uring_queue_exit(&probe);
  }

  FileOperation MakeRead() { return {FileOperation::Kind::kRead, {0, 1}, {&vector, 1}}; }

  Future<bool> Start(int descriptor, std::span<FileOperation> operations) {
    const Promise<bool> promise;
    ring.Spawn([](Task<> execution, Promise<bool> ended) -> Task<> {
      co_await std::move(execution);
      ended.SetValue(true);
    }(ring.Execute(descriptor, operations, IoRing::Order::kConcurrent), promise));
    return promise.GetFuture();
  }
  void WaitForEnd(const Future<bool>& future) {
    loop.Run([](Future<bool> ended) -> Task<> { co_await ended; }(future));
  }

  char byte = 0;
  iovec vector{&byte, 1};
  FileDescriptor zeros{open("/dev/zero", O_RDONLY | O_CLOEXEC)};
  EventLoop loop;
  IoRing ring{loop};
};

TEST_F(IoRingTest, HungFileDelaysNoOtherAndItsCompletionsMayExceedTheRing) {
  std::array<int, 2> pipe_ends{};
  ASSERT_EQ(pipe2(pipe_ends.data(), O_CLOEXEC), 0);
  const FileDescriptor read_end(pipe_ends[0]);
  const FileDescriptor write_end(pipe_ends[1]);
  std::vector<FileOperation> hung_reads(300, MakeRead());
  std::vector<Future<bool>> hung_ends;
  hung_ends.reserve(hung_reads.size());
  for (FileOperation& read : hung_reads) hung_ends.push_back(Start(read_end.value(), {&read, 1}));

  FileOperation other_read = MakeRead();
  WaitForEnd(Start(zeros.value(), {&other_read, 1}));
  EXPECT_EQ(other_read.result, 1);

  const std::string bytes(hung_reads.size(), 'x');
  ASSERT_EQ(write(write_end.value(), bytes.data(), bytes.size()), bytes.size());
  for (const Future<bool>& end : hung_ends) WaitForEnd(end);
  for (const FileOperation& read : hung_reads) EXPECT_EQ(read.result, 1);
}

// Since Linux 6.10, the invalid entry ends the submission.
TEST_F(IoRingTest, ShortSubmissionIsContinued) {
  const std::vector<iovec> excessive_vectors(IOV_MAX + 1, vector);
  std::array reads = {MakeRead(), MakeRead(), MakeRead()};
  reads[1].vectors = excessive_vectors;
  WaitForEnd(Start(zeros.value(), reads));
  EXPECT_EQ(reads[0].result, 1);
  EXPECT_EQ(reads[1].result, -EINVAL);
  EXPECT_EQ(reads[2].result, 1);
}

}  // namespace
}  // namespace spindown
