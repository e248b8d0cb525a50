#pragma once

#include <span>
#include <string_view>

#include "gateway/nbd/protocol.h"
#include "runtime/posix/byte_stream.h"
#include "runtime/wait_queue.h"

namespace spindown::nbd {

// Encodes the replies of the transmission phase.
class ReplyWriter {
 public:
  ReplyWriter(ByteStream& stream, bool has_structured_replies)
      : stream_(stream), has_structured_replies_(has_structured_replies) {}

  // Each of these queues one complete reply.
  void SendSuccess(const Request& request);
  void SendError(const Request& request, ErrorValue error, std::string_view message);
  void SendData(const Request& request, const Payload& data);
  // `allocated` is sorted, disjoint and within the range of `request`.
  void SendBlockStatus(const Request& request, std::span<const ByteRange> allocated);

  // Sends the magic number of the next reply ahead of that reply. If one was already sent ahead,
  // it first waits for the reply that completes it.
  Task<> SendNextMagic();

 private:
  void SendHeader(std::string_view header);
  // Sends the header and `fields`. The caller sends `data_size` further bytes.
  void SendChunk(const Request& request, ChunkType type, std::string_view fields,
                 uint32_t data_size = 0);

  ByteStream& stream_;
  bool has_structured_replies_;
  bool has_sent_next_magic_ = false;
  WaitQueue header_completed_;
};

}  // namespace spindown::nbd
