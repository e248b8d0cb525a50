#include "extent_store/extent_store.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/byte_ranges.h"
#include "base/payload_cursor.h"
#include "device/disk_profile.h"
#include "device/read_batch.h"
#include "extent_store/home_copy.h"
#include "extent_store/home_disk.h"
#include "extent_store/scrubber.h"
#include "rpc/read_admission.h"

namespace spindown {
namespace {

// Pieces in one device write. A fenced request stops at the next batch.
constexpr size_t kBatchPieceCount = 1024;
constexpr uint64_t kVerificationSize = 4 * kMiB;

ByteRange GetRange(const WritePiece& piece) { return {piece.offset, piece.data.size()}; }
ByteRange GetRange(ByteRange range) { return range; }

bool IsValidRange(ByteRange range, ByteRange bounds) {
  return range.offset % kSectorSize == 0 && range.length % kSectorSize == 0 &&
         bounds.Contains(range);
}

template <typename Elements>
Result<> ValidateRanges(const Elements& elements, ByteRange run) {
  for (const auto& element : elements) {
    const ByteRange range = GetRange(element);
    if (IsValidRange(range, run)) continue;
    return MakeError(ErrorCode::kInvalidArgument, "range {}+{} is unaligned or outside run {}+{}",
                     range.offset, range.length, run.offset, run.length);
  }
  return {};
}

Result<> ValidateReadSize(uint64_t size, uint64_t max_size) {
  if (size <= max_size) return {};
  return MakeError(ErrorCode::kLimitExceeded, "a read of {} bytes exceeds the limit of {}", size,
                   max_size);
}

// Awaits a device `write` within the volume range `range`, which delays reads of higher epochs.
Task<Result<>> TrackWrite(LocalHome& home, Epoch epoch, ByteRange range, Task<Result<>> write) {
  home.active_write_epoch = epoch;
  const ByteRange other = home.active_write_count++ == 0 ? range : home.active_write_range;
  home.active_write_range =
      MakeRange(std::min(range.offset, other.offset), std::max(range.end(), other.end()));
  const Result<> result = co_await write;
  if (--home.active_write_count == 0) home.active_write_range = {};
  home.active_write_completed.NotifyAll();
  co_return result;
}

// Requests of a new epoch are ordered after the accepted writes of lower epochs for each home
// separately, without an EpochFence::WriteGuard: that would delay the volume's log recovery and
// read barriers by the seconds that a background write can take.
class DiskExtentStore final : public ExtentStore {
 public:
  explicit DiskExtentStore(const ExtentStoreOptions& options)
      : runtime_(options.runtime),
        fence_(options.fence),
        clock_(options.runtime.clock),
        model_clock_(options.runtime.model_clock),
        probes_(options.runtime.probes),
        read_admission_(options.runtime.memory),
        copy_send_rate_(options.runtime.clock, options.config.node.max_copy_mib_per_second * kMiB),
        copy_receive_rate_(copy_send_rate_) {
    for (VersionedDevice* device : options.devices) {
      disks_.push_back(std::make_unique<HomeDisk>(*device, options.config.disk.extent_size,
                                                  options.runtime,
                                                  options.request_garbage_collection));
      scrubbers_.push_back(std::make_unique<Scrubber>(ScrubberOptions{
          options.runtime, *disks_.back(),
          ScrubSchedule(options.config.node.scrub_period, options.config.time_scale),
          options.report_damage}));
    }
    options.server.RegisterCallback<ReadHomeRequest>(
        std::bind_front(&DiskExtentStore::StartRead, this));
    options.server.RegisterTask<FindHomeDamageRequest>(
        requests_, [this](FindHomeDamageRequest request) { return FindDamage(request); });
    options.server.RegisterTask<ListHomeDataRequest>(
        requests_, [this](ListHomeDataRequest request) { return ListData(request); });
    options.server.RegisterTask<WriteHomeRequest>(
        requests_, [this](WriteHomeRequest request) { return WriteHome(std::move(request)); });
    options.server.RegisterTask<CopyHomeRequest>(
        requests_, [this](CopyHomeRequest request) { return CopyHome(std::move(request)); });
  }

  Task<Result<>> MountDisk(uint32_t disk_index) override { return disks_.at(disk_index)->Mount(); }

  std::optional<std::vector<HomeSummary>> ListHomes(uint32_t disk_index) override {
    RequestMaintenance();
    const HomeDisk& disk = *disks_.at(disk_index);
    return disk.is_mounted() ? std::optional(disk.ListHomes()) : std::nullopt;
  }

  void DropHome(uint32_t disk_index, HomeKey key) override {
    disks_.at(disk_index)->DropHome(key);
    RequestMaintenance();
  }

  Task<Result<uint64_t>> VerifyHome(uint32_t disk_index, HomeKey key, uint64_t offset) override {
    HomeDisk& disk = *disks_.at(disk_index);
    if (const Result<> mounted = co_await disk.Mount(); !mounted) co_return ForwardError(mounted);
    const auto found = disk.homes().find(key);
    if (found == disk.homes().end() ||
        !IsValidRange({offset, kSectorSize}, found->second->entry.run)) {
      co_return MakeError(ErrorCode::kNotFound,
                          "the disk has no home {} of volume {} with offset={}", key.id, key.volume,
                          offset);
    }
    const LocalHomePtr home = found->second;
    const IoContext context{key.volume, IoPriority::kBackground};
    const ByteRange window{
        offset, std::min(ListHomeDataRequest::kMaxLength, home->entry.run.end() - offset)};
    const auto written = co_await disk.FindWrittenRanges(*home, window, context);
    if (!written) co_return ForwardError(written);
    if (written->empty()) co_return window.end();
    const uint64_t start_offset = std::max(offset, written->front().offset);
    const ByteRange range{start_offset, std::min(kVerificationSize, window.end() - start_offset)};
    const auto damaged = co_await disk.FindDamage(*home, range, context);
    if (!damaged) co_return ForwardError(damaged);
    if (damaged->empty()) co_return range.end();
    co_return MakeError(ErrorCode::kCorrupt, "home {} of volume {} is damaged at offset {}", key.id,
                        key.volume, damaged->front().offset);
  }

  Task<Result<>> RelabelHome(uint32_t disk_index, HomeKey key, HomeKey new_key,
                             Version new_watermark) override {
    return disks_.at(disk_index)->RelabelHome(key, new_key, new_watermark);
  }

  std::optional<WallTime> GetOldestVerificationTime(uint32_t disk_index) const override {
    return scrubbers_.at(disk_index)->GetOldestVerificationTime();
  }

 private:
  struct CopyOperation {
    const CopyHomeRequest& request;
    CopyHomeResponse response;
  };

  void RequestMaintenance() {
    is_maintenance_requested_ = true;
    if (maintenance_.empty()) maintenance_.Spawn(MaintainSpinningDisks());
  }

  Task<> MaintainSpinningDisks() {
    co_await Yield();
    while (std::exchange(is_maintenance_requested_, false)) {
      for (const auto& disk : disks_) {
        if (!IsSpinning(disk->device().GetState())) continue;
        const Result<> result =
            co_await (disk->is_mounted() ? disk->FreeDroppedHomes() : disk->Mount());
        if (!result) spdlog::warn("cannot free dropped homes: {}", result.error().message);
      }
    }
  }

  Result<> ValidateReference(const HomeReference& home) const {
    if (home.disk_index < disks_.size() && home.run.length > 0 &&
        IsValidRange(home.run, {0, UINT64_MAX}) && home.chunk_size % kSectorSize == 0) {
      return {};
    }
    return MakeError(ErrorCode::kInvalidArgument, "invalid home with disk_index={} and run {}+{}",
                     home.disk_index, home.run.offset, home.run.length);
  }

  Task<Result<>> MountAndAdmit(HomeDisk& disk, ManagerHeader header) {
    if (!disk.is_mounted()) {
      // A request that is rejected anyway wakes no disk.
      if (const Result<> admitted = co_await fence_.Admit(header); !admitted) co_return admitted;
      if (const Result<> mounted = co_await disk.Mount(); !mounted) co_return mounted;
    }
    co_return co_await fence_.Admit(header);
  }

  void StartRead(ReadHomeRequest&& request, Reply<DataResponse> reply) {
    uint64_t data_size = 0;
    for (const ByteRange range : request.ranges) data_size += range.length;
    const ReadAdmission::QueueKey key(request.header.volume, request.home.disk_index,
                                      request.priority);
    const uint64_t memory_size =
        EstimateReadMemorySize(std::min(data_size, kMaxMessageSize), request.ranges.size());
    const bool is_paced = request.is_paced;
    Task<> read =
        read_admission_.ServeRead(key, memory_size, ReadHome(std::move(request)), std::move(reply));
    requests_.Spawn(is_paced ? PaceRead(data_size, std::move(read)) : std::move(read));
  }

  // A read that waits here holds no memory.
  Task<> PaceRead(uint64_t data_size, Task<> read) {
    co_await runtime_.clock.SleepUntil(
        copy_send_rate_.ChargeBytes(std::min(data_size, kMaxMessageSize)));
    co_await read;
  }

  Task<Result<DataResponse>> ReadHome(ReadHomeRequest request) {
    Result<> status = ValidateReference(request.home);
    if (status) status = ValidateRanges(request.ranges, request.home.run);
    if (!status) co_return ForwardError(status);
    HomeDisk& disk = *disks_[request.home.disk_index];
    if (!disk.is_mounted() || !fence_.IsAdmitted(request.header)) {
      status = co_await MountAndAdmit(disk, request.header);
      if (!status) co_return ForwardError(status);
    }
    const Result<LocalHomePtr> opened = disk.OpenHome(request.header, request.home);
    // A home without space has never been written.
    if (HasError(opened, ErrorCode::kNoSpace)) co_return MakeZeroResponse(request);
    if (!opened) co_return ForwardError(opened);
    if (request.ranges.empty()) co_return DataResponse();
    co_return co_await ReadRanges(disk, **opened, request);
  }

  static DataResponse MakeZeroResponse(const ReadHomeRequest& request) {
    DataResponse response;
    for (const ByteRange range : request.ranges) response.data.Append({.length = range.length});
    return response;
  }

  Task<Result<DataResponse>> ReadRanges(HomeDisk& disk, LocalHome& home,
                                        const ReadHomeRequest& request) {
    const uint64_t unmap_count = home.unmap_count;
    ByteRanges device_ranges;
    uint64_t size = 0;
    for (const ByteRange range : request.ranges) {
      while (home.active_write_epoch < request.header.epoch &&
             home.active_write_range.Overlaps(range)) {
        probes_.RecordHit("extent_store.read_waits_for_lower_epoch");
        co_await home.active_write_completed.Wait();
      }
      home.VisitParts(range, [&](ByteRange part) { device_ranges.push_back(part); });
      size += range.length;
    }
    const Result<> valid = ValidateReadSize(size, kMaxMessageSize);
    if (!valid) co_return ForwardError(valid);
    const DataAccess access{MakeReadContext(request, clock_.GetTime()), home.entry.is_preallocated};
    const bool is_reserved = home.stage == LocalHome::Stage::kReserved;
    Result<Payload> data;
    if (home.entry.chunk_size != 0) {
      data = co_await ReadThinParts(disk, std::move(device_ranges), access);
      if (home.unmap_count != unmap_count) co_return co_await ReadRanges(disk, home, request);
    } else if (!is_reserved) {
      data = co_await disk.data().Read(std::move(device_ranges), access);
    } else if (access.is_preallocated) {
      for (ByteRange& range : device_ranges) range = AlignOutward(range, disk.data().GetUnitSize());
      data = co_await disk.device().Read(device_ranges, access.context);
    }
    if (home.is_dropped) co_return MakeDroppedError(home);
    // The copy of a later manager can have overwritten the ranges with older data.
    if (const Epoch epoch = request.header.epoch;
        home.last_accepted_write.first > epoch &&
        (home.entry.is_incomplete || home.entry.write_stamp.epoch() > epoch)) {
      co_return MakeError(ErrorCode::kFenced, "epoch={} ended during the read", epoch);
    }
    if (!data) co_return ForwardError(data);
    if (is_reserved) co_return MakeZeroResponse(request);
    co_return DataResponse{.data = *std::move(data), .takes_appends = disk.device().TakesAppends()};
  }

  static Task<Result<Payload>> ReadThinParts(HomeDisk& disk, ByteRanges parts, DataAccess access) {
    ByteRanges mapped_parts;
    std::ranges::copy_if(parts, std::back_inserter(mapped_parts), IsMapped);
    const bool is_all_mapped = mapped_parts.size() == parts.size();
    Result<Payload> mapped_data = co_await disk.data().Read(std::move(mapped_parts), access);
    if (!mapped_data || is_all_mapped) co_return mapped_data;
    Payload data;
    PayloadCursor cursor(*mapped_data);
    for (const ByteRange part : parts) {
      data.Append(IsMapped(part) ? cursor.Take(part.length) : Payload::FromZeros(part.length));
    }
    co_return data;
  }

  // Opens the home of a request for one `range` of at most `max_length`.
  template <typename Request>
  Task<Result<LocalHomePtr>> OpenRange(const Request& request, uint64_t max_length) {
    Result<> status = ValidateReference(request.home);
    if (status) status = ValidateRanges(std::span(&request.range, 1), request.home.run);
    if (status) status = ValidateReadSize(request.range.length, max_length);
    if (status) status = co_await MountAndAdmit(*disks_[request.home.disk_index], request.header);
    if (!status) co_return ForwardError(status);
    co_return disks_[request.home.disk_index]->OpenHome(request.header, request.home);
  }

  Task<Result<FindHomeDamageResponse>> FindDamage(FindHomeDamageRequest request) {
    const Result<LocalHomePtr> home = co_await OpenRange(request, kMaxMessageSize);
    if (!home) co_return ForwardError(home);
    Result<std::vector<ByteRange>> ranges = co_await disks_[request.home.disk_index]->FindDamage(
        **home, request.range, {request.header.volume, request.priority});
    if ((*home)->is_dropped) co_return MakeDroppedError(**home);
    if (!ranges) co_return ForwardError(ranges);
    co_return FindHomeDamageResponse{*std::move(ranges)};
  }

  Task<Result<ListHomeDataResponse>> ListData(ListHomeDataRequest request) {
    const Result<LocalHomePtr> home = co_await OpenRange(request, ListHomeDataRequest::kMaxLength);
    if (HasError(home, ErrorCode::kNoSpace)) co_return ListHomeDataResponse();
    if (!home) co_return ForwardError(home);
    auto ranges = co_await disks_[request.home.disk_index]->FindWrittenRanges(
        **home, request.range, {request.header.volume});
    if ((*home)->is_dropped) co_return MakeDroppedError(**home);
    if (!ranges) co_return ForwardError(ranges);
    co_return ListHomeDataResponse{
        .written_ranges = *std::move(ranges),
        .unit_size = disks_[request.home.disk_index]->data().GetUnitSize(),
        .store_version = (*home)->entry.store_version};
  }

  static std::unexpected<Error> MakeDroppedError(const LocalHome& home) {
    return MakeError(ErrorCode::kNotFound, "home {} of volume {} was dropped during the request",
                     home.entry.id, home.entry.volume);
  }

  Task<Result<CopyHomeResponse>> CopyHome(CopyHomeRequest request) {
    Result<> status = ValidateRanges(request.ranges, request.home.run);
    if (!status) co_return ForwardError(status);
    const auto is_unordered = [](ByteRange first, ByteRange next) {
      return first.end() > next.offset;
    };
    if (request.ranges.empty() || std::ranges::count(request.ranges, 0, &ByteRange::length) > 0 ||
        std::ranges::adjacent_find(request.ranges, is_unordered) != request.ranges.end()) {
      co_return MakeError(ErrorCode::kInvalidArgument,
                          "ranges must be nonempty, sorted and disjoint");
    }
    if (!request.records.empty() &&
        (request.records.size() != request.ranges.size() ||
         std::ranges::max(request.records, {}, &SourceRecord::source_index).source_index >=
             request.log_sources.size())) {
      co_return MakeError(ErrorCode::kInvalidArgument,
                          "records must have one element of log_sources for each range");
    }
    CopyOperation copy{request};
    const Result<EmptyResponse> written =
        co_await WriteHome({.header = request.header,
                            .home = request.home,
                            .priority = request.priority,
                            .sequence = request.sequence,
                            .store_version = request.store_version},
                           &copy);
    if (!written) co_return ForwardError(written);
    co_return copy.response;
  }

  Task<Result<>> ApplyCopy(HomeDisk& disk, LocalHome& home, CopyOperation& copy,
                           DataAccess access) {
    const ManagerHeader header = copy.request.header;
    const auto write_pieces = [&](std::vector<WritePiece> pieces) {
      return WriteOwnedPieces(disk, home, header, std::move(pieces), access);
    };
    const auto is_superseded = [&] {
      return home.is_dropped || !fence_.IsAdmitted(header) ||
             home.last_accepted_write != std::pair(header.epoch, copy.request.sequence);
    };
    HomeCopy transfer({runtime_, copy.request, copy_receive_rate_, write_pieces, is_superseded});
    const Result<CopyHomeResponse> response = co_await transfer.CopyRanges();
    if (!response) co_return ForwardError(response);
    copy.response = *response;
    co_return {};
  }

  Task<Result<>> WriteOwnedPieces(HomeDisk& disk, LocalHome& home, ManagerHeader header,
                                  std::vector<WritePiece> pieces, DataAccess access) {
    co_return co_await WritePieces(disk, home, header, pieces, access);
  }

  // `copy` supplies further pieces.
  Task<Result<EmptyResponse>> WriteHome(WriteHomeRequest request, CopyOperation* copy = nullptr) {
    Result<> status = ValidateReference(request.home);
    if (status) status = ValidateRanges(request.pieces, request.home.run);
    if (status) status = ValidateRanges(request.zero_ranges, request.home.run);
    if (!status) co_return ForwardError(status);
    HomeDisk& disk = *disks_[request.home.disk_index];
    const uint64_t memory_size =
        (copy != nullptr ? HomeCopy::GetMaxMemorySize(copy->request) : request.GetDataSize()) +
        (disk.is_mounted()
             ? disk.data().GetWriteBufferSize(request.pieces.size() + request.zero_ranges.size())
             : 0);
    if (!disk.write_charge().CanAddSize(memory_size)) {
      probes_.RecordHit("extent_store.write_queue_full");
      co_return MakeError(ErrorCode::kLimitExceeded, "the write queue of disk {} is full",
                          request.home.disk_index);
    }
    disk.write_charge().AddSize(memory_size);
    const absl::Cleanup release_memory = [&] { disk.write_charge().SubtractSize(memory_size); };
    if (disk.has_dropped_homes()) status = co_await disk.FreeDroppedHomes();
    if (status) status = co_await MountAndAdmit(disk, request.header);
    if (!status) co_return ForwardError(status);

    const Result<LocalHomePtr> home = disk.OpenHome(request.header, request.home);
    if (!home) co_return ForwardError(home);
    const std::pair position(request.header.epoch, request.sequence);
    if (position <= (*home)->last_accepted_write) {
      probes_.RecordHit("extent_store.write_out_of_order");
      co_return MakeError(ErrorCode::kOutOfOrder, "sequence={} does not exceed {}",
                          request.sequence, (*home)->last_accepted_write.second);
    }
    (*home)->last_accepted_write = position;
    (*home)->first_awaited_sequence =
        request.awaited_sequence != 0 ? request.awaited_sequence : request.sequence;
    status = co_await ApplyWrite(disk, **home, request, copy);
    if ((*home)->is_dropped) co_return MakeDroppedError(**home);
    // The manager retries kLimitExceeded without a bound, but this limit can need its repair.
    if (HasError(status, ErrorCode::kLimitExceeded)) status.error().code = ErrorCode::kConflict;
    if (!status) co_return ForwardError(status);
    co_return EmptyResponse();
  }

  Task<Result<>> ApplyWrite(HomeDisk& disk, LocalHome& home, WriteHomeRequest& request,
                            CopyOperation* copy) {
    const Semaphore::Permit permit = co_await home.write_lock.Acquire();
    // The manager has given this request up, and its retries must not queue behind it.
    if (const auto [epoch, sequence] = home.last_accepted_write;
        epoch == request.header.epoch && request.sequence < home.first_awaited_sequence) {
      co_return MakeError(ErrorCode::kOutOfOrder, "sequence={} was superseded by {}",
                          request.sequence, sequence);
    }
    const bool is_partial = request.home.is_partial;
    if (request.store_version > home.entry.store_version ||
        (is_partial && !home.entry.is_incomplete)) {
      home.entry.store_version = std::max(home.entry.store_version, request.store_version);
      home.entry.is_incomplete |= is_partial;
      disk.UpdateEntry(home);
    }
    Result<> status;
    if (home.stage == LocalHome::Stage::kReserved) {
      status = co_await disk.ZeroHome(home, request.priority);
    }
    const DataAccess access{{.volume = request.header.volume,
                             .priority = request.priority,
                             .request_time = model_clock_.GetTime()},
                            home.entry.is_preallocated,
                            is_partial};
    if (status) {
      status = co_await WritePieces(disk, home, request.header, request.pieces, access);
    }
    if (status && copy != nullptr) status = co_await ApplyCopy(disk, home, *copy, access);
    if (status) status = co_await ZeroRanges(disk, home, request, access);
    if (status) status = co_await fence_.Admit(request.header);
    if (status && request.completes_home && home.entry.is_incomplete &&
        home.entry.scrub.damaged_range.length > 0) {
      status = MakeError(ErrorCode::kConflict, "home {} has unreported damage", home.entry.id);
    }
    if (status && (request.new_watermark || home.stage != LocalHome::Stage::kStored)) {
      const Version stamp = is_partial && request.new_watermark
                                ? Version::Make(request.header.epoch, request.sequence)
                                : Version();
      status = co_await disk.StoreHome(home, request.new_watermark.value_or(Version()), stamp,
                                       request.completes_home);
    }
    co_return status;
  }

  Task<Result<>> WritePieces(HomeDisk& disk, LocalHome& home, ManagerHeader header,
                             std::span<WritePiece> pieces, DataAccess access) {
    if (!std::ranges::is_sorted(pieces, {}, &WritePiece::offset)) {
      std::ranges::sort(pieces, {}, &WritePiece::offset);
    }
    for (std::span<const WritePiece> remaining = pieces; !remaining.empty();) {
      const auto batch = remaining.first(std::min(remaining.size(), kBatchPieceCount));
      remaining = remaining.subspan(batch.size());
      const ByteRange range{batch.front().offset,
                            GetRange(batch.back()).end() - batch.front().offset};
      Result<> status;
      if (home.entry.chunk_size != 0) status = co_await disk.MapChunks(home, batch, access.context);
      if (status) status = co_await fence_.Admit(header);
      if (!status) co_return status;
      status = co_await TrackWrite(home, header.epoch, range,
                                   disk.data().Write(MapPieces(home, batch), access));
      if (!status) co_return status;
    }
    co_return {};
  }

  static std::vector<WritePiece> MapPieces(const LocalHome& home,
                                           std::span<const WritePiece> pieces) {
    std::vector<WritePiece> device_pieces;
    device_pieces.reserve(pieces.size());
    for (const WritePiece& piece : pieces) {
      uint64_t offset = 0;
      home.VisitParts(GetRange(piece), [&](ByteRange part) {
        if (IsMapped(part)) {
          device_pieces.push_back({part.offset, piece.data.Slice(offset, part.length)});
        }
        offset += part.length;
      });
    }
    return device_pieces;
  }

  Task<Result<>> ZeroRanges(HomeDisk& disk, LocalHome& home, const WriteHomeRequest& request,
                            DataAccess access) {
    // Each write of partial units takes a journal record, so those of all ranges share one write.
    std::vector<WritePiece> partial_units;
    std::vector<ByteRange> whole_units;
    whole_units.reserve(request.zero_ranges.size());
    for (const ByteRange range : request.zero_ranges) {
      whole_units.push_back(disk.data().SplitZeroRange(range, partial_units));
    }
    const Result<> written =
        co_await WritePieces(disk, home, request.header, partial_units, access);
    if (!written) co_return written;
    for (const ByteRange range : whole_units) {
      ByteRanges parts;
      home.MapRange(range, [&](ByteRange part) { parts.push_back(part); });
      for (const ByteRange part : parts) {
        Result<> status = co_await fence_.Admit(request.header);
        if (!status) co_return status;
        status =
            co_await TrackWrite(home, request.header.epoch, range, disk.data().Zero(part, access));
        if (!status) co_return status;
      }
    }
    if (home.entry.chunk_size == 0) co_return {};
    co_return co_await disk.UnmapEmptyChunks(home, request.zero_ranges, access.context);
  }

  Runtime& runtime_;
  EpochFence& fence_;
  const Clock& clock_;
  const Clock& model_clock_;
  Probes& probes_;
  ReadAdmission read_admission_;
  RateLimiter copy_send_rate_;
  RateLimiter copy_receive_rate_;
  std::vector<std::unique_ptr<HomeDisk>> disks_;
  std::vector<std::unique_ptr<Scrubber>> scrubbers_;
  bool is_maintenance_requested_ = false;
  TaskScope maintenance_;
  TaskScope requests_;
};

}  // namespace

std::unique_ptr<ExtentStore> MakeExtentStore(ExtentStoreOptions options) {
  return std::make_unique<DiskExtentStore>(options);
}

uint64_t GetHomeCapacity(uint64_t region_size, std::optional<uint64_t> format2_size,
                         uint64_t extent_size) {
  return HomeGeometry(region_size, format2_size).GetDataRange(extent_size).length;
}

uint64_t GetHomeCapacity(const DiskConfig& config) {
  return GetHomeCapacity(GetHomeRegionSize(config), std::nullopt, config.extent_size);
}

}  // namespace spindown
