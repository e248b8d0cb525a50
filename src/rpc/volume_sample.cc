#include "rpc/volume_sample.h"

#include <algorithm>

#include "base/protobuf.h"
#include "base/result_macros.h"

namespace spindown {
namespace {

void AddOperation(OperationSample& sum, const OperationSample& other) {
  std::vector<uint64_t>& counts = sum.latencies.bucket_counts;
  counts.resize(std::max(counts.size(), other.latencies.bucket_counts.size()));
  for (size_t index = 0; const uint64_t count : other.latencies.bucket_counts) {
    counts[index++] += count;
  }
  sum.latencies.sum_microseconds += other.latencies.sum_microseconds;
  sum.size += other.size;
  sum.error_count += other.error_count;
  sum.max_microseconds = std::max(sum.max_microseconds, other.max_microseconds);
}

// Replaces each sequence of zeros by one zero and its length.
void PackZeros(std::vector<uint64_t>& counts) {
  std::vector<uint64_t> packed;
  for (size_t index = 0; index < counts.size(); ++index) {
    if (counts[index] != 0) {
      packed.push_back(counts[index]);
    } else if (index > 0 && counts[index - 1] == 0) {
      ++packed.back();
    } else {
      packed.insert(packed.end(), {0, 1});
    }
  }
  counts = std::move(packed);
}

Result<> UnpackZeros(std::vector<uint64_t>& packed) {
  constexpr size_t kMaxCount = PhaseHistogram::kMaxBucketCount;
  std::vector<uint64_t> counts;
  counts.reserve(kMaxCount);
  for (size_t index = 0; index < packed.size(); ++index) {
    const uint64_t count = packed[index];
    const uint64_t length = count == 0 && ++index < packed.size() ? packed[index] : 1;
    if (length > kMaxCount - counts.size()) {
      return MakeError(ErrorCode::kCorrupt, "a histogram has more than {} buckets", kMaxCount);
    }
    counts.insert(counts.end(), length, count);
  }
  packed = std::move(counts);
  return {};
}

}  // namespace

Duration OperationSample::GetPercentile(double percentile) const {
  const Duration max_latency = std::chrono::microseconds(max_microseconds);
  // The interpolation would underestimate a percentile whose rank is that of the slowest request.
  const double slower_count =
      static_cast<double>(latencies.CountSamples()) * (100 - percentile) / 100;
  return slower_count < 1 ? max_latency
                          : std::min(latencies.GetPercentile(percentile), max_latency);
}

void VolumeSample::Add(const VolumeSample& other) {
  AddOperation(reads, other.reads);
  AddOperation(writes, other.writes);
  disk_read_count += other.disk_read_count;
  disk_microseconds += other.disk_microseconds;
  for (const CauseSample& cause : other.causes) AddCause(cause);
  if (other.slowest.microseconds > slowest.microseconds) slowest = other.slowest;
}

void VolumeSample::AddCause(const CauseSample& added) {
  auto sum = std::ranges::find(causes, added.cause, &CauseSample::cause);
  if (sum == causes.end()) sum = causes.insert(sum, {added.cause});
  sum->request_count += added.request_count;
  sum->delay_microseconds += added.delay_microseconds;
}

uint64_t VolumeSample::CountRequests() const {
  return reads.latencies.CountSamples() + reads.error_count + writes.latencies.CountSamples() +
         writes.error_count;
}

uint64_t VolumeSample::SumDelayMicroseconds() const {
  uint64_t sum = 0;
  for (const CauseSample& cause : causes) sum += cause.delay_microseconds;
  return sum;
}

std::string EncodeSample(VolumeSample sample) {
  PackZeros(sample.reads.latencies.bucket_counts);
  PackZeros(sample.writes.latencies.bucket_counts);
  return EncodeProtobuf(sample);
}

Result<VolumeSample> DecodeSample(std::string_view bytes) {
  SPINDOWN_ASSIGN_OR_RETURN(VolumeSample sample, DecodeProtobuf<VolumeSample>(bytes));
  SPINDOWN_RETURN_IF_ERROR(UnpackZeros(sample.reads.latencies.bucket_counts));
  SPINDOWN_RETURN_IF_ERROR(UnpackZeros(sample.writes.latencies.bucket_counts));
  return sample;
}

}  // namespace spindown
