#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "metadata/memory/memory_metadata_store.h"
#include "rpc/connection_messages.h"
#include "rpc/rpc.h"
#include "rpc/volume_messages.h"

namespace spindown {

// One volume with an in-memory manager that follows the contracts of rpc/volume_messages.h.
class FakeCluster {
 public:
  static constexpr VolumeId kVolumeId = 7;
  static constexpr const char* kVolumeName = "share";
  static constexpr uint64_t kVolumeSize = 64 * kMiB;

  FakeCluster();

  // Starts a manager in a new epoch. Earlier ones keep running, but are fenced.
  void StartManager();
  void KillManager() { managers_.pop_back(); }
  VirtualProcess& manager() { return managers_.back()->process; }
  void DeleteVolume();

  VirtualWorld world;
  MemoryMetadataServer metadata{world};
  uint64_t fence_token = 0;
  VolumeGrants applied_grants;
  std::optional<BarrierStream> open_stream;  // Unset: reads delegate no barrier.
  Duration read_delay{};
  Duration write_delay{};  // Sampled when a write arrives.
  std::optional<ErrorCode> write_error;
  bool has_lost_records = false;  // Every request except an opening fails with kIoError.
  std::vector<ByteRange> received_reads;
  std::vector<WriteVolumeRequest> received_writes;

 private:
  struct Manager {
    VirtualProcess process;
    RpcServer server{process.network()};
    TaskScope scope;
  };

  template <typename Request>
  void RegisterMethod(Manager& manager);
  Task<Result<OpenVolumeResponse>> HandleRequest(OpenVolumeRequest request);
  Task<Result<EmptyResponse>> HandleRequest(AttachVolumeRequest request);
  Task<Result<ReadVolumeResponse>> HandleRequest(ReadVolumeRequest request);
  Task<Result<WriteVolumeResponse>> HandleRequest(WriteVolumeRequest request);
  Task<Result<GetAllocationResponse>> HandleRequest(GetAllocationRequest request);

  Epoch epoch_ = 0;
  uint64_t connection_count_ = 0;
  uint64_t writer_number_ = 0;
  std::set<uint64_t> applied_write_ids_;
  std::map<uint64_t, Payload> sectors_;  // By offset.
  std::vector<std::unique_ptr<Manager>> managers_;
};

}  // namespace spindown
