#include "manager/state/volume_limiter.h"

#include <algorithm>
#include <utility>

namespace spindown::manager {
namespace {

constexpr Duration kBurstTime = 100ms;
constexpr Duration kMinDelay = 100us;
constexpr Duration kMaxDelay = 1s;  // The limits can change meanwhile.

}  // namespace

Task<> VolumeLimiter::Admit(uint64_t size) {
  volume_.RecordProbe("manager.request_limited");
  metrics_.CountLimitedRequest();
  const Semaphore::Permit turn = co_await turn_.Acquire();
  while (!TryCharge(size)) co_await volume_.model_clock().SleepFor(GetDelay());
}

bool VolumeLimiter::TryCharge(uint64_t size) {
  const VolumeLimits& limits = volume_.record().limits;
  const TimePoint now = volume_.model_clock().GetTime();
  const double seconds = ToSeconds(now - std::exchange(update_time_, now));
  const auto repay = [&](double& debt, double rate) {
    debt = rate == 0 ? 0 : std::max(debt - (rate * seconds), -rate * ToSeconds(kBurstTime));
  };
  repay(request_debt_, limits.requests_per_second);
  repay(byte_debt_, limits.bytes_per_second);
  if (request_debt_ > 0 || byte_debt_ > 0) return false;
  request_debt_ += 1;
  byte_debt_ += static_cast<double>(size);
  return true;
}

Duration VolumeLimiter::GetDelay() const {
  const VolumeLimits& limits = volume_.record().limits;
  const auto get_seconds = [](double debt, double rate) { return rate == 0 ? 0 : debt / rate; };
  const double seconds = std::max(get_seconds(request_debt_, limits.requests_per_second),
                                  get_seconds(byte_debt_, limits.bytes_per_second));
  return std::clamp(FromSeconds(seconds), kMinDelay, kMaxDelay);
}

}  // namespace spindown::manager
