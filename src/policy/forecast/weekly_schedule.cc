#include "policy/forecast/weekly_schedule.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "policy/parameters.h"

namespace spindown {
namespace {

constexpr Duration kSlotDuration = Duration(24h) / WeeklySchedule::kSlotsPerDay;

// Levels are part of the metadata format.
constexpr uint8_t kUnobserved = 0;
constexpr uint8_t kIdle = 1;
constexpr uint8_t kSuspended = 2;
constexpr uint8_t kBusy = 3;  // Higher levels encode the read rate logarithmically.
constexpr double kLevelsPerDoubling = 8;

int64_t GetSlot(WallTime time) { return time.time_since_epoch() / kSlotDuration; }

uint8_t EncodeRate(double reads_per_second) {
  return static_cast<uint8_t>(
      std::min(255.0, kBusy + std::round(kLevelsPerDoubling * std::log2(1 + reads_per_second))));
}

}  // namespace

void WeeklySchedule::Observe(WallTime now, bool is_busy, uint64_t home_read_count) {
  if (!slot_) last_correct_time_ = now;
  if (slot_ && *slot_ != GetSlot(now)) FinishSlot();
  slot_ = GetSlot(now);
  is_slot_busy_ = is_slot_busy_ || is_busy;
  slot_home_read_count_ += home_read_count;

  const int64_t lead_slot = GetSlot(now + kParameters.schedule.lead_time);
  if (forecast_lead_slot_ != lead_slot) UpdateForecast(lead_slot);
  if (is_busy || !is_daily_level_busy_) last_correct_time_ = now;
  const bool was_suspended = std::exchange(
      is_suspended_, now - last_correct_time_ > kParameters.schedule.suspension_delay);
  if (!is_suspended_ || was_suspended) return;
  for (int64_t slot = GetSlot(now - kParameters.schedule.suspension_delay); slot < *slot_; ++slot) {
    if (GetLevel(slot) == kIdle) GetLevel(slot) = kSuspended;
  }
  forecast_lead_slot_.reset();
}

void WeeklySchedule::UpdateForecast(int64_t lead_slot) {
  uint8_t daily_level = kUnobserved;
  uint8_t forecast_level = kUnobserved;
  for (const int64_t slot : {*slot_, lead_slot}) {
    const uint8_t level = GetRecurringLevel(slot);
    daily_level = std::max(daily_level, level);
    if (GetLevel(slot) != kSuspended) forecast_level = std::max(forecast_level, level);
  }
  forecast_lead_slot_ = lead_slot;
  is_time_known_ = daily_level != kUnobserved;
  is_daily_level_busy_ = daily_level >= kBusy;
  forecast_.reset();
  if (forecast_level >= kBusy) {
    forecast_ = std::exp2((forecast_level - kBusy) / kLevelsPerDoubling) - 1;
  }
}

void WeeklySchedule::MarkBusy(WallTime time) {
  if (GetSlot(time) == slot_) return;
  uint8_t& level = GetLevel(GetSlot(time));
  level = std::max(level, kBusy);
  forecast_lead_slot_.reset();
}

void WeeklySchedule::RestoreLevels(const Levels& levels) {
  levels_.front() = levels;
  SummarizeLevels();
}

uint8_t& WeeklySchedule::GetLevel(int64_t slot) {
  return levels_.front()[((slot % kSlotCount) + kSlotCount) % kSlotCount];
}

uint8_t WeeklySchedule::GetRecurringLevel(int64_t slot) {
  const auto was_busy = [&](int64_t days_ago) {
    return GetLevel(slot - (days_ago * kSlotsPerDay)) >= kBusy;
  };
  uint8_t maximum = kUnobserved;
  int busy_count = 0;
  int idle_count = 0;
  for (int64_t offset = 0; offset < kSlotCount; offset += kSlotsPerDay) {
    const uint8_t level = GetLevel(slot + offset);
    maximum = std::max(maximum, level);
    if (level != kUnobserved) ++(level >= kBusy ? busy_count : idle_count);
  }
  const bool recurs = busy_count > idle_count || (was_busy(1) && was_busy(2)) || was_busy(7);
  return recurs ? maximum : std::min(maximum, kIdle);
}

void WeeklySchedule::FinishSlot() {
  uint8_t& level = GetLevel(*slot_);
  level = is_suspended_ ? kSuspended : kIdle;
  if (is_slot_busy_) {
    level = EncodeRate(static_cast<double>(slot_home_read_count_) / ToSeconds(kSlotDuration));
  }
  is_slot_busy_ = false;
  slot_home_read_count_ = 0;
  SummarizeLevels();
}

void WeeklySchedule::SummarizeLevels() {
  forecast_lead_slot_.reset();
  const int64_t observed_count = kSlotCount - std::ranges::count(levels(), kUnobserved);
  const int64_t busy_count =
      std::ranges::count_if(levels(), [](uint8_t level) { return level >= kBusy; });
  has_been_busy_ = busy_count > 0;
  observed_time_ = observed_count * kSlotDuration;
  is_continuous_ = 100 * busy_count > kParameters.schedule.continuous_percent * observed_count;
}

}  // namespace spindown
