#include "controller/membership/link_table.h"

#include <algorithm>
#include <tuple>

#include "rpc/rpc.h"

namespace spindown {
namespace {

constexpr Duration kReportLifetime = 5s;
constexpr Duration kSurveyInterval = 15s;
constexpr size_t kSurveyPeerCount = 12;
constexpr size_t kMaxReportCount = 8192;
// A broken link that recovers within this time was not worth a failover.
constexpr Duration kMinFaultDuration = 5s;
constexpr Duration kBackoffDuration = 30s;
constexpr int kMaxBackoffFactor = 4;
constexpr Duration kMaxBackoffTimeout = 15s;

}  // namespace

std::vector<std::string> LinkTable::Report::ListTargets() const {
  std::vector<std::string> names;
  if (is_metadata_unreachable) names.emplace_back("etcd");
  for (const NodeId id : unreachable_nodes) names.push_back(FormatNodeName(id));
  return names;
}

Result<ReportLinksResponse> LinkTable::HandleReport(const ReportLinksRequest& request) {
  const std::string name =
      request.node != 0 ? FormatNodeName(request.node) : "gateway " + request.gateway_name;
  if (reports_.size() >= kMaxReportCount && !reports_.contains(name)) {
    return MakeError(ErrorCode::kLimitExceeded, "the controller keeps at most {} link reports",
                     kMaxReportCount);
  }
  const TimePoint now = environment_.GetTime();
  const Duration timeout = environment_.config().controller.failure_timeout * 8 / 7;
  std::map<std::string_view, Duration> silences;
  for (const auto& [address, silence] : request.silent_peers) silences[address] = silence;

  Report& stored = reports_[name];
  Report report{.node = request.node, .start_time = now, .time = now};
  if (const auto metadata = silences.extract("")) {
    report.is_metadata_unreachable =
        IsMetadataLinkBroken(request.node, metadata.mapped(), stored.is_metadata_unreachable);
  }
  for (const NodeEntry* node : ListRunningNodes()) {
    const auto peer = silences.extract(node->record().address);
    if (peer && IsNodeLinkBroken(request.node, *node, peer.mapped(),
                                 stored.unreachable_nodes.contains(node->id()))) {
      report.unreachable_nodes.insert(node->id());
    }
  }
  ReportLinksResponse response;
  for (const auto& [address, silence] : silences) response.stopped_addresses.emplace_back(address);
  // The probes of a node that was cut off from the leader too have not been repeated yet.
  if (const NodeEntry* const sender = cluster_.FindNode(request.node);
      request.node != 0 && (sender == nullptr || !sender->is_running() ||
                            now - sender->lifecycle.running_since() < timeout)) {
    report = {};
  }
  response.unreachable_nodes.assign(report.unreachable_nodes.begin(),
                                    report.unreachable_nodes.end());

  const std::vector<std::string> targets = report.ListTargets();
  const std::vector<std::string> previous = stored.ListTargets();
  if (!previous.empty()) report.start_time = stored.start_time;
  if (targets != previous) {
    cluster_.changed().Set();
    if (targets.empty()) RecordRestoredLinks(name, stored);
    if (previous.empty()) {
      environment_.probes().RecordHit("controller.link_failed");
      events_.RecordEvent("link_failed", name, "it cannot reach " + targets.front());
    }
  }
  if (targets.empty()) {
    reports_.erase(name);
    return response;
  }
  report.volumes = std::move(stored.volumes);
  report.volumes.insert(request.open_volumes.begin(), request.open_volumes.end());
  std::erase_if(report.volumes, [&](VolumeId id) { return !cluster_.volumes().contains(id); });
  report.next_survey_time = stored.next_survey_time;
  if (request.node == 0 && now >= report.next_survey_time) {
    report.next_survey_time = now + kSurveyInterval;
    for (const NodeEntry* node : ListRunningNodes()) {
      response.probe_addresses.push_back(node->record().address);
    }
  }
  stored = std::move(report);
  return response;
}

Duration LinkTable::GetSilenceTimeout(NodeId node) const {
  // A node that has stopped is marked failed within this time.
  const Duration timeout = failure_detector_.GetFailureTimeout(node) * 8 / 7;
  if (!backoff_time_ || environment_.GetTime() - *backoff_time_ >= kBackoffDuration) return timeout;
  return std::max(timeout, std::min(backoff_factor_ * timeout, kMaxBackoffTimeout));
}

bool LinkTable::IsNodeLinkBroken(NodeId sender, const NodeEntry& target, Duration silence,
                                 bool was_broken) const {
  const Duration timeout =
      was_broken ? environment_.config().controller.failure_timeout
                 : std::max(GetSilenceTimeout(sender), GetSilenceTimeout(target.id()));
  return std::min(silence, environment_.GetTime() - target.lifecycle.running_since()) >= timeout;
}

bool LinkTable::IsMetadataLinkBroken(NodeId node, Duration silence, bool was_broken) {
  metadata_complaints_.AddComplaint(node);
  const std::optional<Duration> extension = metadata_complaints_.GetTimeoutExtension();
  return extension && (was_broken || silence >= GetSilenceTimeout(node) + *extension);
}

void LinkTable::RecordRestoredLinks(const std::string& name, const Report& previous) {
  events_.RecordEvent("links_restored", name, "it reports no broken link");
  const TimePoint now = environment_.GetTime();
  // The links of one fault recover together, and count once.
  if (now - previous.start_time >= kMinFaultDuration || previous.start_time <= backoff_time_) {
    return;
  }
  environment_.probes().RecordHit("controller.link_backoff");
  if (!backoff_time_ || now - *backoff_time_ >= kBackoffDuration) backoff_factor_ = 1;
  backoff_factor_ = std::min(2 * backoff_factor_, kMaxBackoffFactor);
  backoff_time_ = now;
}

void LinkTable::Update() {
  const auto is_running = [&](NodeId id) { return cluster_.nodes().at(id).is_running(); };
  std::erase_if(reports_, [&](const auto& entry) {
    const Report& report = entry.second;
    return environment_.GetTime() - report.time > kReportLifetime ||
           (report.node != 0 && !is_running(report.node));
  });
  cluster_.observation().has_broken_links = !reports_.empty();
  if (reports_.empty() && disconnected_nodes_.empty() && nodes_without_metadata_.empty()) return;
  disconnected_nodes_.clear();
  nodes_without_metadata_.clear();
  for (auto& [name, report] : reports_) {
    std::erase_if(report.unreachable_nodes, std::not_fn(is_running));
    if (report.node == 0) continue;
    if (report.is_metadata_unreachable) nodes_without_metadata_.insert(report.node);
    for (const NodeId target : report.unreachable_nodes) {
      disconnected_nodes_[report.node].insert(target);
      disconnected_nodes_[target].insert(report.node);
    }
  }
  const std::set<NodeId> partitioned_nodes = SelectPartitionedNodes();
  for (auto& [id, node] : cluster_.observation().nodes) {
    node.is_partitioned = partitioned_nodes.contains(id);
  }
  const bool has_broken_link = !disconnected_nodes_.empty() || !nodes_without_metadata_.empty();
  if (has_broken_link && environment_.GetTime() >= next_survey_time_) SurveyNodes();
}

const std::set<NodeId>& LinkTable::GetDisconnectedNodes(NodeId node) const {
  static const std::set<NodeId> kEmpty;
  const auto found = disconnected_nodes_.find(node);
  return found == disconnected_nodes_.end() ? kEmpty : found->second;
}

std::vector<const NodeEntry*> LinkTable::ListRunningNodes() const {
  std::vector<const NodeEntry*> nodes;
  for (const auto& [id, node] : cluster_.nodes()) {
    if (node.is_running()) nodes.push_back(&node);
  }
  return nodes;
}

// Traffic reveals only the links in use. Without a survey, duties would move to one idle node after
// another behind the same fault.
void LinkTable::SurveyNodes() {
  next_survey_time_ = environment_.GetTime() + kSurveyInterval;
  const std::vector<const NodeEntry*> nodes = ListRunningNodes();
  const size_t stride = DivideRoundingUp(nodes.size(), kSurveyPeerCount);
  for (size_t index = 0; index < nodes.size(); ++index) {
    ProbeLinksRequest request;
    if (!nodes_without_metadata_.empty()) request.addresses.emplace_back();
    for (size_t offset = stride; offset < nodes.size(); offset += stride) {
      request.addresses.push_back(nodes[(index + offset) % nodes.size()]->record().address);
    }
    CallPeer(environment_.network(), nodes[index]->peer, std::move(request), kReportLifetime);
  }
}

// Takes one end of each broken link: the one whose rack is cut off from more racks, or else the one
// with more broken links.
std::set<NodeId> LinkTable::SelectPartitionedNodes() const {
  const FailureDomainMap& domains = cluster_.domains();
  std::map<FailureDomain, std::set<FailureDomain>> disconnected_domains;
  for (const auto& [id, peers] : disconnected_nodes_) {
    for (const NodeId peer : peers) {
      disconnected_domains[domains.GetDomain(id)].insert(domains.GetDomain(peer));
    }
  }
  const auto get_rank = [&](NodeId id) {
    return std::tuple(disconnected_domains.at(domains.GetDomain(id)).size(),
                      disconnected_nodes_.at(id).size(), id);
  };
  std::set<NodeId> selected = nodes_without_metadata_;
  for (const auto& [id, peers] : disconnected_nodes_) {
    for (const NodeId peer : peers) selected.insert(std::ranges::max(id, peer, {}, get_rank));
  }
  std::vector<NodeId> remaining_nodes;
  for (const auto& [id, node] : cluster_.nodes()) {
    if (!selected.contains(id) && !node.record().is_removed &&
        node.power_state() != NodePowerState::kFailed) {
      remaining_nodes.push_back(id);
    }
  }
  if (!domains.SpansTwoDomains(remaining_nodes)) selected.clear();  // No log pair would remain.
  return selected;
}

}  // namespace spindown
