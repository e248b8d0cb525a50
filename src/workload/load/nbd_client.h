#pragma once

#include <absl/container/btree_map.h>

#include <memory>

#include "gateway/nbd/protocol.h"
#include "runtime/future.h"
#include "runtime/posix/byte_stream.h"
#include "runtime/posix/event_loop.h"
#include "workload/load/nbd_uri.h"

namespace spindown {

// A pipelining NBD client for the load generators. An error reply yields kNoSpace or kIoError. A
// lost connection fails every pending and later request. Pending requests never complete after
// the client is destroyed.
class NbdClient {
 public:
  static Task<Result<std::unique_ptr<NbdClient>>> Connect(EventLoop& loop, NbdEndpoint endpoint,
                                                          Duration timeout);

  uint64_t size() const { return size_; }
  bool is_connected() const { return status_.has_value(); }

  Future<Result<Payload>> Read(ByteRange range) {
    return SendRequest(nbd::kCommandRead, range, {});
  }
  // Both yield an empty Payload.
  Future<Result<Payload>> Write(uint64_t offset, const Payload& data) {
    return SendRequest(nbd::kCommandWrite, {offset, data.size()}, data);
  }
  Future<Result<Payload>> WriteZeros(ByteRange range) {
    return SendRequest(nbd::kCommandWriteZeroes, range, {});
  }

 private:
  struct PendingRequest {
    uint64_t reply_size = 0;
    Promise<Result<Payload>> promise;
  };

  NbdClient(std::unique_ptr<ByteStream> stream, uint64_t size);

  Future<Result<Payload>> SendRequest(nbd::CommandType type, ByteRange range, const Payload& data);
  Task<> ReceiveReplies();
  Task<Result<>> ReceiveReply();

  std::unique_ptr<ByteStream> stream_;
  uint64_t size_;
  Result<> status_;
  uint64_t next_cookie_ = 0;
  absl::btree_map<uint64_t, PendingRequest> pending_;
  TaskScope scope_;
};

}  // namespace spindown
