#include "manager/reclaim/home_writer.h"

#include <algorithm>
#include <utility>

#include "manager/snapshot/preserver.h"
#include "manager/state/byte_ranges.h"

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

// Requires that all sectors of `range` have the same sources.
std::vector<HomeId> ListSourceHomes(const Run& run, ByteRange range) {
  std::vector<HomeId> ids;
  for (const Home& home : run.homes()) {
    if (home.CanSupply(range) && !home.status->is_removed) ids.push_back(home.id);
  }
  return ids;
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
      priority_(priority) {
  SPINDOWN_CHECK(!home.has_writer);
  home.has_writer = true;
}

HomeWriter::~HomeWriter() {
  GetHome().has_writer = false;
  run_.UnpinRanges(GetHome());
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
  for (const ByteRange damaged : response->damaged_ranges) batch.AddRange(damaged);
  co_return {};
}

CallTimeout HomeWriter::GetTimeout() const {
  return MakeSilenceTimeout(kBaseTimeout + volume_.host().ToRealDuration(kMaxSpinUpWait));
}

Task<Result<>> HomeWriter::WriteLastBatch(HomeBatch batch, Version new_watermark,
                                          bool completes_home) {
  if (completes_home && !sent_batches_.empty()) {
    // A retry of the batch in flight must not complete the home.
    if (const Result<> written = co_await AwaitSentBatch(); !written) co_return written;
    // The records of these entries can have moved meanwhile, and their streams be removed.
    batch.entries_.clear();
  }
  completes_home_ = completes_home;
  const Result<> sent = co_await SendBatch(std::move(batch), new_watermark);
  if (!sent) co_return sent;
  co_return co_await AwaitSentBatch();
}

Task<Result<>> HomeWriter::AwaitSentBatch() {
  Result<> status;
  while (status && !sent_batches_.empty()) status = co_await AwaitResponse();
  co_return status;
}

Task<Result<>> HomeWriter::WriteRanges(std::span<const ByteRange> data_ranges,
                                       std::span<const ByteRange> zero_ranges) {
  const BatchLimits limits = volume_.host().GetTuning(disk_).background_batch;
  HomeBatch batch(limits);
  batch.zero_ranges_.assign(zero_ranges.begin(), zero_ranges.end());
  for (const ByteRange range : data_ranges) {
    for (uint64_t offset = range.offset; offset < range.end();) {
      // The alignment keeps each checksum unit within one batch.
      const ByteRange part = GetAlignedPrefix(MakeRange(offset, range.end()), limits.data_size);
      offset = part.end();
      batch.AddRange(part);
      batch.may_omit_ranges_ = true;
      if (!batch.IsFull()) continue;
      const Result<> sent = co_await WriteBatch(std::exchange(batch, HomeBatch(limits)));
      if (!sent) co_return sent;
    }
  }
  if (batch.IsEmpty()) co_return {};
  co_return co_await WriteBatch(std::move(batch));
}

Task<Result<>> HomeWriter::SendBatch(HomeBatch batch, std::optional<Version> new_watermark) {
  uint64_t memory_size = batch.data_size();
  for (const SentBatch& sent : sent_batches_) memory_size += sent.batch.data_size();
  charge_.SetSize(memory_size);
  Result<std::vector<WritePiece>> pieces = co_await PrepareBatch(batch, new_watermark);
  if (!pieces) co_return ForwardError(pieces);
  const size_t max_other_count = is_pipelined_ && !new_watermark ? 1 : 0;
  while (sent_batches_.size() > max_other_count) {
    if (const Result<> written = co_await AwaitResponse(); !written) co_return written;
  }
  if (!sent_batches_.empty()) volume_.RecordProbe("manager.home_write_pipelined");
  SendRequest(sent_batches_.emplace_back(std::move(batch), *std::move(pieces), new_watermark));
  co_return {};
}

// The read can return versions that commit while it runs, so the preservation follows it. A
// watermark also passes the retained records, which no pass writes.
Task<Result<std::vector<WritePiece>>> HomeWriter::PrepareBatch(
    HomeBatch& batch, std::optional<Version> new_watermark) {
  if (!batch.pieces_.empty()) co_return batch.pieces_;
  Result<std::vector<WritePiece>> pieces = co_await ReadBatch(batch);
  if (!pieces || copies_.preserver == nullptr) co_return pieces;
  const Result<> preserved = co_await copies_.preserver->PreserveRange(
      run_, new_watermark > Version{} ? run_.range() : batch.GetSpan(), priority_);
  if (!preserved) co_return ForwardError(preserved);
  co_return pieces;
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
    if (batch.may_omit_ranges_ &&
        (HasError(read, ErrorCode::kUnavailable) || run_.HasOutdatedHome()) &&
        co_await OmitUnreadableRanges(batch)) {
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
      const bool may_have_copy = !ListSourceHomes(run_, *lost_range).empty() ||
                                 GetUnloggedPrefix(run_, *lost_range) != *lost_range;
      if (may_have_copy) co_await volume_.clock().SleepFor(kLossConfirmationDelay);
      co_await Yield();
      continue;
    }
    const std::optional<ByteRange> extended = co_await ExtendLostRange(*lost_range);
    if (!extended || !runs_.MarkLost(*extended)) co_return ForwardError(read);
  }
}

Task<bool> HomeWriter::OmitUnreadableRanges(HomeBatch& batch) {
  if (runs_.CountHeldRanges() + omitted_ranges_.ranges().size() >= kMaxHeldRangeCount) {
    co_return false;
  }
  const RangeSet batch_ranges(batch.data_ranges_);
  RangeSet omitted =
      batch_ranges.Intersect(RangeSet(runs_.allocation().ranges())).Subtract(runs_.lost_ranges());
  std::vector<std::pair<HomeId, ByteRange>> sources;
  for (const ByteRange range : omitted.ranges()) {
    run_.VisitUniformParts(range, [&](ByteRange part) {
      for (const HomeId id : ListSourceHomes(run_, part)) sources.emplace_back(id, part);
    });
  }
  for (const auto& [id, range] : sources) {
    const Home* const home = run_.FindHome(id);
    if (home == nullptr || !home->IsReachable(volume_.clock().GetTime())) continue;
    RangeSet damaged_ranges;
    if (!home->IsVerified()) {
      const FindHomeDamageRequest request{
          .home = run_.MakeReference(*home), .priority = priority_, .range = range};
      auto response =
          co_await volume_.CallNode(*home->status, home->status->boot_id, request, GetTimeout());
      if (!response) continue;
      damaged_ranges = RangeSet(std::move(response->damaged_ranges));
    }
    for (const ByteRange intact : damaged_ranges.FindAbsent(range)) omitted.Erase(intact);
  }
  run_.redirects().VisitRange(batch.GetSpan(), [&](const Redirect& entry) {
    omitted.Erase(entry.range());
    return true;
  });
  if (omitted.empty()) co_return false;
  volume_.RecordProbe("manager.unreadable_range_omitted");
  batch.data_ranges_ = batch_ranges.Subtract(omitted).ranges();
  omitted_ranges_ = omitted_ranges_.Unite(omitted);
  co_return true;
}

Task<std::optional<ByteRange>> HomeWriter::ExtendLostRange(ByteRange range) {
  const ByteRange window = IntersectRanges(run_.range(), {range.offset, kLossSearchSize});
  ByteRange extended = GetUnloggedPrefix(run_, run_.GetUniformPrefix(window));
  const std::vector<HomeId> home_ids = ListSourceHomes(run_, range);
  if (extended.length <= range.length || home_ids.empty()) co_return range;
  for (const HomeId id : home_ids) {
    const Home& home = *run_.FindHome(id);
    const FindHomeDamageRequest request{
        .home = run_.MakeReference(home), .priority = priority_, .range = extended};
    const auto response =
        co_await volume_.CallNode(*home.status, home.status->boot_id, request, GetTimeout());
    if (!response || ListSourceHomes(run_, range) != home_ids) co_return std::nullopt;
    const auto damaged = std::ranges::find_if(
        response->damaged_ranges, [&](ByteRange other) { return other.Contains(range); });
    if (damaged == response->damaged_ranges.end()) co_return std::nullopt;
    extended = GetUnloggedPrefix(run_, run_.GetUniformPrefix(IntersectRanges(extended, *damaged)));
    if (extended.length < range.length) co_return std::nullopt;
  }
  co_return extended;
}

void HomeWriter::PlanBatch(HomeBatch& batch, RangeReader& reader) {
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

void HomeWriter::SendRequest(SentBatch& sent) {
  uint64_t awaited_sequence = 0;
  for (const SentBatch& other : sent_batches_) {
    if (&other != &sent) awaited_sequence = other.sequence;
  }
  sent.sequence = ++GetHome().write_sequence;
  sent.call = volume_.CallNode(disk_, boot_id_,
                               WriteHomeRequest{.home = reference_,
                                                .priority = priority_,
                                                .sequence = sent.sequence,
                                                .pieces = sent.pieces,
                                                .zero_ranges = sent.batch.zero_ranges_,
                                                .new_watermark = sent.watermark,
                                                .completes_home = completes_home_,
                                                .store_version = runs_.GetStoreVersion(),
                                                .awaited_sequence = awaited_sequence},
                               GetTimeout());
}

Task<Result<>> HomeWriter::AwaitResponse() {
  SentBatch& sent = sent_batches_.front();
  for (int attempt_count = 0, refusal_count = 0;;) {
    while (!sent.call->is_ready()) {
      if (IsTargetLost()) co_return MakeError(ErrorCode::kUnavailable, "the home is unavailable");
      co_await volume_.clock().WaitFor(sent.call->completed(), kTargetPollInterval);
    }
    const Result<EmptyResponse> response = co_await *sent.call;
    if (!GetHome().HasData()) {
      co_return MakeError(ErrorCode::kConflict, "home {} has become a placeholder", home_id_);
    }
    if (response) {
      sent_batches_.erase(sent_batches_.begin());
      GetHome().verified_boot_id = boot_id_;
      co_return {};
    }
    runs_.HandleHomeError(run_, home_id_, response.error(), sent.batch.ListEndSectors());
    if (HasError(response, ErrorCode::kLimitExceeded) ||
        (HasError(response, ErrorCode::kConflict) && ++refusal_count < kMaxRefusalCount)) {
      co_await volume_.model_clock().SleepFor(kRefusalDelay);
      SendRequest(sent);
      continue;
    }
    // kOutOfOrder answers the second delivery of a duplicated request, or one that was overtaken.
    if (++attempt_count == kMaxAttemptCount ||
        (!IsTransportError(response) && !HasError(response, ErrorCode::kOutOfOrder))) {
      co_return ForwardError(response);
    }
    volume_.RecordProbe("manager.home_write_retried");
    Result<std::vector<WritePiece>> pieces = co_await PrepareBatch(sent.batch, sent.watermark);
    if (!pieces) co_return ForwardError(pieces);
    sent.pieces = *std::move(pieces);
    SendRequest(sent);
  }
}

}  // namespace spindown::manager
