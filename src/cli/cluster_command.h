#pragma once

#include "cli/command.h"

namespace spindown {

void AddClusterCommand(Command root);

}  // namespace spindown
