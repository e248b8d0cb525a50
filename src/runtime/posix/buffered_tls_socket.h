#pragma once

#include <openssl/bio.h>

#include <cstdint>
#include <span>
#include <string>

#include "base/payload.h"
#include "base/result.h"

namespace spindown {

// Buffers the ciphertext between OpenSSL and a non-blocking socket, which it does not own, so that
// one system call transfers many TLS records. It holds no memory while both buffers are empty.
class BufferedTlsSocket {
 public:
  explicit BufferedTlsSocket(int socket) : socket_(socket) {}
  BufferedTlsSocket(const BufferedTlsSocket&) = delete;
  BufferedTlsSocket& operator=(const BufferedTlsSocket&) = delete;

  // The object must outlive the result. A write to it never blocks, and fails at 512 KiB of output.
  BIO* CreateBio();

  // Lets the BIO receive up to `size` bytes at a time, until it has drained the socket.
  // Requires size <= kReceiveBufferSize.
  void EnableReceive(size_t size) { receive_size_ = size; }
  bool has_input() const { return !input_.empty(); }
  bool is_receive_enabled() const { return receive_size_ > 0; }

  void ReserveOutput(size_t size) { output_.reserve(size); }
  // Sends as much output as the socket takes.
  Result<> TrySend();
  // Both count ciphertext from the creation of the object.
  uint64_t sent_size() const { return sent_size_; }
  uint64_t GetWrittenSize() const { return sent_size_ + output_.size() - output_position_; }

 private:
  static const BIO_METHOD* CreateBioMethod();
  // Follows the conventions of BIO_read.
  int ReadInput(BIO* bio, std::span<char> destination);

  int socket_;
  size_t receive_size_ = 0;
  bool has_input_ended_ = false;
  BufferPtr input_buffer_;
  std::span<const char> input_;
  std::string output_;
  size_t output_position_ = 0;  // Of the first unsent byte.
  uint64_t sent_size_ = 0;
};

}  // namespace spindown
