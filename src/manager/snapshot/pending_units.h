#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <map>

#include "base/identifiers.h"

namespace spindown::manager {

// One unit of a volume at the version of a snapshot.
struct UnitVersion {
  uint64_t unit_index = 0;
  Version version;

  auto operator<=>(const UnitVersion&) const = default;
};

// A set of UnitVersions, as one sparse bitmap for each version. A trim adds many adjacent units.
class PendingUnits {
 public:
  static constexpr uint64_t kUnitsPerWord = 64;

  // Bit N stands for the unit `word_index * kUnitsPerWord + N`.
  struct Word {
    uint64_t units = 0;
    uint64_t data_units = 0;  // The subset that may hold data at the version. Only an estimate.
  };

  using Bitmap = absl::btree_map<uint64_t, Word>;  // By word index.

  // Returns the bits of a word for the units from `begin_index` and below `end_index`.
  static uint64_t MakeMask(uint64_t word_index, uint64_t begin_index, uint64_t end_index);

  uint64_t unit_count() const { return unit_count_; }
  uint64_t data_unit_count() const { return data_unit_count_; }

  uint64_t GetUnits(Version version, uint64_t word_index) const;
  uint64_t CountUnits(Version version, uint64_t begin_index, uint64_t end_index) const;
  void AddUnits(Version version, uint64_t word_index, Word added);
  void EraseUnit(UnitVersion unit);
  // Removes and returns all units of `version`.
  Bitmap TakeBitmap(Version version);
  // Calls `visit` with the lowest version from `min_version` of each unit from `begin_index` and
  // below `end_index`, in index order, until it returns false.
  void VisitUnits(uint64_t begin_index, uint64_t end_index, Version min_version,
                  absl::FunctionRef<bool(UnitVersion)> visit) const;

 private:
  std::map<Version, Bitmap> bitmaps_;  // No bitmap or word is empty.
  uint64_t unit_count_ = 0;
  uint64_t data_unit_count_ = 0;
};

}  // namespace spindown::manager
