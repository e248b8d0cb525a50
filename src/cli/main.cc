#include "cli/command.h"
#include "cli/stress_command.h"

namespace spindown {
namespace {

void AddCommands(Command root) { AddStressCommand(root); }

}  // namespace
}  // namespace spindown

int main(int argument_count, char** arguments) {
  return spindown::RunCommandLine(argument_count, arguments, spindown::AddCommands);
}
