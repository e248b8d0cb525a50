#include "fault_simulation/client_workload.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "deployment/api_requests.h"
#include "fault_simulation/simulated_session.h"
#include "rpc/log_messages.h"

namespace spindown::fault_simulation {
namespace {

constexpr double kScanProbability = 0.1;
constexpr uint64_t kScanReadSize = 8 * kKiB;
constexpr uint64_t kMaxScanLength = 64 * kKiB;
constexpr double kRewriteProbability = 0.05;
constexpr uint64_t kRewriteSize = 5 * kKiB;
constexpr uint64_t kRewrittenRangeCount = 3;
constexpr int kRewriteCount = 24;
// The first overwrites of a burst are back to back, and the others span reclaim passes.
constexpr int kOverwriteBurstLength = 96;
constexpr int kUndelayedOverwriteCount = 48;
constexpr Duration kOverwriteInterval = 500ms;
constexpr double kReconnectProbability = 0.1;      // After each burst.
constexpr double kDelayedWriteProbability = 0.05;  // After each burst.
constexpr double kSessionSharingProbability = 0.8;
constexpr double kFenceProbability = 0.3;  // For each seed.
constexpr double kWriterMoveProbability = 0.3;
constexpr double kAllocationQueryProbability = 0.05;
// Of a scan of all disks at the moment of an acknowledgement.
constexpr double kDurabilityCheckProbability = 0.01;
constexpr uint64_t kMaxQueueDepth = 4;
constexpr uint64_t kMaxBurstLength = 8;
constexpr double kNoisyTenantProbability = 0.1;  // For each seed.
constexpr uint64_t kNoisyQueueDepth = 24;

}  // namespace

ClientWorkload::ClientWorkload(SimulationContext& context, DurabilityChecker& durability)
    : context_(context),
      durability_(durability),
      random_(context.random),
      writer_gateway_indexes_(context.scenario.volumes.size()),
      latest_writer_sessions_(context.scenario.volumes.size()) {
  for (uint32_t index = 0; index < context.scenario.gateway_count; ++index) {
    gateways_.emplace_back(context.cluster, fmt::format("gateway{}:1", index));
  }
}

void ClientWorkload::StartClients() {
  uint32_t id = 0;
  for (VolumeId volume = 1; volume <= context_.scenario.volumes.size(); ++volume) {
    for (const bool is_writer : {true, true, false}) {
      clients_.Spawn(RunClient({++id, volume, is_writer, DrawDuration(random_, 500ms, 2min)}));
    }
  }
  StartOverwriter(++id);
  if (context_.scenario.volumes.size() > 1 && random_.DrawBernoulli(kNoisyTenantProbability)) {
    clients_.Spawn(RunNoisyTenant({++id, /*volume=*/1, /*is_writer=*/true, 2min}));
  }
  if (random_.DrawBernoulli(kFenceProbability)) clients_.Spawn(FenceVolumes());
}

// On disks without mechanics, a record that is larger than an extent invalidates the cache. The
// overwritten range is in the second half of the volume, so that it hides few other writes.
void ClientWorkload::StartOverwriter(uint32_t client_id) {
  const DiskConfig& disk = context_.cluster.config().disk;
  const uint64_t length = disk.extent_size + kSectorSize;
  if (ResolveDiskProfile(disk).has_mechanics || length > GetMaxAppendSize(disk.log_capacity)) {
    return;
  }
  for (VolumeId volume = 1; volume <= context_.scenario.volumes.size(); ++volume) {
    const uint64_t volume_size = context_.scenario.volumes[volume - 1].size;
    if (2 * length > volume_size) continue;
    const Client client{client_id, volume, /*is_writer=*/true, DrawDuration(random_, 500ms, 2min)};
    clients_.Spawn(RunOverwriter(client, {volume_size - length, length}));
    return;
  }
}

Task<> ClientWorkload::VerifyVolumes(bool should_write) {
  for (VolumeId volume = 1; volume <= context_.scenario.volumes.size(); ++volume) {
    co_await VerifyVolume(volume, should_write);
  }
}

Task<> ClientWorkload::VerifyVolume(VolumeId volume, bool should_write) {
  for (bool is_verified = false; !is_verified;) {
    Client client{.volume = volume, .is_writer = should_write, .timeout = 1h};
    co_await Connect(client);
    if (should_write) co_await SendRequest(client, DrawRequest(client, /*write_fraction=*/1));
    co_await SendRequest(client, {.range = {0, GetVolume(client).size}});
    is_verified = !client.session->is_closed;
    client.session->Close();
  }
}

Task<> ClientWorkload::RunClient(Client client) {
  const absl::Cleanup closer = [&client] { client.session->Close(); };
  while (true) {
    co_await Connect(client);
    TaskScope burst;
    for (uint64_t count = 1 + random_.DrawBelow(kMaxQueueDepth); count > 0; --count) {
      burst.Spawn(SendRequests(client, 1 + random_.DrawBelow(kMaxBurstLength)));
    }
    if (random_.DrawBernoulli(kScanProbability)) burst.Spawn(ScanVolume(client));
    if (client.is_writer && random_.DrawBernoulli(kRewriteProbability)) {
      for (uint64_t index = 0; index < kRewrittenRangeCount; ++index) {
        burst.Spawn(RewriteRange(client, {index * kRewriteSize, kRewriteSize}));
      }
    }
    co_await burst.Join();
    if (client.session->is_closed && random_.DrawBernoulli(0.5)) continue;
    if (client.is_writer && random_.DrawBernoulli(kDelayedWriteProbability)) {
      co_await OvertakeDelayedWrite(client);
    }
    if (random_.DrawBernoulli(kReconnectProbability)) client.session->Close();
    co_await context_.clock.WaitFor(
        burst_triggered_, DrawDuration(random_, 100ms, context_.scenario.max_client_idle_time));
  }
}

Task<> ClientWorkload::RunOverwriter(Client client, ByteRange range) {
  const absl::Cleanup closer = [&client] { client.session->Close(); };
  while (true) {
    for (int count = 0; count < kOverwriteBurstLength; ++count) {
      co_await Connect(client);
      co_await SendRequest(
          client, {.type = SessionRequest::Type::kWrite, .range = range, .value = ++last_value_});
      if (count >= kUndelayedOverwriteCount) co_await context_.clock.SleepFor(kOverwriteInterval);
    }
    co_await context_.clock.SleepFor(DrawDuration(random_, 1s, 1min));
  }
}

Task<> ClientWorkload::RunNoisyTenant(Client client) {
  const absl::Cleanup closer = [&client] { client.session->Close(); };
  context_.world.probes().RecordHit("client.noisy_tenant");
  while (true) {
    co_await Connect(client);
    TaskScope burst;
    for (uint64_t count = 0; count < kNoisyQueueDepth; ++count) {
      burst.Spawn(SendRequests(client, kMaxBurstLength));
    }
    co_await burst.Join();
    co_await context_.clock.SleepFor(DrawDuration(random_, 5s, 1min));
  }
}

Task<> ClientWorkload::FenceVolumes() {
  const Duration max_interval = context_.scenario.fault_phase_duration / 2;
  while (true) {
    co_await context_.clock.SleepFor(DrawDuration(random_, max_interval / 100, max_interval));
    co_await context_.cluster.WaitForLeader();
    const VolumeId volume = 1 + random_.DrawBelow(context_.scenario.volumes.size());
    const auto record = context_.GetMetadata<VolumeRecord>(volume);
    TriggerBursts();
    if (!co_await CallApi(context_, MakeFenceRequest(record.name))) continue;
    context_.world.probes().RecordHit("operator.fence");
    fences_.RecordFence(volume, record.fence_token);

    // A write that is still unresolved would be missing from this read, and appear in a later one.
    Client successor{.volume = volume,
                     .timeout = 1min,
                     .fence_token = context_.GetMetadata<VolumeRecord>(volume).fence_token};
    const absl::Cleanup closer = [&successor] { successor.session->Close(); };
    co_await OpenSession(successor);
    co_await SendRequest(successor, {.range = {0, GetVolume(successor).size}});
  }
}

Task<> ClientWorkload::Connect(Client& client) {
  if (client.session && !client.session->is_closed) co_return;
  // A client must not continue on a connection that may be older than its previous one.
  const std::shared_ptr<Session>& latest = latest_writer_sessions_[client.volume - 1];
  if (client.is_writer && latest && !latest->is_closed &&
      (!client.session || client.session->handshake_end_time < latest->connect_time) &&
      random_.DrawBernoulli(kSessionSharingProbability)) {
    client.session = latest;
  } else {
    co_await OpenSession(client);
  }
}

Task<> ClientWorkload::OpenSession(Client& client) {
  while (true) {
    size_t index = random_.DrawBelow(gateways_.size());
    if (client.is_writer) {
      size_t& shared_index = writer_gateway_indexes_[client.volume - 1];
      if (random_.DrawBernoulli(kWriterMoveProbability)) shared_index = index;
      index = shared_index;
    }
    client.session = gateways_[index].Connect({GetVolume(client).name, client.fence_token});
    Session& session = *client.session;
    if (!session.is_closed) co_await context_.clock.WaitFor(session.changed, client.timeout);
    spdlog::debug("client {} connects to gateway {}: {}", client.id, index, session.is_established);
    if (session.is_established && !session.is_closed) break;
    session.Close();
    co_await context_.clock.SleepFor(DrawDuration(random_, 50ms, 2s));
    client.fence_token = context_.GetMetadata<VolumeRecord>(client.volume).fence_token;
  }
  if (client.is_writer) latest_writer_sessions_[client.volume - 1] = client.session;
}

Task<> ClientWorkload::OvertakeDelayedWrite(Client& client) {
  context_.world.probes().RecordHit("client.delayed_write");
  // The delayed write is then the first one of its connection.
  std::shared_ptr<Session> older_session;
  const absl::Cleanup closer = [&] {
    if (older_session) older_session->Close();
  };
  if (random_.DrawBernoulli(0.5)) {
    context_.world.probes().RecordHit("client.resend_on_older_connection");
    older_session = client.session;
    co_await OpenSession(client);
  } else if (random_.DrawBernoulli(0.5)) {
    client.session->Close();
  }
  co_await Connect(client);
  const TimePoint stall_end_time = context_.clock.GetTime() + DrawDuration(random_, 20ms, 20s);
  client.session->stall_end_time = stall_end_time;
  const ByteRange range = DrawRequest(client, /*write_fraction=*/1).range;
  const auto make_write = [&] {
    return SessionRequest{
        .type = SessionRequest::Type::kWrite, .range = range, .value = ++last_value_};
  };
  Client abandoning_client = client;
  abandoning_client.timeout = 1ms;
  co_await SendRequest(abandoning_client, make_write());
  // The history checker orders the resend after the abandonment only if their times differ.
  co_await context_.clock.SleepFor(1us);
  if (older_session) client.session = std::move(older_session);
  co_await Connect(client);
  co_await SendRequest(client, make_write());
  co_await context_.clock.SleepUntil(stall_end_time + 200ms);
  co_await Connect(client);
  co_await SendRequest(client, {.range = range});
}

Task<> ClientWorkload::SendRequests(const Client& client, uint64_t count) {
  const double write_fraction = client.is_writer ? context_.scenario.write_fraction : 0;
  for (; count > 0; --count) {
    co_await context_.clock.SleepFor(DrawDuration(random_, 10us, 20ms));
    co_await SendRequest(client, DrawRequest(client, write_fraction));
  }
}

Task<> ClientWorkload::ScanVolume(const Client& client) {
  const uint64_t scan_end = std::min(GetVolume(client).size, kMaxScanLength);
  for (ByteRange range{0, kScanReadSize}; range.end() <= scan_end; range.offset = range.end()) {
    co_await SendRequest(client, {.range = range});
  }
}

// Saturates small logs.
Task<> ClientWorkload::RewriteRange(const Client& client, ByteRange range) {
  for (int count = 0; count < kRewriteCount; ++count) {
    co_await SendRequest(
        client, {.type = SessionRequest::Type::kWrite, .range = range, .value = ++last_value_});
  }
}

SessionRequest ClientWorkload::DrawRequest(const Client& client, double write_fraction) {
  const uint64_t volume_size = GetVolume(client).size;
  uint64_t max_size = context_.scenario.max_request_size;
  SessionRequest request;
  if (random_.DrawBernoulli(write_fraction)) {
    request.type = SessionRequest::Type::kWrite;
    if (!random_.DrawBernoulli(context_.scenario.zeroing_fraction)) request.value = ++last_value_;
  } else if (random_.DrawBernoulli(kAllocationQueryProbability)) {
    request.type = SessionRequest::Type::kGetAllocation;
  }
  if (request.value == kZeroValue) max_size *= 4;
  // Half of the requests contend for the start of the volume.
  const uint64_t offset_limit = DrawChoice(random_, {volume_size, 8 * kKiB});
  request.range.offset = AlignDown(random_.DrawBelow(offset_limit), kSectorSize);
  request.range.length = std::min(AlignUp(1 + random_.DrawBelow(max_size), kSectorSize),
                                  volume_size - request.range.offset);
  return request;
}

Task<> ClientWorkload::SendRequest(const Client& client, SessionRequest request) {
  Session& session = *client.session;
  if (session.is_closed) co_return;
  const size_t index = history_.size();
  const bool is_write = request.type == SessionRequest::Type::kWrite;
  history_.push_back({.client = client.id,
                      .volume = client.volume,
                      .is_write = is_write,
                      .offset = request.range.offset,
                      .values = {{request.range.length, request.value}},
                      .start_time = context_.GetElapsedTime()});
  if (is_write) {
    durability_.RecordWriteStart(history_[index]);
    fences_.RecordWriteStart(history_[index], session.fence_token);
    write_order_.RecordWriteStart(index, client.session, request);
  }

  const Result<SessionRequest::Response> response =
      co_await session.Call(request, context_.clock, client.timeout);
  history_[index].end_time = context_.GetElapsedTime();
  spdlog::debug("client {} {} volume={} range={}+{} value={:#x} start={:.6f}: {}", client.id,
                is_write ? "write" : "read", client.volume, request.range.offset,
                request.range.length, request.value, ToSeconds(history_[index].start_time),
                response ? "success" : "failure " + response.error().message);
  if (response) {
    RecordResponse(index, request, *response);
  } else if (!session.is_closed) {
    CheckError(history_[index], response.error());
    session.Close();
  }
  if (!is_write) co_return;
  durability_.RecordWriteEnd(history_[index]);
  write_order_.RecordWriteEnd(index, response.has_value());
  if (response) fences_.CheckAcknowledgement(history_[index], session.fence_token);
  if (response && random_.DrawBernoulli(kDurabilityCheckProbability)) durability_.CheckTwoCopies();
}

void ClientWorkload::RecordResponse(size_t history_index, const SessionRequest& request,
                                    const SessionRequest::Response& response) {
  if (request.type != SessionRequest::Type::kGetAllocation) {
    HistoryOperation& operation = history_[history_index];
    operation.has_succeeded = true;
    if (operation.is_write) return;
    operation.values = IdentifySectors(operation.offset, response.data);
    if (response.data.size() != request.range.length) {
      context_.ReportViolation("P2: a read of {} bytes returned {} bytes", request.range.length,
                               response.data.size());
    }
    write_order_.CheckRead(operation);
    std::ranges::move(fences_.ListImpliedReads(operation), std::back_inserter(history_));
    return;
  }
  // Each unallocated range counts as a read of zeros.
  HistoryOperation hole = history_[history_index];
  hole.has_succeeded = true;
  std::vector<ByteRange> allocated = response.allocated;
  allocated.push_back({request.range.end(), 0});
  for (const ByteRange range : allocated) {
    hole.values = {{range.offset - hole.offset, kZeroValue}};
    if (range.offset > hole.offset) history_.push_back(hole);
    hole.offset = range.end();
  }
}

// Within the fault model, a fault costs only time.
void ClientWorkload::CheckError(const HistoryOperation& operation, const Error& error) {
  const Duration elapsed = operation.end_time - operation.start_time;
  if (error.code == ErrorCode::kDetached) return;
  if (operation.is_write && elapsed >= context_.cluster.config().manager.request_timeout) {
    return context_.world.probes().RecordHit("client.request_timeout");
  }
  context_.ReportViolation("P4: a {} of volume {} failed after {:.3f} s: {}",
                           operation.is_write ? "write" : "read", operation.volume,
                           ToSeconds(elapsed), error.message);
}

}  // namespace spindown::fault_simulation
