#pragma once

// One value for each node, disk or volume. A key that was never written reads as the default value.

#include <boost/container/vector.hpp>

#include "base/identifiers.h"
#include "policy/volume_map.h"

namespace spindown {

template <typename Value>
inline const Value kDefaultValue{};

// For small, dense keys. Writing a new key invalidates references.
template <typename Value>
class IndexedTable {
 public:
  const Value& operator[](size_t index) const {
    return index < values_.size() ? values_[index] : kDefaultValue<Value>;
  }
  Value& operator[](size_t index) {
    if (index >= values_.size()) Grow(index + 1);
    return values_[index];
  }
  auto begin() const { return values_.begin(); }
  auto end() const { return values_.end(); }

 private:
  // A plan fills several tables of disks, one key after another.
  [[gnu::noinline]] void Grow(size_t size) {
    constexpr size_t kTypicalDiskCount = 12;
    values_.reserve(kTypicalDiskCount);
    values_.resize(size);
  }

  boost::container::vector<Value> values_;  // Unlike std::vector, it can return a bool&.
};

template <typename Value>
using NodeTable = IndexedTable<Value>;

// Writing a new key invalidates references to the values of the same node.
template <typename Value>
class DiskTable {
 public:
  const Value& operator[](DiskId id) const { return nodes_[id.node][id.index]; }
  Value& operator[](DiskId id) { return nodes_[id.node][id.index]; }
  // May omit default values.
  const IndexedTable<Value>& GetNodeValues(NodeId id) const { return nodes_[id]; }

 private:
  NodeTable<IndexedTable<Value>> nodes_;
};

// Writing a new key invalidates references.
template <typename Value>
class VolumeTable {
 public:
  const Value& operator[](VolumeId id) const {
    const auto entry = values_.find(id);
    return entry == values_.end() ? kDefaultValue<Value> : entry->second;
  }
  Value& operator[](VolumeId id) { return values_[id]; }
  bool contains(VolumeId id) const { return values_.contains(id); }
  void Reserve(size_t count) { values_.reserve(count); }
  auto begin() const { return values_.begin(); }
  auto end() const { return values_.end(); }

 private:
  VolumeMap<Value> values_;
};

}  // namespace spindown
