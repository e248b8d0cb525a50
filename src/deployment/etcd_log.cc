#include "deployment/etcd_log.h"

#include <cstring>
#include <set>
#include <string_view>

#include "base/checksum.h"
#include "base/files.h"
#include "base/result_macros.h"
#include "deployment/protobuf_fields.h"

namespace spindown {
namespace {

namespace fs = std::filesystem;

enum class RecordType : uint8_t { kMetadata = 1, kEntry = 2, kChecksum = 4, kSnapshot = 5 };

fs::path GetLogDirectory(const fs::path& data_directory) {
  return data_directory / "member" / "wal";
}

// A frame is a 56-bit size, a byte whose low three bits count the padding, a record, and the
// padding. Returns no bytes at the end of the log.
std::string_view ConsumeFrame(std::string_view& input) {
  uint64_t header = 0;
  if (input.size() < sizeof(header)) return {};
  std::memcpy(&header, input.data(), sizeof(header));
  input.remove_prefix(sizeof(header));
  const std::string_view record = ConsumeBytes(input, header % (uint64_t{1} << 56U));
  ConsumeBytes(input, (header >> 56U) % 8);
  return record;
}

// The messages are Record{1: type, 2: crc, 3: data}, Metadata{1: NodeID}, Entry{2: Term, 3: Index}
// and Snapshot{1: index, 2: term}. A checksum covers the data of all records so far.
void ApplyRecords(std::string_view contents, EtcdLogSummary& summary) {
  uint32_t checksum = 0;
  for (auto frame = ConsumeFrame(contents); !frame.empty(); frame = ConsumeFrame(contents)) {
    const ProtobufFields record = ParseProtobufFields(frame);
    const auto type = static_cast<RecordType>(record.integers[1]);
    checksum = type == RecordType::kChecksum ? record.integers[2]
                                             : ComputeCrc32c(record.bytes[3], checksum);
    if (checksum != record.integers[2]) break;
    const auto fields = ParseProtobufFields(record.bytes[3]).integers;
    if (type == RecordType::kMetadata) {
      summary.member_id = fields[1];
    } else if (type == RecordType::kEntry) {
      // An entry replaces every earlier one with the same or a higher index.
      summary.end = {.term = fields[2], .index = fields[3]};
    } else if (type == RecordType::kSnapshot && fields[1] > summary.end.index) {
      summary.end = {.term = fields[2], .index = fields[1]};
    }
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
    ApplyRecords(contents, summary);
  }
  return summary;
}

}  // namespace spindown
