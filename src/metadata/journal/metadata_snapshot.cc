#include "metadata/journal/metadata_snapshot.h"

#include <boost/endian/arithmetic.hpp>

#include <array>
#include <cstring>
#include <tuple>
#include <vector>

#include "base/checksum.h"
#include "base/result_macros.h"
#include "metadata/records.h"
#include "metadata/schema.h"

namespace spindown {
namespace {

constexpr std::array<char, 8> kMagic = {'S', 'P', 'N', 'D', 'M', 'E', 'T', 'A'};

// Precedes the encoded FrameBody.
struct FrameHeader {
  std::array<char, 8> magic;
  boost::endian::little_uint32_t body_size;
  boost::endian::little_uint32_t body_checksum;
};

struct FrameEntry {
  std::string key;
  SnapshotValue value;
};

struct FrameBody {
  NodeId source_node = 0;
  std::vector<FrameEntry> entries;
};

auto GetPrecedence(const SnapshotValue& value) {
  return std::tuple(value.value.empty(), value.generation, value.revision);
}

}  // namespace

Task<Result<uint64_t>> GetRestoreGeneration(MetadataStore& store) {
  const auto stored = co_await GetRecord<RestoreRecord>(store, std::string());
  if (HasError(stored, ErrorCode::kNotFound)) co_return 0;
  if (!stored) co_return ForwardError(stored);
  co_return stored->record.generation;
}

bool MetadataSnapshot::Covers(const std::string& key, const SnapshotValue& value) const {
  const auto known = values_.find(key);
  return known != values_.end() && GetPrecedence(known->second) >= GetPrecedence(value);
}

void MetadataSnapshot::Merge(const std::string& key, const SnapshotValue& value) {
  if (!Covers(key, value)) values_[key] = value;
}

void MetadataSnapshot::Merge(const MetadataSnapshot& other) {
  for (const auto& [key, value] : other.values_) Merge(key, value);
}

void MetadataSnapshot::DropDeletedVolumes() {
  for (const auto& [key, value] : values_) {
    if (!value.value.empty() || !key.starts_with(EpochRecord::kKeyPrefix)) continue;
    const std::string volume_id = key.substr(EpochRecord::kKeyPrefix.size());
    values_.erase(MakeKey<VolumeRecord>(volume_id));
    values_.erase(MakeKey<VolumeState>(volume_id));
  }
}

std::string EncodeSnapshotFrame(const MetadataSnapshot& snapshot, NodeId source_node) {
  FrameBody body = {.source_node = source_node};
  for (const auto& [key, value] : snapshot.values()) body.entries.push_back({key, value});
  std::string frame = EncodeToString(body);
  const FrameHeader header = {kMagic, static_cast<uint32_t>(frame.size()), ComputeCrc32c(frame)};
  frame.insert(0, reinterpret_cast<const char*>(&header), sizeof(header));
  frame.resize(AlignUp(frame.size(), kSectorSize));
  return frame;
}

Result<SnapshotFrame> ConsumeSnapshotFrame(std::string_view& bytes) {
  FrameHeader header{};
  if (bytes.size() >= sizeof(header)) std::memcpy(&header, bytes.data(), sizeof(header));
  if (header.magic != kMagic) return MakeError(ErrorCode::kCorrupt, "not a metadata snapshot");
  const uint64_t frame_size = AlignUp(sizeof(header) + header.body_size, kSectorSize);
  const std::string_view encoded_body = bytes.substr(sizeof(header), header.body_size);
  if (frame_size > bytes.size() || ComputeCrc32c(encoded_body) != header.body_checksum) {
    return MakeError(ErrorCode::kCorrupt, "the metadata snapshot is truncated or damaged");
  }
  SPINDOWN_ASSIGN_OR_RETURN(const auto body, DecodeFromString<FrameBody>(encoded_body));
  SnapshotFrame frame = {.source_node = body.source_node};
  for (const auto& [key, value] : body.entries) frame.snapshot.Merge(key, value);
  bytes.remove_prefix(frame_size);
  return frame;
}

}  // namespace spindown
