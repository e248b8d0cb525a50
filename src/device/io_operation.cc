#include "device/io_operation.h"

#include <algorithm>
#include <string>
#include <utility>

#include "base/payload_cursor.h"

namespace spindown {

IoOperation::IoOperation(Kind kind, IoContext context) : kind_(kind), context_(context) {
  // A peer can send any value.
  context_.priority = std::min(context.priority, IoPriority::kBackground);
}

void IoOperation::FillCommand(DeviceCommand& command, uint64_t max_size) {
  ++command_count_;
  command.range = {GetNextOffset(), 0};
  command.is_verification = context_.is_verification;
  const uint64_t max_end = AlignDown(command.range.offset + max_size, kMaxPhysicalSectorSize);
  do {
    const uint64_t length = ExtendCommand(command, max_end - command.range.end());
    command.range.length += length;
    unsubmitted_size_ -= length;
  } while (has_next_command() && command.range.end() < max_end &&
           GetNextOffset() == command.range.end());
}

void IoOperation::CompleteCommand(DeviceCommand& command) {
  --command_count_;
  if (!is_aborted_) TakeResult(command);
}

void IoOperation::Abort(const Error& error) {
  is_aborted_ = true;
  unsubmitted_size_ = 0;
  SetError(error);
}

ReadOperation::ReadOperation(std::span<const ByteRange> ranges, uint64_t max_gap_size,
                             IoContext context)
    : IoOperation(Kind::kRead, context),
      ranges_(ranges.begin(), ranges.end()),
      unsubmitted_ranges_(ranges_) {
  if (ranges.size() > 1) {
    std::ranges::sort(unsubmitted_ranges_);
    size_t count = 0;
    for (const ByteRange range : unsubmitted_ranges_) {
      if (count > 0 && range.offset <= unsubmitted_ranges_[count - 1].end() + max_gap_size) {
        ByteRange& last = unsubmitted_ranges_[count - 1];
        last.length = std::max(last.end(), range.end()) - last.offset;
      } else if (range.length > 0) {
        unsubmitted_ranges_[count++] = range;
      }
    }
    unsubmitted_ranges_.resize(count);
    results_.reserve(count);
    std::ranges::reverse(unsubmitted_ranges_);
  }
  for (const ByteRange range : unsubmitted_ranges_) AddUnsubmittedSize(range.length);
}

uint64_t ReadOperation::ExtendCommand(DeviceCommand& /*command*/, uint64_t max_length) {
  ByteRange& range = unsubmitted_ranges_.back();
  const uint64_t length = std::min(range.length, max_length);
  range = {range.offset + length, range.length - length};
  if (range.length == 0) unsubmitted_ranges_.pop_back();
  return length;
}

void ReadOperation::TakeResult(DeviceCommand& command) {
  const ByteRange range = command.range;
  const ByteRange unreadable = command.unreadable_range;
  if (unreadable.length == 0) return results_.push_back({range.offset, std::move(command.data)});

  SPINDOWN_CHECK(range.Contains(unreadable));
  results_.push_back(
      {unreadable.offset, Payload::FromBytes(std::string(unreadable.length, kUnreadableByte))});
  for (const ByteRange rest : {ByteRange{unreadable.end(), range.end() - unreadable.end()},
                               ByteRange{range.offset, unreadable.offset - range.offset}}) {
    if (rest.length > 0) unsubmitted_ranges_.push_back(rest);
    AddUnsubmittedSize(rest.length);
  }
}

void ReadOperation::SetResult() {
  if (promise_.is_set()) return;
  if (ranges_.size() == 1 && results_.size() == 1) {
    return promise_.SetValue(std::move(results_.front().data));
  }
  // Pointers sort faster than payloads.
  absl::InlinedVector<const WritePiece*, 4> sorted(results_.size());
  std::ranges::transform(results_, sorted.begin(),
                         [](const WritePiece& result) { return &result; });
  std::ranges::sort(sorted, {}, &WritePiece::offset);
  Payload data;
  for (const ByteRange range : ranges_) {
    if (range.length == 0) continue;
    const auto* entry = std::ranges::upper_bound(sorted, range.offset, {}, &WritePiece::offset) - 1;
    for (uint64_t offset = range.offset; offset < range.end(); ++entry) {
      const WritePiece* const result = *entry;
      const uint64_t end = std::min(range.end(), result->offset + result->data.size());
      PayloadCursor(result->data).Skip(offset - result->offset).AppendTo(data, end - offset);
      offset = end;
    }
  }
  promise_.SetValue(std::move(data));
}

void ReadOperation::SetError(const Error& error) {
  results_.clear();
  promise_.SetValue(std::unexpected(error));
}

WriteOperation::WriteOperation(Kind kind, std::vector<WritePiece> pieces, IoContext context)
    : IoOperation(kind, context), pieces_(std::move(pieces)) {
  std::erase_if(pieces_, [](const WritePiece& piece) { return piece.data.empty(); });
  if (!std::ranges::is_sorted(pieces_, {}, &WritePiece::offset)) {
    std::ranges::sort(pieces_, {}, &WritePiece::offset);
  }
  for (const WritePiece& piece : pieces_) AddUnsubmittedSize(piece.data.size());
}

uint64_t WriteOperation::ExtendCommand(DeviceCommand& command, uint64_t max_length) {
  WritePiece& piece = pieces_[next_index_];
  Payload data = std::move(piece.data);
  if (data.size() <= max_length) {
    ++next_index_;
  } else {
    piece = {piece.offset + max_length, data.Slice(max_length, data.size() - max_length)};
    data = data.Slice(0, max_length);
  }
  const uint64_t length = data.size();
  if (command.data.empty()) {
    command.data = std::move(data);
  } else {
    command.data.Append(data);
  }
  return length;
}

void WriteOperation::SetError(const Error& error) {
  pieces_.clear();
  promise_.SetValue(std::unexpected(error));
}

}  // namespace spindown
