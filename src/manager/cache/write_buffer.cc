#include "manager/cache/write_buffer.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/payload_compaction.h"

namespace spindown::manager {

CacheBudget::CacheBudget(MemoryBudget& memory, BlockCache& cache, uint64_t max_size,
                         double write_buffer_fraction)
    : memory_(memory),
      cache_(cache),
      max_size_(max_size),
      write_buffer_fraction_(write_buffer_fraction),
      charge_(memory, MemoryUse::kWriteBuffers) {
  memory_.SetCacheObserver([this] { EnforceLimits(); });
  EnforceLimits();
}

void CacheBudget::EnforceLimits() {
  const uint64_t capacity = GetCapacity();
  const uint64_t max_buffered_size = GetMaxBufferedSize();
  if (reloaded_size_ > max_buffered_size) {
    for (WriteBuffer* const buffer : buffers_) buffer->DropReloadedThrough({UINT64_MAX});
  }
  while (buffered_size_ > max_buffered_size) {
    std::ranges::max(buffers_, {}, &WriteBuffer::size_)->DropOldestRecord();
  }
  if (unflushed_size_ > max_buffered_size / 2) {
    std::ranges::max(buffers_, {}, &WriteBuffer::unflushed_size_)->RequestFlush();
  }
  cache_.SetCapacity(capacity - buffered_size_);
  charge_.SetSize(buffered_size_);
}

WriteBuffer::WriteBuffer(CacheBudget& budget, ChangeSignal& flush_requested)
    : budget_(budget), flush_requested_(flush_requested) {
  budget_.buffers_.push_back(this);
}

WriteBuffer::~WriteBuffer() {
  DropReloadedThrough({UINT64_MAX});
  budget_.buffered_size_ -= size_;
  budget_.unflushed_size_ -= unflushed_size_;
  std::erase(budget_.buffers_, this);
  budget_.EnforceLimits();
}

void WriteBuffer::Append(const LogRecord& record) {
  // A direct preservation leaves a gap in the versions.
  if (!records_.empty() && record.version.value > first_version_.value + records_.size()) {
    DropThrough(record.version);
  }
  if (records_.empty()) first_version_ = record.version;
  SPINDOWN_CHECK(record.version.value == first_version_.value + records_.size());
  records_.push_back({record.range.offset, CompactPayload(record.data)});
  const uint64_t record_size = records_.back().GetMemorySize();
  size_ += record_size;
  unflushed_size_ += record_size;
  budget_.buffered_size_ += record_size;
  budget_.unflushed_size_ += record_size;
  budget_.EnforceLimits();
}

std::optional<Payload> WriteBuffer::Read(Version version, ByteRange range) const {
  const Record* const record = FindRecord(version);
  if (record != nullptr) return record->data.Slice(range.offset - record->offset, range.length);
  for (auto [entry, end] = reloaded_.equal_range(version); entry != end; ++entry) {
    const auto& [offset, data] = entry->second;
    if (ByteRange{offset, data.size()}.Contains(range)) {
      return data.Slice(range.offset - offset, range.length);
    }
  }
  return std::nullopt;
}

void WriteBuffer::AddReloaded(Version version, uint64_t offset, const Payload& data) {
  const uint64_t size =
      reloaded_.emplace(version, Record{offset, CompactPayload(data)})->second.GetMemorySize();
  budget_.reloaded_size_ += size;
  budget_.buffered_size_ += size;
  budget_.EnforceLimits();
}

void WriteBuffer::DropReloadedThrough(Version version) {
  while (!reloaded_.empty() && reloaded_.begin()->first <= version) {
    const uint64_t size = reloaded_.begin()->second.GetMemorySize();
    budget_.reloaded_size_ -= size;
    budget_.buffered_size_ -= size;
    reloaded_.erase(reloaded_.begin());
  }
}

void WriteBuffer::DropThrough(Version version) {
  DropReloadedThrough(version);
  while (!records_.empty() && first_version_ <= version) DropOldestRecord();
  budget_.EnforceLimits();
}

void WriteBuffer::LimitSize(uint64_t max_size) {
  while (size_ > max_size) DropOldestRecord();
}

void WriteBuffer::RequestFlush() {
  flush_version_ = {first_version_.value + records_.size() - 1};
  budget_.unflushed_size_ -= std::exchange(unflushed_size_, 0);
  flush_requested_.Notify();
}

void WriteBuffer::DropOldestRecord() {
  const uint64_t record_size = records_.front().GetMemorySize();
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
