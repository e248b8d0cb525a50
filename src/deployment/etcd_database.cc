#include "deployment/etcd_database.h"

#include <unistd.h>

#include <bit>
#include <cstddef>
#include <functional>
#include <stdexcept>
#include <utility>

#include "base/files.h"
#include "deployment/protobuf_fields.h"
#include "metadata/etcd/etcd_messages.h"

namespace spindown {
namespace {

// The structures of a bbolt file, in host byte order.

struct PageHeader {
  static constexpr uint16_t kBranch = 1;
  static constexpr uint16_t kLeaf = 2;

  uint64_t id;
  uint16_t type;
  uint16_t element_count;
  uint32_t overflow_page_count;
};

struct BucketHeader {
  uint64_t root_page_id;  // 0: the only page follows this header.
  uint64_t sequence;
};

// Follows the headers of pages 0 and 1. The valid one with the higher transaction ID counts.
struct FileHeader {
  uint32_t magic;
  uint32_t version;
  uint32_t page_size;
  uint32_t flags;
  BucketHeader root;
  uint64_t free_list_page_id;
  uint64_t page_count;
  uint64_t transaction_id;
  uint64_t checksum;  // FNV-1a of the fields above.
};

struct BranchElement {
  uint32_t key_offset;
  uint32_t key_size;
  uint64_t page_id;
};

struct LeafElement {
  uint32_t flags;
  uint32_t key_offset;  // From this element. The value follows the key.
  uint32_t key_size;
  uint32_t value_size;
};

constexpr int kMaxTreeDepth = 16;

using EntryVisitor = std::function<void(std::string_view key, std::string_view value)>;

// The functions below throw std::logic_error on malformed input.

template <typename T>
T LoadStruct(std::string_view bytes) {
  if (bytes.size() < sizeof(T)) throw std::out_of_range("a structure is truncated");
  T value;
  bytes.copy(reinterpret_cast<char*>(&value), sizeof(T));
  return value;
}

uint64_t ComputeFnv1a(std::string_view bytes) {
  uint64_t hash = 0xCBF29CE484222325;
  for (const char byte : bytes) hash = (hash ^ static_cast<uint8_t>(byte)) * 0x100000001B3;
  return hash;
}

class BoltFile {
 public:
  explicit BoltFile(std::string_view contents) : contents_(contents) {
    for (const uint64_t page_id : {0, 1}) {
      const std::string_view bytes = GetPage(page_id).substr(sizeof(PageHeader));
      const auto header = LoadStruct<FileHeader>(bytes);
      if (header.checksum == ComputeFnv1a(bytes.substr(0, offsetof(FileHeader, checksum))) &&
          header.transaction_id >= header_.transaction_id) {
        header_ = header;
      }
    }
  }

  void VisitBucket(std::string_view name, const EntryVisitor& visit) const {
    VisitTree(
        GetPage(header_.root.root_page_id), [&](std::string_view key, std::string_view value) {
          if (key != name) return;
          const uint64_t page_id = LoadStruct<BucketHeader>(value).root_page_id;
          VisitTree(page_id == 0 ? value.substr(sizeof(BucketHeader)) : GetPage(page_id), visit);
        });
  }

 private:
  // The result extends to the end of the file.
  std::string_view GetPage(uint64_t id) const {
    const std::string_view page = contents_.substr(id * header_.page_size);
    if (LoadStruct<PageHeader>(page).id == id) return page;
    throw std::invalid_argument(fmt::format("page {} has another ID", id));
  }

  void VisitTree(std::string_view page, const EntryVisitor& visit, int depth = 0) const {
    const auto header = LoadStruct<PageHeader>(page);
    const bool is_branch = header.type == PageHeader::kBranch && depth < kMaxTreeDepth;
    if (!is_branch && header.type != PageHeader::kLeaf) {
      throw std::invalid_argument(
          fmt::format("page {} at depth {} has type {}", header.id, depth, header.type));
    }
    static_assert(sizeof(BranchElement) == sizeof(LeafElement));
    // Keys and values follow the elements without gaps, which exposes a changed count or size.
    size_t data_offset = header.element_count * sizeof(LeafElement);
    const auto skip_data = [&](size_t index, size_t offset, size_t size) {
      if ((index * sizeof(LeafElement)) + offset !=
          std::exchange(data_offset, data_offset + size)) {
        throw std::invalid_argument(
            fmt::format("element {} of page {} is misplaced", index, header.id));
      }
    };
    for (size_t index = 0; index < header.element_count; ++index) {
      const std::string_view bytes = page.substr(sizeof(header) + (index * sizeof(LeafElement)));
      if (is_branch) {
        const auto branch = LoadStruct<BranchElement>(bytes);
        skip_data(index, branch.key_offset, branch.key_size);
        VisitTree(GetPage(branch.page_id), visit, depth + 1);
      } else {
        const auto leaf = LoadStruct<LeafElement>(bytes);
        skip_data(index, leaf.key_offset, size_t{leaf.key_size} + leaf.value_size);
        const std::string_view entry = bytes.substr(leaf.key_offset);
        visit(entry.substr(0, leaf.key_size), entry.substr(leaf.key_size, leaf.value_size));
      }
    }
  }

  std::string_view contents_;
  FileHeader header_{.page_size = static_cast<uint32_t>(getpagesize())};
};

// `revision_key` starts with a big-endian revision, and has an 18th byte for a deletion. `record`
// is the message KeyValue{1: key, 3: mod_revision, 5: value}.
void VerifyRecord(std::string_view revision_key, std::string_view record) {
  constexpr size_t kDeletionKeySize = 18;
  if (revision_key.size() == kDeletionKeySize && revision_key.back() == 't') return;
  const uint64_t revision = std::byteswap(LoadStruct<uint64_t>(revision_key));
  const ProtobufFields fields = ParseProtobufFields(record);
  if (fields.integers[3] != revision || HasWrongEtcdChecksum(fields.bytes[1], fields.bytes[5])) {
    throw std::invalid_argument(fmt::format("the record of revision {} is damaged", revision));
  }
}

// Returns the index of the last Raft entry that the database includes.
uint64_t VerifyContents(std::string_view contents, EtcdHistoryScanner& history) {
  if (contents.empty()) return 0;
  const BoltFile file(contents);
  std::string_view previous_key;
  file.VisitBucket("key", [&](std::string_view key, std::string_view record) {
    if (key <= std::exchange(previous_key, key)) {
      throw std::invalid_argument("the revisions are out of order");
    }
    VerifyRecord(key, record);
    const ProtobufFields fields = ParseProtobufFields(record);
    history.AddValue(fields.bytes[1], fields.bytes[5]);
  });
  uint64_t applied_index = 0;
  file.VisitBucket("meta", [&](std::string_view key, std::string_view value) {
    if (key == "consistent_index") applied_index = std::byteswap(LoadStruct<uint64_t>(value));
  });
  return applied_index;
}

}  // namespace

std::filesystem::path GetEtcdDatabasePath(const std::filesystem::path& data_directory) {
  return data_directory / "member" / "snap" / "db";
}

Result<> VerifyEtcdDatabase(const std::filesystem::path& data_directory, uint64_t snapshot_index,
                            EtcdHistoryScanner& history) {
  const std::filesystem::path path = GetEtcdDatabasePath(data_directory);
  // etcd installs a database that it received from the leader just before it stopped.
  const auto received_path = path.parent_path() / fmt::format("{:016x}.snap.db", snapshot_index);
  const Result<std::string> contents = ReadFile(path);
  if (!contents && !HasError(contents, ErrorCode::kNotFound)) return ForwardError(contents);
  try {
    const uint64_t applied_index = contents ? VerifyContents(*contents, history) : 0;
    if (applied_index >= snapshot_index || exists(received_path)) return {};
    return MakeError(ErrorCode::kCorrupt, "{} ends at index {}, before snapshot_index={}",
                     path.string(), applied_index, snapshot_index);
  } catch (const std::logic_error& cause) {
    return MakeError(ErrorCode::kCorrupt, "{} is corrupt: {}", path.string(), cause.what());
  }
}

}  // namespace spindown
