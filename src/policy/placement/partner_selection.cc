#include "policy/placement/partner_selection.h"

#include <algorithm>
#include <tuple>

namespace spindown {
namespace {

constexpr size_t kServersPerPartner = 8;

}  // namespace

size_t GetPartnerCount(const ClusterModel& model) {
  // `always-on` fills all servers at once. Only pairs leave half of them without a first home,
  // which the shed reserve needs.
  if (model.kind == PolicyKind::kAlwaysOn) return 1;
  // Node IDs start at 1.
  const size_t node_count = std::max<size_t>(model.nodes.size(), 1) - 1;
  return std::clamp<size_t>(node_count / kServersPerPartner, 1, model.config.policy.partner_count);
}

PartnerChoice SelectPartner(std::span<const PartnerCandidate> candidates,
                            const PartnerRequest& request) {
  if (candidates.empty()) return {.prefers_new_partner = true};
  const auto is_saturated = [&](const PartnerCandidate& candidate) {
    return (candidate.mirrored_size >= request.max_mirrored_size ||
            candidate.disk_size > request.max_disk_size) &&
           (candidate.volume_size == 0 || request.may_split_volume);
  };
  const size_t used_count = std::ranges::count_if(candidates, [&](const auto& candidate) {
    return candidate.volume_size > 0 && !is_saturated(candidate);
  });
  const bool needs_further_partner = used_count < request.volume_partner_count;
  const PartnerCandidate& best = *std::ranges::min_element(candidates, {}, [&](const auto& entry) {
    const bool has_volume = entry.volume_size > 0;
    return std::tuple(is_saturated(entry), has_volume == needs_further_partner, entry.volume_size,
                      entry.mirrored_size);
  });
  const bool is_unsuitable =
      best.volume_size > 0 ||
      (request.missing_partner_count > 0 && best.mirrored_size >= request.min_mirrored_size);
  return {best.node, is_saturated(best) || (needs_further_partner && is_unsuitable)};
}

}  // namespace spindown
