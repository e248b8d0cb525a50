#include "backup/nbd_image.h"

#include <libnbd.h>

#include <algorithm>
#include <span>

#include "backup/copy_plan.h"
#include "base/result_macros.h"
#include "runtime/posix/detached_process.h"

namespace spindown::backup {
namespace {

constexpr uint64_t kQcow2ClusterSize = 64 * kKiB;

struct RangeCollector {
  ByteRange remaining;
  uint32_t selected_state = 0;  // Bit 0 means dirty in a bitmap, and a hole in base:allocation.
  std::vector<ByteRange> ranges;
};

// NOLINTNEXTLINE(readability-non-const-parameter): libnbd defines the signature.
int CollectRanges(void* user_data, const char* /*context*/, uint64_t /*offset*/, uint32_t* entries,
                  size_t entry_count, int* /*error*/) {
  auto& [remaining, selected_state, ranges] = *static_cast<RangeCollector*>(user_data);
  for (std::span rest(entries, entry_count); rest.size() >= 2 && remaining.length > 0;
       rest = rest.subspan(2)) {
    const ByteRange range{remaining.offset, std::min<uint64_t>(rest[0], remaining.length)};
    if ((rest[1] & 1U) == selected_state) AppendMerged(ranges, range);
    remaining = MakeRange(range.end(), remaining.end());
  }
  return 0;
}

bool IsAllZeros(std::string_view bytes) {
  return bytes.front() == 0 && bytes.starts_with(bytes.substr(1));
}

void CloseHandle(nbd_handle* handle) {
  if (nbd_aio_is_ready(handle) != 0) nbd_shutdown(handle, 0);
  nbd_close(handle);
}

}  // namespace

NbdImage::NbdImage(std::string name) : name_(std::move(name)), handle_(nbd_create(), CloseHandle) {}

Result<> NbdImage::CheckStatus(int status) const {
  if (status >= 0) return {};
  return MakeError(ErrorCode::kIoError, "{}: {}", name_, nbd_get_error());
}

Result<NbdImage> NbdImage::OpenExport(const std::string& uri,
                                      const std::string& certificate_directory,
                                      const std::string& base_snapshot_name) {
  NbdImage image(uri);
  nbd_handle* const handle = image.handle_.get();
  if (uri.starts_with("nbds:")) {
    if (certificate_directory.empty()) {
      return MakeError(ErrorCode::kInvalidArgument, "{} requires --tls-certificates", uri);
    }
    SPINDOWN_RETURN_IF_ERROR(
        image.CheckStatus(nbd_set_tls_certificates(handle, certificate_directory.c_str())));
  }
  image.has_dirty_bitmap_ = !base_snapshot_name.empty();
  const std::string context =
      image.has_dirty_bitmap_ ? "qemu:dirty-bitmap:" + base_snapshot_name : "base:allocation";
  SPINDOWN_RETURN_IF_ERROR(image.CheckStatus(nbd_add_meta_context(handle, context.c_str())));
  SPINDOWN_RETURN_IF_ERROR(image.CheckStatus(nbd_connect_uri(handle, uri.c_str())));
  if (nbd_can_meta_context(handle, context.c_str()) == 1) return image;
  return MakeError(ErrorCode::kIoError, "{} does not offer the context {}", uri, context);
}

Result<NbdImage> NbdImage::OpenQcow2File(const std::filesystem::path& path) {
  NbdImage image(path);
  std::vector<std::string> arguments = {"qemu-nbd", "--format=qcow2", "--discard=unmap", path};
  SPINDOWN_RETURN_IF_ERROR(image.CheckStatus(nbd_connect_systemd_socket_activation(
      image.handle_.get(), MakeArgumentPointers(arguments).data())));
  return image;
}

Result<std::vector<ByteRange>> NbdImage::FindRanges(ByteRange range) const {
  RangeCollector collector{range, has_dirty_bitmap_ ? 1U : 0U};
  while (collector.remaining.length > 0) {
    SPINDOWN_RETURN_IF_ERROR(CheckStatus(
        nbd_block_status(handle_.get(), collector.remaining.length, collector.remaining.offset,
                         {.callback = CollectRanges, .user_data = &collector}, 0)));
  }
  return std::move(collector.ranges);
}

Result<> NbdImage::CopyRangeTo(const NbdImage& target, ByteRange range) const {
  std::string buffer;
  for (uint64_t offset = range.offset; offset < range.end();) {
    buffer.resize(GetAlignedPrefix(MakeRange(offset, range.end()), kMaxReadSize).length);
    SPINDOWN_RETURN_IF_ERROR(
        CheckStatus(nbd_pread(handle_.get(), buffer.data(), buffer.size(), offset, 0)));
    for (std::string_view rest = buffer; !rest.empty();) {
      const bool is_zero = IsAllZeros(rest.substr(0, kQcow2ClusterSize));
      size_t size = 0;
      while (size < rest.size() && IsAllZeros(rest.substr(size, kQcow2ClusterSize)) == is_zero) {
        size = std::min(size + kQcow2ClusterSize, rest.size());
      }
      nbd_handle* const handle = target.handle_.get();
      SPINDOWN_RETURN_IF_ERROR(
          target.CheckStatus(is_zero ? nbd_zero(handle, size, offset, 0)
                                     : nbd_pwrite(handle, rest.data(), size, offset, 0)));
      rest.remove_prefix(size);
      offset += size;
    }
  }
  return {};
}

Result<> NbdImage::Flush() const { return CheckStatus(nbd_flush(handle_.get(), 0)); }

}  // namespace spindown::backup
