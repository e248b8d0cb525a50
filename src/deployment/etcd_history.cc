#include "deployment/etcd_history.h"

#include <protozero/pbf_reader.hpp>

#include <algorithm>

#include "deployment/protobuf_fields.h"
#include "metadata/cluster_record.h"
#include "metadata/etcd/etcd_messages.h"
#include "metadata/records.h"

namespace spindown {
namespace {

// Returns the key prefix and the record. Unset for any other key or value.
template <typename Record>
std::optional<std::pair<std::string, Record>> ParseSingleton(std::string_view key,
                                                             std::string_view stored_value) {
  if (!key.ends_with(Record::kKeyPrefix)) return std::nullopt;
  key.remove_suffix(Record::kKeyPrefix.size());
  const auto stored =
      DecodeRecord<Record>({.value = std::string(RemoveEtcdChecksum(stored_value)), .revision = 1});
  if (!stored || !key.ends_with('/')) return std::nullopt;
  return std::pair(std::string(key), stored->record);
}

}  // namespace

std::vector<std::string> EtcdHistory::ListKeys() const {
  return {key_prefix + MakeKey<ClusterRecord>(""), key_prefix + MakeKey<RestoreRecord>("")};
}

void EtcdHistoryScanner::AddValue(std::string_view key, std::string_view stored_value) {
  if (const auto cluster = ParseSingleton<ClusterRecord>(key, stored_value)) {
    cluster_ids_[cluster->first] = cluster->second.id;
  }
  if (const auto restore = ParseSingleton<RestoreRecord>(key, stored_value)) {
    RestoreRecord& latest = restores_[restore->first];
    if (restore->second.generation >= latest.generation) latest = restore->second;
  }
}

// The messages are InternalRaftRequest{6: txn}, TxnRequest{1: compare, 2: repeated success},
// RequestOp{2: request_put} and PutRequest{1: key, 2: value}.
void EtcdHistoryScanner::AddRaftRequest(std::string_view request) try {
  const std::string_view transaction = ParseProtobufFields(request).bytes[6];
  // The outcome of a comparison is unknown. The transactions of a restore have none.
  if (!ParseProtobufFields(transaction).bytes[1].empty()) return;
  protozero::pbf_reader reader(transaction.data(), transaction.size());
  while (reader.next(2, protozero::pbf_wire_type::length_delimited)) {
    const protozero::data_view operation = reader.get_view();
    const ProtobufFields put =
        ParseProtobufFields(ParseProtobufFields({operation.data(), operation.size()}).bytes[2]);
    AddValue(put.bytes[1], put.bytes[2]);
  }
} catch (const protozero::exception&) {
  return;  // The entry is no request, but a change of the membership.
}

std::optional<EtcdHistory> EtcdHistoryScanner::GetHistory() const {
  if (cluster_ids_.empty()) return std::nullopt;
  const auto& [key_prefix, cluster_id] = *cluster_ids_.begin();
  const auto restore = restores_.find(key_prefix);
  return EtcdHistory{key_prefix, cluster_id,
                     restore == restores_.end() ? RestoreRecord() : restore->second};
}

bool IsEtcdHistoryOutdated(const EtcdHistory& own, std::span<const EtcdHistory> others) {
  return std::ranges::count(others, own) == 0 &&
         std::ranges::any_of(others, [&](const EtcdHistory& other) {
           return std::ranges::count(others, other) > 1 ||
                  (other.cluster_id == own.cluster_id &&
                   other.restore.generation > own.restore.generation);
         });
}

}  // namespace spindown
