#pragma once

#include "cli/command.h"

namespace spindown {

void AddConfigCommand(Command root);

}  // namespace spindown
