#include "simulator/flow/flow_node.h"

#include <algorithm>
#include <utility>

#include "node/heartbeat_sender.h"
#include "node/registration.h"
#include "rpc/restore_messages.h"
#include "rpc/rpc.h"
#include "rpc/snapshot_messages.h"
#include "rpc/term_messages.h"

namespace spindown::flow {
namespace {

// The components of a registered node. They serve from construction to destruction.
class FlowServices {
 public:
  FlowServices(FlowCluster& cluster, const NodeOptions& options, SimulatedDisks& disks,
               const Registration& registration)
      : cluster_(cluster),
        options_(options),
        node_(registration.node),
        boot_id_(registration.boot_id),
        server_(options.runtime.network),
        heartbeats_(
            {.runtime = options.runtime,
             .metadata = options.metadata,
             .interval = options.config.node.heartbeat_interval,
             .identity = {.node = node_, .boot_id = boot_id_, .process_id = options.process_id},
             .build_report = [this] { return BuildReport(); },
             .get_unlisted_revision = [] { return Revision{0}; },
             .apply_response = [this](const auto& response) { ApplyResponse(response); }}) {
    cluster_.SetNodeDevices(node_, &disks);
    RegisterHandlers();
    tasks_.Spawn(ReportAfterEach(disks.GetStateChangeQueue()));
    tasks_.Spawn(ReportAfterEach(cluster.step_ended()));
    tasks_.Spawn(heartbeats_.SendHeartbeats());
  }
  FlowServices(const FlowServices&) = delete;
  FlowServices& operator=(const FlowServices&) = delete;
  ~FlowServices() { cluster_.SetNodeDevices(node_, nullptr); }

  Future<Result<>> GetOutcome() const { return outcome_.GetFuture(); }

 private:
  template <typename Request, typename Handler>
  void RegisterHandler(Handler handler) {
    server_.RegisterCallback<Request>(
        [handler](const Request& request, Reply<typename Request::Response> reply) {
          reply.Send(handler(request));
        });
  }

  void RegisterHandlers() {
    const auto acknowledge = [](const auto& /*request*/) { return EmptyResponse{}; };
    RegisterHandler<ReplicateJournalRequest>(acknowledge);
    RegisterHandler<BeginCutRequest>(acknowledge);
    RegisterHandler<RequestHeartbeatRequest>([this](const RequestHeartbeatRequest& request) {
      heartbeats_.HandleRequest(request);
      RequestReport();
      return EmptyResponse{};
    });
    RegisterHandler<GetLeaderTermRequest>([this](const auto& /*request*/) {
      return GetLeaderTermResponse{heartbeats_.leader_term()};
    });
    RegisterHandler<ApplyRecordRequest>([this](const ApplyRecordRequest& request) {
      cluster_.GetVolume(request.volume).LoadRecord();
      return EmptyResponse{};
    });
    RegisterHandler<EndCutRequest>([this](const EndCutRequest& request) {
      return EndCutResponse{cluster_.GetVolume(request.volume).MakeSnapshotVersion(), true};
    });
  }

  // BuildReport takes the report of a volume only once, so none may be deferred.
  void RequestReport() { heartbeats_.RequestReport(ReportScope::kActivity); }

  Task<> ReportAfterEach(WaitQueue& event) {
    while (true) {
      co_await event.Wait();
      RequestReport();
    }
  }

  std::vector<DiskReport> BuildDiskReports() {
    std::vector<DiskReport> reports;
    reports.reserve(options_.disks.GetDiskCount());
    for (const FlowDisk& disk : cluster_.GetDisks(node_)) reports.push_back(disk.BuildReport());
    return reports;
  }

  NodeReport BuildReport() {
    NodeReport report{.disks = BuildDiskReports()};
    // No heartbeat is lost, so the leader has every earlier report.
    std::vector<FlowVolume*> due_volumes;
    for (const auto [id, epoch] : volumes_) {
      FlowVolume& volume = cluster_.GetVolume(id);
      if (volume.is_report_due() && volume.epoch() == epoch) due_volumes.push_back(&volume);
    }
    for (const FlowVolume* const volume : due_volumes) volume->PrefetchReport();
    report.volumes.reserve(due_volumes.size());
    for (FlowVolume* const volume : due_volumes) report.volumes.push_back(volume->TakeReport());
    return report;
  }

  void ApplyResponse(const HeartbeatResponse& response) {
    cluster_.ApplyViews(response);
    if (!response.directive) return;
    const NodeDirective& directive = *response.directive;
    options_.disks.ApplyDirective(directive);
    const auto previous_volumes = std::exchange(volumes_, {});
    for (const VolumeDirective& volume : directive.volumes) {
      volumes_.emplace_back(volume.volume, volume.epoch);
      if (cluster_.GetVolume(volume.volume).ApplyDirective(node_, volume)) {
        RequestReport();
      }
    }
    std::ranges::sort(volumes_);
    for (const auto& previous : previous_volumes) {
      // The volume may be deleted.
      if (!std::ranges::binary_search(volumes_, previous)) {
        cluster_.GetVolume(previous.first).LoadRecord();
      }
    }
    if (directive.power_off_revision > power_off_revision_) {
      power_off_revision_ = directive.power_off_revision;
      tasks_.Spawn(PowerOff(power_off_revision_));
    }
  }

  Task<> PowerOff(Revision revision) {
    if (co_await SwapToPoweredOff(options_, node_, boot_id_, revision, BuildDiskReports())) {
      outcome_.SetValue({});
    }
  }

  FlowCluster& cluster_;
  const NodeOptions& options_;
  NodeId node_;
  BootId boot_id_;
  Revision power_off_revision_ = 0;
  std::vector<std::pair<VolumeId, Epoch>> volumes_;  // Sorted. Those of the last directive.
  Promise<Result<>> outcome_;
  RpcServer server_;
  HeartbeatSender heartbeats_;
  TaskScope tasks_;
};

class FlowNode final : public Node {
 public:
  FlowNode(FlowCluster& cluster, NodeOptions options, SimulatedDisks& disks)
      : cluster_(cluster), options_(std::move(options)), disks_(disks) {}

  Task<Result<>> Run() override {
    const Result<Registration> registration = co_await RegisterNode(options_);
    if (!registration) co_return ForwardError(registration);
    const auto services = std::make_unique<FlowServices>(cluster_, options_, disks_, *registration);
    co_return co_await services->GetOutcome();
  }

 private:
  FlowCluster& cluster_;
  NodeOptions options_;
  SimulatedDisks& disks_;
};

}  // namespace

std::unique_ptr<Node> MakeFlowNode(FlowCluster& cluster, const NodeOptions& options,
                                   SimulatedDisks& disks) {
  return std::make_unique<FlowNode>(cluster, options, disks);
}

}  // namespace spindown::flow
