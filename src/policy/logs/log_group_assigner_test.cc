#include "policy/logs/log_group_assigner.h"

#include <gtest/gtest.h>

#include <cmath>
#include <map>
#include <random>
#include <set>

#include "base/random.h"
#include "policy/parameters.h"

namespace spindown {
namespace {

class LogGroupAssignerTest : public testing::Test {
 protected:
  static constexpr NodeId kNodeCount = 200;
  static constexpr VolumeId kVolumeCount = 10'000;

  // Returns the number of volumes that have changed their group.
  size_t AssignVolumes(bool are_loads_known = true) {
    double load = 0;
    for (const auto& [id, volume] : volumes_) load += volume.load;
    group_count_ = std::max(group_count_, static_cast<size_t>(std::ceil(load)));
    assigner_.AssignVolumes(volumes_, group_count_, are_loads_known);
    size_t change_count = 0;
    for (const auto& [id, volume] : volumes_) {
      const size_t index = assigner_.GetGroupIndex(id);
      change_count += std::exchange(indexes_.try_emplace(id, index).first->second, index) != index;
    }
    return change_count;
  }

  size_t CreateIdleVolumes() {
    size_t change_count = 0;
    for (VolumeId id = 1; id <= kVolumeCount; ++id) {
      volumes_[id] = {.load = kParameters.logs.min_volume_load, .manager = 1 + (id % kNodeCount)};
      if (id % 250 == 0) change_count += AssignVolumes();
    }
    return change_count;
  }

  // Raises the loads in steps, to a log-normal distribution with a total of about 12.
  void StartWrites() {
    Random generator(1);
    std::lognormal_distribution distribution(-7.5, 1.2);
    std::map<VolumeId, double> loads;
    for (const auto& [id, volume] : volumes_) loads[id] = distribution(generator);
    for (int step = 1; step <= 20; ++step) {
      for (auto& [id, volume] : volumes_) {
        volume.load = std::max(kParameters.logs.min_volume_load, loads[id] * step / 20);
      }
      AssignVolumes();
    }
    for (int count = 0; count < 10; ++count) AssignVolumes();
  }

  size_t GetMaxGroupCountOfWriters() const {
    std::map<NodeId, std::set<size_t>> indexes_by_node;
    size_t max_count = 0;
    for (const auto& [id, volume] : volumes_) {
      if (volume.load <= kParameters.logs.min_volume_load) continue;
      indexes_by_node[volume.manager].insert(indexes_.at(id));
      max_count = std::max(max_count, indexes_by_node[volume.manager].size());
    }
    return max_count;
  }

  double GetMaxGroupLoad() const {
    std::vector<double> loads(group_count_);
    for (const auto& [id, volume] : volumes_) loads[indexes_.at(id)] += volume.load;
    return std::ranges::max(loads);
  }

  LogGroupAssigner assigner_;
  VolumeMap<LogGroupAssigner::Volume> volumes_;
  std::map<VolumeId, size_t> indexes_;
  size_t group_count_ = 1;
};

TEST_F(LogGroupAssignerTest, CreationMovesNoExistingVolume) { EXPECT_EQ(CreateIdleVolumes(), 0); }

TEST_F(LogGroupAssignerTest, WritersOfANodeShareOneGroup) {
  CreateIdleVolumes();
  StartWrites();
  ASSERT_GE(group_count_, 10);
  EXPECT_EQ(GetMaxGroupCountOfWriters(), 1);
  EXPECT_LT(GetMaxGroupLoad(), 1 / kParameters.logs.shrink_load);
  EXPECT_EQ(AssignVolumes(), 0);
}

TEST_F(LogGroupAssignerTest, IdleVolumesShareTheGroupOfTheWritersOnTheirNode) {
  CreateIdleVolumes();
  StartWrites();
  std::map<NodeId, size_t> indexes_by_node;
  for (const auto& [id, volume] : volumes_) {
    ASSERT_EQ(indexes_by_node.try_emplace(volume.manager, indexes_.at(id)).first->second,
              indexes_.at(id));
  }
}

TEST_F(LogGroupAssignerTest, NodeWithAThirdOfAGroupUsesOneOfManyGroups) {
  CreateIdleVolumes();
  for (auto& [id, volume] : volumes_) {
    if (volume.manager <= kNodeCount / 2) volume.manager = 1 + (volume.manager % 20);
  }
  StartWrites();
  EXPECT_EQ(GetMaxGroupCountOfWriters(), 1);
  EXPECT_LT(GetMaxGroupLoad(), 1.3);
}

TEST_F(LogGroupAssignerTest, WritersFollowTheirManagers) {
  CreateIdleVolumes();
  StartWrites();
  for (auto& [id, volume] : volumes_) {
    if (volume.manager == 1) volume.manager = 2 + (id / kNodeCount);
  }
  EXPECT_LE(AssignVolumes(), 3 * kVolumeCount / kNodeCount);
  EXPECT_EQ(GetMaxGroupCountOfWriters(), 1);
}

TEST_F(LogGroupAssignerTest, NextAssignerKeepsEveryGroup) {
  CreateIdleVolumes();
  StartWrites();
  assigner_ = {};
  for (const auto& [id, index] : indexes_) assigner_.RestoreAssignment(id, index);
  EXPECT_EQ(AssignVolumes(/*are_loads_known=*/false), 0);
  EXPECT_EQ(AssignVolumes(), 0);
}

TEST_F(LogGroupAssignerTest, BusyNodeUsesSeveralGroups) {
  for (VolumeId id = 1; id <= 30; ++id) volumes_[id] = {.load = 0.09, .manager = 1};
  AssignVolumes();
  EXPECT_EQ(GetMaxGroupCountOfWriters(), 3);
  EXPECT_LE(GetMaxGroupLoad(), 1);
}

}  // namespace
}  // namespace spindown
