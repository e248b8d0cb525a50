#pragma once

#include <deque>
#include <map>
#include <string>

#include "controller/membership/directive_publisher.h"
#include "controller/membership/failure_detector.h"
#include "controller/membership/feature_level_tracker.h"
#include "controller/membership/gateway_registry.h"
#include "controller/membership/heartbeat_service.h"
#include "controller/membership/history_gate.h"
#include "controller/membership/isolation_detector.h"
#include "controller/membership/link_table.h"
#include "controller/membership/node_service.h"
#include "controller/membership/off_node_monitor.h"
#include "controller/membership/outlier_detector.h"
#include "controller/membership/rack_monitor.h"
#include "controller/membership/standby_registry.h"
#include "controller/membership/term_verifier.h"
#include "controller/operations.h"
#include "controller/power/boot_sequencer.h"
#include "controller/power/cap_service.h"
#include "controller/power/host_shutdown.h"
#include "controller/power/off_confirmation_store.h"
#include "controller/power/power_meter.h"
#include "controller/power/power_off_sequencer.h"
#include "controller/power/shutdown_service.h"
#include "controller/state/leader_view.h"
#include "controller/state/settings_service.h"
#include "controller/telemetry/energy_ledger.h"
#include "controller/telemetry/timeline.h"
#include "controller/volumes/connection_service.h"
#include "controller/volumes/manager_assigner.h"
#include "controller/volumes/repair_scheduler.h"
#include "controller/volumes/reservation_service.h"
#include "controller/volumes/sleep_service.h"
#include "controller/volumes/snapshot_scheduler.h"
#include "controller/volumes/snapshot_service.h"
#include "controller/volumes/unlisted_service.h"
#include "controller/volumes/volume_service.h"
#include "runtime/future.h"

namespace spindown {

// The referenced objects must outlive the Controller.
struct ControllerOptions {
  Runtime& runtime;
  MetadataStore& metadata;
  BmcClient& bmc;
  const Config& config;
  std::string api_url;  // Published in the LeaderRecord.
  PolicyFactory make_policy = MakePowerPolicy;
  std::optional<WallTime> host_boot_time;  // Unset: the host has booted with the process.
  PlacerFactory make_placer = MakePlacer;
  JobRunner run_job = RunJobInline;  // Runs the calls of the policy.
};

// One term of the elected controller. It observes the cluster, asks the policy for a plan, and
// converges the cluster to that plan.
//
// An operation starts immediately, and any number can run concurrently. Its future may be dropped,
// and may outlive the Leader: it then fails with kNotLeader. After kNotLeader, kUnavailable or
// kTimeout, the operation may have taken effect.
class Leader {
 public:
  Leader(const ControllerOptions& options, const Election& election, MetadataMirror& mirror)
      : environment_(options.runtime, options.config),
        election_(election),
        bmc_(options.bmc),
        host_boot_time_(options.host_boot_time),
        store_(options.runtime, options.metadata, election, mirror),
        events_(options.runtime, store_),
        planner_(options.runtime, options.config,
                 {options.make_policy, options.make_placer, options.run_job}, store_, events_,
                 cluster_),
        journals_(environment_, options.metadata, cluster_, history_) {}

  // Loads the metadata, waits for the nodes' first reports, and starts the control loop. Fails if
  // the metadata cannot be decoded. Until it succeeds, only heartbeats and probes may be handled.
  Task<Result<>> Start(WallTime process_start_time);
  void HandleHeartbeat(HeartbeatRequest request, Reply<HeartbeatResponse> reply);
  // Call Election::MergeEmergency first.
  ProbeLeaderResponse HandleProbe(const ProbeLeaderRequest& probe);
  void HandleHeartbeat(GatewayHeartbeatRequest request, Reply<EmptyResponse> reply);
  Result<ReportLinksResponse> HandleLinkReport(const ReportLinksRequest& request) {
    return links_.HandleReport(request);
  }

  // See TermVerifier.
  Task<> WaitForSuccessor() { return term_verifier_.WaitForSuccessor(); }
  bool MayHaveSuccessor() const { return term_verifier_.MayHaveSuccessor(); }
  Future<Result<>> CheckForSuccessor();

  // Completes when the volume serves requests.
  Future<Result<VolumeId>> CreateVolume(VolumeSpecification specification);
  // A resize completes when the manager has applied it.
  Future<Result<>> UpdateVolume(VolumeId volume, VolumeUpdate update);
  // Unless `is_forced`, fails with kConflict while a client is connected.
  Future<Result<>> DeleteVolume(VolumeId volume, bool is_forced = false);
  // Changes the export name. Completes when no write of an earlier client can take effect any more.
  Future<Result<>> FenceVolume(VolumeId volume);
  // Also fences the volume. Fails with kConflict while a client is connected.
  Future<Result<>> RenameVolume(VolumeId volume, std::string name);
  // Fails within a second if the metadata store is unreachable.
  Future<Result<VolumeConnectionList>> ListConnections(VolumeId volume);
  // Lets the volume recover without its lost log records, and completes when it serves. After a
  // cancellation it gives up nothing more.
  Future<Result<>> AcceptVolumeLoss(VolumeId volume,
                                    CancellationCheck is_cancelled = IsNeverCancelled,
                                    bool discards_snapshots = false);
  // Completes when the volume's disks have followed the resulting plan.
  Future<Result<>> SetVolumeSleeping(VolumeId volume, bool should_sleep);
  // The snapshots form one cut. Each has every write that was acknowledged before the call.
  Future<Result<>> CreateSnapshots(std::vector<SnapshotName> names);
  Future<Result<>> DeleteSnapshot(SnapshotName name);
  // Fails with kConflict while a client is connected. Later clients wait until the revert has
  // ended.
  Future<Result<>> StartRevert(SnapshotName name);
  // Completes when the clone serves requests.
  Future<Result<VolumeId>> CloneSnapshot(SnapshotName name, std::string clone_name,
                                         CloneOptions options = {});
  // Completes when no copy from a clone's origin and no revert prevents a snapshot of the volume.
  Future<Result<>> WaitForCopy(VolumeId volume, Duration timeout);
  // See SnapshotScheduler.
  Future<Result<>> SetSnapshotSchedule(SnapshotSchedule schedule);
  Future<Result<>> DeleteSnapshotSchedule(std::string name);

  // See UnlistedService.
  Future<Result<>> AdoptUnlistedVolume(AdoptionRequest request);
  Future<Result<>> DiscardUnlistedVolume(std::string unlisted_id, bool is_forced = false);

  // A cancellation ends only a graceful restart or its preparation, before the reset.
  Future<Result<>> ApplyNodeAction(NodeId node, NodeAction action,
                                   CancellationCheck is_cancelled = IsNeverCancelled);

  // The four operations on evacuations are idempotent. This one stores the intent, which every
  // later leader continues. It fails with kNoSpace if the data fits nowhere else.
  Future<Result<>> StartEvacuation(EvacuationRequest request);
  // Fails with kConflict if the intent is not stored.
  Future<Result<EvacuationProgress>> GetEvacuationProgress(EvacuationRequest request);
  Future<Result<>> CancelEvacuation(StorageUnit unit);
  // Gives up the copies on `unit`, and removes it if it is a node. Fails with kConflict if `unit`
  // still works and holds the last working copy of some data.
  Future<Result<std::vector<VolumeLoss>>> DeclareDestroyed(StorageUnit unit,
                                                           bool allows_single_copy = false);

  // Completes when the cap is met or cannot be approached further. The cap stays in both cases.
  Future<Result<CapOutcome>> SetCap(CapRequest request);
  // Does not wait for boots.
  Future<Result<>> RestorePower(RestoreRequest request = {});
  // Completes when every server is off, or at `deadline` (unscaled, from now). It is the only
  // operation that does not need the metadata store.
  Future<Result<ShutdownOutcome>> StartEmergency(Duration deadline, PowerOrigin origin = {});
  // See ShutdownService::RenewEmergency.
  Result<> RenewEmergency(Duration deadline, Duration age, const PowerOrigin& origin);
  // Stops writes and seals every stream. Writes resume after a minute or in the next term.
  Future<Result<ShutdownOutcome>> Quiesce();
  Future<Result<>> SetPolicy(std::string name);
  Future<Result<>> ChangeSettings(SettingChanges changes);
  // Sets ClusterObservation::should_reclaim_all for the rest of this term.
  void SetReclaimAll(bool should_reclaim_all);

  // Collects new node reports and meter readings for at most 0.5 s. Wakes no disk.
  Future<Result<>> RefreshReports();
  // Both days are inclusive.
  Future<Result<EnergyReport>> BuildEnergyReport(EnergyLedger::Day first, EnergyLedger::Day last,
                                                 bool includes_volumes = true);

  const ClusterObservation& observation() const { return cluster_.observation(); }
  const PowerPlan& plan() const { return planner_.plan(); }
  const std::deque<Event>& events() const { return events_.events(); }
  const EventLog& event_log() const { return events_; }
  const LeaderView& view() const { return view_; }
  const LeaderEnvironment& environment() const { return environment_; }
  const LeaderStore& store() const { return store_; }
  const ClusterState& cluster() const { return cluster_; }
  const Planner& planner() const { return planner_; }
  const SettingsService& settings() const { return settings_; }
  const PowerLimits& limits() const { return limits_; }
  const PowerMeter& meter() const { return meter_; }
  const CapService& caps() const { return caps_; }
  const FeatureLevelTracker& feature_level() const { return feature_level_; }
  const LinkTable& links() const { return links_; }
  const GatewayRegistry& gateways() const { return gateways_; }
  // The samples that nodes and gateways have reported in this term.
  const RequestProfile& profile() const { return profile_; }
  const SnapshotScheduler& snapshot_scheduler() const { return snapshot_scheduler_; }
  const ReservationService& reservations() const { return reservations_; }
  const UnlistedService& unlisted() const { return unlisted_; }
  const EvacuationService& evacuations() const { return evacuations_; }
  const StandbyRegistry& standbys() const { return standbys_; }
  const EnergyLedger& ledger() const { return ledger_; }
  const Timeline& timeline() const { return timeline_; }
  const ShutdownService& shutdown() const { return shutdown_; }
  bool is_emergency() const { return shutdown_.is_emergency(); }

 private:
  template <typename T>
  Future<Result<T>> StartOperation(Task<Result<T>> operation);
  // Fails the operation, instead of blocking it, if the metadata store is unreachable.
  template <typename T>
  Future<Result<T>> StartStoreOperation(Task<Result<T>> operation);
  // Also fails it while the store may have been rolled back.
  template <typename T>
  Future<Result<T>> StartVolumeOperation(Task<Result<T>> operation);

  Task<Result<>> Load();
  Task<Result<>> LoadNodes();
  void DeferHeartbeat(HeartbeatRequest request, Reply<HeartbeatResponse> reply);
  void ResumeEmergency(WallTime process_start_time);
  Task<> RunControlLoop();
  bool UpdateIsolation();
  void ApplyPlan();
  Task<> RunAssignmentLoop();
  Task<Result<>> CollectReports();
  Task<Result<EnergyReport>> ReadLedger(EnergyLedger::Day first, EnergyLedger::Day last,
                                        bool includes_volumes);
  Task<Result<>> EndPowerLimits(RestoreRequest request);

  LeaderEnvironment environment_;
  const Election& election_;
  BmcClient& bmc_;
  std::optional<WallTime> host_boot_time_;
  LeaderStore store_;
  EventLog events_;
  Trigger assignment_due_;
  ClusterState cluster_{environment_, store_, events_};
  TermVerifier term_verifier_{environment_, store_, cluster_};
  Planner planner_;
  SettingsService settings_{environment_, store_, events_, planner_};
  PowerLimits limits_;
  LeaderView view_{environment_, cluster_, planner_, limits_};
  NodeProber prober_{environment_.clock(), environment_.network(), store_.term()};
  HistoryGate history_{environment_, store_, cluster_, planner_, limits_, settings_};
  DirectivePublisher publisher_{environment_, store_,   cluster_, planner_,
                                limits_,      history_, prober_};
  HeartbeatService heartbeats_{environment_, events_, cluster_, planner_, prober_, publisher_};
  FailureDetector failure_detector_{environment_, cluster_, prober_};
  OffNodeMonitor off_nodes_{environment_, events_, cluster_, limits_, history_};
  IsolationDetector isolation_{environment_, store_, events_, cluster_};
  LinkTable links_{environment_, store_, events_, cluster_, failure_detector_};
  OutlierDetector outliers_{environment_, store_, events_, cluster_};
  RackMonitor rack_monitor_{environment_, events_, cluster_};
  RequestProfile profile_;
  GatewayRegistry gateways_{environment_, store_};
  JournalDistributor journals_;
  FeatureLevelTracker feature_level_{store_, events_, cluster_, history_, gateways_, journals_};
  StandbyRegistry standbys_{environment_};
  EnergyLedger ledger_{environment_, store_, cluster_, planner_};
  PowerMeter meter_{environment_, bmc_, events_, cluster_, limits_, ledger_, term_verifier_};
  OffConfirmationStore off_confirmations_{store_, cluster_};
  Timeline timeline_{environment_, cluster_, limits_, meter_};
  ManagerAssigner assigner_{environment_, store_, events_, cluster_, planner_, limits_, links_};
  PowerOffSequencer power_offs_{environment_, cluster_, view_, prober_};
  BootSequencer boots_{environment_, store_, events_, cluster_, planner_, limits_, prober_, meter_};
  HostShutdown host_shutdowns_{environment_, events_, cluster_, prober_, meter_};
  RepairScheduler repairs_{environment_, events_, cluster_, planner_, limits_};
  CapService caps_{environment_, store_, events_, cluster_, planner_, limits_, view_, meter_};
  ShutdownService shutdown_{environment_, store_,  events_, cluster_,
                            planner_,     limits_, meter_,  ledger_};
  VolumeCreator creator_{environment_, store_, events_, cluster_, planner_};
  VolumeService volumes_{environment_, store_, events_,   cluster_,
                         planner_,     view_,  assigner_, creator_};
  ConnectionService connections_{environment_, store_, events_, cluster_, volumes_};
  SnapshotService snapshots_{environment_, store_,   events_,     cluster_,
                             planner_,     volumes_, connections_};
  SnapshotScheduler snapshot_scheduler_{environment_, store_,  events_,
                                        cluster_,     limits_, snapshots_};
  ReservationService reservations_{environment_, store_, events_, cluster_, planner_};
  UnlistedService unlisted_{environment_, store_, events_, cluster_, planner_, view_, creator_};
  SleepService sleeps_{environment_, store_, cluster_, planner_, view_, heartbeats_};
  EvacuationService evacuations_{environment_, store_,  events_, cluster_,
                                 planner_,     limits_, prober_, meter_};
  RestartPreparer restarts_{environment_, cluster_, planner_, view_};
  NodeService nodes_{environment_, events_, cluster_,     planner_,
                     meter_,       boots_,  evacuations_, restarts_};
  // The latest report of each node until the metadata is loaded.
  std::map<NodeId, std::pair<HeartbeatRequest, Reply<HeartbeatResponse>>> deferred_heartbeats_;
  bool is_loaded_ = false;
  std::optional<WallTime> process_start_time_;  // Set when the control loop starts.
  TaskScope tasks_;
};

}  // namespace spindown
