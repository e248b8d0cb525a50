#include "gateway/nbd/reply_writer.h"

namespace spindown::nbd {
namespace {

// QEMU rejects an error chunk of more than 1,000 bytes.
constexpr size_t kMaxMessageSize = 512;

}  // namespace

void ReplyWriter::SendSuccess(const Request& request) {
  stream_.Send(ViewBytes(SimpleReply{.cookie = request.cookie}));
}

void ReplyWriter::SendError(const Request& request, ErrorValue error, std::string_view message) {
  if (has_structured_replies_) {
    message = message.substr(0, kMaxMessageSize);
    SendChunk(request, kChunkError,
              ConcatenateBytes(Uint32(error), Uint16(message.size())).append(message));
  } else {
    stream_.Send(ViewBytes(SimpleReply{.error = error, .cookie = request.cookie}));
  }
}

void ReplyWriter::SendData(const Request& request, const Payload& data) {
  if (!has_structured_replies_) {
    SendSuccess(request);
  } else if (data.segments().size() == 1 && data.segments().front().is_zero() &&
             !request.HasFlag(kDontFragmentFlag)) {
    SendChunk(request, kChunkHole, ConcatenateBytes(request.offset, request.length));
    return;
  } else {
    SendChunk(request, kChunkData, ViewBytes(request.offset), request.length);
  }
  stream_.Send(data);
}

void ReplyWriter::SendBlockStatus(const Request& request, Context context,
                                  std::span<const ByteRange> ranges) {
  const uint32_t range_state = context.is_dirty_bitmap ? kStateDirty : 0;
  const uint32_t gap_state = context.is_dirty_bitmap ? 0 : kStateHole | kStateZero;
  std::string fields = ConcatenateBytes(Uint32(context.id));
  size_t remaining_count = request.HasFlag(kRequestOneFlag) ? 1 : kMaxDescriptorCount;
  uint64_t offset = request.offset;
  const auto describe_until = [&](uint64_t end, uint32_t state) {
    if (end == offset || remaining_count == 0) return;
    fields += ConcatenateBytes(Uint32(end - offset), Uint32(state));
    offset = end;
    --remaining_count;
  };
  for (const ByteRange range : ranges) {
    describe_until(range.offset, gap_state);
    describe_until(range.end(), range_state);
  }
  describe_until(request.range().end(), gap_state);
  SendChunk(request, kChunkBlockStatus, fields, 0, context.is_last ? kChunkDoneFlag : 0);
}

void ReplyWriter::SendChunk(const Request& request, ChunkType type, std::string_view fields,
                            uint32_t data_size, uint16_t flags) {
  stream_.Send(ViewBytes(ChunkHeader{.flags = flags,
                                     .type = type,
                                     .cookie = request.cookie,
                                     .length = fields.size() + data_size}));
  stream_.Send(fields);
}

}  // namespace spindown::nbd
