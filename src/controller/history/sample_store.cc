#include "controller/history/sample_store.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>

#include <algorithm>
#include <bit>
#include <ranges>

#include "base/checksum.h"
#include "base/files.h"
#include "base/result_macros.h"
#include "runtime/posix/file_descriptor.h"

namespace spindown {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr std::string_view kExtension = ".samples";
constexpr uint32_t kMagic = 0x3148'4c53;  // "SLH1"
constexpr uint32_t kMaxSampleSize = 16 * kKiB;
constexpr uint32_t kMaxEntryCount = 1U << 22U;
constexpr uint64_t kBlockSize = 4 * kKiB;

struct FileHeader {
  uint32_t magic = kMagic;
  uint32_t entry_count = 0;
};

struct IndexEntry {
  VolumeId volume = 0;
  uint32_t slowness_rank = 0;
  uint32_t offset = 0;
  uint32_t size = 0;
  uint32_t checksum = 0;
};

uint32_t ComputeEntryChecksum(VolumeId volume, std::string_view bytes) {
  return ComputeCrc32c(bytes) ^ volume;
}

template <typename T>
void AppendBytes(std::string& bytes, const T& value) {
  const auto characters = std::bit_cast<std::array<char, sizeof(T)>>(value);
  bytes.append(characters.data(), characters.size());
}

std::string EncodeFile(const absl::btree_map<VolumeId, std::string>& samples) {
  std::string file;
  AppendBytes(file, FileHeader{.entry_count = static_cast<uint32_t>(samples.size())});
  size_t offset = sizeof(FileHeader) + (samples.size() * sizeof(IndexEntry));
  for (const auto& [volume, bytes] : samples) {
    const uint64_t rank = GetSlownessRank(DecodeSample(bytes).value_or(VolumeSample()));
    AppendBytes(file,
                IndexEntry{volume, static_cast<uint32_t>(std::min<uint64_t>(rank, UINT32_MAX)),
                           static_cast<uint32_t>(offset), static_cast<uint32_t>(bytes.size()),
                           ComputeEntryChecksum(volume, bytes)});
    offset += bytes.size();
  }
  file.reserve(offset);
  for (const auto& [volume, bytes] : samples) file += bytes;
  return file;
}

// It reads with pread, because an I/O error in a mapping would end the process.
class SampleFile {
 public:
  explicit SampleFile(const std::filesystem::path& path)
      : file_(open(path.c_str(), O_RDONLY | O_CLOEXEC)) {
    FileHeader header;
    if (ReadBytes(0, &header, sizeof(header)) && header.magic == kMagic &&
        header.entry_count <= kMaxEntryCount) {
      entry_count_ = header.entry_count;
    }
  }

  // Later calls of FindSample then read no index entry.
  const std::vector<IndexEntry>& LoadIndex() {
    index_.resize(entry_count_);
    if (!ReadBytes(sizeof(FileHeader), index_.data(), index_.size() * sizeof(IndexEntry))) {
      entry_count_ = 0;
      index_.clear();
    }
    return index_;
  }

  // Returns an empty string if the volume has no intact sample.
  std::string FindSample(VolumeId volume) const {
    const auto indexes = std::views::iota(0U, entry_count_);
    const auto found = std::ranges::partition_point(
        indexes, [&](uint32_t index) { return ReadEntry(index).volume < volume; });
    if (found == indexes.end()) return "";
    const IndexEntry entry = ReadEntry(*found);
    if (entry.volume != volume || entry.size > kMaxSampleSize) return "";
    std::string bytes(entry.size, '\0');
    const bool is_intact = ReadBytes(entry.offset, bytes.data(), bytes.size()) &&
                           ComputeEntryChecksum(volume, bytes) == entry.checksum;
    return is_intact ? bytes : "";
  }

 private:
  bool ReadBytes(uint64_t offset, void* buffer, size_t size) const {
    return std::cmp_equal(pread(file_.value(), buffer, size, static_cast<off_t>(offset)), size);
  }

  IndexEntry ReadEntry(uint32_t index) const {
    if (!index_.empty()) return index_[index];
    IndexEntry entry;
    const uint64_t offset = sizeof(FileHeader) + (index * sizeof(entry));
    return ReadBytes(offset, &entry, sizeof(entry)) ? entry : IndexEntry();
  }

  FileDescriptor file_;
  uint32_t entry_count_ = 0;
  std::vector<IndexEntry> index_;
};

}  // namespace

uint64_t GetSlownessRank(const VolumeSample& sample) {
  return ((sample.SumDelayMicroseconds() + 999) / 1000) +
         (1000 * (sample.reads.error_count + sample.writes.error_count));
}

Result<> ValidateQuery(const QuerySamplesRequest& query) {
  constexpr int64_t kMaxMinute = int64_t{1} << 32U;
  if (query.start_minute < 0 || query.start_minute >= query.end_minute ||
      query.end_minute > kMaxMinute || query.step_minutes < 1 || query.step_minutes > kMaxMinute) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "invalid period with start_minute={}, end_minute={} and step_minutes={}",
                     query.start_minute, query.end_minute, query.step_minutes);
  }
  const uint64_t step_count =
      ((query.end_minute - query.start_minute - 1) / query.step_minutes) + 1;
  const uint64_t volume_count = query.volumes.size() + query.slowest_count;
  if (volume_count <= QuerySamplesRequest::kMaxPointCount / step_count) return {};
  return MakeError(ErrorCode::kInvalidArgument,
                   "{} steps of {} volumes exceed the limit of {} points", step_count, volume_count,
                   QuerySamplesRequest::kMaxPointCount);
}

Result<> SampleStore::Open() {
  SPINDOWN_RETURN_IF_ERROR(CreatePrivateDirectory(directory_));
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory_, error), end; !error && entry != end;
       entry.increment(error)) {
    const std::pair<std::string, std::string> parts =
        absl::StrSplit(entry->path().stem().string(), '-');
    FileKey key;
    if (!absl::SimpleAtoi(parts.first, &key.first) ||
        !absl::SimpleAtoi(parts.second, &key.second) || GetPath(key) != entry->path()) {
      continue;
    }
    std::error_code size_error;
    const uint64_t size = entry->file_size(size_error);
    if (!size_error) total_size_ += file_sizes_[key] = AlignUp(size, kBlockSize);
  }
  if (!error) return {};
  return MakeError(ErrorCode::kIoError, "cannot list {}: {}", directory_.string(), error.message());
}

void SampleStore::AddSamples(int64_t minute, std::span<const EncodedSample> samples) {
  auto& sums = open_minutes_[minute];
  for (const auto& [volume, bytes] : samples) {
    Result<VolumeSample> sample = DecodeSample(bytes);
    if (!sample) continue;
    std::string& sum = sums[volume];
    if (const Result<VolumeSample> earlier = DecodeSample(sum)) sample->Add(*earlier);
    sum = EncodeSample(*std::move(sample));
    sum.shrink_to_fit();
  }
}

Result<> SampleStore::FlushMinutes(int64_t end_minute) {
  Result<> status;
  while (!open_minutes_.empty() && open_minutes_.begin()->first < end_minute) {
    FileKey key(open_minutes_.begin()->first, 0);
    const std::string file = EncodeFile(open_minutes_.extract(key.first).mapped());
    while (file_sizes_.contains(key)) ++key.second;
    if (Result<> written = WritePrivateFile(GetPath(key), file)) {
      total_size_ += file_sizes_[key] = AlignUp(file.size(), kBlockSize);
    } else {
      status = std::move(written);
    }
  }
  return status;
}

void SampleStore::DeleteOldFiles(int64_t current_minute, uint64_t max_size) {
  // A clock that has jumped forward must not erase the whole history at once.
  constexpr int kMaxExpiredCount = 3;
  for (int count = 0; !file_sizes_.empty(); ++count) {
    const auto [key, size] = *file_sizes_.begin();
    const bool may_expire =
        count < kMaxExpiredCount && key.first < current_minute - kRetentionMinutes;
    if (total_size_ <= max_size && !may_expire) return;
    std::error_code ignored_error;
    std::filesystem::remove(GetPath(key), ignored_error);
    total_size_ -= size;
    file_sizes_.erase(key);
  }
}

QuerySamplesResponse SampleStore::QuerySamples(const QuerySamplesRequest& query) const {
  constexpr size_t kMaxSearchedVolumeCount = 32;  // For more, one read of an index is faster.
  std::vector<VolumeId> volumes = FindSlowestVolumes(query);
  volumes.insert(volumes.end(), query.volumes.begin(), query.volumes.end());
  std::ranges::sort(volumes);
  volumes.erase(std::ranges::unique(volumes).begin(), volumes.end());

  std::map<std::pair<VolumeId, int64_t>, VolumeSample> sums;
  const auto add_sample = [&](VolumeId volume, int64_t minute, std::string_view bytes) {
    const Result<VolumeSample> sample = DecodeSample(bytes);
    if (bytes.empty() || !sample) return;
    sums[{volume, minute - ((minute - query.start_minute) % query.step_minutes)}].Add(*sample);
  };
  for (const auto& [key, size] : ListFiles(query)) {
    SampleFile file(GetPath(key));
    if (volumes.size() > kMaxSearchedVolumeCount) file.LoadIndex();
    for (const VolumeId volume : volumes) add_sample(volume, key.first, file.FindSample(volume));
  }
  for (const auto& [minute, samples] : ListOpenMinutes(query)) {
    for (const VolumeId volume : volumes) {
      const auto sample = samples.find(volume);
      if (sample != samples.end()) add_sample(volume, minute, sample->second);
    }
  }

  QuerySamplesResponse response;
  for (auto& [key, sum] : sums) {
    response.points.push_back({key.first, key.second, EncodeSample(std::move(sum))});
  }
  if (!file_sizes_.empty()) {
    response.oldest_minute = file_sizes_.begin()->first.first;
  } else if (!open_minutes_.empty()) {
    response.oldest_minute = open_minutes_.begin()->first;
  }
  return response;
}

std::filesystem::path SampleStore::GetPath(FileKey key) const {
  return directory_ / fmt::format("{}-{}{}", key.first, key.second, kExtension);
}

std::vector<VolumeId> SampleStore::FindSlowestVolumes(const QuerySamplesRequest& query) const {
  if (query.slowest_count == 0) return {};
  absl::flat_hash_map<VolumeId, uint64_t> ranks;
  for (const auto& [key, size] : ListFiles(query)) {
    SampleFile file(GetPath(key));
    for (const IndexEntry& entry : file.LoadIndex()) {
      if (entry.slowness_rank > 0) ranks[entry.volume] += entry.slowness_rank;
    }
  }
  for (const auto& [minute, samples] : ListOpenMinutes(query)) {
    for (const auto& [volume, bytes] : samples) {
      const uint64_t rank = GetSlownessRank(DecodeSample(bytes).value_or(VolumeSample()));
      if (rank > 0) ranks[volume] += rank;
    }
  }
  std::vector<std::pair<uint64_t, VolumeId>> order;
  order.reserve(ranks.size());
  for (const auto& [volume, rank] : ranks) order.emplace_back(rank, volume);
  std::ranges::sort(order, std::greater());
  std::vector<VolumeId> volumes;
  for (const auto& [rank, volume] : order | std::views::take(query.slowest_count)) {
    volumes.push_back(volume);
  }
  return volumes;
}

}  // namespace spindown
