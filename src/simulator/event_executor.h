#pragma once

#include <nlohmann/json_fwd.hpp>

#include <cstdint>
#include <deque>
#include <optional>
#include <set>
#include <string>

#include "simulator/load_driver.h"
#include "simulator/repair_timer.h"

namespace spindown {

// Applies caps and faults to a running simulation, and measures them at the servers' BMCs. An index
// is taken modulo the count of servers or disks.
class EventExecutor {
 public:
  // The run starts now. The arguments must outlive the executor.
  EventExecutor(SimulatedCluster& cluster, LoadDriver& driver);

  void ShedPower(double percent) { sheds_in_progress_.Spawn(RunShed(percent)); }
  Task<> WaitForSheds() { return sheds_in_progress_.Join(); }
  void RestorePower();

  void KillNode(uint64_t index);
  void CutNodePower(uint64_t index);
  // During a shed, a server that is off waits for room in the cap, as with `node restart`.
  void RestartNode(uint64_t index);
  void FailDisk(uint64_t index);
  // Both last until the end of the run.
  void DelayDisk(uint64_t index);
  void DelayNode(uint64_t index);
  // Both include `node remove --destroyed`. Racks count in the order of their first servers.
  void DestroyAndRemoveNode(uint64_t index);
  void DestroyAndRemoveRack(uint64_t index);
  // The same without that command.
  void LoseRack(uint64_t index);
  void AddRack(uint64_t server_count);
  void DrainNode(uint64_t index);
  // Starts `repair_seconds` again.
  void RecordFault() { repair_timer_.RecordFault(); }
  // Kills a random one of the nodes that have a manager or a log stream.
  void KillServingNode();
  // Destroys the server that holds the only powered home of the most awake volumes.
  void DestroyLastHomeServer();

  // Both select the rack with the most live log bytes.
  void DisconnectRack();
  void DestroyRack();
  void ReconnectRack() { cluster_.SetRackConnected(disconnected_rack_, true); }

  void StartEmergency(Duration deadline);
  // Cuts the power of every host except the clients'. The server with the most live log bytes is
  // destroyed.
  void CutMainsPower();
  void RestoreMainsPower();
  // `node remove` for each destroyed server.
  void RemoveDestroyedServers();

  // True while shutdowns are forced, and so exempt from promise P3.
  bool is_in_emergency() const { return is_in_emergency_; }
  // Returns `sheds` and, after such a fault, `power_cut`, `rack_loss` and `repair_seconds`.
  nlohmann::ordered_json BuildReport(const LatencyRecorder& recorder) const;

 private:
  // A server counts as powered until its shutdown has finished.
  struct Shed {
    Duration start_time{};
    Duration restore_time = Duration::max();
    uint32_t powered_before = 0;
    uint32_t powered_after = 0;
    double watts_before = 0;
    double watts_after = 0;
    Duration elapsed{};
    uint32_t machine_limit = 0;
    uint32_t max_powered_under_cap = 0;  // From the end of the shed to the restore.
    std::string obstacle;
  };
  struct MainsFailure {
    uint32_t running_server_count = 0;
    uint64_t destroyed_live_log_bytes = 0;
    std::optional<Duration> recovery_time;  // From the return of power until every volume serves.
  };

  struct RackLogs {
    std::string rack;
    uint64_t live_log_bytes = 0;
  };

  RackLogs FindRackWithMostLogs();
  std::vector<NodeId> ListRackNodes(uint64_t index);
  SimulatedServer& GetServer(uint64_t index);
  Duration GetElapsedTime() const { return clock_.GetTime() - start_time_; }
  uint32_t CountPoweredServers();
  double SumWatts();
  DiskId GetDisk(uint64_t index);
  // Tells the driver which volumes have a home on `unit`.
  void MarkAffectedVolumes(StorageUnit unit);
  void DestroyServer(NodeId node);
  void DeclareDestroyed(NodeId node);
  // Repeats `operation(leader)` until one leader completes it.
  template <typename T, typename Operation>
  Task<Result<T>> CallLeader(Operation operation);
  template <typename T = void, typename Operation>
  Task<> SendToLeader(Operation operation);
  Task<> RunShed(double percent);
  Task<> MonitorCap(Shed& shed);
  void EndCurrentShed();
  Task<> MeasureRecoveryTime();

  SimulatedCluster& cluster_;
  LoadDriver& driver_;
  Clock& clock_;
  TimePoint start_time_;
  std::deque<Shed> sheds_;
  std::optional<MainsFailure> mains_failure_;
  std::string disconnected_rack_;
  std::optional<RackLogs> destroyed_rack_;
  bool is_in_emergency_ = false;
  std::set<NodeId> destroyed_nodes_;
  std::set<DiskId> failed_disks_;
  RepairTimer repair_timer_{cluster_};
  TaskScope tasks_;
  TaskScope sheds_in_progress_;
};

}  // namespace spindown
