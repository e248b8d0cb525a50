#include "manager/cache/write_buffer.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "manager/cache/payload_compaction.h"

namespace spindown::manager {

MemoryBudget::MemoryBudget(BlockCache& cache, uint64_t total_size, double write_buffer_fraction)
    : cache_(cache),
      total_size_(total_size),
      max_buffered_size_(static_cast<uint64_t>(total_size * write_buffer_fraction)) {
  cache_.SetCapacity(total_size_);
}

void MemoryBudget::EnforceLimits() {
  while (buffered_size_ > max_buffered_size_) {
    std::ranges::max(buffers_, {}, &WriteBuffer::size_)->DropOldestRecord();
  }
  if (unflushed_size_ > max_buffered_size_ / 2) {
    std::ranges::max(buffers_, {}, &WriteBuffer::unflushed_size_)->RequestFlush();
  }
  cache_.SetCapacity(total_size_ - buffered_size_);
}

WriteBuffer::WriteBuffer(MemoryBudget& budget, ChangeSignal& flush_requested)
    : budget_(budget), flush_requested_(flush_requested) {
  budget_.buffers_.push_back(this);
}

WriteBuffer::~WriteBuffer() {
  budget_.buffered_size_ -= size_;
  budget_.unflushed_size_ -= unflushed_size_;
  std::erase(budget_.buffers_, this);
  budget_.EnforceLimits();
}

void WriteBuffer::Append(const LogRecord& record) {
  if (records_.empty()) first_version_ = record.version;
  SPINDOWN_CHECK(record.version.value == first_version_.value + records_.size());
  records_.push_back({record.range.offset, CompactPayload(record.data)});
  const uint64_t record_size = sizeof(Record) + record.data.size();
  size_ += record_size;
  unflushed_size_ += record_size;
  budget_.buffered_size_ += record_size;
  budget_.unflushed_size_ += record_size;
  budget_.EnforceLimits();
}

std::optional<Payload> WriteBuffer::Read(Version version, ByteRange range) const {
  const Record* const record = FindRecord(version);
  if (record == nullptr) return std::nullopt;
  return record->data.Slice(range.offset - record->offset, range.length);
}

void WriteBuffer::DropThrough(Version version) {
  while (!records_.empty() && first_version_ <= version) DropOldestRecord();
  budget_.EnforceLimits();
}

void WriteBuffer::RequestFlush() {
  flush_version_ = {first_version_.value + records_.size() - 1};
  budget_.unflushed_size_ -= std::exchange(unflushed_size_, 0);
  flush_requested_.Notify();
}

void WriteBuffer::DropOldestRecord() {
  const uint64_t record_size = sizeof(Record) + records_.front().data.size();
  size_ -= record_size;
  budget_.buffered_size_ -= record_size;
  if (first_version_ > flush_version_) {
    unflushed_size_ -= record_size;
    budget_.unflushed_size_ -= record_size;
  }
  records_.pop_front();
  ++first_version_.value;
}

}  // namespace spindown::manager
