#pragma once

#include <optional>
#include <vector>

#include "manager/state/state_committer.h"
#include "manager/write/append_queue.h"

namespace spindown::manager {

// Opens and seals the streams of this epoch, so that they match the directive's log pairs. A stream
// that still works is sealed only once a replacement is open, so that writes continue without the
// metadata store. If no directed pair works, it opens a stream on a pair of its own choice, and
// another one when that is nearly full.
// A pair within one rack is opened only if both NodeRecords allow it, and is sealed at once when
// the views no longer do.
//
// In a large cluster, a change of a log group takes a stream from hundreds of volumes. One that
// still has a ready stream seals the obsolete one at once, but defers that commit by a few seconds.
// One commit then stores the replacement too, and the metadata store serves any failovers first. A
// move to another group waits equally long, because a handover often follows and supersedes it.
//
// Where it would open a stream for a volume without a connection, a logged record or a recent
// request, it seals all streams instead. That volume then costs no commit until its next request.
class StreamReconciler {
 public:
  StreamReconciler(VolumeContext& volume, StreamTable& streams, StateCommitter& committer,
                   AppendQueue& append_queue)
      : volume_(volume), streams_(streams), committer_(committer), append_queue_(append_queue) {}

  // Never completes. Requires a loaded volume.
  Task<> RunLoop();

 private:
  struct Opening {
    StreamRecord record;
    std::array<Revision, 2> node_revisions{};
    bool is_confirmed = false;
  };

  bool HasWork() const;
  Task<bool> IsUnused();
  bool ShouldSealAll() const;
  // True if `pair` meets the rack constraint and has no open stream.
  bool CanOpen(const LogPair& pair) const;
  bool IsDirected(const Stream& stream) const;
  bool IsHealthy(const StreamAppender& appender) const;
  bool IsUsable(const DiskStatus& disk) const;
  bool IsUsable(const LogPair& pair) const;
  bool IsConverged() const;
  bool MayDeferCommit() const;
  bool MayDeferMove() const;
  // Returns the time until which no stream is opened.
  TimePoint UpdateDeferral();

  void SealObsoleteStreams();
  std::vector<LogPair> SelectPairsToOpen();
  // Considers only the logs whose last known fill fraction is below `fill_limit`.
  std::optional<LogPair> SelectFallbackPair(double fill_limit);
  Task<> OpenStreams(std::vector<LogPair> pairs);
  void EraseCachedMembers(const LogPair& pair);
  Task<> ConfirmMembers(LogPair pair, Opening& opening);

  VolumeContext& volume_;
  StreamTable& streams_;
  StateCommitter& committer_;
  AppendQueue& append_queue_;
  TimePoint next_fallback_time_;
  std::optional<TimePoint> deferred_commit_time_;  // Set while no commit is requested for a seal.
  std::optional<TimePoint> deferred_move_time_;    // Set while MayDeferMove() holds.
};

}  // namespace spindown::manager
