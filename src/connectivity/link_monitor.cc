#include "connectivity/link_monitor.h"

#include "metadata/leader_record.h"
#include "metadata/records.h"
#include "rpc/rpc.h"
#include "rpc/volume_messages.h"

namespace spindown {
namespace {

constexpr Duration kProbeInterval = 500ms;
constexpr Duration kMaxTimerLateness = 250ms;
constexpr Duration kProbeTimeout = 2s;
constexpr Duration kMinReportedSilence = 1s;
constexpr Duration kReportTimeout = 900ms;

}  // namespace

LinkMonitor::LinkMonitor(LinkMonitorOptions options)
    : options_(std::move(options)),
      network_(options_.runtime.network),
      runtime_(options_.runtime.WithNetwork(network_)),
      metadata_(options_.metadata, [this] { StartProbing({}); }) {
  tasks_.Spawn(RunLoop());
}

void LinkMonitor::StartProbing(const std::string& address) {
  if (!silences_.try_emplace(address).second) return;
  tasks_.Spawn(ProbePeer(address));
  network_.sample_added().NotifyAll();
}

bool LinkMonitor::IsBusy(const std::string& address, const Suspect& suspect, Duration interval) {
  return !suspect.has_refused_probe &&
         network_.GetPeerStatus(network_.ResolvePeer(address)).silence < interval;
}

Task<> LinkMonitor::WaitAndUpdateSilences() {
  const TimePoint start_time = runtime_.clock.GetTime();
  const uint64_t answer_count = metadata_.answer_count();
  co_await runtime_.clock.SleepFor(kProbeInterval);
  const Duration interval = runtime_.clock.GetTime() - start_time;
  for (auto& [address, suspect] : silences_) {
    if (address.empty() ? metadata_.answer_count() != answer_count
                        : IsBusy(address, suspect, interval)) {
      suspect.silence = 0s;
    } else if (interval <= kProbeInterval + kMaxTimerLateness) {
      suspect.silence += kProbeInterval;
    }
  }
}

Task<> LinkMonitor::RunLoop() {
  for (;;) {
    while (!network_.has_samples() && silences_.empty() && !has_reported_peers_) {
      co_await network_.sample_added().Wait();
    }
    co_await WaitAndUpdateSilences();
    std::vector<SilentPeer> peers;
    peers.reserve(silences_.size());
    for (const auto& [address, suspect] : silences_) peers.push_back({address, suspect.silence});
    for (const SilentPeer& peer : peers) tasks_.Spawn(ProbePeer(peer.address));
    for (const std::string& address : network_.TakeSuspectedAddresses()) StartProbing(address);

    std::erase_if(peers, [](const SilentPeer& peer) { return peer.silence < kMinReportedSilence; });
    if (!report_.empty() || (peers.empty() && !has_reported_peers_)) continue;
    has_reported_peers_ = !peers.empty();
    if (peers.empty() && options_.set_unreachable_nodes) options_.set_unreachable_nodes({});
    ReportLinksRequest report = options_.describe_sender();
    report.silent_peers = std::move(peers);
    report_.Spawn(SendReport(std::move(report)));
  }
}

Task<> LinkMonitor::ProbePeer(std::string address) {
  Network& network = options_.runtime.network;
  if (address.empty()) {
    if (IsTransportError(co_await options_.metadata.Get(MakeKey<LeaderRecord>("")))) co_return;
  } else {
    // A node of any release rejects volume ID 0 at once.
    const auto probe =
        CallPeer(network, network.ResolvePeer(address), GetAllocationRequest{}, kProbeTimeout);
    const Result<GetAllocationResponse> response = co_await probe;
    if (const auto suspect = silences_.find(address); suspect != silences_.end()) {
      suspect->second.has_refused_probe = HasError(response, ErrorCode::kUnavailable);
    }
    if (IsTransportError(response)) co_return;
  }
  silences_.erase(address);
}

Task<> LinkMonitor::SendReport(ReportLinksRequest report) {
  Network& network = options_.runtime.network;
  if (options_.find_leader) leader_ = options_.find_leader();
  if (!leader_) {
    const auto stored = co_await GetRecord<LeaderRecord>(options_.metadata, std::string());
    if (!stored) co_return;
    leader_ = network.ResolvePeer(stored->record.address);
  }
  const auto response = co_await CallPeer(network, *leader_, std::move(report), kReportTimeout);
  if (!response) {
    leader_.reset();
    // The last list can name a node that answers again.
    if (options_.set_unreachable_nodes) options_.set_unreachable_nodes({});
    co_return;
  }
  for (const std::string& address : response->stopped_addresses) silences_.erase(address);
  for (const std::string& address : response->probe_addresses) StartProbing(address);
  if (options_.set_unreachable_nodes) options_.set_unreachable_nodes(response->unreachable_nodes);
}

}  // namespace spindown
