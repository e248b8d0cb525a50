#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <span>
#include <type_traits>
#include <utility>
#include <vector>

#include "base/prefetch_elements.h"
#include "policy/tables.h"

namespace spindown {

// The total of a Value over the volumes, for each disk or each node. An incremental plan computes
// only the terms of the volumes that it visits, and adds up only the keys whose terms have changed.
// Terms are merged in the order of the volume IDs, so the totals equal those of a full plan bit for
// bit. Value needs operator== and Merge(const Value&), which must ignore a default Value.
template <typename Key, typename Value>
class VolumeTotals {
 public:
  // What one volume adds. Writing a new key invalidates references.
  class Terms {
   public:
    // Takes constant time while the keys do not descend.
    Value& operator[](Key key) {
      if (entries_.empty() || max_key_ < key) {
        max_key_ = key;
        return entries_.emplace_back(key, Value()).second;
      }
      const auto found =
          std::ranges::find(entries_.rbegin(), entries_.rend(), key, &std::pair<Key, Value>::first);
      return (found == entries_.rend() ? entries_.emplace_back(key, Value()) : *found).second;
    }

   private:
    friend VolumeTotals;
    std::vector<std::pair<Key, Value>> entries_;
    Key max_key_{};
  };

  // Calls add_terms(volume, terms) for each volume of a full plan, and otherwise for
  // model.updated_volumes and `affected_ids`. The terms of all other volumes must be unchanged.
  template <typename Model, typename Visitor>
  void Update(const Model& model, std::span<const VolumeId> affected_ids, Visitor add_terms) {
    Terms terms;
    const auto compute_terms = [&](const auto& volume) -> const Terms& {
      terms.entries_.clear();
      add_terms(volume, terms);
      return terms;
    };
    if (model.is_full_plan || !model.uses_summaries) {
      Clear();
      for (const auto& [id, volume] : model.volumes) {
        AppendTerms(id, compute_terms(volume), /*should_store=*/!model.needs_full_plan);
      }
      if (keys_.size() > model.volumes.size()) {
        keys_.EraseIf([&](const auto& entry) { return !model.volumes.contains(entry.first); });
      }
      return;
    }
    for (const auto* volume : model.updated_volumes) {
      ReplaceTerms(volume->id, compute_terms(*volume));
    }
    for (const VolumeId id : affected_ids) ReplaceTerms(id, compute_terms(model.volumes.at(id)));
    for (const Key key : std::exchange(changed_keys_, {})) {
      Slot& slot = slots_[key];
      slot.has_changed = false;
      slot.total = {};
      for (const auto& [id, value] : slot.terms) slot.total.Merge(value);
    }
  }

  const Value& operator[](Key key) const { return slots_[key].total; }

 private:
  static constexpr size_t kMaxPrefetchedTermCount = 32;

  using Term = std::pair<VolumeId, Value>;
  struct Slot {
    Value total;
    bool has_changed = false;
    bool is_used = false;     // It is in `used_keys_`.
    std::vector<Term> terms;  // Sorted.
  };

  // Keeps the memory, because the next terms are nearly the same.
  void Clear() {
    for (const Key key : used_keys_) {
      Slot& slot = slots_[key];
      slot.total = {};
      slot.terms.clear();
    }
  }

  Slot& GetSlot(Key key) {
    Slot& slot = slots_[key];
    if (!std::exchange(slot.is_used, true)) used_keys_.push_back(key);
    return slot;
  }

  void AppendTerms(VolumeId id, const Terms& terms, bool should_store) {
    for (const auto& [key, value] : terms.entries_) {
      Slot& slot = GetSlot(key);
      slot.total.Merge(value);
      if (should_store) slot.terms.emplace_back(id, value);
    }
    if (should_store) StoreKeys(terms, keys_[id]);
  }

  void ReplaceTerms(VolumeId id, const Terms& terms) {
    auto& keys = keys_[id];
    // The searches below then wait for memory once, instead of once for each key.
    for (const auto& [key, value] : terms.entries_) {
      const std::vector<Term>& stored = GetSlot(key).terms;
      if (stored.size() <= kMaxPrefetchedTermCount) PrefetchElements(stored);
    }
    for (const Key key : keys) {
      if (std::ranges::count(terms.entries_, key, &std::pair<Key, Value>::first) > 0) continue;
      slots_[key].terms.erase(FindTerm(key, id));
      MarkChanged(key);
    }
    for (const auto& [key, value] : terms.entries_) {
      const auto term = FindTerm(key, id);
      if (term == slots_[key].terms.end() || term->first != id) {
        slots_[key].terms.emplace(term, id, value);
      } else if (std::exchange(term->second, value) == value) {
        continue;
      }
      MarkChanged(key);
    }
    StoreKeys(terms, keys);
  }

  static void StoreKeys(const Terms& terms, absl::InlinedVector<Key, 4>& keys) {
    keys.erase(keys.begin(), keys.end());  // Unlike clear(), it keeps the capacity.
    for (const auto& [key, value] : terms.entries_) keys.push_back(key);
  }

  auto FindTerm(Key key, VolumeId id) {
    return std::ranges::lower_bound(slots_[key].terms, id, {}, &Term::first);
  }

  void MarkChanged(Key key) {
    if (!std::exchange(slots_[key].has_changed, true)) changed_keys_.push_back(key);
  }

  std::conditional_t<std::is_same_v<Key, DiskId>, DiskTable<Slot>, NodeTable<Slot>> slots_;
  VolumeMap<absl::InlinedVector<Key, 4>> keys_;  // Of the terms of each volume.
  std::vector<Key> changed_keys_;
  std::vector<Key> used_keys_;
};

// Finds the volumes whose terms depend on a property of a disk that has changed.
template <typename Input>
class DiskInputTracker {
 public:
  // Returns the sorted IDs of the volumes with a footprint on a disk for which get_input(node,
  // disk) differs from the previous call, or nothing in a full plan.
  template <typename Model, typename InputReader>
  std::vector<VolumeId> FindAffectedVolumes(const Model& model, InputReader get_input) {
    std::vector<VolumeId> ids;
    for (const auto& node : model.nodes) {
      for (const auto& disk : node.disks) {
        const Input input = get_input(node, disk);
        if (std::exchange(inputs_[disk.id], input) == input || model.is_full_plan) continue;
        ids.insert(ids.end(), disk.volumes.begin(), disk.volumes.end());
      }
    }
    SortAndDeduplicate(ids);
    return ids;
  }

 private:
  DiskTable<Input> inputs_;
};

}  // namespace spindown
