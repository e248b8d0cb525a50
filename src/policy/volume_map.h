#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "base/identifiers.h"

namespace spindown {

inline void SortAndDeduplicate(std::vector<VolumeId>& ids) {
  std::ranges::sort(ids);
  ids.erase(std::ranges::unique(ids).begin(), ids.end());
}

// A subset of std::map<VolumeId, Value> in contiguous memory. Planning passes visit volumes in
// ascending order, and such lookups and insertions take constant time. An insertion or an erasure
// invalidates references, and moves the later entries. Only iteration is safe from a second thread.
template <typename Value>
class VolumeMap {
 public:
  using value_type = std::pair<VolumeId, Value>;  // NOLINT(readability-identifier-naming)
  // NOLINTNEXTLINE(readability-identifier-naming)
  using const_iterator = std::vector<value_type>::const_iterator;

  // NOLINTBEGIN(readability-identifier-naming)
  auto begin() { return entries_.begin(); }
  auto end() { return entries_.end(); }
  auto begin() const { return entries_.begin(); }
  auto end() const { return entries_.end(); }
  size_t size() const { return ids_.size(); }
  bool empty() const { return ids_.empty(); }
  void clear() {
    ids_.clear();
    entries_.clear();
  }
  void reserve(size_t count) {
    ids_.reserve(count);
    entries_.reserve(count);
  }

  auto find(VolumeId id) { return begin() + FindIndex(id); }
  auto find(VolumeId id) const { return begin() + FindIndex(id); }
  bool contains(VolumeId id) const { return FindIndex(id) != size(); }
  Value& at(VolumeId id) { return entries_.at(FindIndex(id)).second; }
  const Value& at(VolumeId id) const { return entries_.at(FindIndex(id)).second; }
  Value& operator[](VolumeId id) {
    const size_t index = FindLowerBound(id);
    if (index == size() || ids_[index] != id) {
      ids_.insert(ids_.begin() + index, id);
      entries_.emplace(begin() + index)->first = id;
    }
    return entries_[index].second;
  }
  void erase(VolumeId id) {
    const size_t index = FindIndex(id);
    if (index == size()) return;
    ids_.erase(ids_.begin() + index);
    entries_.erase(begin() + index);
  }
  // NOLINTEND(readability-identifier-naming)

  // Calls should_erase(entry) in ascending order.
  template <typename Predicate>
  void EraseIf(Predicate should_erase) {
    if (std::erase_if(entries_, should_erase) == 0) return;
    ids_.clear();
    for (const value_type& entry : entries_) ids_.push_back(entry.first);
  }

 private:
  size_t FindIndex(VolumeId id) const {
    const size_t index = FindLowerBound(id);
    return index < size() && ids_[index] == id ? index : size();
  }

  size_t FindLowerBound(VolumeId id) const {
    constexpr size_t kMaxStepCount = 8;
    if (cursor_ < size() && ids_[cursor_] <= id) {
      const size_t end_index = std::min(size(), cursor_ + kMaxStepCount);
      for (size_t index = cursor_; index < end_index; ++index) {
        if (ids_[index] >= id) return cursor_ = index;
      }
      if (end_index == size()) return cursor_ = end_index;
    }
    return cursor_ = std::ranges::lower_bound(ids_, id) - ids_.begin();
  }

  std::vector<VolumeId> ids_;  // Of `entries_`, for a search that touches little memory.
  std::vector<value_type> entries_;
  mutable size_t cursor_ = 0;  // The result of the last search.
};

}  // namespace spindown
