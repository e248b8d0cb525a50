#include "workload/catalog.h"

#include <fmt/ranges.h>

#include <array>

#include "workload/busy_tenants.h"
#include "workload/late_workers.h"
#include "workload/office_week.h"
#include "workload/stress_workloads.h"

namespace spindown {
namespace {

struct CatalogEntry {
  std::string_view name;
  SyntheticModel (*make_model)(const SyntheticOptions&);
};

constexpr auto kCatalog = std::to_array<CatalogEntry>({
    {"office-week", MakeOfficeWeekModel},
    {"late-workers", MakeLateWorkersModel},
    {"shifting-schedule", MakeShiftingScheduleModel},
    {"moving-hot-set", MakeMovingHotSetModel},
    {"night-pollers", MakeNightPollersModel},
    {"noisy-tenant", MakeNoisyTenantModel},
    {"busy-tenants", MakeBusyTenantsModel},
});

}  // namespace

std::vector<std::string_view> ListWorkloadNames() {
  std::vector<std::string_view> names;
  names.reserve(kCatalog.size());
  for (const CatalogEntry& entry : kCatalog) names.push_back(entry.name);
  return names;
}

Result<std::unique_ptr<Workload>> MakeNamedWorkload(std::string_view name,
                                                    const SyntheticOptions& options) {
  for (const CatalogEntry& entry : kCatalog) {
    if (entry.name == name) return MakeSyntheticWorkload(entry.make_model(options), options);
  }
  return MakeError(ErrorCode::kNotFound, "unknown workload \"{}\"; expected one of {}", name,
                   fmt::join(ListWorkloadNames(), ", "));
}

}  // namespace spindown
