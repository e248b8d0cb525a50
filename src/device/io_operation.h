#pragma once

#include <absl/container/inlined_vector.h>
#include <boost/intrusive/list.hpp>

#include <span>
#include <vector>

#include "device/device.h"
#include "device/io_context.h"
#include "runtime/storage.h"

namespace spindown {

// Each byte of an unreadable sector reads as this value, which fails the caller's checksum.
inline constexpr char kUnreadableByte = '\xBD';

// A read, write or discard of any number of ranges, which is executed as device commands in offset
// order. Adjacent ranges share a command.
class IoOperation : public Pooled,
                    public boost::intrusive::list_base_hook<
                        boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  using Kind = CommandKind;

  IoOperation(const IoOperation&) = delete;
  IoOperation& operator=(const IoOperation&) = delete;
  virtual ~IoOperation() = default;

  Kind kind() const { return kind_; }
  const IoContext& context() const { return context_; }
  bool has_next_command() const { return unsubmitted_size_ > 0; }
  bool is_finished() const { return unsubmitted_size_ == 0 && command_count_ == 0; }

  // Both require has_next_command(). `max_size` is a multiple of kMaxPhysicalSectorSize.
  virtual uint64_t GetNextOffset() const = 0;
  void FillCommand(DeviceCommand& command, uint64_t max_size);
  // Requires a command without `error`. After a medium error there can be further commands.
  void CompleteCommand(DeviceCommand& command);
  // True if nobody can receive the result of a read.
  virtual bool IsAbandoned() const = 0;

  // Completes the future with `error`, and drops the ranges that no command has taken.
  void Abort(const Error& error);
  // Completes the future, unless it has failed. Requires is_finished().
  virtual void SetResult() = 0;

  // For the IoScheduler, which owns the operation. The base hook belongs to the FairQueue.
  boost::intrusive::list_member_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>
      owner_hook;
  TimePoint target_time = TimePoint::max();  // A client read that finishes later is slow.
  TimePoint overdue_time;  // From then on, background work shares a saturated disk.
  TimePoint start_time;
  Duration service_time{};  // The sum over its completed commands.

 protected:
  IoOperation(Kind kind, IoContext context);

  void AddUnsubmittedSize(uint64_t size) { unsubmitted_size_ += size; }
  // Appends up to `max_length` bytes of the next range to `command`, and returns their count.
  virtual uint64_t ExtendCommand(DeviceCommand& command, uint64_t max_length) = 0;
  virtual void TakeResult(DeviceCommand& command) = 0;
  virtual void SetError(const Error& error) = 0;

 private:
  Kind kind_;
  bool is_aborted_ = false;
  uint32_t command_count_ = 0;
  uint64_t unsubmitted_size_ = 0;
  IoContext context_;
};

class ReadOperation final : public IoOperation {
 public:
  // `ranges` may be unsorted, and may overlap. Gaps of up to `max_gap_size` between them are read
  // too.
  ReadOperation(std::span<const ByteRange> ranges, uint64_t max_gap_size, IoContext context);

  Future<Result<Payload>> GetFuture() const { return promise_.GetFuture(); }
  uint64_t GetNextOffset() const override { return unsubmitted_ranges_.back().offset; }
  bool IsAbandoned() const override { return promise_.is_abandoned(); }
  void SetResult() override;

 private:
  uint64_t ExtendCommand(DeviceCommand& command, uint64_t max_length) override;
  void TakeResult(DeviceCommand& command) override;
  void SetError(const Error& error) override;

  absl::InlinedVector<ByteRange, 1> ranges_;
  absl::InlinedVector<ByteRange, 1> unsubmitted_ranges_;  // Disjoint. The last one is next.
  absl::InlinedVector<WritePiece, 1> results_;            // Disjoint.
  Promise<Result<Payload>> promise_;
};

class WriteOperation final : public IoOperation {
 public:
  // `pieces` are disjoint. A discard uses only their ranges.
  WriteOperation(Kind kind, std::vector<WritePiece> pieces, IoContext context);

  Future<Result<>> GetFuture() const { return promise_.GetFuture(); }
  uint64_t GetNextOffset() const override { return pieces_[next_index_].offset; }
  bool IsAbandoned() const override { return false; }
  void SetResult() override { promise_.SetValue({}); }

 private:
  uint64_t ExtendCommand(DeviceCommand& command, uint64_t max_length) override;
  void TakeResult(DeviceCommand& /*command*/) override {}
  void SetError(const Error& error) override;

  std::vector<WritePiece> pieces_;
  size_t next_index_ = 0;
  Promise<Result<>> promise_;
};

}  // namespace spindown
