#pragma once

#include <filesystem>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/units.h"

struct nbd_handle;

namespace spindown::backup {

// A blocking libnbd connection, which threads may share. Errors are kIoError, but kCorrupt if the
// server answers a read with EIO.
class NbdImage {
 public:
  // FindRanges returns the changes since `base_snapshot_name`, or the allocated ranges without one.
  // Fails with kNotFound if the server refuses the export.
  static Result<NbdImage> OpenExport(const std::string& uri,
                                     const std::string& certificate_directory,
                                     const std::string& base_snapshot_name = {});
  // Both start a qemu-nbd process, which ends with the connection or with the calling thread.
  static Result<NbdImage> OpenQcow2File(const std::filesystem::path& path);
  // Opens the file read-only and without its backing file. FindRanges returns the ranges that the
  // file itself defines.
  static Result<NbdImage> OpenQcow2Layer(const std::filesystem::path& path);

  Result<std::vector<ByteRange>> FindRanges(ByteRange range) const;
  // Skips zeros if `is_target_zero`.
  Result<> CopyRangesTo(const NbdImage& target, std::span<const ByteRange> ranges,
                        bool is_target_zero = false) const;
  Result<> Flush() const;

 private:
  class WriteQueue;

  explicit NbdImage(std::string name);
  Result<> StartQemuNbd(std::vector<std::string> arguments) const;
  // For the result of a libnbd call on this thread.
  Result<> CheckStatus(int64_t status) const;
  Result<> CheckReadStatus(int status) const;

  std::string name_;
  std::unique_ptr<nbd_handle, void (*)(nbd_handle*)> handle_;
  uint32_t selected_state_ = 0;  // Bit 0 of the block status of the ranges that FindRanges returns.
};

}  // namespace spindown::backup
