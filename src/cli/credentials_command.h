#pragma once

#include "cli/command.h"

namespace spindown {

void AddCredentialsCommand(Command root);

}  // namespace spindown
