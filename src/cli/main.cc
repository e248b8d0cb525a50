#include "cli/command.h"

namespace spindown {
namespace {

void AddCommands([[maybe_unused]] Command root) {}

}  // namespace
}  // namespace spindown

int main(int argument_count, char** arguments) {
  return spindown::RunCommandLine(argument_count, arguments, spindown::AddCommands);
}
