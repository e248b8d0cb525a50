#pragma once

#include <cstdint>
#include <memory>
#include <utility>

#include "manager/read/read_path.h"
#include "manager/reclaim/reclaimer.h"
#include "manager/reclaim/relogger.h"
#include "manager/repair/copy_verifier.h"
#include "manager/repair/home_reconciler.h"
#include "manager/snapshot/volume_snapshots.h"
#include "manager/write/space_reserver.h"
#include "manager/write/stream_reconciler.h"
#include "manager/write/write_path.h"
#include "rpc/connection_messages.h"

namespace spindown::manager {

// The manager of one volume in one epoch; see docs/design/protocol.md. It starts to recover on
// construction. Destruction fails its unanswered requests with kUnavailable.
class VolumeManager {
 public:
  // Notifies `stopped` when the manager can no longer continue in its epoch.
  VolumeManager(HostContext& host, VolumeDirective directive, ChangeSignal& stopped);

  Epoch epoch() const { return volume_.epoch(); }
  bool IsStopped() const { return volume_.phase() == ManagerPhase::kStopped; }
  VolumeReport BuildReport() const;

  // Requires the same volume and epoch.
  void ApplyDirective(const VolumeDirective& directive) { volume_.ApplyDirective(directive); }
  void HandleViewChange(std::span<const DiskId> changed_disks);
  void ReleaseLog(const ReleaseLogRequest& request) { relogger_.ReleaseLog(request); }

  // Serves a request of rpc/volume_messages.h, once the volume is recovered.
  template <typename Request>
  void HandleRequest(Request request, Reply<typename Request::Response> reply) {
    volume_.RecordUse();
    if (volume_.phase() == ManagerPhase::kServing) {
      ServeUnlessFenced(std::move(request), std::move(reply));
    } else {
      tasks_.Spawn(ServeAfterRecovery(std::move(request), std::move(reply)));
    }
  }

 private:
  Task<> RecoverAndServe();
  Task<> FollowVolumeRecord();
  Task<Result<>> AwaitRecovery(uint64_t memory_size);

  static uint64_t GetMemorySize(const auto& request) {
    if constexpr (requires { request.data; }) return kRequestMemorySize + request.data.size();
    return kRequestMemorySize;
  }

  template <typename Request>
  Task<> ServeAfterRecovery(Request request, Reply<typename Request::Response> reply) {
    const TimePoint arrival_time = volume_.model_clock().GetTime();
    Result<> recovered = co_await AwaitRecovery(GetMemorySize(request));
    if constexpr (requires { request.record_revision; }) {  // A request for a snapshot.
      if (HasError(recovered, ErrorCode::kIoError)) recovered.error().code = kRecoverableLossError;
    }
    // A client must be able to connect to a volume with lost records, or it would look deleted.
    if (recovered ||
        (std::is_same_v<Request, OpenVolumeRequest> && HasError(recovered, ErrorCode::kIoError))) {
      if constexpr (requires { request.age; }) {
        request.age += volume_.model_clock().GetTime() - arrival_time;
      }
      ServeUnlessFenced(std::move(request), std::move(reply));
    } else {
      reply.Send(ForwardError(recovered));
    }
  }

  template <typename Request>
  void ServeUnlessFenced(Request&& request, Reply<typename Request::Response> reply) {
    if constexpr (!requires { request.fence_token; }) {  // A fence concerns only clients.
      ServeRequest(std::forward<Request>(request), std::move(reply));
    } else if (GetFenceToken(request) == volume_.record().fence_token) {
      if constexpr (requires { request.range; }) {
        if (snapshots_ && !snapshots_->IsRangeReady(GetAccessedRange(request))) {
          return tasks_.Spawn(ServeWhenReady(std::forward<Request>(request), std::move(reply)));
        }
      }
      ServeRequest(std::forward<Request>(request), std::move(reply));
    } else {
      reply.Send(MakeError(ErrorCode::kDetached,
                           "volume {} was fenced or recreated, and has a new export name",
                           volume_.record().name));
    }
  }

  static uint64_t GetFenceToken(const auto& request) { return request.fence_token; }
  uint64_t GetFenceToken(const OpenVolumeRequest& request) const;
  static ByteRange GetAccessedRange(const auto& request) { return request.range; }
  static ByteRange GetAccessedRange(const GetAllocationRequest& /*request*/) { return {}; }
  template <typename Request>
  Task<> ServeWhenReady(Request request, Reply<typename Request::Response> reply) {
    constexpr bool kIsWrite = std::is_same_v<Request, WriteVolumeRequest>;
    TimePoint deadline = TimePoint::max();
    if constexpr (kIsWrite) {
      deadline = volume_.model_clock().GetTime() + volume_.config().request_timeout - request.age;
    }
    const uint64_t memory_size = GetMemorySize(request);
    Result<> prepared = MakeError(ErrorCode::kUnavailable, "too many requests wait for a copy");
    if (unprepared_charge_.CanAddSize(memory_size)) {
      unprepared_charge_.AddSize(memory_size);
      prepared = co_await snapshots_->PrepareRange(GetAccessedRange(request), deadline);
      unprepared_charge_.SubtractSize(memory_size);
    }
    if constexpr (kIsWrite) {
      if (HasError(prepared, ErrorCode::kUnavailable) && snapshots_->MustRefuseWrite(deadline)) {
        co_return write_path_.Write(std::move(request), std::move(reply), /*must_refuse=*/true);
      }
    }
    if (prepared) {
      metrics_.set_queue_cause(DelayCause::kSnapshot);
      ServeUnlessFenced(std::move(request), std::move(reply));
    } else {
      reply.Send(ForwardError(prepared));
    }
  }

  void ServeRequest(ReadVolumeRequest&& request, Reply<ReadVolumeResponse> reply) {
    append_queue_.Prefetch();
    read_path_.Read(request, std::move(reply));
  }
  void ServeRequest(WriteVolumeRequest&& request, Reply<WriteVolumeResponse> reply) {
    append_queue_.Prefetch();
    if (runs_.chunks().is_thin() && !request.data.empty() &&
        volume_.ValidateRange(request.range, kMaxVolumeRequestSize) &&
        !runs_.chunks().TryUseChunks(request.range)) {
      return tasks_.Spawn(WriteAfterReservation(std::move(request), std::move(reply)));
    }
    write_path_.Write(std::move(request), std::move(reply));
  }
  Task<> WriteAfterReservation(WriteVolumeRequest request, Reply<WriteVolumeResponse> reply);
  // Dropping `reply` fails a request above the bound with kUnavailable.
  template <typename Request>
  void ServeRequest(Request&& request, Reply<typename Request::Response> reply) {
    if (request_count_ >= kMaxQueuedRequestCount ||
        !request_charge_.CanAddSize(kRequestMemorySize)) {
      return;
    }
    tasks_.Spawn(SendResponse(BuildResponse(request), std::move(reply)));
  }

  template <typename Response>
  Task<> SendResponse(Task<Result<Response>> response, Reply<Response> reply) {
    const ScopedCount count = IncrementScoped(request_count_);
    request_charge_.AddSize(kRequestMemorySize);
    reply.Send(co_await response);
    request_charge_.SubtractSize(kRequestMemorySize);
  }
  Task<Result<OpenVolumeResponse>> BuildResponse(OpenVolumeRequest request);
  Task<Result<EmptyResponse>> BuildResponse(AttachVolumeRequest request);
  Task<Result<EmptyResponse>> BuildResponse(FenceVolumeRequest request);
  Task<Result<EmptyResponse>> BuildResponse(RetainConnectionRequest request);
  Task<Result<VolumeGrants>> BuildResponse(GetGrantsRequest request);
  Task<Result<GetAllocationResponse>> BuildResponse(GetAllocationRequest request);
  Task<Result<EmptyResponse>> BuildResponse(ReportHomeDamageRequest request);
  // For rpc/snapshot_messages.h.
  template <typename Request>
  Task<Result<typename Request::Response>> BuildResponse(Request request) {
    const Result<> applied = co_await AwaitSnapshotRecord(request.record_revision);
    if (!applied) co_return ForwardError(applied);
    co_return co_await snapshots_->Serve(request);
  }
  Task<Result<>> AwaitSnapshotRecord(Revision revision);
  void ApplySnapshots();

  VolumeContext volume_;
  RunTable runs_{volume_};
  StreamTable streams_{volume_};
  WritePressure pressure_{volume_, runs_, streams_};
  VolumeCache cache_{volume_};
  VolumeMetrics metrics_{volume_.host().config.policy};
  VolumeLimiter limiter_{volume_, metrics_};
  VolumeCopies copies_{volume_, runs_, streams_, cache_.write_buffer(), committer_};

  StateCommitter committer_{volume_, runs_, streams_, metrics_};
  AppendQueue append_queue_{volume_, streams_, pressure_, committer_};
  StreamReconciler stream_reconciler_{volume_, streams_, committer_, append_queue_};
  ReadBarrier barrier_{volume_, committer_, append_queue_};
  WritePath write_path_{volume_,  runs_,      pressure_,     cache_,  metrics_,
                        limiter_, committer_, append_queue_, barrier_};
  ReadPath read_path_{copies_, cache_, metrics_, limiter_, barrier_};
  SpaceReserver space_reserver_{volume_, runs_, committer_, write_path_};
  // Null until the volume has an internal run. It outlives the tasks that write homes.
  std::unique_ptr<VolumeSnapshots> snapshots_;
  Reclaimer reclaimer_{copies_, cache_.write_buffer(), pressure_, committer_, append_queue_};
  Relogger relogger_{copies_, pressure_, committer_, append_queue_};
  HomeReconciler home_reconciler_{copies_, pressure_, committer_, reclaimer_};
  CopyVerifier verifier_{volume_, runs_, streams_, committer_};

  Revision requested_record_revision_ = 0;
  uint32_t request_count_ = 0;  // Of the requests in `tasks_`.
  // Of the requests that await the recovery or their response, and of those in ServeWhenReady.
  MemoryCharge unprepared_charge_{volume_.host().runtime.memory, MemoryUse::kClientRequests};
  MemoryCharge request_charge_{volume_.host().runtime.memory, MemoryUse::kClientRequests};
  TaskScope tasks_;
};

}  // namespace spindown::manager
