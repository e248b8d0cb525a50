#include "metadata/journal/metadata_snapshot.h"

#include <boost/endian/arithmetic.hpp>

#include <algorithm>
#include <array>
#include <cstring>
#include <tuple>
#include <vector>

#include "base/checksum.h"
#include "base/result_macros.h"
#include "base/text.h"
#include "metadata/retention_records.h"
#include "metadata/schema.h"

namespace spindown {
namespace {

using Magic = std::array<char, 8>;

constexpr Magic kMagic = {'S', 'P', 'N', 'D', 'M', 'E', 'T', 'A'};
// Rejected by the releases whose restore does not check the feature level.
constexpr Magic kFileMagic = {'S', 'P', 'N', 'D', 'M', 'E', 'T', '2'};

// Precedes the encoded FrameBody.
struct FrameHeader {
  Magic magic;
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

std::string EncodeWithMagic(Magic magic, const MetadataSnapshot& snapshot, NodeId source_node) {
  FrameBody body = {.source_node = source_node};
  for (const auto& [key, value] : snapshot.values()) body.entries.push_back({key, value});
  std::string frame = EncodeToString(body);
  const FrameHeader header = {magic, static_cast<uint32_t>(frame.size()), ComputeCrc32c(frame)};
  frame.insert(0, reinterpret_cast<const char*>(&header), sizeof(header));
  frame.resize(AlignUp(frame.size(), kSectorSize));
  return frame;
}

}  // namespace

Task<Result<uint64_t>> GetRestoreGeneration(MetadataStore& store) {
  const auto stored = co_await GetRecord<RestoreRecord>(store, std::string());
  if (HasError(stored, ErrorCode::kNotFound)) co_return 0;
  if (!stored) co_return ForwardError(stored);
  co_return stored->record.generation;
}

std::array<std::string, 3> ListVolumeKeys(VolumeId volume) {
  return {MakeKey<VolumeRecord>(volume), MakeKey<EpochRecord>(volume),
          MakeKey<VolumeState>(volume)};
}

VolumeId ParseVolumeKey(std::string_view key) {
  for (const std::string_view prefix :
       {VolumeRecord::kKeyPrefix, EpochRecord::kKeyPrefix, VolumeState::kKeyPrefix}) {
    if (key.starts_with(prefix)) return ParseUnsigned(key.substr(prefix.size())).value_or(0);
  }
  return 0;
}

uint64_t MetadataSnapshot::GetMaxGeneration() const {
  uint64_t generation = 0;
  for (const auto& [key, value] : values_) generation = std::max(generation, value.generation);
  return generation;
}

bool MetadataSnapshot::HasVolumeKey() const {
  return std::ranges::any_of(values_,
                             [](const auto& entry) { return ParseVolumeKey(entry.first) != 0; });
}

Revision MetadataSnapshot::GetRevision(const std::string& key, uint64_t generation) const {
  const auto found = values_.find(key);
  const bool is_current = found != values_.end() && found->second.generation == generation;
  return is_current ? found->second.revision : 0;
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

void MetadataSnapshot::MergeKey(const MetadataSnapshot& other, const std::string& key) {
  const auto found = other.values_.find(key);
  if (found != other.values_.end()) Merge(key, found->second);
}

IdRanges MetadataSnapshot::DropDeletedVolumes() {
  const IdRanges recorded_ids =
      FindRecord<DeletedVolumesRecord>("").value_or(DeletedVolumesRecord()).ids;
  IdRanges ids = recorded_ids;
  for (const auto& [key, value] : values_) {
    const VolumeId volume = ParseVolumeKey(key);
    if (volume != 0 && value.value.empty()) ids.Insert({volume, volume});
  }
  EraseIf([&](const std::string& key, const SnapshotValue& value) {
    return (value.value.empty() ? recorded_ids : ids).Contains(ParseVolumeKey(key));
  });
  return ids;
}

std::string EncodeSnapshotFrame(const MetadataSnapshot& snapshot, NodeId source_node) {
  return EncodeWithMagic(kMagic, snapshot, source_node);
}

std::string EncodeSnapshotFile(const MetadataSnapshot& snapshot, NodeId source_node) {
  return EncodeWithMagic(kFileMagic, snapshot, source_node);
}

Result<SnapshotFrame> ConsumeSnapshotFrame(std::string_view& bytes) {
  FrameHeader header{};
  if (bytes.size() >= sizeof(header)) std::memcpy(&header, bytes.data(), sizeof(header));
  if (header.magic != kMagic && header.magic != kFileMagic) {
    return MakeError(ErrorCode::kCorrupt, "not a metadata snapshot");
  }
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
