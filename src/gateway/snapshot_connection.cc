#include "gateway/snapshot_connection.h"

#include <algorithm>
#include <utility>

#include "base/byte_ranges.h"
#include "gateway/metadata_lookup.h"
#include "gateway/request_parts.h"
#include "metadata/records.h"
#include "metadata/schema.h"
#include "rpc/snapshot_messages.h"

namespace spindown {
namespace {

class SnapshotConnection final : public VolumeConnection {
 public:
  // `snapshots` are the older ones, and then the opened one.
  SnapshotConnection(std::shared_ptr<VolumeSession> session, Revision record_revision,
                     std::vector<Snapshot> snapshots)
      : session_(std::move(session)),
        record_revision_(record_revision),
        snapshots_(std::move(snapshots)),
        held_names_{snapshots_.back().name} {
    hold_task_.Spawn(RenewHolds());
  }

  VolumeId volume_id() const override { return session_->channel.volume(); }
  uint64_t size() const override { return snapshots_.back().size; }
  bool is_read_only() const override { return true; }

  Task<Result<Payload>> ReadWithin(ByteRange range, Duration timeout) override {
    if (!IsValidRange(range)) co_return MakeRangeError(range);
    const auto parts = co_await RunForEachPart<ReadVolumeResponse>(range, [&](ByteRange part) {
      return CallManager(ReadSnapshotRequest{.range = part}, timeout);
    });
    Payload data;
    for (const auto& part : parts) {
      if (!part) co_return ForwardError(part);
      data.Append(part->data);
    }
    co_return data;
  }

  Future<Result<>> Write(uint64_t offset, Payload data) override {
    return WriteZeros({offset, data.size()});
  }

  Future<Result<>> WriteZeros(ByteRange /*range*/) override {
    return MakeReadyFuture<Result<>>(
        MakeError(ErrorCode::kPermissionDenied, "a snapshot is read-only"));
  }

  Task<Result<>> Flush() override {
    const auto ranges = co_await GetAllocation({0, kSectorSize});
    if (!ranges) co_return ForwardError(ranges);
    co_return Result<>();
  }

  Task<Result<std::vector<ByteRange>>> GetAllocation(ByteRange range) override {
    return MapRange(range, std::nullopt);
  }

  Task<Result<std::vector<ByteRange>>> GetChanges(ByteRange range,
                                                  std::string base_snapshot_name) override {
    const auto base = std::ranges::find(snapshots_, base_snapshot_name, &Snapshot::name);
    if (base == snapshots_.end()) {
      return VolumeConnection::GetChanges(range, std::move(base_snapshot_name));
    }
    if (std::ranges::count(held_names_, base->name) == 0) {
      held_names_.push_back(base->name);
      hold_task_.CancelAll();
      hold_task_.Spawn(RenewHolds());
    }
    return MapRange(range, base->version);
  }

 private:
  Task<> RenewHolds() {
    constexpr RetryPolicy kPolicy{.first_attempt_timeout = kFirstReadTimeout};
    for (;; co_await session_->runtime.model_clock.SleepFor(HoldSnapshotsRequest::kInterval)) {
      const auto held = co_await session_->channel.Call(
          HoldSnapshotsRequest{.record_revision = record_revision_, .snapshot_names = held_names_},
          kPolicy);
      if (HasError(held, ErrorCode::kNotFound)) co_return;
    }
  }

  template <typename Request>
  Task<Result<typename Request::Response>> CallManager(Request request, Duration timeout) {
    request.record_revision = record_revision_;
    request.version = snapshots_.back().version;
    request.snapshot_name = snapshots_.back().name;
    const RetryPolicy policy{.first_attempt_timeout = kFirstReadTimeout,
                             .total_timeout = timeout,
                             .is_io_error_final = true};
    auto response = co_await session_->channel.Call(std::move(request), policy);
    if (HasError(response, kRecoverableLossError)) response.error().code = ErrorCode::kIoError;
    co_return response;
  }

  Task<Result<std::vector<ByteRange>>> MapRange(ByteRange range,
                                                std::optional<Version> base_version) {
    if (!IsValidRange(range)) co_return MakeRangeError(range);
    std::vector<ByteRange> ranges;
    for (uint64_t offset = range.offset; offset < range.end();) {
      const MapSnapshotRequest request{
          .base_version = base_version,
          .range = {offset, std::min(range.end() - offset, MapSnapshotRequest::kMaxLength)}};
      offset = request.range.end();
      const auto response = co_await CallManager(request, Duration::max());
      if (!response) co_return ForwardError(response);
      for (const ByteRange part : response->ranges) AppendMerged(ranges, part);
    }
    co_return ranges;
  }

  std::shared_ptr<VolumeSession> session_;
  Revision record_revision_;
  std::vector<Snapshot> snapshots_;
  std::vector<std::string> held_names_;  // The opened one, and the bases of GetChanges.
  TaskScope hold_task_;
};

}  // namespace

Task<Result<std::unique_ptr<VolumeConnection>>> OpenSnapshot(MetadataStore& metadata,
                                                             std::shared_ptr<VolumeSession> session,
                                                             ExportName name) {
  const auto stored = co_await RetryLookup(session->runtime.clock, [&] {
    return GetRecord<VolumeRecord>(metadata, session->channel.volume());
  });
  if (!stored) co_return ForwardError(stored);
  const VolumeRecord& record = stored->record;
  const Snapshot* const snapshot = record.FindSnapshot(name.snapshot_name);
  // The session can result from a lookup that preceded a rename.
  if (snapshot == nullptr || record.name != name.volume_name ||
      (name.token != 0 && name.token != GetIdentityToken(record, *snapshot))) {
    co_return MakeError(ErrorCode::kNotFound, R"(snapshot "{}" does not exist)", name.Format());
  }
  co_return std::make_unique<SnapshotConnection>(
      std::move(session), stored->revision, std::vector(record.snapshots.data(), snapshot + 1));
}

}  // namespace spindown
