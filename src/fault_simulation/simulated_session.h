#pragma once

#include "deployment/api_session.h"
#include "fault_simulation/simulation_context.h"

namespace spindown::fault_simulation {

// Delivers requests to the ApiHandler of the simulated leader. It loses some responses, and repeats
// an idempotent request whose outcome is unknown.
class SimulatedSession final : public ApiSession {
 public:
  explicit SimulatedSession(SimulationContext& context) : context_(context) {}

  Task<Result<ApiJson>> Call(ApiRequest request) override;
  Task<> SleepFor(Duration duration) override { co_await context_.clock.SleepFor(duration); }
  TimePoint GetTime() const override { return context_.clock.GetTime(); }
  void ReportProgress(const std::string& line) override { spdlog::info("{}", line); }

 private:
  SimulationContext& context_;
};

// Runs a command that consists of one request.
Task<Result<ApiJson>> CallApi(SimulationContext& context, ApiRequest request);

// The origin of a power command that `source` starts now.
PowerOrigin MakePowerOrigin(const SimulationContext& context, std::string source = "operator");

}  // namespace spindown::fault_simulation
