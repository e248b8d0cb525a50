#pragma once

// Typed access to the metadata store. A record is an aggregate with a static `kKeyPrefix`.

#include <string>
#include <string_view>
#include <vector>

#include "base/codec.h"
#include "base/protobuf.h"
#include "metadata/metadata_store.h"

namespace spindown {

// The first byte of every value.
inline constexpr char kMetadataFormatVersion = 2;
inline constexpr char kPositionalMetadataVersion = 1;  // Written by release 0.1.0.

template <typename Record>
struct Stored {
  Record record;
  Revision revision = 0;
};

template <typename Record>
std::string MakeKey(uint32_t id) {
  return fmt::format("{}{:010}", Record::kKeyPrefix, id);
}

template <typename Record>
std::string MakeKey(std::string_view name) {
  return fmt::format("{}{}", Record::kKeyPrefix, name);
}

template <typename Record>
std::string EncodeRecord(const Record& record) {
  return kMetadataFormatVersion + EncodeProtobuf(record);
}

// Fails with kNotFound for a missing key.
template <typename Record>
Result<Stored<Record>> DecodeRecord(const KeyValue& entry) {
  if (entry.revision == 0) return MakeError(ErrorCode::kNotFound, "no metadata key {}", entry.key);
  const bool is_positional = entry.value.starts_with(kPositionalMetadataVersion);
  if (!is_positional && !entry.value.starts_with(kMetadataFormatVersion)) {
    return MakeError(ErrorCode::kUnsupportedVersion,
                     "metadata key {} does not have format version {:d}; upgrade spindown",
                     entry.key, kMetadataFormatVersion);
  }
  const std::string_view fields = std::string_view(entry.value).substr(1);
  Result<Record> record =
      is_positional ? DecodeFromString<Record>(fields) : DecodeProtobuf<Record>(fields);
  if (!record) {
    return MakeError(record.error().code, "metadata key {}: {}", entry.key, record.error().message);
  }
  return Stored<Record>{std::move(*record), entry.revision};
}

// `id` is a numeric ID or a std::string name. Fails with kNotFound for a missing record.
template <typename Record, typename Id>
Task<Result<Stored<Record>>> GetRecord(MetadataStore& store, Id id) {
  const Result<KeyValue> entry = co_await store.Get(MakeKey<Record>(id));
  if (!entry) co_return ForwardError(entry);
  co_return DecodeRecord<Record>(*entry);
}

// Like GetRecord, but a missing record yields a default one with revision 0.
template <typename Record, typename Id>
Task<Result<Stored<Record>>> GetRecordOrDefault(MetadataStore& store, Id id) {
  Result<Stored<Record>> stored = co_await GetRecord<Record>(store, std::move(id));
  if (HasError(stored, ErrorCode::kNotFound)) co_return Stored<Record>();
  co_return stored;
}

// Replaces the record. Fails with kConflict unless it still has `stored.revision`.
template <typename Record, typename Id>
Task<Result<Revision>> SwapRecord(MetadataStore& metadata, Id id, const Stored<Record>& stored) {
  const std::string key = MakeKey<Record>(id);
  return metadata.Commit(
      {.comparisons = {{key, stored.revision}}, .puts = {{key, EncodeRecord(stored.record)}}});
}

template <typename Record>
Task<Result<std::vector<Stored<Record>>>> ListRecords(MetadataStore& store) {
  const auto entries = co_await store.List(std::string(Record::kKeyPrefix));
  if (!entries) co_return ForwardError(entries);
  std::vector<Stored<Record>> records;
  for (const KeyValue& entry : *entries) {
    Result<Stored<Record>> stored = DecodeRecord<Record>(entry);
    if (!stored) co_return ForwardError(stored);
    records.push_back(std::move(*stored));
  }
  co_return records;
}

}  // namespace spindown
