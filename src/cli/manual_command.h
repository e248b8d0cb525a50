#pragma once

#include "cli/command.h"

namespace spindown {

// Adds the commands that generate documentation from the tree of `root` and from the settings.
void AddManualCommand(Command root);

}  // namespace spindown
