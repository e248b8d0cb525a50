#pragma once

#include <memory>
#include <string>

#include "base/config/config.h"
#include "controller/leader.h"
#include "hardware/bmc_client.h"
#include "metadata/metadata_store.h"
#include "runtime/runtime.h"

namespace spindown {

// The referenced objects must outlive the Controller.
struct ControllerOptions {
  Runtime& runtime;
  MetadataStore& metadata;
  BmcClient& bmc;
  const Config& config;
  std::string api_url;  // Published in the LeaderRecord.
};

// One controller process. From construction it serves RPCs on `runtime.network` and takes part in
// the election. It can be destroyed at any time.
class Controller {
 public:
  explicit Controller(ControllerOptions options);

  // Null on a standby. Valid until the caller's next suspension.
  Leader* leader() { return leader_.get(); }

 private:
  std::unique_ptr<Leader> leader_;
};

}  // namespace spindown
