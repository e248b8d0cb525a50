#pragma once

// What the commands that set or end a power limit share. See "Sources" in docs/power-control.md.

#include <functional>
#include <string>

#include "cli/client_options.h"

namespace spindown {

struct PowerRequestOptions : ClientOptions {
  std::string source;

  void AddSourceOption(Command command);
  // True with --source or $UPSNAME.
  bool HasNamedSource() const;
  // The query that names the source and the current time. Every attempt must use the same one.
  std::string MakeOriginQuery() const;
  // Like Call, but retries for `timeout`, also while no controller runs: a UPS sends each event
  // once. `make_request` gets the time since the first attempt, which is below `timeout`.
  Result<ApiJson> CallUntilDelivered(
      Duration timeout, const std::function<ApiRequest(Duration elapsed)>& make_request) const;
};

}  // namespace spindown
