#include "runtime/posix/buffered_tls_socket.h"

#include <sys/socket.h>

#include <algorithm>

#include "base/check.h"
#include "base/units.h"
#include "runtime/posix/receive_buffer.h"
#include "runtime/posix/socket_error.h"

namespace spindown {
namespace {

// Only the alerts for a peer that does not read can reach this size.
constexpr size_t kMaxOutputSize = 512 * kKiB;

BufferedTlsSocket& GetSocket(BIO* bio) {
  return *static_cast<BufferedTlsSocket*>(BIO_get_data(bio));
}

}  // namespace

const BIO_METHOD* BufferedTlsSocket::CreateBioMethod() {
  BIO_METHOD* const method = BIO_meth_new(BIO_TYPE_SOURCE_SINK, "buffered socket");
  SPINDOWN_CHECK(method != nullptr);
  BIO_meth_set_read(method, [](BIO* bio, char* data, int size) {
    return GetSocket(bio).ReadInput(bio, {data, static_cast<size_t>(size)});
  });
  BIO_meth_set_write(method, [](BIO* bio, const char* data, int size) {
    std::string& output = GetSocket(bio).output_;
    if (output.size() + size > kMaxOutputSize) return -1;
    output.append(data, size);
    return size;
  });
  // NOLINTNEXTLINE(google-runtime-int): the signature is OpenSSL's.
  BIO_meth_set_ctrl(method, [](BIO* bio, int command, long /*number*/, void* /*pointer*/) -> long {
    if (command == BIO_CTRL_EOF) return GetSocket(bio).has_input_ended_ ? 1 : 0;
    // OpenSSL flushes after an alert or a key update.
    return command == BIO_CTRL_FLUSH && GetSocket(bio).TrySend() ? 1 : 0;
  });
  return method;
}

BIO* BufferedTlsSocket::CreateBio() {
  static const BIO_METHOD* const kMethod = CreateBioMethod();
  BIO* const bio = BIO_new(kMethod);
  SPINDOWN_CHECK(bio != nullptr);
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  return bio;
}

int BufferedTlsSocket::ReadInput(BIO* bio, std::span<char> destination) {
  BIO_clear_retry_flags(bio);
  if (input_.empty() && receive_size_ > 0) {
    BufferPtr buffer = AcquireReceiveBuffer();
    const ssize_t size = recv(socket_, buffer->bytes().data(), receive_size_, 0);
    has_input_ended_ = size == 0;
    if (size == 0 || (size < 0 && errno != EAGAIN && errno != EINTR)) return static_cast<int>(size);
    if (std::cmp_less(size, receive_size_)) receive_size_ = 0;
    if (size > 0) {
      input_ = buffer->bytes().first(size);
      input_buffer_ = std::move(buffer);
    }
  }
  if (input_.empty()) {
    BIO_set_retry_read(bio);
    return -1;
  }
  const size_t size = std::min(destination.size(), input_.size());
  std::ranges::copy(input_.first(size), destination.begin());
  input_ = input_.subspan(size);
  if (input_.empty()) input_buffer_.reset();
  return static_cast<int>(size);
}

Result<> BufferedTlsSocket::TrySend() {
  if (output_.empty()) return {};
  const Result<size_t> size = CheckTransfer(
      send(socket_, output_.data() + output_position_, output_.size() - output_position_, 0));
  if (!size) return ForwardError(size);
  sent_size_ += *size;
  output_position_ += *size;
  if (output_position_ == output_.size()) {
    std::string().swap(output_);
    output_position_ = 0;
  }
  return {};
}

}  // namespace spindown
