#pragma once

#include "cli/command.h"

namespace spindown {

void AddMetadataCommand(Command root);

}  // namespace spindown
