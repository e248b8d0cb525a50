#include "runtime/posix/buffered_tls_socket.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <array>
#include <memory>

#include "base/units.h"
#include "runtime/posix/file_descriptor.h"

namespace spindown {
namespace {

// The sockets keep message boundaries, so each message stands for one system call.
class BufferedTlsSocketTest : public testing::Test {
 protected:
  static std::array<FileDescriptor, 2> CreateSocketPair() {
    std::array<int, 2> ends{};
    EXPECT_EQ(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK, 0, ends.data()), 0);
    return {FileDescriptor(ends[0]), FileDescriptor(ends[1])};
  }

  std::array<FileDescriptor, 2> ends = CreateSocketPair();
  BufferedTlsSocket socket{ends[0].value()};
  std::unique_ptr<BIO, int (*)(BIO*)> bio{socket.CreateBio(), BIO_free};
  std::array<char, 16> bytes{};
};

TEST_F(BufferedTlsSocketTest, RecordsShareOneSend) {
  ASSERT_EQ(BIO_write(bio.get(), "one", 3), 3);
  ASSERT_EQ(BIO_write(bio.get(), "two", 3), 3);
  EXPECT_EQ(socket.sent_size(), 0);
  ASSERT_TRUE(socket.TrySend());
  EXPECT_EQ(recv(ends[1].value(), bytes.data(), bytes.size(), 0), 6);
}

TEST_F(BufferedTlsSocketTest, ShortReceiveIsNotFollowedByAnother) {
  ASSERT_EQ(send(ends[1].value(), "one", 3, 0), 3);
  ASSERT_EQ(send(ends[1].value(), "last", 4, 0), 4);
  socket.EnableReceive(bytes.size());
  EXPECT_EQ(BIO_read(bio.get(), bytes.data(), 2), 2);
  EXPECT_EQ(BIO_read(bio.get(), bytes.data(), bytes.size()), 1);
  EXPECT_EQ(BIO_read(bio.get(), bytes.data(), bytes.size()), -1);
  EXPECT_TRUE(BIO_should_retry(bio.get()));
  socket.EnableReceive(bytes.size());
  EXPECT_EQ(BIO_read(bio.get(), bytes.data(), bytes.size()), 4);
}

TEST_F(BufferedTlsSocketTest, UnsentOutputIsBounded) {
  while (socket.GetWrittenSize() < kMiB && BIO_write(bio.get(), bytes.data(), bytes.size()) > 0) {
  }
  EXPECT_EQ(socket.GetWrittenSize(), 512 * kKiB);
}

}  // namespace
}  // namespace spindown
