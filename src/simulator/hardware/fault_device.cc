#include "simulator/hardware/fault_device.h"

#include <algorithm>
#include <string>

namespace spindown {

Future<Result<>> FaultDevice::SpinUp() {
  return fault_.is_spin_up_stuck ? Promise<Result<>>().GetFuture() : device_->SpinUp();
}

void FaultDevice::InjectFault(const DiskFault& fault) {
  fault_ = fault;
  if (fault.is_failed) removal_.SetValue({ErrorCode::kIoError, "injected fault"});
  unreadable_offsets_.clear();
  const uint64_t sector_size = GetInfo().physical_sector_size;
  for (uint64_t offset = AlignDown(fault.unreadable_range.offset, sector_size);
       offset < fault.unreadable_range.end(); offset += sector_size) {
    unreadable_offsets_.insert(offset);
  }
}

void FaultDevice::CutPower(absl::FunctionRef<void()> drop_queued_writes) {
  has_power_ = false;
  tasks_.CancelAll();
  drop_queued_writes();
  const uint64_t sector_size = GetInfo().physical_sector_size;
  for (const PendingCommand& pending : pending_commands_) {
    if (!pending.is_write) continue;
    const ByteRange range = pending.command->range;
    const uint64_t first_index = range.offset / sector_size;
    const uint64_t sector_count = DivideRoundingUp(range.end(), sector_size) - first_index;
    const uint64_t destroyed_count = 1 + random_.DrawBelow(sector_count);
    const uint64_t index = first_index + random_.DrawBelow(sector_count - destroyed_count + 1);
    tearing_writes_.push_back({.range = {index * sector_size, destroyed_count * sector_size}});
  }
}

void FaultDevice::TearInterruptedWrites() {
  for (DeviceCommand& command : tearing_writes_) {
    command.data = Payload::FromBytes(std::string(command.range.length, '?'));
    pending_commands_.push_back({.command = &command, .is_write = true});
    medium_.WriteDurably(command, *this);
  }
}

Task<> FaultDevice::WaitForWrites() {
  while (std::ranges::any_of(pending_commands_, &PendingCommand::is_write)) {
    co_await command_ended_.Wait();
  }
}

void FaultDevice::Submit(PendingCommand pending) {
  if (!has_power_) return;
  if (fault_.is_failed) {
    pending.command->error = {ErrorCode::kIoError, "injected fault"};
    return pending.observer->HandleCompletion(*pending.command);
  }
  if (fault_.access_delay == Duration::zero()) return Forward(pending);
  tasks_.Spawn(ForwardAfterDelay(pending));
}

Task<> FaultDevice::ForwardAfterDelay(PendingCommand pending) {
  const Semaphore::Permit permit = co_await delay_lock_.Acquire();
  pending.added_delay = fault_.access_delay;
  co_await clock_.SleepFor(pending.added_delay);
  Forward(pending);
}

void FaultDevice::Forward(PendingCommand pending) {
  // A read that no fault affects may as well complete after a power cut.
  if (!pending.is_write && pending.added_delay == Duration::zero() && unreadable_offsets_.empty()) {
    return device_->Read(*pending.command, *pending.observer);
  }
  pending_commands_.push_back(pending);
  if (pending.is_write) {
    device_->WriteDurably(*pending.command, *this);
  } else {
    device_->Read(*pending.command, *this);
  }
}

void FaultDevice::HandleCompletion(DeviceCommand& command) {
  const auto entry = std::ranges::find(pending_commands_, &command, &PendingCommand::command);
  const PendingCommand pending = std::exchange(*entry, pending_commands_.back());
  pending_commands_.pop_back();
  if (!has_power_) return command_ended_.NotifyAll();
  command.service_time += pending.added_delay;
  if (!unreadable_offsets_.empty()) ApplyMediumErrors(command, pending.is_write);
  pending.observer->HandleCompletion(command);
}

// Like a drive, a read reports only its first unreadable sector.
void FaultDevice::ApplyMediumErrors(DeviceCommand& command, bool is_write) {
  const ByteRange range = command.range;
  const uint64_t sector_size = GetInfo().physical_sector_size;
  if (is_write) {
    std::erase_if(unreadable_offsets_,
                  [&](uint64_t offset) { return range.Contains({offset, sector_size}); });
    return;
  }
  const auto sector = unreadable_offsets_.lower_bound(AlignDown(range.offset, sector_size));
  if (sector == unreadable_offsets_.end() || *sector >= range.end()) return;
  const uint64_t offset = std::max(*sector, range.offset);
  command.unreadable_range = {offset, std::min(*sector + sector_size, range.end()) - offset};
  command.data = {};
}

}  // namespace spindown
