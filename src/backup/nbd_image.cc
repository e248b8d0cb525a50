#include "backup/nbd_image.h"

#include <fcntl.h>
#include <libnbd.h>

#include <algorithm>
#include <cerrno>
#include <deque>
#include <span>

#include "backup/copy_plan.h"
#include "base/files.h"
#include "base/result_macros.h"
#include "runtime/posix/detached_process.h"
#include "runtime/posix/file_descriptor.h"
#include "runtime/posix/tcp.h"

namespace spindown::backup {
namespace {

constexpr uint64_t kQcow2ClusterSize = 64 * kKiB;

struct RangeCollector {
  ByteRange remaining;
  uint32_t selected_state = 0;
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

// The writes of one thread that are in flight.
class NbdImage::WriteQueue {
 public:
  using Buffer = std::shared_ptr<const std::string>;

  WriteQueue(const NbdImage& target, bool is_target_zero)
      : target_(target), is_target_zero_(is_target_zero) {}

  Result<> WriteBuffer(const Buffer& buffer, uint64_t offset) {
    for (std::string_view rest = *buffer; !rest.empty();) {
      const bool is_zero = IsAllZeros(rest.substr(0, kQcow2ClusterSize));
      size_t size = 0;
      while (size < rest.size() && IsAllZeros(rest.substr(size, kQcow2ClusterSize)) == is_zero) {
        size = std::min(size + kQcow2ClusterSize, rest.size());
      }
      if (!is_zero) {
        // libnbd owns this reference, because a write can outlive the queue after an error.
        const nbd_completion_callback owner{
            .callback = [](void* /*reference*/, int* /*error*/) { return 0; },
            .user_data = new Buffer(buffer),
            .free = [](void* reference) { delete static_cast<Buffer*>(reference); }};
        SPINDOWN_RETURN_IF_ERROR(
            AddCommand(nbd_aio_pwrite(handle_, rest.data(), size, offset, owner, 0)));
      } else if (!is_target_zero_) {
        SPINDOWN_RETURN_IF_ERROR(AddCommand(nbd_aio_zero(handle_, size, offset, {}, 0)));
      }
      rest.remove_prefix(size);
      offset += size;
    }
    return {};
  }

  Result<> WaitForWrites(size_t remaining_count) {
    while (cookies_.size() > remaining_count) {
      const int status = nbd_aio_command_completed(handle_, cookies_.front());
      if (status == 1) cookies_.pop_front();
      SPINDOWN_RETURN_IF_ERROR(
          target_.CheckStatus(status == 0 ? nbd_poll(handle_, kPollTimeoutMs) : status));
    }
    return {};
  }

 private:
  static constexpr size_t kMaxWriteCount = 8;
  // Another thread can receive the reply directly before the poll.
  static constexpr int kPollTimeoutMs = 10;

  Result<> AddCommand(int64_t cookie) {
    SPINDOWN_RETURN_IF_ERROR(target_.CheckStatus(cookie));
    cookies_.push_back(cookie);
    return WaitForWrites(kMaxWriteCount - 1);
  }

  const NbdImage& target_;
  nbd_handle* handle_ = target_.handle_.get();
  bool is_target_zero_;
  std::deque<int64_t> cookies_;
};

NbdImage::NbdImage(std::string name) : name_(std::move(name)), handle_(nbd_create(), CloseHandle) {}

Result<> NbdImage::CheckStatus(int64_t status) const {
  if (status >= 0) return {};
  return MakeError(ErrorCode::kIoError, "{}: {}", name_, nbd_get_error());
}

Result<> NbdImage::CheckReadStatus(int status) const {
  Result<> result = CheckStatus(status);
  if (!result && nbd_get_errno() == EIO && nbd_aio_is_ready(handle_.get()) != 0) {
    result.error().code = ErrorCode::kCorrupt;
  }
  return result;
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
  // Bit 0 means dirty in a bitmap, and a hole in base:allocation.
  image.selected_state_ = base_snapshot_name.empty() ? 0 : 1;
  const std::string context =
      base_snapshot_name.empty() ? "base:allocation" : "qemu:dirty-bitmap:" + base_snapshot_name;
  SPINDOWN_RETURN_IF_ERROR(image.CheckStatus(nbd_add_meta_context(handle, context.c_str())));
  SPINDOWN_RETURN_IF_ERROR(image.CheckStatus(nbd_aio_connect_uri(handle, uri.c_str())));
  while (nbd_aio_is_connecting(handle) != 0) {
    // Each address of the host gets a new socket. A read has no timeout: it can wait for a boot.
    EnableKeepalive(nbd_aio_get_fd(handle));
    Result<> polled = image.CheckStatus(nbd_poll(handle, -1));
    if (polled) continue;
    if (nbd_get_errno() == ENOENT) polled.error().code = ErrorCode::kNotFound;
    return ForwardError(polled);
  }
  if (nbd_can_meta_context(handle, context.c_str()) == 1) return image;
  return MakeError(ErrorCode::kIoError, "{} does not offer the context {}", uri, context);
}

Result<> NbdImage::StartQemuNbd(std::vector<std::string> arguments) const {
  // Otherwise qemu-nbd runs forever, and locks the file, if its client dies in the handshake.
  arguments.insert(arguments.begin(), {"setpriv", "--pdeathsig=KILL", "qemu-nbd"});
  return CheckStatus(
      nbd_connect_systemd_socket_activation(handle_.get(), MakeArgumentPointers(arguments).data()));
}

Result<NbdImage> NbdImage::OpenQcow2File(const std::filesystem::path& path) {
  NbdImage image(path);
  SPINDOWN_RETURN_IF_ERROR(image.StartQemuNbd({"--format=qcow2", "--discard=unmap", path}));
  return image;
}

Result<NbdImage> NbdImage::OpenQcow2Layer(const std::filesystem::path& path) {
  NbdImage image(path);
  image.selected_state_ = 1;
  SPINDOWN_RETURN_IF_ERROR(
      image.CheckStatus(nbd_add_meta_context(image.handle_.get(), "qemu:allocation-depth")));
  // QEMU accepts `"backing": null` only in JSON, which cannot hold a path that is not UTF-8.
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_valid()) return MakeFileError("open", path);
  const std::string source = fmt::format(
      R"(json:{{"driver": "qcow2", "backing": null, "file.filename": "/proc/{}/fd/{}"}})", getpid(),
      file.value());
  SPINDOWN_RETURN_IF_ERROR(image.StartQemuNbd({"--read-only", "--allocation-depth", source}));
  return image;
}

Result<std::vector<ByteRange>> NbdImage::FindRanges(ByteRange range) const {
  RangeCollector collector{range, selected_state_};
  while (collector.remaining.length > 0) {
    SPINDOWN_RETURN_IF_ERROR(CheckReadStatus(
        nbd_block_status(handle_.get(), collector.remaining.length, collector.remaining.offset,
                         {.callback = CollectRanges, .user_data = &collector}, 0)));
  }
  return std::move(collector.ranges);
}

Result<> NbdImage::CopyRangesTo(const NbdImage& target, std::span<const ByteRange> ranges,
                                bool is_target_zero) const {
  WriteQueue writes(target, is_target_zero);
  for (const ByteRange range : ranges) {
    for (uint64_t offset = range.offset; offset < range.end();) {
      const uint64_t size = GetAlignedPrefix(MakeRange(offset, range.end()), kMaxReadSize).length;
      const auto buffer = std::make_shared<std::string>(size, '\0');
      SPINDOWN_RETURN_IF_ERROR(
          CheckReadStatus(nbd_pread(handle_.get(), buffer->data(), size, offset, 0)));
      SPINDOWN_RETURN_IF_ERROR(writes.WriteBuffer(buffer, offset));
      offset += size;
    }
  }
  return writes.WaitForWrites(0);
}

Result<> NbdImage::Flush() const { return CheckStatus(nbd_flush(handle_.get(), 0)); }

}  // namespace spindown::backup
