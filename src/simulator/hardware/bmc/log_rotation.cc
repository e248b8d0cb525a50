#include "simulator/hardware/bmc/log_rotation.h"

namespace spindown {

namespace fs = std::filesystem;

Result<> RotateLogFile(const fs::path& path, uint64_t max_size) {
  std::error_code error;
  if (fs::file_size(path, error) <= max_size || error) return {};
  fs::copy_file(path, path.string() + ".1", fs::copy_options::overwrite_existing, error);
  if (!error) fs::resize_file(path, 0, error);
  if (!error) return {};
  return MakeError(ErrorCode::kIoError, "cannot rotate {}: {}", path.string(), error.message());
}

}  // namespace spindown
