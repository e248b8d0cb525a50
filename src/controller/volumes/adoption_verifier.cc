#include "controller/volumes/adoption_verifier.h"

#include <spdlog/spdlog.h>

#include <set>

#include "metadata/copy_rule.h"
#include "rpc/restore_messages.h"
#include "rpc/rpc.h"

namespace spindown {
namespace {

constexpr Duration kCallTimeout = 30s;  // Includes a spin-up.
constexpr Duration kRetryDelay = 1s;

}  // namespace

std::vector<NodeId> AdoptionVerifier::ListNeededNodes() const {
  std::set<NodeId> nodes;
  for (const auto& [run_index, node] : needed_nodes_) nodes.insert(node);
  return {nodes.begin(), nodes.end()};
}

Task<> AdoptionVerifier::SelectHome(size_t run_index,
                                    std::vector<UnlistedVolume::Part> candidates) {
  if (candidates.size() == 1) {
    selected_homes_[run_index] = candidates.front();
    co_return;
  }
  HomeCondition best_condition = HomeCondition::kUnreadable;
  for (const UnlistedVolume::Part& candidate : candidates) {
    needed_nodes_[run_index] = candidate.node;
    const HomeCondition condition = co_await VerifyHome(candidate);
    if (condition <= best_condition) continue;
    best_condition = condition;
    selected_homes_[run_index] = candidate;
    if (condition == HomeCondition::kIntact) break;
  }
  needed_nodes_.erase(run_index);
}

Task<AdoptionVerifier::HomeCondition> AdoptionVerifier::VerifyHome(UnlistedVolume::Part home) {
  VerifyHomeRequest request{home.GetDisk(), home.data.key, home.data.run.offset};
  Semaphore& disk_lock = disk_locks_.try_emplace(request.disk, 1).first->second;
  const Semaphore::Permit permit = co_await disk_lock.Acquire();
  const NodeEntry& node = cluster_.nodes().at(home.node);
  while (request.offset < home.data.run.end()) {
    if (IsDestroyed(node.record(), request.disk.index)) co_return HomeCondition::kUnreadable;
    Result<VerifyHomeResponse> response = std::unexpected(Error{ErrorCode::kUnavailable});
    if (node.is_running()) {
      response = co_await CallPeer(environment_.network(), node.peer, request, kCallTimeout);
    }
    const bool is_damaged = HasError(response, ErrorCode::kCorrupt);
    if (response) {
      request.offset = response->end_offset;
    } else if (is_damaged || HasError(response, ErrorCode::kNotFound)) {
      spdlog::warn("the verification of an unlisted home on {} failed: {}",
                   FormatNodeName(home.node), response.error().message);
      co_return is_damaged ? HomeCondition::kDamaged : HomeCondition::kUnreadable;
    } else {
      co_await environment_.clock().SleepFor(kRetryDelay);
    }
  }
  co_return HomeCondition::kIntact;
}

}  // namespace spindown
