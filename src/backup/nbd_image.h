#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/units.h"

struct nbd_handle;

namespace spindown::backup {

// A blocking libnbd connection, which threads may share. Errors are kIoError.
class NbdImage {
 public:
  // FindRanges returns the changes since `base_snapshot_name`, or the allocated ranges without one.
  static Result<NbdImage> OpenExport(const std::string& uri,
                                     const std::string& certificate_directory,
                                     const std::string& base_snapshot_name = {});
  // Starts a qemu-nbd process, which ends with the connection.
  static Result<NbdImage> OpenQcow2File(const std::filesystem::path& path);

  Result<std::vector<ByteRange>> FindRanges(ByteRange range) const;
  Result<> CopyRangeTo(const NbdImage& target, ByteRange range) const;
  Result<> Flush() const;

 private:
  explicit NbdImage(std::string name);
  // For the result of a libnbd call on this thread.
  Result<> CheckStatus(int status) const;

  std::string name_;
  std::unique_ptr<nbd_handle, void (*)(nbd_handle*)> handle_;
  bool has_dirty_bitmap_ = false;
};

}  // namespace spindown::backup
