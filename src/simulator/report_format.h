#pragma once

// Presents the results of one scenario under one or more policies. The first result is the main
// one.

#include <span>
#include <string>
#include <string_view>

#include "simulator/simulation.h"

namespace spindown {

// If one of `results` is of `always-on`, adds `disk_saving` and `cluster_saving` to each report,
// and calls ApplyBaselineToGates.
void AddSavings(std::span<SimulationResult> results);

// The first report, with the others under `comparisons`.
std::string FormatJsonReport(std::span<const SimulationResult> results);
std::string FormatTextReport(std::string_view title, std::span<const SimulationResult> results);
// One page that loads nothing else.
std::string FormatHtmlReport(std::string_view title, std::span<const SimulationResult> results);

}  // namespace spindown
