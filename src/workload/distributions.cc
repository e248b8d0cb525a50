#include "workload/distributions.h"

#include <boost/random/normal_distribution.hpp>

#include <algorithm>
#include <array>
#include <cmath>
#include <numbers>
#include <numeric>

#include "base/units.h"

namespace spindown {
namespace {

constexpr double kZipfExponent = 0.99;

double IntegrateZipfDensity(double rank) {
  return std::pow(rank, 1 - kZipfExponent) / (1 - kZipfExponent);
}

// The inverse of IntegrateZipfDensity is a 100th power, which is cheaper as products.
double InvertZipfIntegral(double integral) {
  const double base = integral * (1 - kZipfExponent);
  const double power_4 = (base * base) * (base * base);
  const double power_16 = (power_4 * power_4) * (power_4 * power_4);
  const double power_32 = power_16 * power_16;
  return (power_32 * power_32) * (power_32 * power_4);
}

// Integrals from this value up to that of `rank` + 0.5 select `rank`.
double GetAcceptanceThreshold(double rank) {
  return IntegrateZipfDensity(rank + 0.5) - std::pow(rank, -kZipfExponent);
}

constexpr size_t kSizeCount = 12;
constexpr size_t kSizeQuantileCount = 16384;
constexpr double kSizeSigma = 1.25;

using SizeProbabilities = std::array<double, kSizeCount>;

SizeProbabilities ComputeSizeProbabilities(double median_exponent) {
  SizeProbabilities weights{};
  for (size_t exponent = 0; exponent < kSizeCount; ++exponent) {
    const double deviation = (exponent - median_exponent) * std::numbers::ln2 / kSizeSigma;
    weights[exponent] = std::exp(-deviation * deviation / 2);
  }
  const double total_weight = std::accumulate(weights.begin(), weights.end(), 0.0);
  for (double& weight : weights) weight /= total_weight;
  return weights;
}

double ComputeMeanSize(const SizeProbabilities& probabilities) {
  double mean_size = 0;
  for (size_t exponent = 0; exponent < kSizeCount; ++exponent) {
    mean_size += probabilities[exponent] * (kSectorSize << exponent);
  }
  return mean_size;
}

}  // namespace

double DrawLogNormal(Random& random, double sigma) {
  return std::exp(boost::random::normal_distribution(-sigma * sigma / 2, sigma)(random));
}

ZipfDistribution::ZipfDistribution(uint64_t rank_count)
    : rank_count_(rank_count),
      lower_integral_(GetAcceptanceThreshold(1)),
      upper_integral_(IntegrateZipfDensity(rank_count + 0.5)),
      acceptance_margin_(2 - InvertZipfIntegral(GetAcceptanceThreshold(2))) {}

uint64_t ZipfDistribution::DrawRank(Random& random) const {
  while (true) {
    const double integral =
        lower_integral_ + ((upper_integral_ - lower_integral_) * random.DrawFraction());
    const double real_rank = InvertZipfIntegral(integral);
    const uint64_t rank = std::clamp<uint64_t>(std::llrint(real_rank), 1, rank_count_);
    if (rank - real_rank <= acceptance_margin_ || integral >= GetAcceptanceThreshold(rank)) {
      return rank - 1;
    }
  }
}

RequestSizeDistribution::RequestSizeDistribution(uint64_t mean_size) {
  double lower = 0;
  double upper = kSizeCount;
  while (upper - lower > 1e-9) {
    const double middle = std::midpoint(lower, upper);
    (ComputeMeanSize(ComputeSizeProbabilities(middle)) < mean_size ? lower : upper) = middle;
  }
  double cumulative_probability = 0;
  for (const double probability : ComputeSizeProbabilities(lower)) {
    cumulative_probability += probability;
    quantile_ends_.push_back(std::llround(cumulative_probability * kSizeQuantileCount));
  }
}

uint64_t RequestSizeDistribution::DrawSize(Random& random) const {
  const uint64_t quantile = random.DrawBelow(kSizeQuantileCount);
  const size_t exponent =
      std::ranges::count_if(quantile_ends_, [&](uint16_t end) { return end <= quantile; });
  return kSectorSize << exponent;
}

}  // namespace spindown
