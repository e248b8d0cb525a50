#include "manager/snapshot/pending_units.h"

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

namespace spindown::manager {

uint64_t PendingUnits::MakeMask(uint64_t word_index, uint64_t begin_index, uint64_t end_index) {
  const auto mask_below = [first_index = word_index * kUnitsPerWord](uint64_t index) {
    const uint64_t count = index - std::min(index, first_index);
    return count >= kUnitsPerWord ? UINT64_MAX : (uint64_t{1} << count) - 1;
  };
  return mask_below(end_index) & ~mask_below(begin_index);
}

uint64_t PendingUnits::GetUnits(Version version, uint64_t word_index) const {
  const auto bitmap = bitmaps_.find(version);
  if (bitmap == bitmaps_.end()) return 0;
  const auto word = bitmap->second.find(word_index);
  return word == bitmap->second.end() ? 0 : word->second.units;
}

uint64_t PendingUnits::CountUnits(Version version, uint64_t begin_index, uint64_t end_index) const {
  uint64_t count = 0;
  const auto bitmap = bitmaps_.find(version);
  if (bitmap == bitmaps_.end()) return count;
  for (auto word = bitmap->second.lower_bound(begin_index / kUnitsPerWord);
       word != bitmap->second.end() && word->first * kUnitsPerWord < end_index; ++word) {
    count += std::popcount(word->second.units & MakeMask(word->first, begin_index, end_index));
  }
  return count;
}

void PendingUnits::AddUnits(Version version, uint64_t word_index, Word added) {
  if (added.units == 0) return;
  Word& word = bitmaps_[version][word_index];
  unit_count_ += std::popcount(added.units & ~word.units);
  data_unit_count_ += std::popcount(added.data_units & ~word.data_units);
  word = {word.units | added.units, word.data_units | added.data_units};
}

void PendingUnits::EraseUnit(UnitVersion unit) {
  const uint64_t word_index = unit.unit_index / kUnitsPerWord;
  const uint64_t bit = uint64_t{1} << (unit.unit_index % kUnitsPerWord);
  if ((GetUnits(unit.version, word_index) & bit) == 0) return;
  auto& bitmap = bitmaps_.at(unit.version);
  Word& word = bitmap.at(word_index);
  --unit_count_;
  data_unit_count_ -= std::popcount(word.data_units & bit);
  word = {word.units & ~bit, word.data_units & ~bit};
  if (word.units == 0) bitmap.erase(word_index);
  if (bitmap.empty()) bitmaps_.erase(unit.version);
}

PendingUnits::Bitmap PendingUnits::TakeBitmap(Version version) {
  const auto bitmap = bitmaps_.extract(version);
  if (!bitmap) return {};
  for (const auto& [word_index, word] : bitmap.mapped()) {
    unit_count_ -= std::popcount(word.units);
    data_unit_count_ -= std::popcount(word.data_units);
  }
  return std::move(bitmap.mapped());
}

void PendingUnits::VisitUnits(uint64_t begin_index, uint64_t end_index, Version min_version,
                              absl::FunctionRef<bool(UnitVersion)> visit) const {
  while (begin_index < end_index) {
    uint64_t word_index = UINT64_MAX;
    for (const auto& [version, bitmap] : bitmaps_) {
      const auto word = bitmap.lower_bound(begin_index / kUnitsPerWord);
      if (word != bitmap.end()) word_index = std::min(word_index, word->first);
    }
    if (word_index == UINT64_MAX) return;
    const uint64_t mask = MakeMask(word_index, begin_index, end_index);
    uint64_t found_units = 0;
    std::array<Version, kUnitsPerWord> lowest_versions;
    for (const auto& [version, bitmap] : bitmaps_) {
      if (version < min_version) continue;
      uint64_t units = GetUnits(version, word_index) & mask & ~found_units;
      found_units |= units;
      for (; units != 0; units &= units - 1) lowest_versions[std::countr_zero(units)] = version;
    }
    for (; found_units != 0; found_units &= found_units - 1) {
      const int bit_index = std::countr_zero(found_units);
      if (!visit({(word_index * kUnitsPerWord) + bit_index, lowest_versions[bit_index]})) return;
    }
    begin_index = (word_index + 1) * kUnitsPerWord;
  }
}

}  // namespace spindown::manager
