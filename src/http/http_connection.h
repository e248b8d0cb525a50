#pragma once

#include <memory>
#include <string>

#include "http/http_message.h"
#include "runtime/posix/byte_stream.h"

namespace spindown {

// The HTTP/1.1 messages on one stream. Reads fail with the stream's error, with kCorrupt for a
// malformed message, and with kLimitExceeded for an oversized header or body.
class HttpConnection {
 public:
  explicit HttpConnection(std::unique_ptr<ByteStream> stream) : stream_(std::move(stream)) {}

  Task<Result<HttpRequest>> ReadRequest(uint64_t max_body_size);
  void SendResponse(HttpResponse response);

  void SendRequest(HttpRequest request);
  Task<Result<HttpResponse>> ReadResponse(uint64_t max_body_size);

  // True if the last read succeeded and its message allows another request.
  bool is_persistent() const { return is_persistent_; }
  ByteStream& stream() { return *stream_; }

 private:
  template <typename Parser>
  Task<Result<>> ReadMessage(Parser& parser, uint64_t max_body_size);
  Task<Result<>> ReadMoreInput();

  std::unique_ptr<ByteStream> stream_;
  std::string unparsed_input_;
  bool is_persistent_ = false;
  bool is_head_request_ = false;
};

}  // namespace spindown
