#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/config/config.h"
#include "base/identifiers.h"
#include "device/disk.h"
#include "metadata/metadata_store.h"
#include "runtime/runtime.h"
#include "runtime/task.h"

namespace spindown {

class JournaledStore;

// The referenced objects must outlive the Node.
struct NodeOptions {
  Runtime& runtime;
  std::reference_wrapper<MetadataStore> metadata;
  const Config& config;
  DiskArray& disks;
  // 0: the ID in the data directory, or a newly allocated one if the directory is empty.
  NodeId id = 0;
  // Published in the NodeRecord.
  std::string rack;
  std::string bmc_url;
  std::string system_uuid;
  std::string data_directory;
  uint32_t process_id = 0;
  bool should_take_over = false;           // `--take-over`; see node/address_change.h.
  std::function<Duration()> get_cpu_time;  // Of the event loop's thread. Unset in virtual time.
};

// One boot of a storage server: its loggers, extent stores and volume managers. It serves on
// `runtime.network`. Destroying it at any time is equivalent to a crash.
class Node {
 public:
  virtual ~Node() = default;

  // Registers the node, waiting for the metadata store if necessary, and serves. Succeeds once the
  // node has set its NodeRecord to kOff; the caller then shuts the server down. Fails if the node
  // must not run: it was removed, another process took its ID, or the data directory belongs to
  // another node, cluster or format. Call it once, and destroy the task before the Node.
  virtual Task<Result<>> Run() = 0;
};

// If `journal` is set, the node uses it instead of `options.metadata`; see MakeJournaledNode.
std::unique_ptr<Node> MakeNode(NodeOptions options, JournaledStore* journal = nullptr);

}  // namespace spindown
