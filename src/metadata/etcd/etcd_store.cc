#include "metadata/etcd/etcd_store.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <deque>

#include "base/result_macros.h"
#include "http/http_client.h"
#include "metadata/etcd/etcd_endpoint.h"
#include "metadata/etcd/etcd_messages.h"
#include "runtime/future.h"
#include "runtime/semaphore.h"

namespace spindown {
namespace {

// Of a Get or a Commit. It outlasts an etcd election.
constexpr Duration kOperationTimeout = 6s;
constexpr Duration kQueueTimeout = 3s;
// A read without a response also goes to the next endpoint after this delay, or after a multiple of
// the average latency, so that an overloaded etcd does not receive every read three times.
constexpr Duration kMinHedgeDelay = 200ms;
constexpr int kHedgeLatencyFactor = 4;
constexpr int kLatencySampleCount = 16;
// The budget of hedged attempts is a token bucket.
constexpr Duration kHedgeInterval = 500ms;
constexpr int kMaxHedgeBurst = 8;
// etcd limits a page only by its count, and visits the rest of the range for each page. So the
// count follows the sizes of the previous page.
constexpr uint32_t kFirstPageCount = 1000;
constexpr uint32_t kMaxPageCount = 8000;
constexpr uint64_t kTargetPageSize = 2 * kMiB;
// A page is slow and costly, so its timeout and its hedge delay are longer by this factor.
constexpr int kPageTimeoutFactor = 6;
constexpr uint64_t kMaxConcurrentOperations = EtcdEndpoint::kMaxConnectionCount;
constexpr size_t kMaxQuotedBodySize = 200;

// The statuses 400 and 429 also report transient errors, such as a compacted revision or a quota.
bool IsPermanentRefusal(const HttpResponse& response) {
  constexpr std::array kMessages = {"etcdserver: request is too large", "message larger than max",
                                    "etcdserver: too many operations"};
  return response.status == 413 || std::ranges::any_of(kMessages, [&](const char* message) {
           return response.body.contains(message);
         });
}

uint32_t ComputeNextPageCount(const std::vector<KeyValue>& entries) {
  uint64_t size = 1;
  for (const KeyValue& entry : entries) size += entry.key.size() + entry.value.size();
  return std::clamp<uint64_t>(entries.size() * kTargetPageSize / size, 1, kMaxPageCount);
}

void AddLatencySample(Duration& average, Duration latency) {
  average += (latency - average) / kLatencySampleCount;
}

class EtcdStore final : public MetadataStore {
 public:
  EtcdStore(EventLoop& loop, EtcdOptions options)
      : clock_(loop.clock()),
        options_(std::move(options)),
        client_(HttpClient::Create(loop, options_.tls, kEtcdIdleTimeout)),
        // Spreads the processes of a cluster over the members.
        endpoint_index_(getpid() % options_.endpoints.size()) {
    for (const std::string& endpoint : options_.endpoints) {
      members_.emplace_back(clock_, *client_, endpoint);
    }
  }

  Task<Result<KeyValue>> Get(std::string key) override {
    Result<EtcdRangeResponse> range = co_await ReadRange({.key = options_.key_prefix + key});
    if (!range) co_return ForwardError(range);
    KeyValue entry = range->entries.empty() ? KeyValue() : std::move(range->entries.front());
    entry.key = std::move(key);
    co_return std::move(entry);
  }

  // A deletion sends the comparison through the Raft log, and so avoids etcd's ReadIndex protocol,
  // which can serve a stale read after a pause (etcd-io/etcd#20418).
  Task<Result<KeyValue>> GetConfirmed(std::string key) override {
    Result<KeyValue> entry = co_await Get(key);
    if (!entry) co_return entry;
    const Result<Revision> confirmed =
        co_await Commit({.comparisons = {{key, entry->revision}}, .deletes = {kNeverWrittenKey}});
    if (confirmed) co_return entry;
    co_return MakeError(ErrorCode::kUnavailable, "cannot confirm revision {} of key {}: {}",
                        entry->revision, key, confirmed.error().message);
  }

  Task<Result<std::vector<KeyValue>>> GetBatch(std::vector<std::string> keys) override {
    const Result<Semaphore::Permit> permit = co_await AcquireSlot();
    if (!permit) co_return ForwardError(permit);
    Result<EtcdRangeResponse> range = co_await SendHedgedRead(
        kEtcdTransactionPath, EncodeEtcdBatchRead(keys, options_.key_prefix), GetHedgeDelay(),
        kOperationTimeout);
    if (!range) co_return ForwardError(range);
    std::vector<KeyValue> entries;
    for (std::string& key : keys) {
      const auto found =
          std::ranges::find(range->entries, options_.key_prefix + key, &KeyValue::key);
      entries.push_back(found == range->entries.end() ? KeyValue() : *found);
      entries.back().key = std::move(key);
    }
    co_return entries;
  }

  Task<Result<std::vector<KeyValue>>> List(std::string prefix) override {
    return ListModified(std::move(prefix), 0);
  }

  Task<Result<std::vector<KeyValue>>> ListModified(std::string prefix,
                                                   Revision min_revision) override {
    // A filter makes etcd read the whole range for each page, so one that keeps all is omitted.
    EtcdRangeRequest request{.key = options_.key_prefix + prefix,
                             .limit = kFirstPageCount,
                             .min_revision = min_revision > 1 ? min_revision : 0};
    request.range_end = GetPrefixRangeEnd(request.key);
    std::vector<KeyValue> entries;
    while (true) {
      Result<EtcdRangeResponse> page = co_await ReadRange(request);
      if (!page) {
        // If etcd answers a small read, the page may have exceeded a timeout or a size limit.
        if (request.limit == 1 || !co_await ReadRange({.key = options_.key_prefix})) {
          co_return ForwardError(page);
        }
        request.limit = std::max<uint32_t>(1, request.limit / 8);
        continue;
      }
      if (request.revision == 0) request.revision = page->store_revision;
      request.limit = ComputeNextPageCount(page->entries);
      for (KeyValue& entry : page->entries) {
        request.key = entry.key + '\0';
        entry.key.erase(0, options_.key_prefix.size());
        entries.push_back(std::move(entry));
      }
      if (!page->has_more) co_return std::move(entries);
    }
  }

  Task<Result<uint64_t>> CountKeys(std::string prefix) override {
    EtcdRangeRequest request{.key = options_.key_prefix + prefix, .is_count_only = true};
    request.range_end = GetPrefixRangeEnd(request.key);
    const Result<EtcdRangeResponse> range = co_await ReadRange(std::move(request));
    if (!range) co_return ForwardError(range);
    co_return range->key_count;
  }

  Task<Result<Revision>> Commit(Transaction transaction) override {
    const Result<std::string> body =
        co_await SendTransaction(EncodeEtcdTransaction(transaction, options_.key_prefix));
    if (!body) co_return ForwardError(body);
    Result<Revision> revision = DecodeEtcdTransaction(*body);
    highest_revision_ = std::max(highest_revision_, revision.value_or(0));
    co_return revision;
  }

  Task<Result<CommitOutcomes>> CommitBatch(std::vector<Transaction> transactions) override {
    const size_t count = transactions.size();
    const Result<std::string> body = co_await SendTransaction(
        EncodeEtcdTransactionBatch(std::move(transactions), options_.key_prefix));
    if (!body) co_return ForwardError(body);
    Result<CommitOutcomes> outcomes = DecodeEtcdTransactionBatch(*body, count);
    if (!outcomes) co_return outcomes;
    for (const Result<Revision>& revision : *outcomes) {
      highest_revision_ = std::max(highest_revision_, revision.value_or(0));
    }
    co_return outcomes;
  }

  bool ClearRevisionDecrease() override {
    if (!std::exchange(rollback_error_, std::nullopt)) return false;
    highest_revision_ = 0;
    raft_term_ = 0;
    return true;
  }

 private:
  // The attempts of one read.
  struct HedgedRead {
    std::string path;
    std::string request_body;
    TimePoint deadline;
    Revision min_revision = 0;
    Result<EtcdRangeResponse> response = std::unexpected(Error{});
    size_t failure_count = 0;
    size_t stale_response_count = 0;
    WaitQueue attempt_completed;
  };

  // The wait does not count against kOperationTimeout. Otherwise, under overload, each request
  // would start just before its deadline, and time out.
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
    const int factor = request.range_end.empty() ? 1 : kPageTimeoutFactor;
    Result<EtcdRangeResponse> range =
        co_await SendHedgedRead(kEtcdRangePath, EncodeEtcdRange(request), factor * GetHedgeDelay(),
                                factor * kOperationTimeout);
    // A member that has not answered can have the intact value.
    if (HasError(range, ErrorCode::kCorrupt)) range.error().code = ErrorCode::kUnavailable;
    co_return range;
  }

  Task<Result<EtcdRangeResponse>> ProbeEndpoints(Duration hedge_delay) {
    return SendHedgedRead(kEtcdRangePath, EncodeEtcdRange({.key = options_.key_prefix}),
                          hedge_delay, kOperationTimeout);
  }

  Duration GetHedgeDelay() const {
    return std::max(kMinHedgeDelay, kHedgeLatencyFactor * average_latency_);
  }

  // Returns the body of the response.
  Task<Result<std::string>> SendTransaction(std::string body) {
    const Result<Semaphore::Permit> permit = co_await AcquireSlot();
    if (!permit) co_return ForwardError(permit);
    const TimePoint deadline = clock_.GetTime() + kOperationTimeout;
    // A transaction cannot fail over, because it may have been applied. A read can, and so selects
    // a member that has a quorum.
    if (clock_.GetTime() >= endpoint_expiry_) {
      const auto probed = co_await ProbeEndpoints(GetHedgeDelay());
      if (!probed) co_return ForwardError(probed);
    }
    const Promise<Result<std::string>> outcome;
    TaskScope requests;
    requests.Spawn(DetectLostTransaction(outcome));
    requests.Spawn(PostTransaction(std::move(body), deadline, outcome));
    co_return co_await outcome.GetFuture();
  }

  Task<> PostTransaction(std::string body, TimePoint deadline,
                         Promise<Result<std::string>> outcome) {
    const TimePoint start_time = clock_.GetTime();
    Result<std::string> response =
        co_await PostRequest(endpoint_index_, kEtcdTransactionPath, std::move(body), deadline);
    if (response) AddLatencySample(average_commit_latency_, clock_.GetTime() - start_time);
    outcome.SetValue(std::move(response));
  }

  // A transaction gets no response if its member fails silently, or has forwarded it to a leader
  // that no longer leads.
  Task<> DetectLostTransaction(Promise<Result<std::string>> outcome) {
    const std::pair route(endpoint_index_, raft_term_);
    for (Duration delay =
             std::max(2 * GetHedgeDelay(), kHedgeLatencyFactor * average_commit_latency_);
         route == std::pair(endpoint_index_, raft_term_); delay *= 2) {
      co_await clock_.SleepFor(delay);
      std::ignore = co_await ProbeEndpoints(delay);
    }
    outcome.SetValue(MakeError(ErrorCode::kUnavailable, "etcd failed over during a transaction"));
  }

  bool TakeHedgeToken() {
    const TimePoint now = clock_.GetTime();
    hedge_budget_time_ = std::max(hedge_budget_time_, now - (kMaxHedgeBurst * kHedgeInterval));
    if (hedge_budget_time_ + kHedgeInterval > now) return false;
    hedge_budget_time_ += kHedgeInterval;
    return true;
  }

  // Starts an attempt at the next endpoint after each failure and, within the budget, after each
  // `hedge_delay`.
  Task<Result<EtcdRangeResponse>> SendHedgedRead(std::string path, std::string body,
                                                 Duration hedge_delay, Duration timeout) {
    const size_t endpoint_count = options_.endpoints.size();
    const size_t first_index = endpoint_index_;
    HedgedRead read{.path = std::move(path),
                    .request_body = std::move(body),
                    .deadline = clock_.GetTime() + timeout,
                    .min_revision = highest_revision_};
    TaskScope attempts;
    for (size_t attempt = 0; attempt < endpoint_count && !read.response; ++attempt) {
      const size_t failure_count = read.failure_count;
      attempts.Spawn(PostReadAttempt((first_index + attempt) % endpoint_count, read));
      if (read.response || read.failure_count > failure_count) continue;
      while (!co_await clock_.WaitFor(read.attempt_completed, hedge_delay) && !read.response &&
             read.failure_count == failure_count) {
        if (attempt + 1 == endpoint_count || TakeHedgeToken()) break;
      }
    }
    // An election fails the reads of the majority. The remaining members may never respond.
    while (!read.response && read.failure_count <= endpoint_count / 2) {
      co_await read.attempt_completed.Wait();
    }
    co_return std::move(read.response);
  }

  Task<> PostReadAttempt(size_t index, HedgedRead& read) {
    const TimePoint start_time = clock_.GetTime();
    const Result<std::string> body =
        co_await PostRequest(index, read.path, read.request_body, read.deadline);
    Result<EtcdRangeResponse> range = body ? AcceptResponse(*body, read) : ForwardError(body);
    if (body && !range) spdlog::error("{}: {}", options_.endpoints[index], range.error().message);
    if (range) {
      AddLatencySample(average_latency_, clock_.GetTime() - start_time);
    } else {
      ++read.failure_count;
    }
    if (!read.response) read.response = std::move(range);
    read.attempt_completed.NotifyAll();
  }

  // One stale response is no proof of a rollback: etcd can serve a stale read after a pause.
  Result<EtcdRangeResponse> AcceptResponse(std::string_view body, HedgedRead& read) {
    SPINDOWN_ASSIGN_OR_RETURN(EtcdRangeResponse range, DecodeEtcdRange(body));
    if (range.store_revision >= read.min_revision) {
      highest_revision_ = std::max(highest_revision_, range.store_revision);
      raft_term_ = std::max(raft_term_, range.raft_term);
      return range;
    }
    if (++read.stale_response_count <= options_.endpoints.size() / 2) {
      return MakeError(ErrorCode::kUnavailable, "etcd returned revision {} after revision {}",
                       range.store_revision, read.min_revision);
    }
    return rollback_error_.emplace(MakeError(ErrorCode::kUnavailable,
                                             "etcd was rolled back from revision {} to {}; stop "
                                             "the cluster and run `spindown metadata restore`",
                                             read.min_revision, range.store_revision));
  }

  // Returns the body of a successful response, and records the health of the endpoint.
  Task<Result<std::string>> PostRequest(size_t index, std::string path, std::string body,
                                        TimePoint deadline) {
    if (rollback_error_) co_return *rollback_error_;
    const std::string& endpoint = options_.endpoints[index];
    if (clock_.GetTime() >= deadline) {
      co_return MakeError(ErrorCode::kTimeout, "etcd did not respond within {} s",
                          ToSeconds(kOperationTimeout));
    }
    Result<HttpResponse> response = co_await members_[index].Send(
        {.method = "POST", .target = std::move(path), .body = std::move(body)}, deadline);
    if (response && response->status == 200) {
      endpoint_index_ = index;
      endpoint_expiry_ = clock_.GetTime() + options_.max_response_age;
      co_return std::move(response->body);
    }
    if (response && IsPermanentRefusal(*response)) {
      co_return MakeError(ErrorCode::kLimitExceeded, "the request exceeds a limit of etcd: {}",
                          response->body.substr(0, kMaxQuotedBodySize));
    }
    if (response && response->status == 403 && response->body.starts_with(kEtcdProxyErrorPrefix)) {
      co_return MakeError(ErrorCode::kPermissionDenied, "{}",
                          response->body.substr(0, kMaxQuotedBodySize));
    }
    if (index == endpoint_index_) {
      endpoint_index_ = (index + 1) % options_.endpoints.size();
      endpoint_expiry_ = {};
    }
    if (!response) {
      co_return MakeError(ErrorCode::kUnavailable, "etcd: {}", response.error().message);
    }
    if (response->status == 404) {
      co_return MakeError(ErrorCode::kUnavailable,
                          "{} has no etcd JSON API; set enable-grpc-gateway on that member",
                          endpoint);
    }
    co_return MakeError(ErrorCode::kUnavailable, "etcd at {} returned status {}: {}", endpoint,
                        response->status, response->body.substr(0, kMaxQuotedBodySize));
  }

  Clock& clock_;
  EtcdOptions options_;
  std::unique_ptr<HttpClient> client_;
  std::deque<EtcdEndpoint> members_;
  size_t endpoint_index_;
  TimePoint endpoint_expiry_;
  // Exponential moving averages, over reads and over transactions.
  Duration average_latency_{};
  Duration average_commit_latency_{};
  TimePoint hedge_budget_time_ = TimePoint::min();  // Each kHedgeInterval since is one token.
  Revision highest_revision_ = 0;
  uint64_t raft_term_ = 0;
  // Permanent, because later writes raise the revision of a rolled-back store again.
  std::optional<std::unexpected<Error>> rollback_error_;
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
