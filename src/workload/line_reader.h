#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

struct archive;

namespace spindown {

// Streams the lines of a plain, gzip, bzip2, xz or zstd file, without line ends or a byte order
// mark. Invalid contents yield kCorrupt with a message that starts with "path:line: ".
class LineReader {
 public:
  static Result<LineReader> Open(const std::string& path);

  // Returns the next 64 KiB, or the rest of the file, without consuming them.
  Result<std::string_view> PeekBytes();
  // Returns false at the end of the file. `line` is valid until the next call.
  Result<bool> ReadLine(std::string_view& line);

  std::unexpected<Error> MakeLineError(std::string_view cause) const {
    return MakeLineError(line_number_, cause);
  }
  std::unexpected<Error> MakeLineError(uint64_t line_number, std::string_view cause) const {
    return MakeError(ErrorCode::kCorrupt, "{}:{}: {}", path_, line_number, cause);
  }
  uint64_t line_number() const { return line_number_; }

 private:
  using ArchivePtr = std::unique_ptr<archive, int (*)(archive*)>;

  LineReader(std::string path, ArchivePtr input);

  Result<> RefillBuffer();

  std::string path_;
  ArchivePtr input_;  // Null at the end of the file.
  std::vector<char> buffer_;
  std::string_view unread_;  // Within `buffer_`.
  uint64_t line_number_ = 0;
};

}  // namespace spindown
