#pragma once

// The output of `status`, and the parts of it that other commands print too.

#include "deployment/api_client.h"

namespace spindown {

// PrintStatus reduces a longer table to its unhealthy rows.
inline constexpr size_t kMaxStatusRowCount = 40;

void PrintStatus(const ApiJson& status);

// Each takes an object with the field "nodes", "volumes" or "events".
void PrintNodeTable(const ApiJson& response);
void PrintVolumeTable(const ApiJson& response);
void PrintEventTable(const ApiJson& response);

void PrintPowerSummary(const ApiJson& power);

}  // namespace spindown
