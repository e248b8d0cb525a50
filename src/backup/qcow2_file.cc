#include "backup/qcow2_file.h"

#include <boost/endian/arithmetic.hpp>
#include <fstream>
#include <vector>

#include "base/files.h"
#include "base/result_macros.h"

// The layout is that of docs/interop/qcow2.txt in QEMU's source.

namespace spindown::backup {
namespace {

using boost::endian::big_uint32_t;
using boost::endian::big_uint64_t;

constexpr uint32_t kMagic = 0x514649fb;
constexpr uint32_t kMaxClusterBits = 21;
constexpr uint64_t kOffsetMask = 0x00fffffffffffe00;
constexpr uint64_t kCompressedFlag = uint64_t{1} << 62U;
constexpr uint64_t kZeroFlag = 1;

struct Header {
  big_uint32_t magic;
  big_uint32_t version;
  big_uint64_t backing_name_offset;
  big_uint32_t backing_name_size;
  big_uint32_t cluster_bits;
  big_uint64_t virtual_size;
  big_uint32_t encryption_method;
  big_uint32_t l1_entry_count;
  big_uint64_t l1_offset;
};

class Qcow2Reader {
 public:
  explicit Qcow2Reader(std::filesystem::path path) : path_(std::move(path)) {}

  Result<Header> Open() {
    stream_.open(path_, std::ios::binary | std::ios::ate);
    if (!stream_) return MakeFileError("open", path_);
    file_size_ = stream_.tellg();
    SPINDOWN_ASSIGN_OR_RETURN(const auto headers, ReadArray<Header>(0, 1));
    const Header header = headers.front();
    if (header.magic == kMagic && header.cluster_bits <= kMaxClusterBits) return header;
    return MakeError(ErrorCode::kCorrupt, "{} has no qcow2 header", path_.string());
  }

  Result<> CheckRange(uint64_t offset, uint64_t size) const {
    if (offset <= file_size_ && size <= file_size_ - offset) return {};
    return MakeError(ErrorCode::kCorrupt, "{} is truncated: it has {} bytes, expected at least {}",
                     path_.string(), file_size_, offset + size);
  }

  template <typename T>
  Result<std::vector<T>> ReadArray(uint64_t offset, uint32_t count) {
    const uint64_t size = count * sizeof(T);
    SPINDOWN_RETURN_IF_ERROR(CheckRange(offset, size));
    std::vector<T> values(count);
    stream_.seekg(static_cast<std::streamoff>(offset));
    stream_.read(reinterpret_cast<char*>(values.data()), static_cast<std::streamsize>(size));
    if (!stream_) return MakeFileError("read", path_);
    return values;
  }

 private:
  std::filesystem::path path_;
  std::ifstream stream_;
  uint64_t file_size_ = 0;
};

}  // namespace

Result<Qcow2File> DescribeQcow2File(const std::filesystem::path& path) {
  Qcow2Reader reader(path);
  SPINDOWN_ASSIGN_OR_RETURN(const Header header, reader.Open());
  SPINDOWN_ASSIGN_OR_RETURN(const auto name, reader.ReadArray<char>(header.backing_name_offset,
                                                                    header.backing_name_size));
  return Qcow2File{path, header.virtual_size, {name.begin(), name.end()}};
}

Result<> CheckQcow2Bounds(const std::filesystem::path& path) {
  Qcow2Reader reader(path);
  SPINDOWN_ASSIGN_OR_RETURN(const Header header, reader.Open());
  const uint32_t cluster_size = 1U << header.cluster_bits.value();
  SPINDOWN_ASSIGN_OR_RETURN(
      const auto l1_table, reader.ReadArray<big_uint64_t>(header.l1_offset, header.l1_entry_count));
  for (const uint64_t l1_entry : l1_table) {
    if ((l1_entry & kOffsetMask) == 0) continue;
    SPINDOWN_ASSIGN_OR_RETURN(
        const auto l2_table,
        reader.ReadArray<big_uint64_t>(l1_entry & kOffsetMask, cluster_size / sizeof(uint64_t)));
    for (const uint64_t entry : l2_table) {
      if ((entry & (kCompressedFlag | kZeroFlag)) != 0) continue;
      SPINDOWN_RETURN_IF_ERROR(reader.CheckRange(entry & kOffsetMask, cluster_size));
    }
  }
  return {};
}

}  // namespace spindown::backup
