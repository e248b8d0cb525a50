#pragma once

#include <deque>
#include <memory>
#include <string>

#include "runtime/posix/byte_stream.h"

namespace spindown {

// The client's end of an in-memory connection. Notify `changed` after modifying a field.
struct MemoryConnection {
  std::string to_server;
  std::string to_client;  // The server's Flush waits while it exceeds 1 MiB plus the limit.
  bool is_closed_by_client = false;  // Its sending side.
  bool is_reset = false;             // The client receives nothing.
  bool is_closed_by_server = false;
  WaitQueue changed;
};

// Its streams support neither TLS nor deadlines.
class MemoryListener final : public Listener {
 public:
  std::shared_ptr<MemoryConnection> Connect();

  Task<std::unique_ptr<ByteStream>> Accept() override;
  const std::string& GetLocalAddress() const override { return address_; }

 private:
  std::string address_ = "memory:1";
  std::deque<std::shared_ptr<MemoryConnection>> backlog_;
  WaitQueue connected_;
};

}  // namespace spindown
