#include "gateway/volume_client.h"

#include <map>
#include <set>

#include "base/protobuf.h"
#include "connectivity/link_monitor.h"
#include "gateway/epoch_cache.h"
#include "gateway/metadata_lookup.h"
#include "gateway/snapshot_connection.h"
#include "gateway/volume_session.h"
#include "metadata/export_name.h"
#include "metadata/records.h"
#include "metadata/schema.h"
#include "rpc/connection_messages.h"
#include "rpc/volume_messages.h"

namespace spindown {
namespace {

constexpr Duration kEpochPollInterval = 2s;

class SessionClient final : public VolumeClient {
 public:
  SessionClient(Runtime& runtime, MetadataStore& metadata, std::string gateway_name,
                std::string_view listener_name, VolumeSampler* sampler, HistoryGuard* guard)
      : links_({.runtime = runtime,
                .metadata = metadata,
                .describe_sender = [this, gateway_name] { return DescribeGateway(gateway_name); }}),
        runtime_(links_.runtime()),
        metadata_(metadata),
        sampler_(sampler),
        relayed_metadata_(runtime, metadata, guard),
        watchdog_(runtime.clock),
        confirmer_(runtime),
        registry_(runtime, metadata, relayed_metadata_, std::move(gateway_name), listener_name,
                  [this](VolumeId volume, const ClientConnection& connection) {
                    retention_scope_.Spawn(
                        SendRetention(volume, {.connection = EncodeProtobuf(connection)}));
                  }) {}

  Task<Result<VolumeDescription>> Describe(std::string export_name) override {
    if (SnapshotName::Parse(export_name)) {
      const auto snapshot = co_await Open(export_name);
      if (!snapshot) co_return ForwardError(snapshot);
      co_return VolumeDescription{(*snapshot)->volume_id(), (*snapshot)->size(),
                                  /*is_read_only=*/true};
    }
    const ExportName name = ExportName::Parse(export_name);
    const auto session = co_await ResolveSession(name.volume_name);
    if (!session) co_return ForwardError(session);
    const auto opened = co_await OpenAtManager(*session, {.fence_token = name.token});
    if (!opened) co_return ForwardError(opened);
    co_return VolumeDescription{opened->session->channel.volume(), opened->size};
  }

  Task<Result<std::unique_ptr<VolumeConnection>>> OpenForClient(std::string export_name,
                                                                ClientDescription client) override {
    const ExportName name = ExportName::Parse(export_name);
    const auto session = co_await ResolveSession(name.volume_name);
    if (!session) co_return ForwardError(session);
    if (!name.snapshot_name.empty()) co_return co_await OpenSnapshot(metadata_, *session, name);
    OpenVolumeRequest request{.fence_token = name.token};
    std::unique_ptr<ConnectionRegistry::Registration> registration;
    Result<OpenedVolume> opened = co_await OpenAndRegister(*session, request, client, registration);
    if (!opened) co_return ForwardError(opened);
    // The number precedes the entry. A revert in between can fence that number, or be unknown to
    // the manager, and a newer connection in between has not found this one. The first entry
    // excludes both for a second number.
    if (const ConnectionRegistry::CommitView view = registration->view();
        view.record_revision > opened->record_revision || view.has_newer_sibling) {
      if (view.has_revert_intent) request.min_record_revision = view.record_revision;
      opened = co_await OpenAndRegister(*session, request, client, registration);
      if (!opened) co_return ForwardError(opened);
    }
    co_return MakeConnection(*opened, std::move(registration));
  }

  Task<Result<VolumeGrants>> GetManagerGrants(VolumeId volume) override {
    const auto session = FindSession(sessions_by_id_, volume);
    SPINDOWN_CHECK(session != nullptr);
    co_return co_await session->channel.Call(GetGrantsRequest{},
                                             {.first_attempt_timeout = 5s, .total_timeout = 0s});
  }

 private:
  ReportLinksRequest DescribeGateway(const std::string& name) const {
    ReportLinksRequest report{.gateway_name = name};
    for (const auto& [id, session] : sessions_by_id_) {
      if (!session.expired()) report.open_volumes.push_back(id);
    }
    return report;
  }

  Task<> SendRetention(VolumeId volume, RetainConnectionRequest request) {
    constexpr RetryPolicy kSingleAttempt{
        .first_attempt_timeout = GatewayRestartRecord::kPollInterval, .total_timeout = 0s};
    if (const auto session = FindSession(sessions_by_id_, volume)) {
      std::ignore = co_await session->channel.Call(std::move(request), kSingleAttempt);
    }
  }

  static Task<Result<OpenedVolume>> OpenAtManager(std::shared_ptr<VolumeSession> session,
                                                  OpenVolumeRequest request) {
    const auto opened = co_await session->channel.Call(request, kQueryRetryPolicy);
    if (!opened) co_return ForwardError(opened);
    co_return OpenedVolume{session,
                           opened->size,
                           opened->connection_number,
                           opened->has_identity_token ? 0 : request.fence_token,
                           opened->record_revision,
                           opened->handshake_version,
                           opened->writer_number,
                           opened->has_identity_token};
  }

  // One commit replaces the entry of an existing `registration`.
  Task<Result<OpenedVolume>> OpenAndRegister(
      std::shared_ptr<VolumeSession> session, OpenVolumeRequest request, ClientDescription client,
      std::unique_ptr<ConnectionRegistry::Registration>& registration) {
    Result<OpenedVolume> opened = co_await OpenAtManager(session, request);
    if (!opened) co_return opened;
    registration = std::make_unique<ConnectionRegistry::Registration>(
        registry_, session->channel.volume(),
        ClientConnection{.number = opened->connection_number,
                         .fence_token = opened->fence_token,
                         .client_address = std::move(client.address),
                         .client_name = std::move(client.name),
                         .has_identity_token = opened->has_identity_token},
        opened->writer_number);
    const Result<> stored = co_await registration->WaitUntilStored();
    if (!stored) co_return ForwardError(stored);
    co_return opened;
  }

  Task<Result<std::shared_ptr<VolumeSession>>> ResolveSession(std::string name) {
    Result<std::shared_ptr<VolumeSession>> session = co_await RetryLookup(
        runtime_.clock, [&] { return LookUpSession(name); },
        [&] { return FindSession(sessions_by_name_, name) != nullptr; });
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
    co_return session;
  }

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
    std::shared_ptr<VolumeSession> session(
        new VolumeSession{.runtime = runtime_,
                          .write_scope = write_scope_,
                          .channel = {runtime_, metadata_, watchdog_, confirmer_, volume}});
    session->channel.set_sampler(sampler_);
    sessions_by_id_[volume] = session;
    if (poll_scope_.empty()) poll_scope_.Spawn(PollEpochs());
    return session;
  }

  // Keeps the routes of idle volumes current, so that they also serve in an outage of the metadata
  // store, and erases the entries of ended sessions. Ends with the last session.
  Task<> PollEpochs() {
    for (TaskScope relayed_refresh;;) {
      const bool is_urgent =
          co_await runtime_.clock.WaitFor(watchdog_.poll_requested(), kEpochPollInterval);
      const auto is_expired = [](const auto& entry) { return entry.second.expired(); };
      std::erase_if(sessions_by_id_, is_expired);
      std::erase_if(sessions_by_name_, is_expired);
      if (sessions_by_id_.empty()) co_return;
      if (is_urgent) {
        relayed_refresh.CancelAll();
        co_await RefreshEpochs(metadata_);
      } else if (relayed_refresh.empty()) {
        relayed_refresh.Spawn(RefreshEpochs(relayed_metadata_));
      }
    }
  }

  Task<> RefreshEpochs(MetadataStore& metadata) {
    std::set<uint32_t> page_ids;
    for (const auto& [id, session] : sessions_by_id_) {
      page_ids.insert(id / EpochPageRecord::kVolumeCount);
    }
    if (!co_await epochs_.RefreshPages(metadata, std::move(page_ids))) co_return;
    for (const auto& [id, entry] : sessions_by_id_) {
      if (const auto session = entry.lock()) session->channel.ReportEpoch(epochs_.GetEpoch(id));
    }
  }

  LinkMonitor links_;
  Runtime& runtime_;
  MetadataStore& metadata_;
  VolumeSampler* sampler_;
  RelayedStore relayed_metadata_;
  EpochCache epochs_;
  FailoverWatchdog watchdog_;
  // Bypasses `links_`: a broken link to a logger fails no request, so no manager needs to move.
  EpochConfirmer confirmer_;
  ConnectionRegistry registry_;
  SessionIndex<VolumeId> sessions_by_id_;
  SessionIndex<std::string> sessions_by_name_;  // Only sessions that have a route.
  TaskScope write_scope_;
  TaskScope retention_scope_;
  TaskScope poll_scope_;
};

}  // namespace

std::unique_ptr<VolumeClient> MakeVolumeClient(Runtime& runtime, MetadataStore& metadata,
                                               std::string gateway_name, std::string listener_name,
                                               VolumeSampler* sampler, HistoryGuard* guard) {
  if (listener_name.empty()) listener_name = runtime.network.GetLocalAddress();
  if (gateway_name.empty()) gateway_name = runtime.network.GetLocalAddress();
  return std::make_unique<SessionClient>(runtime, metadata, std::move(gateway_name), listener_name,
                                         sampler, guard);
}

}  // namespace spindown
