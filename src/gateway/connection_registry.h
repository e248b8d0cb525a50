#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "base/identifiers.h"
#include "connectivity/read_relay.h"
#include "metadata/connection_list.h"
#include "metadata/metadata_store.h"
#include "runtime/runtime.h"

namespace spindown {

// Keeps one gateway's entries in each ConnectionListRecord equal to its open connections. It starts
// by removing the entries that an ended process of the same name has left.
class ConnectionRegistry {
 public:
  // What the commit that listed a connection has compared. A sibling is another connection that may
  // belong to the same client.
  struct CommitView {
    Revision record_revision = 0;  // Of the VolumeRecord.
    bool has_revert_intent = false;
    std::optional<uint64_t> min_sibling_number;  // See AttachVolumeRequest.
    bool has_newer_sibling = false;
  };

  // Lists a connection for the lifetime of this object, which must not outlive the registry.
  class Registration {
   public:
    // Connections below `writer_number` can no longer write, so they are no siblings.
    Registration(ConnectionRegistry& registry, VolumeId volume, ClientConnection connection,
                 uint64_t writer_number);
    Registration(const Registration&) = delete;
    Registration& operator=(const Registration&) = delete;
    ~Registration();

    // Completes once the connection is stored. While the metadata store is unreachable, another
    // stored connection of this gateway suffices if neither has a certificate, unless this is
    // the first connection without the identity token. Fails with kNotFound if the volume is
    // deleted.
    Task<Result<>> WaitUntilStored();
    // Requires that WaitUntilStored has succeeded.
    const CommitView& view() const { return view_; }
    // The commit that unlists the connection then raises ConnectionListRecord::interrupted_number.
    void MarkInterrupted();

   private:
    ConnectionRegistry& registry_;
    VolumeId volume_;
    uint64_t number_;
    CommitView view_;
  };

  // Sends a RetainConnectionRequest.
  using RetentionSender = std::function<void(VolumeId, const ClientConnection&)>;

  ConnectionRegistry(Runtime& runtime, MetadataStore& metadata, RelayedStore& relayed_metadata,
                     std::string gateway_name, std::string_view listener_name,
                     RetentionSender send_retention);

 private:
  // Exists while the volume has a connection or an update in progress.
  struct VolumeConnections {
    std::map<uint64_t, ClientConnection> by_number;
    std::map<uint64_t, uint64_t> writer_numbers;  // By number: at its handshake.
    uint64_t change_count = 0;
    uint64_t completed_change_count = 0;
    Result<> last_result;
    // The fence token of the newest stored entry without a certificate, unless an update may have
    // removed it.
    std::optional<uint64_t> stored_token;
    uint64_t interrupted_number = 0;
    bool was_opened_by_name = false;             // As stored.
    CommitView last_view;                        // Without siblings.
    std::map<uint64_t, CommitView> first_views;  // By number: of the first commit with it.
    WaitQueue update_completed;
  };

  Task<> RemoveStaleEntries();
  Task<Result<>> TryRemoveStaleEntries();
  Task<> DetectSharedName();
  Task<bool> MayBeReplaced();
  Task<> RetainConnections();
  void RecordChange(VolumeId volume);
  Task<> StoreChanges(VolumeId volume);
  Task<Result<>> ReplaceEntries(VolumeId volume, VolumeConnections& local);
  Result<> MergeEntries(const VolumeConnections& local, ConnectionListRecord& record) const;

  Runtime& runtime_;
  MetadataStore& metadata_;
  RelayedStore& relayed_metadata_;
  std::string gateway_name_;
  RetentionSender send_retention_;
  uint64_t instance_id_;
  uint64_t listener_id_;
  bool is_name_shared_ = false;
  GatewayRestartRecord restart_;  // Empty until its kRemovalDelay has passed.
  std::map<VolumeId, VolumeConnections> volumes_;
  TaskScope tasks_;
};

}  // namespace spindown
