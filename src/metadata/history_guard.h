#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/identifiers.h"
#include "metadata/metadata_store.h"
#include "runtime/clock.h"
#include "runtime/wait_queue.h"

namespace spindown {

// Binds a process to one history of the metadata store; see docs/recovery/metadata.md.
//
// The marker keys name the cluster, the last restore, the term and its last renewal. Every read
// includes them, and every transaction compares them. So no value comes from, and no commit goes
// to, a store that lacks the markers that this process has seen. Such an operation fails with
// kUnavailable, and so does every later one. A store without a ClusterRecord binds no process.
class HistoryGuard final : public MetadataStore {
 public:
  // `node` is unset in a controller or gateway. In a node, a RollbackRecord also ends the history.
  // `store` and `clock` must outlive this object.
  HistoryGuard(MetadataStore& store, Clock& clock, std::optional<NodeId> node = {})
      : store_(store), clock_(clock), node_(node) {}

  Task<Result<KeyValue>> Get(std::string key) override;
  Task<Result<KeyValue>> GetConfirmed(std::string key) override;
  // Accepts any number of `keys`.
  Task<Result<std::vector<KeyValue>>> GetBatch(std::vector<std::string> keys) override;
  Task<Result<std::vector<KeyValue>>> List(std::string prefix) override;
  Task<Result<std::vector<KeyValue>>> ListModified(std::string prefix,
                                                   Revision min_revision) override;
  Task<Result<uint64_t>> CountKeys(std::string prefix) override;
  Task<Result<Revision>> Commit(Transaction transaction) override;

  // Returns `transaction` with the comparisons that Commit would add now.
  Transaction AddMarkerComparisons(Transaction transaction) const;
  bool has_ended() const { return has_ended_; }
  // The newest entry of each marker key. Empty until the store has a cluster.
  const std::vector<KeyValue>& markers() const { return markers_; }
  // For a read by another process, which began when this guard had the markers `known`, and after
  // which that process had `relayed`. Returns true, and adopts those, if they continue this
  // history. It never ends the history: only a direct read can.
  bool AcceptRelayedMarkers(const std::vector<KeyValue>& known,
                            const std::vector<KeyValue>& relayed);

  // Completes, with kPermissionDenied, once the history has ended and the store belongs to this
  // cluster. If that store was rolled back, it has a RollbackRecord by then, unless this
  // process may not write one.
  Task<Result<>> WaitForHistoryEnd();
  // Accepts any history again. The caller must have cancelled its operations, and must discard
  // everything that it has read.
  void ResetHistory();

 private:
  using Markers = std::vector<KeyValue>;

  Task<Result<std::vector<KeyValue>>> ReadWithMarkers(std::vector<std::string> keys);
  Task<Result<Markers>> ReadConfirmedMarkers();
  Task<Result<std::string>> ReportHistoryEnd();
  void AdvanceMarkers(const Markers& markers);
  std::unexpected<Error> EndHistory();
  std::unexpected<Error> HandleError(Error error);

  MetadataStore& store_;
  Clock& clock_;
  std::optional<NodeId> node_;
  Markers markers_;
  // An unconfirmed read can then be older than `markers_`, which another client has read.
  bool has_relayed_markers_ = false;
  bool has_ended_ = false;
  WaitQueue ended_;
};

}  // namespace spindown
