#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "controller/election/election.h"
#include "controller/election/metadata_mirror.h"
#include "controller/state/time_slicer.h"
#include "metadata/records.h"
#include "runtime/future.h"
#include "runtime/semaphore.h"

namespace spindown {

template <typename Record, typename Id>
Transaction::Put MakePut(const Id& id, const Record& record) {
  return {MakeKey<Record>(id), EncodeRecord(record)};
}

// The metadata store as one term uses it. Operations wait out an outage, so that no outcome is
// unknown, and every transaction is conditional on the term.
class LeaderStore {
 public:
  LeaderStore(Runtime& runtime, MetadataStore& metadata, const Election& election,
              MetadataMirror& mirror)
      : runtime_(runtime), metadata_(metadata), election_(election), mirror_(mirror) {}

  // Fails with kUnavailable unless the term is renewed within a few seconds. It keeps an operation
  // from blocking during an outage, and a deposed leader from commanding a BMC.
  Task<Result<>> ConfirmTerm();
  bool IsTermConfirmed() const { return election_.IsRecentlyRenewed(); }
  Duration GetConfirmedDuration() const { return election_.GetRenewedDuration(); }
  const LeaderRecord& leader() const { return election_.leader().record; }
  uint64_t term() const { return leader().term; }
  const TermPosition& position() const { return election_.position(); }

  // kConflict can also mean that an earlier attempt of this call has been applied.
  Task<Result<Revision>> Commit(Transaction transaction);
  // Applies `transaction`, whose keys only the leader writes, exactly once. Calls that share their
  // first key must not overlap. Never completes in a term that has ended. Fails with kConflict
  // only if one of the comparisons of `transaction` does not hold.
  Task<Result<Revision>> Write(Transaction transaction);
  // Like Write, for a transaction without deletions. Concurrent calls, which must not share a key,
  // share commits. The failure of one never fails another. A cancelled call may still be applied.
  Task<Result<Revision>> WriteInGroup(Transaction transaction);

  // Fails with kNotFound for a missing record.
  template <typename Record, typename Id>
  Task<Result<Stored<Record>>> Get(Id id) {
    return Retry([this, id] { return GetRecord<Record>(metadata_, id); });
  }

  // Omits the keys whose revision is below `min_revision`.
  Task<Result<std::vector<KeyValue>>> ListEncoded(std::string prefix, Revision min_revision = 0) {
    return Retry(
        [this, prefix, min_revision] { return metadata_.ListModified(prefix, min_revision); });
  }

  // See MetadataMirror::TakeRecords.
  template <typename Record>
  Task<Result<MetadataMirror::Copy>> TakeMirrored() {
    return mirror_.TakeRecords(Record::kKeyPrefix);
  }

  // Omits the records whose revision is below `min_revision`, or whose name lacks `name_prefix`.
  template <typename Record>
  Task<Result<std::vector<Stored<Record>>>> List(Revision min_revision = 0,
                                                 std::string name_prefix = "") {
    auto entries = co_await ListEncoded(MakeKey<Record>(name_prefix), min_revision);
    if (!entries) co_return ForwardError(entries);
    std::vector<Stored<Record>> records;
    TimeSlicer slicer(runtime_.clock);
    for (KeyValue& entry : *entries) {
      Result<Stored<Record>> stored = DecodeRecord<Record>(std::exchange(entry, {}));
      if (!stored) co_return ForwardError(stored);
      records.push_back(std::move(*stored));
      if (slicer.ShouldYield()) co_await slicer.Yield();
    }
    co_return records;
  }

  // Reads the only record of its type into `record`, if it exists.
  template <typename Record>
  Task<Result<>> LoadSingleton(std::optional<Record>& record) {
    Result<Stored<Record>> stored = co_await Get<Record>(std::string());
    if (!stored && stored.error().code != ErrorCode::kNotFound) co_return ForwardError(stored);
    if (stored) record = std::move(stored->record);
    co_return {};
  }

  // An unset `record` deletes the key.
  template <typename Record>
  Task<Result<Revision>> SaveSingleton(const std::optional<Record>& record) {
    if (record) return Write({.puts = {MakePut("", *record)}});
    return Write({.deletes = {MakeKey<Record>("")}});
  }

 private:
  static constexpr Duration kRetryDelay = 200ms;
  static constexpr uint64_t kMaxConcurrentRequestCount = 128;

  struct GroupMember {
    Transaction transaction;
    Promise<Result<Revision>> result;
  };

  Task<> WriteGroups();
  std::vector<GroupMember> TakeGroup();
  Task<> WriteMember(GroupMember member);

  template <typename Operation>
  std::invoke_result_t<Operation> Retry(Operation operation) {
    const Semaphore::Permit permit = co_await requests_.Acquire();
    for (;; co_await runtime_.clock.SleepFor(kRetryDelay)) {
      auto result = co_await operation();
      if (!IsTransportError(result)) {
        co_return result;
      }
    }
  }

  Runtime& runtime_;
  MetadataStore& metadata_;
  const Election& election_;
  MetadataMirror& mirror_;
  Semaphore requests_{kMaxConcurrentRequestCount};
  // One for each volume that is locked.
  std::deque<GroupMember> pending_members_;
  TaskScope group_writer_;
};

}  // namespace spindown
