#include "workload/trace_reader.h"

#include <algorithm>

#include "base/byte_ranges.h"
#include "base/result_macros.h"
#include "workload/workload.h"

namespace spindown {
namespace {

constexpr std::chrono::microseconds kMaxReordering = 10s;

}  // namespace

Result<TraceReader> TraceReader::Open(std::span<const std::string> paths) {
  TraceReader reader;
  for (const std::string& path : paths) {
    SPINDOWN_ASSIGN_OR_RETURN(std::unique_ptr<TraceParser> parser, OpenTraceParser(path));
    const size_t index = reader.heap_.size();
    SPINDOWN_RETURN_IF_ERROR(
        reader.EnqueueFile(std::make_unique<TraceFile>(std::move(parser), index)));
    if (reader.heap_.size() > index) continue;
    return MakeError(ErrorCode::kCorrupt, "{}:1: no request found; expected {}", path,
                     kTraceFormats);
  }
  return reader;
}

Result<const TraceRow*> TraceReader::ReadRow() {
  if (current_) SPINDOWN_RETURN_IF_ERROR(EnqueueFile(std::move(current_)));
  if (heap_.empty()) return nullptr;
  std::ranges::pop_heap(heap_, IsLater);
  current_ = std::move(heap_.back());
  heap_.pop_back();
  return &current_->row;
}

bool TraceReader::IsLater(const TraceFilePtr& left, const TraceFilePtr& right) {
  return std::pair(left->row.timestamp_us, left->index) >
         std::pair(right->row.timestamp_us, right->index);
}

Result<> TraceReader::EnqueueFile(TraceFilePtr file) {
  TraceRow& row = file->row;
  const int64_t previous_timestamp_us = row.timestamp_us;
  SPINDOWN_ASSIGN_OR_RETURN(const bool has_row, file->parser->ReadRow(row));
  if (!has_row) return {};
  if (row.timestamp_us < previous_timestamp_us - kMaxReordering.count()) {
    return file->parser->MakeRowError(
        fmt::format("the timestamp is {:.0f} s earlier than a previous row; sort the file by time",
                    (previous_timestamp_us - row.timestamp_us) / 1e6));
  }
  row.timestamp_us = std::max(row.timestamp_us, previous_timestamp_us);
  row.range =
      AlignOutward({row.range.offset, std::max<uint64_t>(row.range.length, 1)}, kSectorSize);
  if (row.range.length > kMaxWorkloadRequestSize) {
    return file->parser->MakeRowError(
        fmt::format("length is {} in whole sectors; expected at most {}", row.range.length,
                    kMaxWorkloadRequestSize));
  }
  heap_.push_back(std::move(file));
  std::ranges::push_heap(heap_, IsLater);
  return {};
}

}  // namespace spindown
