#pragma once

// What the commands that set or end a power limit share. See "Sources" in docs/guides/power.md.

#include <string>

#include "cli/client_options.h"
#include "metadata/power_order_record.h"

namespace spindown {

struct PowerRequestOptions : ClientOptions {
  std::string source;

  void AddSourceOption(Command command,
                       std::string_view default_description = "the host name, and $UPSNAME if set");
  // True with --source or $UPSNAME.
  bool HasNamedSource() const;
  // Names the source, this host and the current time.
  PowerOrigin MakeOrigin() const;
};

}  // namespace spindown
