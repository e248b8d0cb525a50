// Usage: log_loader ETCD_URL VOLUME_ID RECORD_COUNT NODE_ID...
//
// Prepares benchmarks/recovery.py, because no policy spreads one volume over hundreds of loggers.
// In the epoch of the volume's idle manager, opens a stream on each pair of the given nodes and
// appends one-sector records to them in turn. Record i holds the text of i, in sector 2 * i.

#include <algorithm>
#include <numeric>
#include <span>
#include <string>
#include <vector>

#include "base/result_macros.h"
#include "base/text.h"
#include "metadata/etcd/etcd_store.h"
#include "metadata/records.h"
#include "metadata/schema.h"
#include "rpc/log_messages.h"
#include "rpc/rpc.h"
#include "runtime/posix/posix_environment.h"

namespace spindown {
namespace {

// Above the ID of any stream that the manager opens meanwhile.
constexpr StreamId kFirstStreamId = 1000;
constexpr size_t kBatchRecordCount = 512;
// The records of each stream that no later append marks as committed.
constexpr size_t kTailRecordCount = 8;

// Returns the records of each stream. Consecutive versions have random offsets.
std::vector<std::vector<LogRecord>> MakeRecords(Epoch epoch, uint64_t count, size_t stream_count) {
  std::vector<uint64_t> numbers(count);
  std::iota(numbers.begin(), numbers.end(), 0);
  std::ranges::shuffle(numbers, Random(1));
  std::vector<std::vector<LogRecord>> records(stream_count);
  for (uint64_t index = 0; index < count; ++index) {
    records[index % stream_count].push_back(
        {.version = Version::Make(epoch, index + 1),
         .range = {2 * numbers[index] * kSectorSize, kSectorSize},
         .data = Payload::FromBytes(fmt::format("{:512}", numbers[index]))});
  }
  return records;
}

Task<> AppendRecords(Network& network, PeerId peer, AppendLogRequest request,
                     std::span<const LogRecord> records, Result<>& result) {
  while (!records.empty() && result) {
    const size_t count = records.size() <= kTailRecordCount
                             ? records.size()
                             : std::min(kBatchRecordCount, records.size() - kTailRecordCount);
    request.records.assign(records.begin(), records.begin() + count);
    const Result<AppendLogResponse> response = co_await CallPeer(network, peer, request, 1min);
    if (!response) result = ForwardError(response);
    request.committed_end_index = request.first_index += count;
    records = records.subspan(count);
  }
}

Result<> LoadLogs(const std::vector<std::string>& arguments) {
  if (arguments.size() < 5 || arguments.size() % 2 == 0) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "expected ETCD_URL VOLUME_ID RECORD_COUNT and an even number of node IDs");
  }
  SPINDOWN_ASSIGN_OR_RETURN(const VolumeId volume, ParseUnsigned(arguments[1]));
  SPINDOWN_ASSIGN_OR_RETURN(const uint64_t record_count, ParseUnsigned(arguments[2]));
  EventLoop loop;
  SPINDOWN_ASSIGN_OR_RETURN(const auto environment, PosixEnvironment::Create(loop, {}));
  SPINDOWN_ASSIGN_OR_RETURN(const auto store, CreateEtcdStore(loop, {.endpoints = {arguments[0]}}));
  SPINDOWN_ASSIGN_OR_RETURN(const auto stored, loop.Run(GetRecord<EpochRecord>(*store, volume)));
  SPINDOWN_ASSIGN_OR_RETURN(const auto desired, loop.Run(GetRecord<VolumeRecord>(*store, volume)));

  Network& network = environment->runtime().network;
  const Epoch epoch = stored.record.epoch;
  auto node_argument = arguments.begin() + 3;
  const auto stream_records = MakeRecords(epoch, record_count, (arguments.size() - 3) / 2);
  std::vector<StreamRecord> streams;
  Result<> appended;
  TaskScope appends;
  for (const std::vector<LogRecord>& records : stream_records) {
    StreamRecord& stream = streams.emplace_back(kFirstStreamId + streams.size(), epoch);
    for (StreamMember& member : stream.members) {
      SPINDOWN_ASSIGN_OR_RETURN(const NodeId id, ParseUnsigned(*node_argument++));
      SPINDOWN_ASSIGN_OR_RETURN(const auto node, loop.Run(GetRecord<NodeRecord>(*store, id)));
      member = {.disk = {.node = id}, .boot_id = node.record.boot_id};
      appends.Spawn(AppendRecords(
          network, network.ResolvePeer(node.record.address),
          {.header = {volume, epoch, member.boot_id, desired.record.nonce}, .stream = stream.id},
          records, appended));
    }
  }
  loop.Run(appends.Join());
  SPINDOWN_RETURN_IF_ERROR(appended);

  SPINDOWN_ASSIGN_OR_RETURN(auto state, loop.Run(GetRecord<VolumeState>(*store, volume)));
  state.record.streams.insert(state.record.streams.end(), streams.begin(), streams.end());
  state.record.next_stream_id = streams.back().id + 1;
  const std::string key = MakeKey<VolumeState>(volume);
  SPINDOWN_RETURN_IF_ERROR(loop.Run(store->Commit(
      {.comparisons = {{key, state.revision}}, .puts = {{key, EncodeRecord(state.record)}}})));
  return {};
}

}  // namespace
}  // namespace spindown

int main(int argument_count, char** arguments) {
  const auto result = spindown::LoadLogs({arguments + 1, arguments + argument_count});
  if (!result) fmt::print(stderr, "log_loader: {}\n", result.error().message);
  return result ? 0 : 1;
}
