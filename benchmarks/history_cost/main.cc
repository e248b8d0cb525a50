// Times the store of the latency history, with every volume busy in every minute. It writes ten
// minutes, and links them to fill the last day, so the page cache holds all of it.
// Usage: history_cost NEW_DIRECTORY VOLUME_COUNT

#include <fmt/format.h>

#include <chrono>
#include <cmath>
#include <span>

#include "base/check.h"
#include "base/random.h"
#include "base/text.h"
#include "controller/history/sample_store.h"

namespace spindown {
namespace {

constexpr int64_t kWrittenMinuteCount = 10;
constexpr int64_t kDayMinuteCount = 1440;
constexpr int kPeriodsPerMinute = 12;
constexpr int kRequestsPerPeriod = 23;  // 135,000 requests a second from 30,000 volumes.

EncodedSample DrawSample(Random& random, VolumeId volume) {
  VolumeSample sample;
  for (int index = 0; index < kRequestsPerPeriod; ++index) {
    const bool is_write = random.DrawBernoulli(0.3);
    OperationSample& operation = is_write ? sample.writes : sample.reads;
    const Duration latency = FromSeconds(0.0002 * std::pow(110, random.DrawFraction()));
    const uint64_t microseconds = latency / 1us;
    operation.latencies.Record(latency, 1);
    operation.size += 16 * kKiB;
    operation.max_microseconds = std::max(operation.max_microseconds, microseconds);
    ++sample.disk_read_count;
    sample.disk_microseconds += microseconds;
    if (latency > 20ms) sample.AddCause({DelayCause::kDisk, 1, microseconds - 20'000});
    if (microseconds <= sample.slowest.microseconds) continue;
    sample.slowest = {
        std::chrono::system_clock::now(), microseconds, is_write, DelayCause::kDisk, {1, 2}};
  }
  return {volume, EncodeSample(sample)};
}

double MeasureMilliseconds(auto action) {
  const auto start_time = std::chrono::steady_clock::now();
  action();
  return 1000 * ToSeconds(std::chrono::steady_clock::now() - start_time);
}

void RunBenchmark(const std::filesystem::path& directory, VolumeId volume_count) {
  const int64_t end = std::chrono::system_clock::now().time_since_epoch() / 1min;
  const int64_t start = end - kDayMinuteCount;
  const auto get_path = [&](int64_t minute) {
    return directory / fmt::format("{}-0.samples", minute);
  };
  Random random(1);
  SampleStore store(directory);
  SPINDOWN_CHECK(store.Open());
  double store_ms = 0;
  for (int64_t minute = start; minute < start + kWrittenMinuteCount; ++minute) {
    for (int period = 0; period < kPeriodsPerMinute; ++period) {
      std::vector<EncodedSample> samples;
      for (VolumeId id = 1; id <= volume_count; ++id) samples.push_back(DrawSample(random, id));
      store_ms += MeasureMilliseconds([&] { store.AddSamples(minute, samples); });
    }
    store_ms += MeasureMilliseconds([&] { SPINDOWN_CHECK(store.FlushMinutes(minute + 1)); });
  }
  for (int64_t index = kWrittenMinuteCount; index < kDayMinuteCount; ++index) {
    create_hard_link(get_path(start + (index % kWrittenMinuteCount)), get_path(start + index));
  }
  fmt::print("{} a day; {:.0f} ms to store a minute\n",
             FormatSize(kDayMinuteCount * file_size(get_path(start))),
             store_ms / kWrittenMinuteCount);

  SampleStore day(directory);
  SPINDOWN_CHECK(day.Open());
  for (const int64_t length : {int64_t{60}, kDayMinuteCount}) {
    fmt::print(
        "{} minutes: {:.1f} ms for one volume, {:.1f} ms for the 20 slowest\n", length,
        MeasureMilliseconds([&] { day.QuerySamples({end - length, end, 1, {volume_count}}); }),
        MeasureMilliseconds([&] { day.QuerySamples({end - length, end, length, {}, 20}); }));
  }
}

}  // namespace
}  // namespace spindown

int main(int argument_count, char** argument_values) {
  const std::span arguments(argument_values, argument_count);
  const auto volume_count = spindown::ParseUnsigned(arguments.size() == 3 ? arguments[2] : "");
  if (!volume_count) {
    fmt::print(stderr, "Usage: history_cost NEW_DIRECTORY VOLUME_COUNT\n");
    return 2;
  }
  spindown::RunBenchmark(arguments[1], *volume_count);
  return 0;
}
