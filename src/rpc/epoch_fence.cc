#include "rpc/epoch_fence.h"

#include <algorithm>

#include "base/check.h"

namespace spindown {

void EpochFence::RaiseEpoch(VolumeId volume, Epoch epoch) {
  VolumeFence& fence = volumes_[volume];
  fence.epoch = std::max(fence.epoch, epoch);
}

bool EpochFence::IsAdmitted(const ManagerHeader& header, const void* log) const {
  const auto entry = volumes_.find(header.volume);
  if (header.node != node_ || header.boot_id != boot_id_ || entry == volumes_.end()) return false;
  const VolumeFence& fence = entry->second;
  const auto* const writes = std::ranges::find(fence.writes, log, &LogWrites::log);
  return header.epoch == fence.epoch &&
         (writes == fence.writes.end() || writes->epoch == header.epoch);
}

Result<> EpochFence::CheckReceiver(NodeId node, BootId boot_id) const {
  if (node != node_) {
    return MakeError(ErrorCode::kWrongBoot, "a request for node {} has reached node {}",
                     FormatNodeName(node), FormatNodeName(node_));
  }
  if (boot_id != boot_id_) {
    return MakeError(ErrorCode::kWrongBoot, "boot_id={} differs from the node's boot ID {}",
                     boot_id, boot_id_);
  }
  return {};
}

Result<ConfirmEpochsResponse> EpochFence::ConfirmEpochs(const ConfirmEpochsRequest& request) const {
  if (const Result<> checked = CheckReceiver(request.node, request.boot_id); !checked) {
    return ForwardError(checked);
  }
  ConfirmEpochsResponse response;
  for (uint32_t index = 0; index < request.volumes.size(); ++index) {
    const auto entry = volumes_.find(request.volumes[index].volume);
    if (entry != volumes_.end() && entry->second.epoch > request.volumes[index].epoch) {
      response.fenced_indexes.push_back(index);
    }
  }
  return response;
}

Task<Result<>> EpochFence::Admit(ManagerHeader header, const void* log) {
  if (Result<> checked = CheckReceiver(header.node, header.boot_id); !checked) co_return checked;
  RaiseEpoch(header.volume, header.epoch);
  while (!IsAdmitted(header, log)) {
    VolumeFence& fence = volumes_[header.volume];  // Moves when the table grows.
    if (header.epoch < fence.epoch) {
      co_return MakeError(ErrorCode::kFenced, "epoch={} of volume {} is below epoch {}",
                          header.epoch, header.volume, fence.epoch);
    }
    co_await fence.drained.Wait();
  }
  co_return {};
}

EpochFence::WriteGuard EpochFence::BeginWrite(const ManagerHeader& header, const void* log) {
  VolumeFence& fence = volumes_[header.volume];
  SPINDOWN_CHECK(header.epoch == fence.epoch);
  auto* writes = std::ranges::find(fence.writes, log, &LogWrites::log);
  if (writes == fence.writes.end()) writes = &fence.writes.emplace_back(log, header.epoch);
  ++writes->count;
  return WriteGuard(this, {header.volume, log});
}

void EpochFence::EndWrite(VolumeId volume, const void* log) {
  VolumeFence& fence = volumes_[volume];
  auto* const writes = std::ranges::find(fence.writes, log, &LogWrites::log);
  if (--writes->count > 0) return;
  fence.writes.erase(writes);
  fence.drained.NotifyAll();
}

}  // namespace spindown
