#include "node/address_change.h"

#include "rpc/connection_refusal.h"
#include "rpc/rpc.h"
#include "rpc/storage_messages.h"

namespace spindown {
namespace {

constexpr Duration kProbeTimeout = 5s;

bool ProvesProcessEnd(const Error& error) {
  return error.code == ErrorCode::kWrongBoot || IsConnectionRefused(error);
}

}  // namespace

Task<Result<>> CheckPreviousProcessEnded(const NodeOptions& options, const NodeRecord& previous) {
  if (previous.power_state == NodePowerState::kOff) co_return {};
  Network& network = options.runtime.network;
  // Volume 0 does not exist, so this confirms only the node ID and the boot ID.
  const ConfirmEpochRequest probe{.header = {.boot_id = previous.boot_id, .node = previous.id}};
  const Result<EmptyResponse> response =
      co_await CallPeer(network, network.ResolvePeer(previous.address), probe, kProbeTimeout);
  if (response) {
    options.runtime.probes.RecordHit("node.clone_refused");
    co_return MakeError(ErrorCode::kPermissionDenied,
                        "node {} is running at {}, so it cannot also start on data_directory={}",
                        FormatNodeName(previous.id), previous.address, options.data_directory);
  }
  if (!ProvesProcessEnd(response.error()) && !options.should_take_over) {
    co_return MakeError(ErrorCode::kPermissionDenied,
                        "node {} may still be running at {}, which does not answer; if that "
                        "machine is gone, start once with --take-over",
                        FormatNodeName(previous.id), previous.address);
  }
  co_return {};
}

Result<> CheckMovedDirectory(const NodeOptions& options, const NodeRecord& previous,
                             bool is_outdated) {
  if (!is_outdated || options.should_take_over) return {};
  options.runtime.probes.RecordHit("node.clone_refused");
  return MakeError(ErrorCode::kPermissionDenied,
                   "data_directory={} is empty or older than the directory of node {} at {}; if "
                   "that one is destroyed, start once with --take-over",
                   options.data_directory, FormatNodeName(previous.id), previous.address);
}

}  // namespace spindown
