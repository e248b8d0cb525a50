#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "metadata/metadata_store.h"
#include "runtime/posix/event_loop.h"
#include "runtime/posix/tls_context.h"

namespace spindown {

// etcd closes no idle connection, and a TLS handshake costs it more than a request. This exceeds
// the interval of a node's rarest periodic request.
inline constexpr Duration kEtcdIdleTimeout = 15min;

struct EtcdOptions {
  std::vector<std::string> endpoints;  // "http://host:port" or "https://host:port"
  // Prepended to every key, so that clusters can share one etcd.
  std::string key_prefix = "/spindown/";
  std::optional<TlsContext> tls;  // Required for https endpoints.
  // A transaction goes only to an endpoint that has responded this recently, and otherwise follows
  // a read that selects one. A longer time saves that read, but the first transaction after the
  // failure of a member then fails.
  Duration max_response_age = 500ms;
};

// Returns a client of the JSON gateway of etcd 3.4 or later, without connecting. A read that fails
// or is slow also goes to the other endpoints. A transaction is sent at most once. Once a majority
// of the endpoints returns a decreased revision, every operation fails with kUnavailable.
//
// Fails with kInvalidArgument if an endpoint is malformed or there is none.
Result<std::unique_ptr<MetadataStore>> CreateEtcdStore(EventLoop& loop, EtcdOptions options);

}  // namespace spindown
