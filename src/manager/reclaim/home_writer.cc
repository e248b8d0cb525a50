#include "manager/reclaim/home_writer.h"

#include <algorithm>
#include <utility>

#include "manager/read/incomplete_home_reader.h"
#include "manager/snapshot/preserver.h"
#include "manager/state/byte_ranges.h"
#include "manager/state/state_committer.h"

namespace spindown::manager {
namespace {

constexpr Duration kBaseTimeout = 5s;
constexpr Duration kTargetPollInterval = 1s;
constexpr Duration kLossConfirmationDelay = 20ms;
constexpr int kMaxAttemptCount = 3;
// Of kConflict. A full queue drains by itself, so those refusals have no bound.
constexpr int kMaxRefusalCount = 60;
constexpr Duration kRefusalDelay = 500ms;  // Model time.
constexpr uint64_t kLossSearchSize = 4 * kMiB;
// Bounds the size of the VolumeState. Later writes can split a unit into 64 ranges.
constexpr size_t kMaxAbsentUnitCount = 512;

size_t CountAbsentUnits(const RunTable& runs, uint64_t unit_size) {
  size_t count = 0;
  for (const Run& run : runs) {
    for (const Home& home : run.homes()) {
      std::vector<ByteRange> units;
      for (const ByteRange range : home.FindAbsentRanges(run.range())) {
        AppendMerged(units, AlignOutward(range, unit_size));
      }
      for (const ByteRange range : units) count += range.length / unit_size;
    }
  }
  return count;
}

std::vector<HomeId> ListReadableHomes(const Run& run) {
  std::vector<HomeId> ids;
  for (const Home& home : run.homes()) {
    if (home.is_readable && !home.status->is_removed) ids.push_back(home.id);
  }
  return ids;
}

bool IsReachableSource(const Home& home, TimePoint now) {
  return home.is_readable && !home.IsOutdated() && home.status->IsAvailable() &&
         now >= home.status->unreachable_until;
}

std::unexpected<Error> MakeInvalidatedError(HomeId home_id) {
  return MakeError(ErrorCode::kConflict, "home {} is no longer a replacement", home_id);
}

// Returns the part of `range` before its first entry in the redirect map.
ByteRange GetUnloggedPrefix(const Run& run, ByteRange range) {
  ByteRange prefix = range;
  run.redirects().VisitRange(range, [&](const Redirect& entry) {
    prefix.length = IntersectRanges(entry.range(), range).offset - range.offset;
    return false;
  });
  return prefix;
}

}  // namespace

ByteRange GetListWindow(const Run& run, uint64_t offset) {
  return IntersectRanges(run.range(), AlignOutward({offset, 1}, ListHomeDataRequest::kMaxLength));
}

void HomeBatch::AddRange(ByteRange range) {
  AppendMerged(data_ranges_, range);
  data_size_ += range.length;
}

void HomeBatch::AddEntry(const Redirect& entry) {
  AppendMerged(entry.is_zero ? zero_ranges_ : data_ranges_, entry.range());
  data_size_ += entry.data_size();
  entries_.push_back(entry);
}

ByteRange HomeBatch::GetSpan() const {
  if (IsEmpty()) return {};
  const std::vector<ByteRange>& first = data_ranges_.empty() ? zero_ranges_ : data_ranges_;
  const std::vector<ByteRange>& second = zero_ranges_.empty() ? data_ranges_ : zero_ranges_;
  return MakeRange(std::min(first.front().offset, second.front().offset),
                   std::max(first.back().end(), second.back().end()));
}

std::vector<ByteRange> HomeBatch::ListEndSectors() const {
  std::vector<ByteRange> sectors;
  for (const std::vector<ByteRange>* ranges : {&data_ranges_, &zero_ranges_}) {
    for (const ByteRange range : *ranges) {
      sectors.push_back({range.offset, kSectorSize});
      sectors.push_back({range.end() - kSectorSize, kSectorSize});
    }
  }
  return sectors;
}

HomeWriter::HomeWriter(const VolumeCopies& copies, Run& run, Home& home, IoPriority priority)
    : copies_(copies),
      volume_(copies.volume),
      runs_(copies.runs),
      run_(run),
      home_id_(home.id),
      disk_(*home.status),
      boot_id_(disk_.boot_id),
      reference_(run.MakeReference(home)),
      priority_(priority),
      start_version_(runs_.committed_version()) {
  SPINDOWN_CHECK(!home.has_writer);
  home.has_writer = true;
}

Task<Result<ValidRanges>> HomeWriter::ListValidRanges(ByteRange window) {
  const ListHomeDataRequest request{.home = reference_, .range = window};
  auto response = co_await volume_.CallNode(disk_, boot_id_, request, GetTimeout());
  if (!response) {
    runs_.HandleHomeError(run_, home_id_, response.error());
    co_return ForwardError(response);
  }
  const std::optional<Replacement>& replacement = GetHome().replacement;
  if (!replacement) co_return MakeInvalidatedError(home_id_);
  if (response->unit_size == 0 ||
      volume_.host().config.disk.extent_size % response->unit_size != 0) {
    co_return MakeError(ErrorCode::kUnsupportedVersion,
                        "unit_size={} does not divide disk.extent_size", response->unit_size);
  }
  unit_size_ = response->unit_size;
  co_return ValidRanges(*replacement, window, *response);
}

Task<Result<uint64_t>> HomeWriter::SkipUnwrittenSpace(uint64_t offset) {
  const ListHomeDataRequest request{
      .home = reference_,
      .range = IntersectRanges(run_.range(), {offset, ListHomeDataRequest::kMaxLength})};
  const auto response = co_await volume_.CallNode(disk_, boot_id_, request, GetTimeout());
  if (!response) {
    runs_.HandleHomeError(run_, home_id_, response.error());
    co_return ForwardError(response);
  }
  co_return response->written_ranges.empty() ? request.range.end()
                                             : response->written_ranges.front().offset;
}

Task<Result<>> HomeWriter::AddDamagedSectors(ByteRange range, HomeBatch& batch) {
  const FindHomeDamageRequest request{.home = reference_, .priority = priority_, .range = range};
  const auto response = co_await volume_.CallNode(disk_, boot_id_, request, GetTimeout());
  if (!response) {
    runs_.HandleHomeError(run_, home_id_, response.error());
    co_return ForwardError(response);
  }
  for (const ByteRange damaged : response->damaged_ranges) {
    batch.AddRange(damaged);
    runs_.RecordDamage(damaged);
  }
  co_return {};
}

// The redirect map has every version that a readable home lacks.
Task<std::vector<ByteRange>> HomeWriter::FindRangesToCopy(ByteRange range) {
  RangeSet needed_ranges;
  for (const ByteRange absent : GetHome().FindAbsentRanges(range)) needed_ranges.Insert(absent);
  if (runs_.allocation().FindAllocated(range).empty()) co_return needed_ranges.ranges();
  std::vector<ByteRange> written_ranges = co_await ListWrittenRanges(range);
  run_.redirects().VisitRange(range, [&](const Redirect& entry) {
    if (!entry.is_zero) written_ranges.push_back(IntersectRanges(entry.range(), range));
    return true;
  });
  std::ranges::sort(written_ranges);
  uint64_t offset = range.offset;
  for (const ByteRange written : written_ranges) {
    if (written.end() <= offset) continue;
    const ByteRange remainder = MakeRange(std::max(offset, written.offset), written.end());
    for (const ByteRange part : runs_.allocation().FindAllocated(remainder)) {
      needed_ranges.Insert(part);
    }
    offset = written.end();
  }
  co_return needed_ranges.ranges();
}

void HomeWriter::CountCopiedRange(ByteRange range) {
  for (const ByteRange part : runs_.allocation().FindAllocated(range)) {
    GetHome().copied_size += part.length;
  }
}

Task<std::vector<ByteRange>> HomeWriter::ListWrittenRanges(ByteRange range) {
  std::vector<HomeId> source_ids;
  for (const Home& home : run_.homes()) {
    source_ids.insert(home.status->IsSpinning() ? source_ids.begin() : source_ids.end(), home.id);
  }
  for (const HomeId source_id : source_ids) {
    const Home* const source = run_.FindHome(source_id);
    if (source == nullptr || !IsReachableSource(*source, volume_.clock().GetTime())) continue;
    DiskStatus& disk = *source->status;
    const ListHomeDataRequest request{.home = run_.MakeReference(*source), .range = range};
    const auto call = volume_.CallNode(disk, disk.boot_id, request, GetTimeout());
    while (!call.is_ready() && disk.IsAvailable()) {
      co_await volume_.clock().WaitFor(call.completed(), kTargetPollInterval);
    }
    if (!call.is_ready()) continue;
    Result<ListHomeDataResponse> response = co_await call;
    if (response) co_return std::move(response->written_ranges);
    runs_.HandleHomeError(run_, source_id, response.error());
  }
  co_return std::vector{range};
}

CallTimeout HomeWriter::GetTimeout() const {
  return MakeSilenceTimeout(kBaseTimeout + volume_.host().ToRealDuration(kMaxSpinUpWait));
}

Task<Result<>> HomeWriter::WriteLastBatch(HomeBatch batch, Version new_watermark) {
  const Result<> sent = co_await SendBatch(std::move(batch), new_watermark);
  if (!sent) co_return sent;
  co_return co_await AwaitSentBatch();
}

Task<Result<>> HomeWriter::AwaitSentBatch() {
  if (!call_) co_return {};
  const Result<> written = co_await AwaitResponse();
  has_failed_write_ = !written;
  co_return written;
}

Task<Result<>> HomeWriter::WriteRanges(std::span<const ByteRange> data_ranges,
                                       std::span<const ByteRange> zero_ranges,
                                       DamageHandling damage_handling) {
  const BatchLimits limits = volume_.host().GetTuning(disk_).background_batch;
  HomeBatch batch(limits);
  batch.zero_ranges_.assign(zero_ranges.begin(), zero_ranges.end());
  for (const ByteRange range : data_ranges) {
    for (uint64_t offset = range.offset; offset < range.end();) {
      // The alignment keeps each checksum unit within one batch.
      const ByteRange part = GetAlignedPrefix(MakeRange(offset, range.end()), limits.data_size);
      offset = part.end();
      batch.AddRange(part);
      batch.damage_handling_ = damage_handling;
      if (!batch.IsFull()) continue;
      const Result<> sent = co_await WriteBatch(std::exchange(batch, HomeBatch(limits)));
      if (!sent) co_return sent;
    }
  }
  if (batch.IsEmpty()) co_return {};
  co_return co_await WriteBatch(std::move(batch));
}

Task<Result<>> HomeWriter::CompleteHome(Version new_watermark) {
  // A retry of the request in flight must not complete the home.
  if (const Result<> written = co_await AwaitSentBatch(); !written) co_return written;
  for (const ByteRange absent : GetHome().FindAbsentRanges(run_.range())) {
    if (!copied_ranges_.Contains(absent)) omitted_range_ = omitted_range_.value_or(absent);
  }
  if (const std::optional<ByteRange> omitted = omitted_range_) {
    const Result<> written = co_await WriteLastBatch(HomeBatch(), {});
    if (!written) co_return written;
    co_return MakeError(
        ErrorCode::kUnavailable,
        "offset={} length={} is damaged, and its other copies are unreachable until "
        "their node or disk returns or is removed with --destroyed",
        omitted->offset, omitted->length);
  }
  completes_home_ = true;
  co_return co_await WriteLastBatch(HomeBatch(), new_watermark);
}

Task<Result<>> HomeWriter::SendBatch(HomeBatch batch, std::optional<Version> new_watermark) {
  charge_.SetSize(sent_batch_.data_size() + batch.data_size());
  Result<std::vector<WritePiece>> pieces = co_await PrepareBatch(batch, new_watermark);
  if (!pieces) co_return ForwardError(pieces);
  if (const Result<> written = co_await AwaitSentBatch(); !written) co_return written;
  sent_batch_ = std::move(batch);
  sent_watermark_ = new_watermark;
  SendRequest(*std::move(pieces));
  co_return {};
}

// The read can return versions that commit while it runs, so the preservation follows it. A
// watermark also passes the retained records, which no pass writes.
Task<Result<std::vector<WritePiece>>> HomeWriter::PrepareBatch(
    HomeBatch& batch, std::optional<Version> new_watermark) {
  if (!batch.pieces_.empty()) co_return batch.pieces_;
  Result<std::vector<WritePiece>> pieces = co_await ReadBatch(batch);
  if (pieces && PadsUnstoredLoss(batch)) co_await copies_.committer.CommitAndReplicate();
  if (!pieces || copies_.preserver == nullptr) co_return pieces;
  const Result<> preserved = co_await copies_.preserver->PreserveRange(
      run_, new_watermark > Version{} ? run_.range() : batch.GetSpan(), priority_);
  if (!preserved) co_return ForwardError(preserved);
  co_return pieces;
}

bool HomeWriter::PadsUnstoredLoss(const HomeBatch& batch) const {
  const RangeSet::Ranges lost_ranges = runs_.lost_ranges().FindPresent(batch.GetSpan());
  if (!is_replacement() || lost_ranges.empty()) return false;
  const RangeSet stored_ranges(copies_.committer.stored_state().lost_ranges);
  return std::ranges::any_of(lost_ranges, [&](ByteRange range) {
    return (unit_size_ == 0 || AlignOutward(range, unit_size_) != range) &&
           !stored_ranges.Contains(range);
  });
}

Task<Result<std::vector<WritePiece>>> HomeWriter::ReadBatch(HomeBatch& batch) {
  std::optional<ByteRange> suspected_range;
  while (true) {
    RangeReader reader(copies_, priority_);
    PlanBatch(batch, reader);
    const std::vector<WritePiece> zero_fill = ListZeroFill(batch);
    const Result<> read = co_await reader.Read();
    if (read) {
      std::vector<WritePiece> pieces = reader.TakePieces();
      pieces.insert(pieces.end(), zero_fill.begin(), zero_fill.end());
      co_return pieces;
    }
    if (batch.damage_handling_ != DamageHandling::kFail &&
        (HasError(read, ErrorCode::kUnavailable) || run_.HasOutdatedHome()) &&
        co_await OmitDamagedUnits(batch)) {
      suspected_range.reset();
      continue;
    }
    const std::optional<ByteRange> lost_range = reader.newly_lost_range();
    if (!lost_range) co_return ForwardError(read);
    // A loss is final, and one checksum failure can also be due to a concurrent repair.
    if (std::exchange(suspected_range, lost_range) != lost_range) {
      // A lost range has no version, so it would also hide the intact unit of a snapshot.
      if (copies_.preserver != nullptr) {
        const auto status = co_await copies_.preserver->PreserveRange(run_, *lost_range, priority_);
        if (!status) co_return ForwardError(status);
      }
      const bool may_have_copy =
          !ListReadableHomes(run_).empty() || GetUnloggedPrefix(run_, *lost_range) != *lost_range;
      if (may_have_copy) co_await volume_.clock().SleepFor(kLossConfirmationDelay);
      co_await Yield();
      continue;
    }
    const std::optional<ByteRange> extended = co_await ExtendLostRange(*lost_range);
    if (!extended || !runs_.MarkLost(*extended)) co_return ForwardError(read);
  }
}

Task<bool> HomeWriter::OmitDamagedUnits(HomeBatch& batch) {
  const auto source = std::ranges::find_if(run_.homes(), [&](const Home& home) {
    return IsReachableSource(home, volume_.clock().GetTime()) && !home.IsVerified();
  });
  if (source == run_.homes().end()) co_return false;
  const HomeReference home = run_.MakeReference(*source);
  const DiskStatus& disk = *source->status;
  RangeSet remaining(batch.data_ranges_);
  RangeSet omitted;
  // The span of a batch can exceed the maximum length of a request.
  for (const ByteRange range : batch.data_ranges_) {
    const FindHomeDamageRequest request{.home = home, .priority = priority_, .range = range};
    const auto response = co_await volume_.CallNode(disk, disk.boot_id, request, GetTimeout());
    if (!response) co_return false;
    for (const ByteRange damaged : response->damaged_ranges) {
      for (const ByteRange units : remaining.FindPresent(AlignOutward(damaged, unit_size_))) {
        omitted.Insert(units);
        runs_.RecordDamage(units);
      }
    }
  }
  if (batch.damage_handling_ == DamageHandling::kMarkAbsent) {
    omitted = co_await MarkAbsent(std::move(omitted));
  }
  for (const ByteRange range : omitted.ranges()) {
    remaining.Erase(range);
    omitted_range_ = omitted_range_.value_or(range);
  }
  batch.data_ranges_ = remaining.ranges();
  co_return !omitted.ranges().empty();
}

Task<RangeSet> HomeWriter::MarkAbsent(RangeSet ranges) {
  for (const ByteRange range : std::vector(ranges.ranges())) {
    run_.redirects().VisitRange(range, [&](const Redirect& entry) {
      ranges.Erase(entry.range());
      return true;
    });
  }
  std::optional<Replacement>& replacement = GetHome().replacement;
  if (!replacement || ranges.ranges().empty() ||
      CountAbsentUnits(runs_, unit_size_) >= kMaxAbsentUnitCount) {
    co_return RangeSet();
  }
  RangeSet absent_ranges(replacement->absent_ranges);
  for (const ByteRange range : ranges.ranges()) absent_ranges.Insert(range);
  replacement->absent_ranges = absent_ranges.ranges();
  volume_.RecordProbe("manager.absent_sectors_marked");
  co_await copies_.committer.CommitAndReplicate();  // The disk pads the units with zeros.
  co_return ranges;
}

void HomeWriter::RecordFilledRanges() {
  std::optional<Replacement>& replacement = GetHome().replacement;
  if (!replacement || replacement->absent_ranges.empty()) return;
  RangeSet absent_ranges(replacement->absent_ranges);
  const bool is_copy = sent_batch_.damage_handling_ == DamageHandling::kOmitUnits;
  RangeSet& filled_ranges = is_copy ? copied_ranges_ : reclaimed_ranges_;
  for (const auto* ranges : {&sent_batch_.data_ranges_, &sent_batch_.zero_ranges_}) {
    for (const ByteRange range : *ranges) {
      for (const ByteRange part : absent_ranges.FindPresent(range)) filled_ranges.Insert(part);
    }
  }
  const auto validate_ranges = [&](RangeSet& ranges) {
    for (const ByteRange range : ranges.ranges()) absent_ranges.Erase(range);
    ranges = {};
  };
  if (sent_watermark_ > GetHome().watermark) validate_ranges(reclaimed_ranges_);
  // The disk can have had any watermark up to `start_version_` before the copy.
  if (sent_watermark_ > start_version_) validate_ranges(copied_ranges_);
  replacement->absent_ranges = absent_ranges.ranges();
}

Task<std::optional<ByteRange>> HomeWriter::ExtendLostRange(ByteRange range) {
  const ByteRange window = IntersectRanges(run_.range(), {range.offset, kLossSearchSize});
  ByteRange extended = GetUnloggedPrefix(run_, window);
  const std::vector<HomeId> home_ids = ListReadableHomes(run_);
  if (extended.length <= range.length || home_ids.empty()) co_return range;
  for (const HomeId id : home_ids) {
    const Home& home = *run_.FindHome(id);
    const FindHomeDamageRequest request{
        .home = run_.MakeReference(home), .priority = priority_, .range = extended};
    const auto response =
        co_await volume_.CallNode(*home.status, home.status->boot_id, request, GetTimeout());
    if (!response || ListReadableHomes(run_) != home_ids) co_return std::nullopt;
    const auto damaged = std::ranges::find_if(
        response->damaged_ranges, [&](ByteRange other) { return other.Contains(range); });
    if (damaged == response->damaged_ranges.end()) co_return std::nullopt;
    extended = GetUnloggedPrefix(run_, IntersectRanges(extended, *damaged));
    if (extended.length < range.length) co_return std::nullopt;
  }
  IncompleteHomeReader reader(copies_, extended, Version{}, priority_);
  if (!co_await reader.ReadRange() || !reader.missing_ranges().Contains(range)) {
    co_return std::nullopt;
  }
  co_return reader.awaited_disk() != nullptr ? range : reader.missing_ranges().ranges().front();
}

void HomeWriter::PlanBatch(HomeBatch& batch, RangeReader& reader) {
  reader.AllowReplacement(replacement_);
  if (GetHome().is_readable) reader.AvoidSource({.disk = &disk_, .run = &run_, .home = home_id_});
  const std::vector<Redirect> entries = std::exchange(batch.entries_, {});
  if (!entries.empty() && runs_.lost_ranges().ranges().empty()) {
    reader.AddEntries(run_, entries);
    return;
  }
  for (const ByteRange range : batch.data_ranges_) {
    for (const ByteRange part : runs_.lost_ranges().FindAbsent(range)) reader.AddRange(part);
  }
}

// A disk has only so many units with invalid sectors, and lost sectors would stay invalid.
std::vector<WritePiece> HomeWriter::ListZeroFill(const HomeBatch& batch) const {
  std::vector<WritePiece> pieces;
  if (batch.fillable_ranges_.ranges().empty()) return pieces;
  for (const ByteRange range : batch.data_ranges_) {
    for (const ByteRange fillable : batch.fillable_ranges_.FindPresent(range)) {
      for (const ByteRange lost : runs_.lost_ranges().FindPresent(fillable)) {
        volume_.RecordProbe("manager.lost_range_zeroed");
        pieces.push_back({lost.offset, Payload::FromZeros(lost.length)});
      }
    }
  }
  return pieces;
}

void HomeWriter::SendRequest(std::vector<WritePiece> pieces) {
  sent_pieces_ = pieces;
  call_ = volume_.CallNode(disk_, boot_id_,
                           WriteHomeRequest{.home = reference_,
                                            .priority = priority_,
                                            .sequence = ++GetHome().write_sequence,
                                            .pieces = std::move(pieces),
                                            .zero_ranges = sent_batch_.zero_ranges_,
                                            .new_watermark = sent_watermark_,
                                            .completes_home = completes_home_,
                                            .store_version = runs_.GetStoreVersion()},
                           GetTimeout());
}

Task<Result<>> HomeWriter::AwaitResponse() {
  for (int attempt_count = 0, refusal_count = 0;;) {
    while (!call_->is_ready()) {
      if (IsTargetLost()) co_return MakeError(ErrorCode::kUnavailable, "the home is unavailable");
      co_await volume_.clock().WaitFor(call_->completed(), kTargetPollInterval);
    }
    const Result<EmptyResponse> response = co_await *call_;
    if (IsInvalidated()) co_return MakeInvalidatedError(home_id_);
    if (response) {
      call_.reset();
      sent_pieces_.clear();
      RecordFilledRanges();
      GetHome().verified_boot_id = boot_id_;
      co_return {};
    }
    runs_.HandleHomeError(run_, home_id_, response.error(), sent_batch_.ListEndSectors());
    if (HasError(response, ErrorCode::kCorrupt)) runs_.InvalidateIncompleteHome(run_, GetHome());
    if (HasError(response, ErrorCode::kLimitExceeded) ||
        (HasError(response, ErrorCode::kConflict) && ++refusal_count < kMaxRefusalCount)) {
      co_await volume_.model_clock().SleepFor(kRefusalDelay);
      SendRequest(std::exchange(sent_pieces_, {}));
      continue;
    }
    // kOutOfOrder answers the second delivery of a duplicated request.
    if (++attempt_count == kMaxAttemptCount ||
        (!IsTransportError(response) && !HasError(response, ErrorCode::kOutOfOrder))) {
      co_return ForwardError(response);
    }
    volume_.RecordProbe("manager.home_write_retried");
    Result<std::vector<WritePiece>> pieces = co_await PrepareBatch(sent_batch_, sent_watermark_);
    if (!pieces) co_return ForwardError(pieces);
    SendRequest(*std::move(pieces));
  }
}

}  // namespace spindown::manager
