#include "simulator/hardware/bmc/bmc_agent.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>

#include <algorithm>
#include <csignal>
#include <cstdlib>

#include "runtime/posix/file_descriptor.h"
#include "runtime/posix/signal_set.h"
#include "simulator/hardware/bmc/agent_report.h"

namespace spindown {
namespace {

constexpr Duration kReportInterval = 1s;

class FileBmcAgent final : public BmcAgent {
 public:
  FileBmcAgent(EventLoop& loop, SimulatedDisks& disks)
      : clock_(loop.clock()), disks_(disks), power_signal_(loop, {SIGPWR}) {
    tasks_.Spawn(HandlePowerCut());
    if (const char* path = std::getenv(AgentReport::kPathVariable)) {
      report_file_ = FileDescriptor(open(path, O_WRONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
      tasks_.Spawn(PublishMeters());
    }
  }

  void ReportShutdown() override {
    has_shut_down_ = true;
    WriteReport(disks_.ReadMeters());
  }

 private:
  Task<> HandlePowerCut() {
    co_await power_signal_.WaitForSignal();
    co_await disks_.CutPower();
    std::ignore = std::raise(SIGKILL);
  }

  // The simulator extrapolates a report, which is exact unless a disk is spinning.
  Task<> PublishMeters() {
    while (true) {
      const std::vector<DiskMeterReading> readings = disks_.ReadMeters();
      WriteReport(readings);
      const bool is_spinning = std::ranges::any_of(readings, IsSpinning, &DiskMeterReading::state);
      co_await clock_.WaitUntil(
          disks_.GetStateChangeQueue(),
          is_spinning ? clock_.GetTime() + kReportInterval : TimePoint::max());
    }
  }

  // After a failure, the simulator keeps extrapolating the previous report.
  void WriteReport(const std::vector<DiskMeterReading>& readings) const {
    if (!report_file_.is_valid()) return;
    const std::string bytes =
        WrapRecord(AgentReport{clock_.GetWallTime(), readings, has_shut_down_}).ToString();
    std::ignore = pwrite(report_file_.value(), bytes.data(), bytes.size(), 0);
  }

  Clock& clock_;
  SimulatedDisks& disks_;
  SignalSet power_signal_;
  FileDescriptor report_file_;
  bool has_shut_down_ = false;
  TaskScope tasks_;
};

}  // namespace

OffSlots BmcAgent::ReadOffSlots() {
  OffSlots slots;
  const auto list = absl::NullSafeStringView(std::getenv(AgentReport::kOffSlotsVariable));
  for (const absl::string_view text : absl::StrSplit(list, ',')) {
    if (uint32_t index = 0; absl::SimpleAtoi(text, &index)) slots.insert(index);
  }
  return slots;
}

std::unique_ptr<BmcAgent> BmcAgent::Start(EventLoop& loop, SimulatedDisks& disks) {
  return std::make_unique<FileBmcAgent>(loop, disks);
}

}  // namespace spindown
