#include <algorithm>
#include <cmath>
#include <ranges>

#include "base/result_macros.h"
#include "base/text.h"
#include "workload/trace_parser.h"

namespace spindown {
namespace {

// The words of an event in the default format, such as
// "8,0 1 2 0.500000000 700 Q WS 4096 + 16 [writer]".
enum Field : uint8_t { kDevice, kTime = 3, kAction = 5, kFlags, kSector, kPlus, kSectorCount };

// Queued, issued and completed. Each request appears once in each stage that was captured.
constexpr std::string_view kStages = "QDC";

using Words = std::vector<std::string_view>;

bool IsEvent(const Words& words) {
  if (words.size() <= kFlags) return false;
  const std::string_view device = words[kDevice];
  const size_t comma_index = device.find(',');
  return comma_index != std::string_view::npos && ParseUnsigned(device.substr(0, comma_index)) &&
         ParseUnsigned(device.substr(comma_index + 1));
}

// Returns npos for an event of another kind.
size_t GetStage(const Words& event) {
  return event[kAction].size() == 1 ? kStages.find(event[kAction]) : std::string_view::npos;
}

std::vector<Words> ListEvents(std::string_view head) {
  std::vector<Words> events;
  for (const auto line : std::views::split(head, head.contains('\n') ? '\n' : '\r')) {
    Words words = SplitWords({line.begin(), line.end()});
    if (IsEvent(words)) events.push_back(std::move(words));
  }
  return events;
}

class BlkparseTraceParser final : public TraceParser {
 public:
  BlkparseTraceParser(LineReader lines, size_t stage) : lines_(std::move(lines)), stage_(stage) {}

  Result<bool> ReadRow(TraceRow& row) override {
    while (true) {
      std::string_view line;
      SPINDOWN_ASSIGN_OR_RETURN(const bool has_line, lines_.ReadLine(line));
      if (!has_line) return false;
      const Words words = SplitWords(line);
      if (!IsEvent(words)) {
        SPINDOWN_RETURN_IF_ERROR(SkipText(words));
        continue;
      }
      is_in_summary_ = false;
      SPINDOWN_ASSIGN_OR_RETURN(const bool is_request, IsRequest(words));
      if (!is_request) continue;
      SPINDOWN_RETURN_IF_ERROR(ParseRequest(words, row));
      return true;
    }
  }

  std::unexpected<Error> MakeRowError(std::string_view cause) const override {
    return lines_.MakeLineError(cause);
  }

 private:
  // Accepts "Input file sda.blktrace.0 added", and the statistics after "CPU0 (sda):".
  Result<> SkipText(const Words& words) {
    if (words.empty() || words[0] == "Input" || words[0] == "#") return {};
    is_in_summary_ = is_in_summary_ || words.back().ends_with("):");
    if (is_in_summary_) return {};
    return MakeRowError("expected an event in the default format of blkparse, without -f or -s");
  }

  // Flushes, discards and SCSI commands are no requests.
  Result<bool> IsRequest(const Words& event) const {
    const size_t stage = GetStage(event);
    if (stage < stage_) {
      return MakeRowError(
          fmt::format("unexpected action {}, which the start of the file lacks", event[kAction]));
    }
    if (stage != stage_) return false;
    if (!event.back().ends_with(']')) {
      return MakeRowError("the event is incomplete; expected it to end with ']'");
    }
    return event.size() > kSectorCount && event[kPlus] == "+" && event[kSectorCount] != "0" &&
           !event[kFlags].contains('D') &&
           event[kFlags].find_first_of("RW") != std::string_view::npos;
  }

  Result<> ParseRequest(const Words& event, TraceRow& row) const {
    const Result<double> seconds = ParseNumber(event[kTime]);
    if (!seconds || *seconds < 0 || *seconds * 1e6 > kMaxTraceTimestamp) {
      return MakeRowError(fmt::format("time is {:?}; expected seconds", event[kTime]));
    }
    constexpr uint64_t kMaxSector = kMaxTraceOffset / kSectorSize;
    SPINDOWN_ASSIGN_OR_RETURN(const uint64_t sector,
                              ParseTraceField(lines_, "sector", event[kSector], kMaxSector));
    SPINDOWN_ASSIGN_OR_RETURN(const uint64_t sector_count,
                              ParseTraceField(lines_, "length", event[kSectorCount], kMaxSector));
    row.timestamp_us = std::llround(*seconds * 1e6);
    row.device_id = event[kDevice];
    std::ranges::replace(row.device_id, ',', '_');
    row.is_write = event[kFlags].contains('W');
    row.range = {sector * kSectorSize, sector_count * kSectorSize};
    return {};
  }

  LineReader lines_;
  size_t stage_;  // The index in kStages of the events that count.
  bool is_in_summary_ = false;
};

}  // namespace

bool IsBlkparseOutput(std::string_view head) { return !ListEvents(head).empty(); }

std::unique_ptr<TraceParser> MakeBlkparseTraceParser(LineReader lines, std::string_view head) {
  size_t stage = kStages.size() - 1;
  for (const Words& event : ListEvents(head)) stage = std::min(stage, GetStage(event));
  return std::make_unique<BlkparseTraceParser>(std::move(lines), stage);
}

}  // namespace spindown
