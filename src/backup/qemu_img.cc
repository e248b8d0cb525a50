#include "backup/qemu_img.h"

#include <fmt/ranges.h>

#include <boost/process/args.hpp>
#include <boost/process/child.hpp>
#include <boost/process/error.hpp>
#include <boost/process/io.hpp>

namespace spindown::backup {

Result<> RunQemuImg(const std::vector<std::string>& arguments) {
  namespace process = boost::process;
  constexpr int kNotFoundExitCode = 127;  // Of env(1), which searches PATH.
  std::error_code error;
  process::child child("/usr/bin/env", "qemu-img", arguments, process::std_out > process::null,
                       error);
  if (!error) child.wait(error);
  if (error || child.exit_code() == kNotFoundExitCode) {
    return MakeError(ErrorCode::kNotFound, "cannot run qemu-img; install the package qemu-utils");
  }
  if (child.exit_code() == 0) return {};
  return MakeError(ErrorCode::kIoError, "`qemu-img {}` failed", fmt::join(arguments, " "));
}

}  // namespace spindown::backup
