#pragma once

#include <functional>
#include <map>
#include <optional>
#include <span>
#include <string>

#include "connectivity/monitored_store.h"
#include "connectivity/sampling_network.h"
#include "rpc/link_messages.h"
#include "runtime/runtime.h"

namespace spindown {

// The referenced objects must outlive the LinkMonitor.
struct LinkMonitorOptions {
  Runtime& runtime;
  MetadataStore& metadata;
  // Returns a report without `silent_peers`.
  std::function<ReportLinksRequest()> describe_sender;
  // Returns the leader without asking the metadata store, if it is known. Optional.
  std::function<std::optional<PeerId>()> find_leader;
  // Receives each ReportLinksResponse::unreachable_nodes. Optional.
  std::function<void(std::span<const NodeId>)> set_unreachable_nodes;
};

// Finds the nodes, or the metadata store, that this process cannot reach, and reports them to the
// leader. It probes a peer from an overdue or failed call until its next answer, so it sends
// nothing while calls succeed. A peer that answers other calls is busy, and is not reported.
// A process that is short of CPU time reads responses late, so it counts only the probe intervals
// that have ended punctually.
class LinkMonitor {
 public:
  explicit LinkMonitor(LinkMonitorOptions options);

  // Only the calls through these two are monitored.
  Runtime& runtime() { return runtime_; }
  MetadataStore& metadata() { return metadata_; }

  // An empty `address` names the metadata store.
  void StartProbing(const std::string& address);

 private:
  struct Suspect {
    // It advances with the probes, so a pause of this process does not count.
    Duration silence{};
    bool has_refused_probe = false;
  };

  // True if the probes are only queued behind other calls, which the peer has answered within the
  // last `interval`.
  bool IsBusy(const std::string& address, const Suspect& suspect, Duration interval);
  Task<> WaitAndUpdateSilences();
  Task<> RunLoop();
  Task<> ProbePeer(std::string address);
  Task<> SendReport(ReportLinksRequest report);

  LinkMonitorOptions options_;
  SamplingNetwork network_;
  Runtime runtime_;
  MonitoredStore metadata_;
  std::map<std::string, Suspect> silences_;  // By address.
  std::optional<PeerId> leader_;
  bool has_reported_peers_ = false;
  TaskScope report_;
  TaskScope tasks_;
};

}  // namespace spindown
