#include "gateway/volume_client.h"

#include <map>

#include "gateway/volume_session.h"
#include "metadata/records.h"
#include "metadata/schema.h"
#include "rpc/volume_messages.h"

namespace spindown {
namespace {

// One metadata read can time out while etcd replaces a paused leader.
constexpr int kMaxLookupCount = 3;

class SessionClient final : public VolumeClient {
 public:
  SessionClient(Runtime& runtime, MetadataStore& metadata, const Config& config)
      : runtime_(runtime),
        metadata_(metadata),
        read_retry_policy_{.first_attempt_timeout = kFirstReadTimeout,
                           .total_timeout = config.manager.request_timeout,
                           .is_io_error_final = true},
        watchdog_(runtime.clock) {}

  Task<Result<std::unique_ptr<VolumeConnection>>> Open(std::string name) override {
    Result<std::shared_ptr<VolumeSession>> session = co_await LookUpSession(name);
    for (int count = 1;
         count < kMaxLookupCount && !session && !HasError(session, ErrorCode::kNotFound) &&
         !FindSession(sessions_by_name_, name);
         ++count) {
      session = co_await LookUpSession(name);
    }
    if (HasError(session, ErrorCode::kNotFound)) {
      co_return MakeError(ErrorCode::kNotFound, "volume \"{}\" does not exist", name);
    }
    if (session) {
      sessions_by_name_[name] = *session;
    } else if (auto cached = FindSession(sessions_by_name_, name)) {
      runtime_.probes.RecordHit("gateway.opened_without_metadata");
      session = std::move(cached);
    } else {
      co_return ForwardError(session);
    }
    co_return co_await OpenConnection(*std::move(session));
  }

 private:
  template <typename Key>
  using SessionIndex = std::map<Key, std::weak_ptr<VolumeSession>>;

  template <typename Key>
  static std::shared_ptr<VolumeSession> FindSession(const SessionIndex<Key>& index,
                                                    const Key& key) {
    const auto entry = index.find(key);
    return entry == index.end() ? nullptr : entry->second.lock();
  }

  Task<Result<std::shared_ptr<VolumeSession>>> LookUpSession(std::string name) {
    const auto stored = co_await GetRecord<VolumeNameRecord>(metadata_, name);
    if (!stored) co_return ForwardError(stored);
    std::shared_ptr<VolumeSession> session = FindSession(sessions_by_id_, stored->record.id);
    if (!session) session = CreateSession(stored->record.id);
    const Result<> loaded = co_await session->channel.LoadRoute();
    if (!loaded) co_return ForwardError(loaded);
    co_return session;
  }

  std::shared_ptr<VolumeSession> CreateSession(VolumeId volume) {
    const auto is_expired = [](const auto& entry) { return entry.second.expired(); };
    std::erase_if(sessions_by_id_, is_expired);
    std::erase_if(sessions_by_name_, is_expired);
    std::shared_ptr<VolumeSession> session(
        new VolumeSession{.runtime = runtime_,
                          .write_scope = write_scope_,
                          .read_retry_policy = read_retry_policy_,
                          .channel = {runtime_, metadata_, watchdog_, volume}});
    sessions_by_id_[volume] = session;
    return session;
  }

  Runtime& runtime_;
  MetadataStore& metadata_;
  RetryPolicy read_retry_policy_;
  FailoverWatchdog watchdog_;
  SessionIndex<VolumeId> sessions_by_id_;
  SessionIndex<std::string> sessions_by_name_;  // Only sessions that have a route.
  TaskScope write_scope_;
};

}  // namespace

std::unique_ptr<VolumeClient> MakeVolumeClient(Runtime& runtime, MetadataStore& metadata,
                                               const Config& config) {
  return std::make_unique<SessionClient>(runtime, metadata, config);
}

}  // namespace spindown
