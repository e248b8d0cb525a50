#include "gateway/testing/fake_cluster.h"

#include "metadata/connection_list.h"
#include "metadata/records.h"
#include "metadata/schema.h"

namespace spindown {

FakeCluster::FakeCluster() {
  const VolumeRecord volume{.id = kVolumeId, .name = kVolumeName, .allowed_clients = {"alice"}};
  SPINDOWN_CHECK(
      metadata.Commit({.puts = {{MakeKey<VolumeRecord>(kVolumeId), EncodeRecord(volume)},
                                {MakeKey<VolumeNameRecord>(kVolumeName),
                                 EncodeRecord(VolumeNameRecord{kVolumeName, kVolumeId})}}}));
  StartManager();
}

template <typename Request>
void FakeCluster::RegisterMethod(Manager& manager) {
  manager.server.RegisterTask<Request>(
      manager.scope, [this](Request request) -> Task<Result<typename Request::Response>> {
        if (request.epoch != epoch_) co_return MakeError(ErrorCode::kNotManager, "stale epoch");
        if (request.fence_token != fence_token) co_return MakeError(ErrorCode::kDetached, "fenced");
        if (has_lost_records && !std::is_same_v<Request, OpenVolumeRequest>) {
          co_return MakeError(ErrorCode::kIoError, "log records are lost");
        }
        co_return co_await HandleRequest(std::move(request));
      });
}

void FakeCluster::StartManager() {
  ++epoch_;
  applied_write_ids_.clear();
  const EpochRecord record{
      .id = kVolumeId, .epoch = epoch_, .manager_address = fmt::format("manager{}:1", epoch_)};
  Manager& manager = *managers_.emplace_back(new Manager{.process{world, record.manager_address}});
  RegisterMethod<OpenVolumeRequest>(manager);
  RegisterMethod<AttachVolumeRequest>(manager);
  RegisterMethod<ReadVolumeRequest>(manager);
  RegisterMethod<WriteVolumeRequest>(manager);
  RegisterMethod<GetAllocationRequest>(manager);
  manager.server.RegisterCallback<GetGrantsRequest>(
      [this](GetGrantsRequest /*request*/, Reply<VolumeGrants> reply) {
        reply.Send(applied_grants);
      });
  SPINDOWN_CHECK(
      metadata.Commit({.puts = {{MakeKey<EpochRecord>(kVolumeId), EncodeRecord(record)}}}));
}

void FakeCluster::DeleteVolume() {
  ++epoch_;
  SPINDOWN_CHECK(metadata.Commit(
      {.deletes = {MakeKey<VolumeRecord>(kVolumeId), MakeKey<VolumeNameRecord>(kVolumeName),
                   MakeKey<EpochRecord>(kVolumeId), MakeKey<ConnectionListRecord>(kVolumeId)}}));
}

Task<Result<OpenVolumeResponse>> FakeCluster::HandleRequest(OpenVolumeRequest /*request*/) {
  co_return OpenVolumeResponse{.size = kVolumeSize, .connection_number = ++connection_count_};
}

Task<Result<EmptyResponse>> FakeCluster::HandleRequest(AttachVolumeRequest request) {
  if (request.connection_number < writer_number_) {
    co_return MakeError(ErrorCode::kDetached, "stale connection");
  }
  if (request.connection_number > writer_number_) applied_write_ids_.clear();
  writer_number_ = request.connection_number;
  co_return EmptyResponse{};
}

Task<Result<ReadVolumeResponse>> FakeCluster::HandleRequest(ReadVolumeRequest request) {
  received_reads.push_back(request.range);
  co_await world.clock().SleepFor(read_delay);
  ReadVolumeResponse response;
  if (open_stream && request.is_barrier_started && request.barrier_stream == open_stream->id) {
    response.open_stream = open_stream->id;
  } else {
    response.proposed_stream = open_stream;
  }
  for (auto sector = sectors_.lower_bound(request.range.offset);
       sector != sectors_.end() && sector->first < request.range.end(); ++sector) {
    response.data.Append(
        Payload::FromZeros(sector->first - request.range.offset - response.data.size()));
    response.data.Append(sector->second);
  }
  response.data.Append(Payload::FromZeros(request.range.length - response.data.size()));
  co_return response;
}

Task<Result<WriteVolumeResponse>> FakeCluster::HandleRequest(WriteVolumeRequest request) {
  received_writes.push_back(request);
  co_await world.clock().SleepFor(write_delay);
  if (request.epoch != epoch_) co_return MakeError(ErrorCode::kFenced, "stale epoch");
  if (request.connection_number != writer_number_) {
    co_return MakeError(ErrorCode::kDetached, "stale connection");
  }
  if (write_error) co_return MakeError(*write_error, "injected error");
  for (uint64_t id = request.resolved_below; request.follows_lower_ids && id < request.write_id;
       ++id) {
    if (!applied_write_ids_.contains(id)) co_return MakeError(ErrorCode::kOutOfOrder, "early");
  }
  if (!applied_write_ids_.insert(request.write_id).second) co_return WriteVolumeResponse{};
  sectors_.erase(sectors_.lower_bound(request.range.offset),
                 sectors_.lower_bound(request.range.end()));
  for (uint64_t position = 0; position < request.data.size(); position += kSectorSize) {
    sectors_[request.range.offset + position] = request.data.Slice(position, kSectorSize);
  }
  co_return WriteVolumeResponse{};
}

Task<Result<GetAllocationResponse>> FakeCluster::HandleRequest(GetAllocationRequest request) {
  std::vector<ByteRange> allocated;
  for (auto sector = sectors_.lower_bound(request.range.offset);
       sector != sectors_.end() && sector->first < request.range.end(); ++sector) {
    if (allocated.empty() || allocated.back().end() != sector->first) {
      allocated.push_back({sector->first, 0});
    }
    allocated.back().length += kSectorSize;
  }
  co_return GetAllocationResponse{std::move(allocated)};
}

}  // namespace spindown
