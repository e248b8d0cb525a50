#pragma once

#include <absl/container/btree_map.h>

#include <filesystem>
#include <map>
#include <span>
#include <string>

#include "rpc/sample_messages.h"
#include "rpc/volume_sample.h"

namespace spindown {

// Orders volumes by how much their clients have suffered: the milliseconds beyond the latency
// target, and one second for each failed request.
uint64_t GetSlownessRank(const VolumeSample& sample);

// Fails with kInvalidArgument unless the response to `query` is bounded.
Result<> ValidateQuery(const QuerySamplesRequest& query);

// One controller's copy of the latency history: an immutable file for each minute; see
// docs/design/formats/latency-history.md. Only unflushed minutes are in memory. A damaged file or
// sample counts as absent. Its calls block, and must not overlap.
class SampleStore {
 public:
  static constexpr int64_t kRetentionMinutes = int64_t{7} * 24 * 60;

  explicit SampleStore(std::filesystem::path directory) : directory_(std::move(directory)) {}

  // Creates the directory, or lists its files. Precedes every other call.
  Result<> Open();
  void AddSamples(int64_t minute, std::span<const EncodedSample> samples);
  // Moves the minutes before `end_minute` to files. After an error they are lost.
  Result<> FlushMinutes(int64_t end_minute);
  // Deletes the oldest files, until the others are within `max_size`, and a few expired ones.
  void DeleteOldFiles(int64_t current_minute, uint64_t max_size);
  // Requires a valid `query`.
  QuerySamplesResponse QuerySamples(const QuerySamplesRequest& query) const;

 private:
  using FileKey = std::pair<int64_t, uint32_t>;  // A minute has several files after late samples.

  std::filesystem::path GetPath(FileKey key) const;
  auto ListFiles(const QuerySamplesRequest& query) const {
    return std::ranges::subrange(file_sizes_.lower_bound({query.start_minute, 0}),
                                 file_sizes_.lower_bound({query.end_minute, 0}));
  }
  auto ListOpenMinutes(const QuerySamplesRequest& query) const {
    return std::ranges::subrange(open_minutes_.lower_bound(query.start_minute),
                                 open_minutes_.lower_bound(query.end_minute));
  }
  std::vector<VolumeId> FindSlowestVolumes(const QuerySamplesRequest& query) const;

  std::filesystem::path directory_;
  std::map<FileKey, uint64_t> file_sizes_;
  uint64_t total_size_ = 0;
  std::map<int64_t, absl::btree_map<VolumeId, std::string>> open_minutes_;
};

}  // namespace spindown
