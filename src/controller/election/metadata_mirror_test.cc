#include "controller/election/metadata_mirror.h"

#include <gmock/gmock.h>

#include "controller/election/leader_store.h"
#include "metadata/memory/memory_metadata_store.h"
#include "metadata/retention_records.h"
#include "metadata/schema.h"

namespace spindown {
namespace {

class ListCounter final : public MetadataStore {
 public:
  explicit ListCounter(MetadataStore& store) : store_(store) {}

  Task<Result<KeyValue>> Get(std::string key) override { return store_.Get(key); }
  Task<Result<std::vector<KeyValue>>> List(std::string prefix) override {
    return store_.List(prefix);
  }
  Task<Result<std::vector<KeyValue>>> ListModified(std::string prefix,
                                                   Revision min_revision) override {
    auto entries = co_await store_.ListModified(prefix, min_revision);
    listed_count += entries.value().size();
    max_list_size = std::max(max_list_size, entries->size());
    co_return entries;
  }
  Task<Result<Revision>> Commit(Transaction transaction) override {
    return store_.Commit(transaction);
  }

  size_t listed_count = 0;
  size_t max_list_size = 0;

 private:
  MetadataStore& store_;
};

class MetadataMirrorTest : public testing::Test {
 protected:
  MetadataMirrorTest() {
    for (VolumeId id = 1; id <= 10; ++id) PutVolume(id, "first");
    Commit({.puts = {{kRenewalKey, ""}}});
  }

  void Commit(const Transaction& transaction) { ASSERT_TRUE(server_.Commit(transaction)); }
  void PutVolume(VolumeId id, std::string name) {
    last_id_ = std::max(last_id_, id);
    Commit({.puts = {MakePut(id, VolumeRecord{id, std::move(name)}),
                     MakePut("", VolumeCounterRecord{last_id_})}});
  }

  void PutState(VolumeId id) {
    last_id_ = std::max(last_id_, id);
    Commit({.puts = {MakePut(id, VolumeState{id}), MakePut("", VolumeCounterRecord{last_id_})}});
  }

  // Like ListAndCompare, for the keys and the revisions of the states.
  size_t ListAndCompareStates() {
    counter_.listed_count = counter_.max_list_size = 0;
    const MetadataMirror::Copy copy =
        world_.RunToCompletion(mirror_.TakeRecords(VolumeState::kKeyPrefix)).value();
    EXPECT_TRUE(std::ranges::equal(copy.entries, server_.List(std::string(VolumeState::kKeyPrefix)),
                                   [](const auto& copied, const KeyValue& stored) {
                                     return copied.first == stored.key &&
                                            copied.second.revision == stored.revision;
                                   }));
    return counter_.listed_count;
  }

  void FollowStore() {
    TaskScope following;
    following.Spawn(mirror_.FollowStore(1s));
    world_.RunFor(1500ms);
  }

  // Requires that the mirror lists the keys of the store. Returns how many it has read for that.
  size_t ListAndCompare() {
    const std::string prefix(VolumeRecord::kKeyPrefix);
    const auto get_fields = [](const KeyValue& entry) {
      return std::tuple(entry.key, entry.value, entry.revision);
    };
    counter_.listed_count = 0;
    MetadataMirror::Copy copy =
        world_.RunToCompletion(mirror_.TakeRecords(VolumeRecord::kKeyPrefix)).value();
    std::vector<KeyValue> entries;
    for (auto& [key, entry] : copy.entries) {
      const auto stored = MetadataMirror::TakeValue<VolumeRecord>(entry);
      entries.push_back(
          {.key = key, .value = EncodeRecord(stored.record), .revision = stored.revision});
    }
    EXPECT_TRUE(std::ranges::equal(entries, server_.List(prefix), {}, get_fields, get_fields));
    return counter_.listed_count;
  }

  VolumeId last_id_ = 0;
  VirtualWorld world_;
  MemoryMetadataServer server_{world_};
  VirtualProcess process_{world_, "controller:1"};
  MemoryMetadataStore client_{server_, process_};
  ListCounter counter_{client_};
  MetadataMirror mirror_{counter_, process_.clock()};
};

TEST_F(MetadataMirrorTest, ListReadsOnlyTheChangesSinceTheLastUpdate) {
  FollowStore();
  PutVolume(3, "second");
  PutVolume(11, "first");
  DeletedVolumesRecord deleted;
  deleted.ids.Insert({5, 5});
  Commit({.puts = {MakePut("", deleted)}, .deletes = {MakeKey<VolumeRecord>(5)}});
  EXPECT_EQ(ListAndCompare(), 2);
  EXPECT_EQ(ListAndCompare(), 10);
}

TEST_F(MetadataMirrorTest, ChangesOfManyVolumesAreListedInShards) {
  for (VolumeId id = 1; id <= 2500; ++id) PutState(id);
  Commit({.puts = {{kRenewalKey, ""}}});
  FollowStore();
  for (VolumeId id = 2; id <= 4100; ++id) PutState(id);
  EXPECT_EQ(ListAndCompareStates(), 4099);
  EXPECT_EQ(counter_.max_list_size, 1000);
}

TEST_F(MetadataMirrorTest, VolumeWithAFarHigherIdIsListed) {
  for (VolumeId id = 1; id <= 1500; ++id) PutState(id);
  Commit({.puts = {{kRenewalKey, ""}}});
  FollowStore();
  PutState(UINT32_MAX);
  EXPECT_EQ(ListAndCompareStates(), 1);
}

TEST_F(MetadataMirrorTest, UndecodableRecordIsAnError) {
  FollowStore();
  Commit({.puts = {{MakeKey<VolumeRecord>(3), "no record"}}});
  EXPECT_TRUE(HasError(world_.RunToCompletion(mirror_.TakeRecords(VolumeRecord::kKeyPrefix)),
                       ErrorCode::kUnsupportedVersion));
}

TEST_F(MetadataMirrorTest, KeyThatAnotherProgramHasDeletedIsNotListed) {
  FollowStore();
  Commit({.deletes = {MakeKey<VolumeRecord>(5)}});
  PutVolume(11, "first");
  ListAndCompare();
}

TEST_F(MetadataMirrorTest, RolledBackCommitAfterTheLastRenewalIsNotListed) {
  const MemoryMetadataServer::Contents contents = server_.CopyContents();
  PutVolume(3, "rolled back");
  FollowStore();
  server_.ReplaceContents(contents);
  PutVolume(4, "has the revision of the commit that was rolled back");
  ListAndCompare();
}

}  // namespace
}  // namespace spindown
