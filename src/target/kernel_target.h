#pragma once

#include <memory>

#include "target/export_record.h"
#include "target/host_access.h"

namespace spindown::target {

inline constexpr const char* kChapUserName = "spindown";

// The configuration of one export in one of the kernel's targets. Every method is idempotent.
class KernelTarget {
 public:
  virtual ~KernelTarget() = default;

  // Serves `device`, at its current size, to exactly the initiators of the record. A standby
  // accepts their connections, and reports that its path is unusable.
  virtual Result<> Configure(const Path& device) const = 0;
  // Makes the initiators reconnect, or use another path. Lasts until Configure, and does not wait
  // for pending requests.
  virtual Result<> Interrupt() const = 0;
  // Waits for the pending requests.
  virtual Result<> Remove() const = 0;
};

// `record` must outlive the result.
std::unique_ptr<KernelTarget> MakeNvmeTarget(const ExportRecord& record);
std::unique_ptr<KernelTarget> MakeIscsiTarget(const ExportRecord& record);

}  // namespace spindown::target
