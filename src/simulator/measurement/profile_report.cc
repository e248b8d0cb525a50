#include "simulator/measurement/profile_report.h"

#include <nlohmann/json.hpp>

namespace spindown {

nlohmann::ordered_json ConvertToJson(const RequestProfile& profile) {
  nlohmann::ordered_json report;
  for (size_t index = 0; const auto& [operation, phase] : kRequestPhaseNames) {
    const PhaseHistogram histogram = profile.GetPhase(index++);
    report["latency_by_phase"][operation][phase] = {
        {"count", histogram.CountSamples()},
        {"mean_ms", 1000 * ToSeconds(histogram.GetMean())},
        {"p50_ms", 1000 * ToSeconds(histogram.GetPercentile(50))},
        {"p99_ms", 1000 * ToSeconds(histogram.GetPercentile(99))}};
  }
  for (size_t index = 0; const std::string_view source : GetEnumNames(ReadSource{})) {
    const ReadSourceCounts counts = profile.GetReadSource(index++);
    report["reads_by_source"][source] = {{"read_count", counts.read_count},
                                         {"slow_read_count", counts.slow_read_count}};
  }
  return report;
}

}  // namespace spindown
