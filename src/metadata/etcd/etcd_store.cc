#include "metadata/etcd/etcd_store.h"

#include <unistd.h>

#include "base/result_macros.h"
#include "http/http_client.h"
#include "metadata/etcd/etcd_messages.h"
#include "runtime/semaphore.h"

namespace spindown {
namespace {

// Of a Get or a Commit. It outlasts an etcd election.
constexpr Duration kOperationTimeout = 6s;
constexpr Duration kQueueTimeout = 3s;
// Of the first attempt of a read. It doubles for each further endpoint.
constexpr Duration kInitialReadTimeout = 1s;
// A transaction goes only to an endpoint that has responded this recently.
constexpr Duration kMaxResponseAge = 500ms;
constexpr uint32_t kPageSize = 1000;
// Pages are slow when all nodes start at once, and abandoning one would only add to etcd's load.
constexpr int kPageTimeoutFactor = 6;
// Each needs its own connection, whose TLS handshake costs etcd far more than a request.
constexpr uint64_t kMaxConcurrentOperations = 8;
constexpr size_t kMaxQuotedBodySize = 200;

class EtcdStore final : public MetadataStore {
 public:
  EtcdStore(EventLoop& loop, EtcdOptions options)
      : clock_(loop.clock()),
        options_(std::move(options)),
        client_(HttpClient::Create(loop, options_.tls)),
        // Spreads the processes of a cluster over the members.
        endpoint_index_(getpid() % options_.endpoints.size()) {}

  Task<Result<KeyValue>> Get(std::string key) override {
    Result<EtcdRangeResponse> range = co_await ReadRange({.key = options_.key_prefix + key});
    if (!range) co_return ForwardError(range);
    KeyValue entry = range->entries.empty() ? KeyValue() : std::move(range->entries.front());
    entry.key = std::move(key);
    co_return std::move(entry);
  }

  Task<Result<std::vector<KeyValue>>> List(std::string prefix) override {
    EtcdRangeRequest request{.key = options_.key_prefix + prefix, .limit = kPageSize};
    request.range_end = GetPrefixRangeEnd(request.key);
    std::vector<KeyValue> entries;
    while (true) {
      Result<EtcdRangeResponse> page = co_await ReadRange(request);
      if (!page) co_return ForwardError(page);
      if (request.revision == 0) request.revision = page->store_revision;
      for (KeyValue& entry : page->entries) {
        request.key = entry.key + '\0';
        entry.key.erase(0, options_.key_prefix.size());
        entries.push_back(std::move(entry));
      }
      if (!page->has_more) co_return std::move(entries);
    }
  }

  Task<Result<Revision>> Commit(Transaction transaction) override {
    const Result<Semaphore::Permit> permit = co_await AcquireSlot();
    if (!permit) co_return ForwardError(permit);
    const TimePoint deadline = clock_.GetTime() + kOperationTimeout;
    // A transaction cannot fail over, because it may have been applied. A read can, and so selects
    // a member that has a quorum.
    if (clock_.GetTime() >= endpoint_expiry_) {
      const auto probed = co_await PostWithFailover({.key = options_.key_prefix});
      if (!probed) co_return ForwardError(probed);
    }
    const Result<std::string> body =
        co_await PostRequest(endpoint_index_, "/v3/kv/txn",
                             EncodeEtcdTransaction(transaction, options_.key_prefix), deadline);
    co_return body ? DecodeEtcdTransaction(*body) : ForwardError(body);
  }

 private:
  // The wait does not count against kOperationTimeout. Otherwise, under overload, each request
  // would start just before its deadline, time out, and cost its connection.
  Task<Result<Semaphore::Permit>> AcquireSlot() {
    const TimePoint deadline = clock_.GetTime() + kQueueTimeout;
    Semaphore::Permit permit = co_await operation_slots_.Acquire();
    if (clock_.GetTime() < deadline) co_return std::move(permit);
    co_return MakeError(ErrorCode::kUnavailable, "etcd is overloaded: a request waited over {} s",
                        ToSeconds(kQueueTimeout));
  }

  Task<Result<EtcdRangeResponse>> ReadRange(EtcdRangeRequest request) {
    const Result<Semaphore::Permit> permit = co_await AcquireSlot();
    if (!permit) co_return ForwardError(permit);
    const Result<std::string> body = co_await PostWithFailover(std::move(request));
    co_return body ? DecodeEtcdRange(*body) : ForwardError(body);
  }

  Task<Result<std::string>> PostWithFailover(EtcdRangeRequest request) {
    const int timeout_factor = request.range_end.empty() ? 1 : kPageTimeoutFactor;
    const TimePoint deadline = clock_.GetTime() + (timeout_factor * kOperationTimeout);
    const size_t endpoint_count = options_.endpoints.size();
    const size_t first_index = endpoint_index_;
    Duration timeout = timeout_factor * kInitialReadTimeout;
    for (size_t attempt = 0;; ++attempt, timeout *= 2) {
      const bool is_last = attempt + 1 == endpoint_count;
      Result<std::string> body = co_await PostRequest(
          (first_index + attempt) % endpoint_count, "/v3/kv/range", EncodeEtcdRange(request),
          is_last ? deadline : std::min(deadline, clock_.GetTime() + timeout));
      if (body || is_last) co_return std::move(body);
    }
  }

  // Returns the body of a successful response, and records the health of the endpoint.
  Task<Result<std::string>> PostRequest(size_t index, std::string path, std::string body,
                                        TimePoint deadline) {
    const std::string& endpoint = options_.endpoints[index];
    const Duration timeout = deadline - clock_.GetTime();
    if (timeout <= 0s) {
      co_return MakeError(ErrorCode::kTimeout, "etcd did not respond within {} s",
                          ToSeconds(kOperationTimeout));
    }
    Result<HttpResponse> response = co_await client_->Send(
        endpoint, {.method = "POST", .target = std::move(path), .body = std::move(body)}, timeout);
    if (response && response->status == 200) {
      endpoint_index_ = index;
      endpoint_expiry_ = clock_.GetTime() + kMaxResponseAge;
      co_return std::move(response->body);
    }
    if (index == endpoint_index_) {
      endpoint_index_ = (index + 1) % options_.endpoints.size();
      endpoint_expiry_ = {};
    }
    if (!response)
      co_return MakeError(ErrorCode::kUnavailable, "etcd: {}", response.error().message);
    co_return MakeError(ErrorCode::kUnavailable, "etcd at {} returned status {}: {}", endpoint,
                        response->status, response->body.substr(0, kMaxQuotedBodySize));
  }

  Clock& clock_;
  EtcdOptions options_;
  std::unique_ptr<HttpClient> client_;
  size_t endpoint_index_;
  TimePoint endpoint_expiry_;
  Semaphore operation_slots_{kMaxConcurrentOperations};
};

}  // namespace

Result<std::unique_ptr<MetadataStore>> CreateEtcdStore(EventLoop& loop, EtcdOptions options) {
  if (options.endpoints.empty() || options.key_prefix.empty()) {
    return MakeError(ErrorCode::kInvalidArgument, "etcd requires an endpoint and a key prefix");
  }
  for (const std::string& endpoint : options.endpoints) {
    SPINDOWN_ASSIGN_OR_RETURN(const HttpOrigin origin, ParseHttpOrigin(endpoint));
    if (origin.uses_tls && !options.tls) {
      return MakeError(ErrorCode::kInvalidArgument, "etcd endpoint {} requires TLS credentials",
                       endpoint);
    }
  }
  return std::make_unique<EtcdStore>(loop, std::move(options));
}

}  // namespace spindown
