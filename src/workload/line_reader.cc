#include "workload/line_reader.h"

#include <archive.h>

#include <algorithm>
#include <cstring>

#include "base/files.h"
#include "base/result_macros.h"
#include "base/units.h"

namespace spindown {
namespace {

constexpr size_t kBufferSize = 64 * kKiB;
constexpr size_t kMaxLineLength = 4 * kKiB;
constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

std::string_view GetArchiveError(archive* input) {
  const char* message = archive_error_string(input);
  return message == nullptr ? "the compressed data is truncated" : message;
}

}  // namespace

LineReader::LineReader(std::string path, ArchivePtr input)
    : path_(std::move(path)), input_(std::move(input)), buffer_(kBufferSize) {}

Result<LineReader> LineReader::Open(const std::string& path) {
  if (access(path.c_str(), R_OK) != 0) return MakeFileError("read", path);
  ArchivePtr input(archive_read_new(), archive_read_free);
  archive_read_support_filter_gzip(input.get());
  archive_read_support_filter_bzip2(input.get());
  archive_read_support_filter_zstd(input.get());
  archive_read_support_filter_xz(input.get());
  archive_read_support_format_raw(input.get());
  archive_read_support_format_empty(input.get());
  archive_entry* entry = nullptr;
  int status = archive_read_open_filename(input.get(), path.c_str(), kBufferSize);
  if (status == ARCHIVE_OK) status = archive_read_next_header(input.get(), &entry);
  if (status < ARCHIVE_OK) {
    return MakeError(ErrorCode::kIoError, "cannot read {}: {}", path, GetArchiveError(input.get()));
  }
  if (status == ARCHIVE_EOF) input.reset();
  return LineReader(path, std::move(input));
}

Result<std::string_view> LineReader::PeekBytes() {
  while (input_ && unread_.size() < kBufferSize) SPINDOWN_RETURN_IF_ERROR(RefillBuffer());
  return unread_;
}

Result<bool> LineReader::ReadLine(std::string_view& line) {
  ++line_number_;
  // The longest line and its CRLF must be in the buffer together.
  while (input_ && unread_.size() < kMaxLineLength + 2) SPINDOWN_RETURN_IF_ERROR(RefillBuffer());
  if (unread_.empty()) return false;
  const auto is_line_end = [](char character) { return character == '\n' || character == '\r'; };
  line = {unread_.begin(), std::ranges::find_if(unread_, is_line_end)};
  if (line.size() > kMaxLineLength) {
    return MakeLineError(fmt::format("the line is longer than {} bytes", kMaxLineLength));
  }
  unread_.remove_prefix(line.size());
  if (unread_.starts_with('\r')) unread_.remove_prefix(1);
  if (unread_.starts_with('\n')) unread_.remove_prefix(1);
  if (line.contains('\0')) return MakeLineError("unexpected NUL byte; expected UTF-8 text");
  if (line.starts_with(kByteOrderMark)) line.remove_prefix(kByteOrderMark.size());
  return true;
}

Result<> LineReader::RefillBuffer() {
  const size_t kept_size = unread_.size();
  if (kept_size > 0) std::memmove(buffer_.data(), unread_.data(), kept_size);
  const la_ssize_t read_size =
      archive_read_data(input_.get(), &buffer_[kept_size], buffer_.size() - kept_size);
  if (read_size < 0) {
    return MakeLineError(std::max<uint64_t>(line_number_, 1),
                         fmt::format("cannot decompress: {}", GetArchiveError(input_.get())));
  }
  if (read_size == 0) input_.reset();
  unread_ = {buffer_.data(), kept_size + read_size};
  return {};
}

}  // namespace spindown
