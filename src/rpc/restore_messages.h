#pragma once

// Requests to a node that serve the recovery from a loss of metadata.

#include <string>

#include "base/identifiers.h"
#include "rpc/method.h"

namespace spindown {

// From the node of a manager: add these committed values to the metadata journal.
struct ReplicateJournalRequest {
  static constexpr Method kMethod = Method::kReplicateJournal;
  using Response = EmptyResponse;

  uint64_t cluster_id = 0;
  std::string frame;  // Of EncodeSnapshotFrame.
  // Unless empty, `frame` must have this key, and the response waits until `frame` is durable.
  std::string awaited_key;
};

struct VerifyHomeResponse {
  uint64_t end_offset = 0;
};

// From the leader, for `unlisted adopt`; see ExtentStore::VerifyHome.
struct VerifyHomeRequest {
  static constexpr Method kMethod = Method::kVerifyHome;
  using Response = VerifyHomeResponse;

  DiskId disk;
  HomeKey key;
  uint64_t offset = 0;
};

// From the leader, for `unlisted adopt`; see ExtentStore::RelabelHome.
struct RelabelHomeRequest {
  static constexpr Method kMethod = Method::kRelabelHome;
  using Response = EmptyResponse;

  DiskId disk;
  HomeKey key;
  HomeKey new_key;
  Version new_watermark;
};

}  // namespace spindown
