#pragma once

// The operations on the exports of this host; see docs/guides/exports.md.
//
// A host becomes active only through a fence of its own, and opens the volume only with the token
// of that fence. At most one host can therefore reach a volume, whatever the others believe.

#include "deployment/api_client.h"
#include "target/export_record.h"

namespace spindown::target {

enum class Role : uint8_t {
  kActive,    // Fails with kConflict if that needs a fence while the volume has a client.
  kTakeOver,  // Active, even then.
  kStandby,
};

struct ExportRequest {
  // With the `serial`, `size` and `fence_token` of the stored record, if there is one.
  ExportRecord record;
  Role role = Role::kActive;
  bool should_keep_connections = false;  // Of the NVMe initiators that are no longer allowed.
};

// Creates or updates an export. A new one that fails before its fence leaves nothing behind.
Result<ExportRecord> ExportVolume(const ExportStore& store, ApiClient& api, ExportRequest request);

// Restores the export in the kernel, and applies the volume's size. It never fences. The export
// becomes a standby if its volume was fenced, and also fails if that was deleted or renamed.
Result<ExportRecord> SyncExport(const ExportStore& store, ApiClient& api, ExportRecord record);

// Fails the pending requests. It needs no cluster.
Result<> RemoveExport(const ExportStore& store, const ExportRecord& record);

}  // namespace spindown::target
