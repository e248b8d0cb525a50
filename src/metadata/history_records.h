#pragma once

// The records that expose a rolled-back metadata store; see docs/recovery/metadata.md.

#include <string>
#include <string_view>
#include <vector>

#include "base/identifiers.h"
#include "metadata/id_ranges.h"
#include "rpc/term_position.h"

namespace spindown {

// Under the key MakeKey<RestoreRecord>(""). Revisions start again in a restored store, so each
// restore increments `generation`. A store without this record has generation 0.
struct RestoreRecord {
  static constexpr std::string_view kKeyPrefix = "restore";

  uint64_t generation = 0;
  uint64_t history_id = 0;  // Random: two restores from the same sources have one `generation`.
  bool operator==(const RestoreRecord&) const = default;
};

// Under the key MakeKey<RollbackRecord>(""). While it exists, no controller leads and no node runs.
// Only a restore removes it.
struct RollbackRecord {
  static constexpr std::string_view kKeyPrefix = "rollback";

  NodeId node = 0;       // 0 for a controller, a gateway or a new node.
  std::string evidence;  // What `node` knows and the store lacks.

  std::string FormatRefusal() const {
    return fmt::format(
        "etcd was rolled back: it lacks {}, which {} has seen, so reads could be stale; stop "
        "the cluster and run `spindown metadata restore`",
        evidence, node == 0 ? "a daemon" : "node " + FormatNodeName(node));
  }
};

// Under the key MakeKey<WitnessRecord>(""): the nodes that the leader last saw running, before
// any emergency. Any later history of the store is in their journals.
struct WitnessRecord {
  static constexpr std::string_view kKeyPrefix = "witnesses";

  struct RestoredBoot {
    NodeId node = 0;
    BootId boot_id = 0;
  };

  IdRanges nodes;
  // Set by a restore, until a leader has confirmed the history. That requires a later boot of each
  // of `restored_boots`, because only the node can tell that its exported journal was outdated.
  bool is_restore_unconfirmed = false;
  std::vector<RestoredBoot> restored_boots;
  // Set while leaders wait for the witnesses. `possible_loggers` were neither off nor in
  // maintenance when that wait began. A later change of that state says nothing about lost commits.
  bool has_possible_loggers = false;
  IdRanges possible_loggers;
};

// Only in a node's journal, under the key MakeKey<CheckpointRecord>(""): what the node has learned
// from the leader's heartbeat responses.
struct CheckpointRecord {
  static constexpr std::string_view kKeyPrefix = "checkpoint";

  TermPosition position;
  IdRanges nodes;
  IdRanges removed_nodes;
};

}  // namespace spindown
