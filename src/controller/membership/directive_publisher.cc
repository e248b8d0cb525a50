#include "controller/membership/directive_publisher.h"

#include <algorithm>
#include <bit>

#include "controller/state/disk_power.h"
#include "metadata/copy_rule.h"

#include "policy/caps/peak_power.h"

namespace spindown {
namespace {

// In a new term every node needs every view. Unbounded responses would take memory in proportion
// to the square of the node count, and each one that timed out would be sent again.
constexpr size_t kMaxViewsPerResponse = 128;

// A disk that the plan does not cover yet is not spun up.
DiskPlan GetDiskPlan(const NodePlan* plan, uint32_t index) {
  if (plan == nullptr || index >= plan->disks.size()) return {.directive = {.idle_timeout = 1min}};
  return plan->disks[index];
}

}  // namespace

void DirectivePublisher::Publish(bool visits_all_nodes) {
  for (const auto& [id, node] : cluster_.nodes()) {
    // The epochs of these volumes name an earlier boot.
    Publication& publication = publications_[id];
    if (publication.directive_boot_id == node.record().boot_id) continue;
    publication.directive.volumes = {};
    publication.volume_sequences = {};
    publication.removal_sequence = sequence_ + 1;
  }
  if (std::exchange(should_quiesce_, limits_.is_shutting_down()) != limits_.is_shutting_down()) {
    for (const auto& [id, volume] : cluster_.volumes()) changed_volumes_.insert(id);
  }
  for (const VolumeId id : std::exchange(changed_volumes_, {})) PublishVolume(id);
  const uint32_t spin_up_limit = ComputeSpinUpLimit();
  for (auto& [id, node] : cluster_.nodes()) {
    Publication& publication = publications_[id];
    const Inputs inputs(node.record_revision, node.power_state(),
                        node.lifecycle.power_off_revision(), spin_up_limit);
    if (std::exchange(publication.inputs, inputs) != inputs || visits_all_nodes) {
      PublishView(node, publication);
    } else if (!publication.has_changed_volumes) {
      continue;
    }
    if (PublishDirective(node, publication, spin_up_limit) && node.is_running()) {
      node.unacknowledged_version = {store_.term(), sequence_};
      prober_.RequestHeartbeat(node);
    }
  }
}

void DirectivePublisher::PublishDiskStates(const NodeEntry& node) {
  const auto found = publications_.find(node.id());
  if (found != publications_.end()) PublishView(node, found->second);
}

HeartbeatResponse DirectivePublisher::BuildResponse(const NodeEntry& node,
                                                    const HeartbeatRequest& request) const {
  HeartbeatResponse response{.version = {store_.term(), sequence_},
                             .is_term_unconfirmed = !store_.IsTermConfirmed()};
  if (history_.is_confirmed()) response.position = store_.position();
  if (request.known_version == response.version) return response;
  const auto get_sequence = [&](ControlVersion version) {
    return version.term == store_.term() ? version.sequence : 0;
  };
  const uint64_t view_sequence = get_sequence(request.view_cursor.value_or(request.known_version));
  // The cursor skips the views of earlier pages. The others are still those of the known version.
  const uint64_t known_sequence = get_sequence(request.known_version);
  size_t view_count = 0;
  for (auto view = views_by_sequence_.upper_bound(view_sequence); view != views_by_sequence_.end();
       ++view) {
    if (view_count++ == kMaxViewsPerResponse) {
      response.version = std::min(response.version, request.known_version);
      response.view_cursor = {store_.term(), view->first - 1};
      return response;
    }
    AddView(*view->second, std::min(known_sequence, view_sequence), response);
  }
  // The directive of an earlier boot would restart managers within their epochs.
  const auto found = publications_.find(node.id());
  if (found != publications_.end() && found->second.directive_sequence > known_sequence &&
      found->second.directive_boot_id == node.record().boot_id) {
    AddDirective(found->second, known_sequence, response);
  }
  return response;
}

void DirectivePublisher::AddView(const Publication& publication, uint64_t known_sequence,
                                 HeartbeatResponse& response) {
  const NodeView& view = publication.view;
  if (publication.node_sequence > known_sequence) return response.changed_nodes.push_back(view);
  for (uint32_t index = 0; index < view.disks.size(); ++index) {
    if (publication.disk_sequences[index] <= known_sequence) continue;
    response.changed_disks.push_back({{view.id, index}, view.disks[index]});
  }
}

void DirectivePublisher::AddDirective(const Publication& publication, uint64_t known_sequence,
                                      HeartbeatResponse& response) {
  response.directive = publication.directive;
  if (known_sequence == 0 || publication.removal_sequence > known_sequence) return;
  response.omits_unchanged_volumes = true;
  std::vector<VolumeDirective> volumes = std::exchange(response.directive->volumes, {});
  for (size_t index = 0; index < volumes.size(); ++index) {
    if (publication.volume_sequences[index] <= known_sequence) continue;
    response.directive->volumes.push_back(std::move(volumes[index]));
  }
}

void DirectivePublisher::PublishView(const NodeEntry& node, Publication& publication) {
  const NodeRecord& record = node.record();
  NodeView& view = draft_view_;
  view.id = record.id;
  view.address = record.address;
  view.boot_id = record.boot_id;
  view.unplanned_boot_id = node.HasCrashed() ? record.boot_id + 1 : record.unplanned_boot_id;
  view.power_state = node.power_state();
  view.is_removed = record.is_removed;
  view.log_capacity = record.log_capacity;
  view.rack = record.rack;
  view.allows_same_rack_logs = record.allows_same_rack_logs;
  view.disks.clear();
  const NodePlan* const node_plan = planner_.FindNodePlan(record.id);
  const bool is_draining = node.power_state() == NodePowerState::kDraining;
  const bool is_restarting = IsRestartPending(record);
  for (uint32_t index = 0; index < record.disk_count; ++index) {
    const DiskPlan plan = GetDiskPlan(node_plan, index);
    const DiskState state = node.observation.disks[index].state;
    view.disks.push_back({.state = state == DiskState::kActive ? DiskState::kIdle : state,
                          .reclaim_mode = plan.reclaim_mode,
                          .is_read_preferred = plan.is_read_preferred,
                          .should_drain_log = plan.should_drain_log || is_draining ||
                                              is_restarting || IsLeaving(record, index),
                          .is_drain_urgent = plan.is_drain_urgent || is_restarting,
                          .is_kept_spinning = !plan.directive.idle_timeout,
                          .is_destroyed = IsDestroyed(record, index),
                          .is_lost = (record.off_state.is_lost && !node.is_running()) ||
                                     node.IsStoppedForMaintenance(),
                          .may_return = node.IsAbsent() && !node.has_repair_delay_passed &&
                                        !IsLeaving(record, index),
                          .is_slow = node.observation.is_slow || node.observation.IsDiskSlow(index),
                          .takes_bulk_writes = plan.takes_bulk_writes});
    if (index < record.devices.size()) {
      view.disks.back().break_even_bit_width =
          std::bit_width(record.devices[index].access.GetBreakEvenSize());
    }
  }
  if (view == publication.view) return;
  views_by_sequence_.erase(publication.view_sequence);
  publication.view_sequence = ++sequence_;
  views_by_sequence_.emplace(sequence_, &publication);
  std::vector<DiskView>& disks = publication.view.disks;
  publication.disk_sequences.resize(view.disks.size());
  for (size_t index = 0; index < std::min(disks.size(), view.disks.size()); ++index) {
    if (std::exchange(disks[index], view.disks[index]) == view.disks[index]) continue;
    publication.disk_sequences[index] = sequence_;
  }
  if (view == publication.view) return;
  publication.view = view;
  publication.node_sequence = sequence_;
}

// A node that is marked failed keeps its volumes until they have new epochs: it may still run.
void DirectivePublisher::PublishVolume(VolumeId id) {
  const auto find_position = [id](std::vector<VolumeDirective>& directives) {
    return std::ranges::lower_bound(directives, id, {}, &VolumeDirective::volume);
  };
  const VolumeEntry* const volume = cluster_.FindVolume(id);
  const NodeEntry* const node =
      volume == nullptr ? nullptr : cluster_.FindNode(volume->epoch.manager);
  const bool has_manager =
      node != nullptr && node->record().boot_id == volume->epoch.manager_boot_id;
  if (const auto previous = published_managers_.find(id);
      previous != published_managers_.end() && (!has_manager || previous->second != node->id())) {
    Publication& publication = publications_.at(previous->second);
    std::vector<VolumeDirective>& directives = publication.directive.volumes;
    if (const auto found = find_position(directives);
        found != directives.end() && found->volume == id) {
      std::vector<uint64_t>& sequences = publication.volume_sequences;
      sequences.erase(sequences.begin() + (found - directives.begin()));
      directives.erase(found);
      publication.removal_sequence = sequence_ + 1;
      publication.has_changed_volumes = true;
    }
    published_managers_.erase(previous);
  }
  if (!has_manager) return;
  published_managers_[id] = node->id();
  Publication& publication = publications_.at(node->id());
  std::vector<VolumeDirective>& directives = publication.directive.volumes;
  auto position = find_position(directives);
  const ptrdiff_t index = position - directives.begin();
  if (position == directives.end() || position->volume != id) {
    publication.volume_sequences.emplace(publication.volume_sequences.begin() + index);
    position = directives.emplace(position);
  }
  const VolumePlan* const plan = planner_.FindVolumePlan(id);
  VolumeDirective directive{.volume = id,
                            .epoch = volume->epoch.epoch,
                            .record_revision = volume->record_revision,
                            .log_pairs = planner_.GetLogPairs(id),
                            .should_quiesce = should_quiesce_,
                            .is_bulk_writer = plan != nullptr && plan->is_bulk_writer,
                            .has_sustained_writes = plan != nullptr && plan->has_sustained_writes};
  if (*position == directive) return;
  *position = std::move(directive);
  publication.volume_sequences[index] = sequence_ + 1;
  publication.has_changed_volumes = true;
}

bool DirectivePublisher::PublishDirective(const NodeEntry& node, Publication& publication,
                                          uint32_t spin_up_limit) {
  NodeDirective& draft = draft_directive_;
  draft.disks.clear();
  const NodePlan* const plan = planner_.FindNodePlan(node.id());
  for (uint32_t index = 0; index < node.record().disk_count; ++index) {
    draft.disks.push_back(GetDiskPlan(plan, index).directive);
  }
  draft.max_concurrent_spin_ups = spin_up_limit;
  draft.power_off_revision = node.lifecycle.power_off_revision();

  const BootId boot_id = node.record().boot_id;
  std::vector<VolumeDirective> volumes = std::exchange(publication.directive.volumes, {});
  const bool has_changed = std::exchange(publication.has_changed_volumes, false) ||
                           draft != publication.directive ||
                           boot_id != publication.directive_boot_id;
  if (has_changed) publication.directive = draft;
  publication.directive.volumes = std::move(volumes);
  if (!has_changed) return false;
  publication.directive_boot_id = boot_id;
  publication.directive_sequence = ++sequence_;
  return true;
}

// Shares among the running nodes what a hard watt cap leaves when every disk is active.
uint32_t DirectivePublisher::ComputeSpinUpLimit() const {
  const std::optional<PowerCap>& cap = limits_.cap();
  if (!cap || !cap->max_watts || cap->is_soft) return 0;
  const NodeConfig& server = environment_.config().node;
  double headroom_watts = *cap->max_watts;
  double round_watts = 0;  // Of one more spin-up on every running node.
  for (const auto& [id, node] : cluster_.nodes()) {
    if (node.record().is_removed && !node.record().is_removal_pending) continue;
    const uint32_t disk_count = node.record().disk_count;
    const PowerCosts power = GetMaxDiskPower(environment_, node.record());
    if (node.is_running()) round_watts += power.spin_up_watts - power.standby_watts;
    if (node.is_running() && !IsRestartPending(node.record())) {
      headroom_watts -= server.idle_watts + (disk_count * power.active_watts);
    } else if (cluster_.IsPowered(node) || planner_.ShouldBePowered(id)) {
      headroom_watts -= GetBootPeakWatts(server, power, disk_count);
    } else {
      headroom_watts -= server.off_watts;
    }
  }
  if (headroom_watts >= round_watts * server.disk_count) return 0;
  return headroom_watts > round_watts ? static_cast<uint32_t>(headroom_watts / round_watts) : 1;
}

}  // namespace spindown
