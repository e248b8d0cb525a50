#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/units.h"

namespace spindown {

// Learns when a volume is busy, in 15-minute slots of one week. A slot is forecast busy if the
// volume was busy at that time on most days, on both of the last two, or a week ago. A forecast
// that stays wrong is suspended, and is not repeated a week later, so days off need no calendar.
class WeeklySchedule {
 public:
  static constexpr int64_t kSlotsPerDay = 96;
  static constexpr int64_t kSlotCount = 7 * kSlotsPerDay;
  using Levels = std::array<uint8_t, kSlotCount>;

  // Records `home_read_count` reads since the last call. `is_busy`: the volume is read steadily.
  void Observe(WallTime now, bool is_busy, uint64_t home_read_count);
  // Marks the slot of `time` busy, once reads that started then have proved to be steady.
  void MarkBusy(WallTime time);

  // Returns the home reads per second expected now or within minutes, or nullopt if the volume is
  // expected to be idle.
  std::optional<double> GetForecast() const { return is_suspended_ ? std::nullopt : forecast_; }
  // True if this time of day has been observed before.
  bool is_time_known() const { return is_time_known_; }

  // True once the observed time is likely to include the daily peak.
  bool is_day_known() const { return observed_time_ >= 20h; }
  Duration observed_time() const { return observed_time_; }  // At most a week.
  // True if the volume was busy for nearly all of the observed time.
  bool is_continuous() const { return is_continuous_; }

  bool has_been_busy() const { return has_been_busy_; }

  const Levels& levels() const { return levels_.front(); }
  void RestoreLevels(const Levels& levels);

 private:
  uint8_t& GetLevel(int64_t slot);
  // The highest level at this time of day, or at most idle if its reads do not recur.
  uint8_t GetRecurringLevel(int64_t slot);
  void UpdateForecast(int64_t lead_slot);
  void FinishSlot();
  void SummarizeLevels();

  // One element. Few samples need it, and the state of the others stays compact without it.
  std::vector<Levels> levels_{Levels{}};
  Duration observed_time_{};
  bool is_continuous_ = false;
  bool has_been_busy_ = false;
  std::optional<int64_t> slot_;
  bool is_slot_busy_ = false;
  uint64_t slot_home_read_count_ = 0;
  WallTime last_correct_time_;
  bool is_suspended_ = false;
  bool is_time_known_ = false;
  // These follow from the levels of `slot_` and of the slot at the lead time.
  std::optional<int64_t> forecast_lead_slot_;  // Unset while they are outdated.
  bool is_daily_level_busy_ = false;
  std::optional<double> forecast_;
};

}  // namespace spindown
