#include "deployment/etcd_log.h"

#include <algorithm>
#include <set>
#include <string_view>

#include "base/checksum.h"
#include "base/files.h"
#include "base/result_macros.h"
#include "base/units.h"
#include "deployment/protobuf_fields.h"

namespace spindown {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kMetadataType = 1;
constexpr uint64_t kEntryType = 2;
constexpr uint64_t kChecksumType = 4;
constexpr uint64_t kSnapshotType = 5;
constexpr uint64_t kMaxRecordSize = 10 * kMiB;

fs::path GetLogDirectory(const fs::path& data_directory) {
  return data_directory / "member" / "wal";
}

// Removes and returns at most `max_size` bytes from the start of `input`.
std::string_view ConsumeBytes(std::string_view& input, uint64_t max_size) {
  const std::string_view bytes = input.substr(0, max_size);
  input.remove_prefix(bytes.size());
  return bytes;
}

// etcd's criterion for a record that it may truncate: its part of some sector holds only zeros.
bool IsTorn(std::string_view bytes, uint64_t file_offset) {
  for (uint64_t size = kSectorSize - (file_offset % kSectorSize); !bytes.empty();
       size = kSectorSize) {
    if (ConsumeBytes(bytes, size).find_first_not_of('\0') == std::string_view::npos) return true;
  }
  return false;
}

// The messages are Metadata{1: NodeID}, Entry{2: Term, 3: Index, 4: Data} and
// Snapshot{1: index, 2: term}.
void ApplyRecord(uint64_t type, std::string_view data, EtcdLogSummary& summary) {
  const auto fields = ParseProtobufFields(data).integers;
  if (type == kMetadataType) {
    summary.member_id = fields[1];
  } else if (type == kEntryType) {
    // An entry replaces every earlier one with the same or a higher index.
    summary.end = {.term = fields[2], .index = fields[3]};
    summary.history.AddRaftRequest(ParseProtobufFields(data).bytes[4]);
  } else if (type == kSnapshotType) {
    summary.snapshot_index = std::max(summary.snapshot_index, fields[1]);
    if (fields[1] > summary.end.index) summary.end = {.term = fields[2], .index = fields[1]};
  }
}

// A frame is a 56-bit size, a byte whose low three bits count the padding, the message
// Record{1: type, 2: crc, 3: data}, and the padding. A checksum covers all data so far. Returns
// false if a record is corrupt.
bool ApplyFile(std::string_view contents, EtcdLogSummary& summary) {
  uint32_t checksum = 0;
  for (std::string_view unread = contents;;) {
    uint64_t header = 0;
    ConsumeBytes(unread, sizeof(header)).copy(reinterpret_cast<char*>(&header), sizeof(header));
    const uint64_t record_size = header % (uint64_t{1} << 56U);
    const uint64_t padded_size = record_size + ((header >> 56U) % 8);
    if (record_size > kMaxRecordSize) return false;
    if (header == 0 || padded_size > unread.size()) return true;

    const ProtobufFields record = ParseProtobufFields(unread.substr(0, record_size));
    const uint64_t type = record.integers[1];
    checksum =
        type == kChecksumType ? record.integers[2] : ComputeCrc32c(record.bytes[3], checksum);
    if (checksum != record.integers[2] || type < kMetadataType || type > kSnapshotType) {
      return IsTorn(unread.substr(0, padded_size), contents.size() - unread.size());
    }
    ApplyRecord(type, record.bytes[3], summary);
    unread.remove_prefix(padded_size);
  }
}

}  // namespace

bool HasEtcdData(const fs::path& data_directory) {
  std::error_code error;
  return !fs::is_empty(GetLogDirectory(data_directory), error) && !error;
}

Result<EtcdLogSummary> ReadEtcdLog(const fs::path& data_directory) {
  EtcdLogSummary summary;
  if (!HasEtcdData(data_directory)) return summary;
  const std::set<fs::path> paths(fs::directory_iterator(GetLogDirectory(data_directory)), {});
  for (const fs::path& path : paths) {
    if (path.extension() != ".wal") continue;
    SPINDOWN_ASSIGN_OR_RETURN(const std::string contents, ReadFile(path));
    if (!ApplyFile(contents, summary)) {
      return MakeError(ErrorCode::kCorrupt, "{} has a corrupt record", path.string());
    }
  }
  return summary;
}

}  // namespace spindown
