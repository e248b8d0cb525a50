#pragma once

#include <span>
#include <string_view>

#include "gateway/nbd/protocol.h"
#include "runtime/posix/byte_stream.h"

namespace spindown::nbd {

// Encodes the replies of the transmission phase.
class ReplyWriter {
 public:
  static constexpr size_t kMaxDescriptorCount = 4096;  // In one block status chunk.

  struct Context {
    uint32_t id = 0;
    bool is_dirty_bitmap = false;
    bool is_last = true;  // Its chunk completes the reply.
  };

  ReplyWriter(ByteStream& stream, bool has_structured_replies)
      : stream_(stream), has_structured_replies_(has_structured_replies) {}

  // Each of these queues one complete reply.
  void SendSuccess(const Request& request);
  void SendError(const Request& request, ErrorValue error, std::string_view message);
  void SendData(const Request& request, const Payload& data);

  // `ranges` are the allocated or dirty ones: sorted, disjoint and within the range of `request`.
  void SendBlockStatus(const Request& request, Context context, std::span<const ByteRange> ranges);

 private:
  // Sends the header and `fields`. The caller sends `data_size` further bytes.
  void SendChunk(const Request& request, ChunkType type, std::string_view fields,
                 uint32_t data_size = 0, uint16_t flags = kChunkDoneFlag);

  ByteStream& stream_;
  bool has_structured_replies_;
};

}  // namespace spindown::nbd
