#include "logger/append_selection.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <utility>

namespace spindown {
namespace {

constexpr uint64_t kPriorityWeight = 8;

}  // namespace

std::vector<bool> SelectFairAppends(std::span<const QueuedAppend> appends, uint64_t max_size) {
  std::vector<bool> is_selected(appends.size());
  if (appends.empty()) return is_selected;
  absl::flat_hash_map<VolumeId, uint64_t> volume_sizes = {{appends[0].volume, appends[0].size}};
  // The weighted size of its volume's appends up to each one, and its index.
  std::vector<std::pair<uint64_t, size_t>> order;
  for (size_t index = 1; index < appends.size(); ++index) {
    const QueuedAppend& append = appends[index];
    const uint64_t size = volume_sizes[append.volume] += append.size;
    if (size <= max_size) {
      order.emplace_back(size / (append.has_priority ? kPriorityWeight : 1), index);
    }
  }
  std::ranges::sort(order);
  is_selected[0] = true;
  uint64_t selected_size = appends[0].size;
  for (const auto& [weighted_size, index] : order) {
    selected_size += appends[index].size;
    if (selected_size > max_size) break;
    is_selected[index] = true;
  }
  return is_selected;
}

std::vector<bool> SelectQuietVolumes(std::span<const QueuedAppend> appends,
                                     uint64_t max_volume_size) {
  absl::flat_hash_map<VolumeId, uint64_t> volume_sizes;
  for (const QueuedAppend& append : appends) volume_sizes[append.volume] += append.size;
  std::vector<bool> is_selected(appends.size());
  for (size_t index = 0; index < appends.size(); ++index) {
    is_selected[index] = volume_sizes[appends[index].volume] <= max_volume_size;
  }
  return is_selected;
}

}  // namespace spindown
