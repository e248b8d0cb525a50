#include "base/request_profile.h"

#include <numeric>
#include <span>

namespace spindown {
namespace {

constexpr size_t kReadSourceCount = GetEnumNames(ReadSource{}).size();

double GetLowerBoundSeconds(size_t bucket_index) {
  constexpr unsigned kBits = PhaseHistogram::kPrecisionBits;
  const uint64_t shift = std::max<uint64_t>(bucket_index >> kBits, 1) - 1;
  const uint64_t units = (bucket_index - (shift << kBits)) << shift;
  return static_cast<double>(units) / (1000.0 * PhaseHistogram::kUnitsPerMillisecond);
}

// Calls `combine(target element, source element)` for the first `max_count` elements of `source`.
template <typename T, typename Combine>
void CombineElements(std::vector<T>& target, const std::vector<T>& source, size_t max_count,
                     Combine combine) {
  const size_t count = std::min(source.size(), max_count);
  if (target.size() < count) target.resize(count);
  for (size_t index = 0; index < count; ++index) combine(target[index], source[index]);
}

// Calls `combine(target counter, source counter)` for each counter of `source`.
template <typename Combine>
void CombineCounters(RequestProfile& target, const RequestProfile& source, Combine combine) {
  CombineElements(target.phases, source.phases, kRequestPhaseNames.size(),
                  [&](PhaseHistogram& histogram, const PhaseHistogram& other) {
                    CombineElements(histogram.bucket_counts, other.bucket_counts,
                                    PhaseHistogram::kMaxBucketCount, combine);
                    combine(histogram.sum_microseconds, other.sum_microseconds);
                  });
  CombineElements(target.read_sources, source.read_sources, kReadSourceCount,
                  [&](ReadSourceCounts& counts, const ReadSourceCounts& other) {
                    combine(counts.read_count, other.read_count);
                    combine(counts.slow_read_count, other.slow_read_count);
                  });
}

}  // namespace

uint64_t PhaseHistogram::CountSamples() const {
  return std::reduce(bucket_counts.begin(), bucket_counts.end());
}

uint64_t PhaseHistogram::CountSamplesBelow(Duration bound) const {
  const auto counts =
      std::span(bucket_counts).first(std::min(GetBucketIndex(bound.count()), bucket_counts.size()));
  return std::reduce(counts.begin(), counts.end());
}

Duration PhaseHistogram::GetMean() const {
  return FromSeconds(1e-6 * static_cast<double>(sum_microseconds) /
                     static_cast<double>(std::max<uint64_t>(CountSamples(), 1)));
}

Duration PhaseHistogram::GetPercentile(double percentile) const {
  double rank = static_cast<double>(CountSamples()) * percentile / 100;
  for (size_t index = 0; sum_microseconds > 0 && index < bucket_counts.size(); ++index) {
    const auto count = static_cast<double>(bucket_counts[index]);
    if (count > 0 && rank <= count) {
      const double lower_bound = GetLowerBoundSeconds(index);
      return FromSeconds(lower_bound +
                         ((GetLowerBoundSeconds(index + 1) - lower_bound) * rank / count));
    }
    rank -= count;
  }
  return 0s;
}

void RequestProfile::CountRead(ReadSource source, bool is_slow) {
  if (read_sources.size() < kReadSourceCount) read_sources.resize(kReadSourceCount);
  ReadSourceCounts& counts = read_sources[std::to_underlying(source)];
  ++counts.read_count;
  if (is_slow) ++counts.slow_read_count;
}

PhaseHistogram RequestProfile::GetPhase(size_t phase_index) const {
  return phase_index < phases.size() ? phases[phase_index] : PhaseHistogram();
}

ReadSourceCounts RequestProfile::GetReadSource(size_t source_index) const {
  return source_index < read_sources.size() ? read_sources[source_index] : ReadSourceCounts();
}

void RequestProfile::Add(const RequestProfile& other) {
  CombineCounters(*this, other, [](uint64_t& sum, uint64_t count) { sum += count; });
}

RequestProfile RequestProfile::GetSamplesSince(const RequestProfile& earlier) const {
  RequestProfile samples = *this;
  CombineCounters(samples, earlier, [](uint64_t& count, uint64_t seen) { count -= seen; });
  for (PhaseHistogram& histogram : samples.phases) {
    std::vector<uint64_t>& counts = histogram.bucket_counts;
    while (!counts.empty() && counts.back() == 0) counts.pop_back();
  }
  return samples;
}

RequestProfile ProfileCursor::TakeNewSamples() {
  RequestProfile samples = profile_.GetSamplesSince(previous_);
  previous_ = profile_;
  return samples;
}

}  // namespace spindown
