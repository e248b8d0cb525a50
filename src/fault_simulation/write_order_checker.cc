#include "fault_simulation/write_order_checker.h"

namespace spindown::fault_simulation {

void WriteOrderChecker::RecordWriteStart(size_t write_id, std::shared_ptr<const Session> session,
                                         const SessionRequest& request) {
  UnresolvedWrite write{std::move(session), request.range, request.value};
  for (const auto& [id, earlier] : unresolved_writes_) {
    // A read of zeros does not identify its write.
    if (earlier.session == write.session && earlier.range.Overlaps(write.range) &&
        earlier.value != kZeroValue) {
      write.predecessors.push_back(earlier.value);
    }
  }
  unresolved_writes_.emplace(write_id, std::move(write));
}

void WriteOrderChecker::RecordWriteEnd(size_t write_id, bool has_succeeded) {
  const UnresolvedWrite write = std::move(unresolved_writes_.extract(write_id).mapped());
  if (!has_succeeded) return;
  for (const WriteValue value : write.predecessors) {
    replacements_.emplace(value, Replacement{write.range, context_.GetElapsedTime()});
  }
}

void WriteOrderChecker::CheckRead(const HistoryOperation& read) {
  ByteRange range{read.offset, 0};
  for (const auto& [length, value] : read.values) {
    range = {range.end(), length};
    for (auto [entry, end] = replacements_.equal_range(value); entry != end; ++entry) {
      const Replacement& replacement = entry->second;
      if (replacement.end_time >= read.start_time || !replacement.range.Overlaps(range)) continue;
      context_.ReportViolation(
          "order: value={:#x} at {}+{} of volume {} replaced a later write of its connection",
          value, range.offset, range.length, read.volume);
    }
  }
}

}  // namespace spindown::fault_simulation
