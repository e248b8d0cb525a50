#include "controller/testing/controller_fixture.h"

namespace spindown {
namespace {

using VolumeLocksTest = ControllerFixture;

TEST_F(VolumeLocksTest, UpdatesOfDifferentVolumesShareCommits) {
  std::vector<VolumeId> volumes;
  volumes.reserve(50);
  for (int index = 0; index < 50; ++index) {
    volumes.push_back(CreateVolume(fmt::format("v{}", index)));
  }
  std::vector<Future<Result<>>> updates;
  updates.reserve(volumes.size());
  for (const VolumeId id : volumes) {
    updates.push_back(GetLeader().UpdateVolume(id, {.iops_limit = id}));
  }
  std::set<Revision> revisions;
  for (size_t index = 0; index < volumes.size(); ++index) {
    ASSERT_TRUE(Await(updates[index]));
    const auto [record, revision] = PeekRecord<VolumeRecord>(metadata, volumes[index]);
    EXPECT_EQ(record.limits.requests_per_second, volumes[index]);
    revisions.insert(revision);
  }
  EXPECT_EQ(revisions.size(), 2);
}

TEST_F(VolumeLocksTest, ConcurrentUpdatesOfOneVolumeAllTakeEffect) {
  const VolumeId id = CreateVolume();
  const auto first = GetLeader().UpdateVolume(id, {.granted_client = "first"});
  const auto second = GetLeader().UpdateVolume(id, {.granted_client = "second"});
  ASSERT_TRUE(Await(first));
  ASSERT_TRUE(Await(second));
  EXPECT_THAT(PeekRecord<VolumeRecord>(metadata, id).record.allowed_clients,
              testing::ElementsAre("first", "second"));
}

TEST_F(VolumeLocksTest, ConflictOfOneGroupMemberFailsNoOther) {
  auto& store = const_cast<LeaderStore&>(GetLeader().store());  // NOLINT(*-const-cast)
  std::vector<Result<Revision>> results(4);
  const auto write = [](LeaderStore& target, Transaction transaction,
                        Result<Revision>& result) -> Task<> {
    result = co_await target.WriteInGroup(std::move(transaction));
  };
  TaskScope writes;
  for (size_t index = 0; index < results.size(); ++index) {
    const Revision expected_revision = index == 2 ? 1 : 0;
    writes.Spawn(write(store,
                       {.comparisons = {{"absent", expected_revision}},
                        .puts = {{fmt::format("key{}", index), "value"}}},
                       results[index]));
  }
  Await(writes.Join());
  for (size_t index = 0; index < results.size(); ++index) {
    EXPECT_EQ(results[index].has_value(), index != 2);
    EXPECT_EQ(metadata.Get(fmt::format("key{}", index)).revision, results[index].value_or(0));
  }
}

}  // namespace
}  // namespace spindown
