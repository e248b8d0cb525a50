#include "node/node.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "extent_store/extent_store.h"
#include "metadata/cluster_record.h"
#include "metadata/leader_record.h"
#include "metadata/memory/memory_metadata_store.h"
#include "metadata/records.h"
#include "metadata/retention_records.h"
#include "metadata/schema.h"
#include "node/directory_identity.h"
#include "rpc/home_messages.h"
#include "rpc/log_messages.h"
#include "rpc/rpc.h"
#include "simulator/hardware/simulated_disks.h"

namespace spindown {
namespace {

using testing::HasSubstr;

constexpr VolumeId kVolume = EpochPageRecord::kVolumeCount + 1;
constexpr ByteRange kSector{0, kSectorSize};

struct NodeProcess {
  NodeProcess(VirtualWorld& world, VirtualStorage& storage, MemoryMetadataServer& server,
              const Config& config, NodeId id, const std::string& address = "node:1")
      : process(world, address, &storage),
        metadata(server, process),
        disks(std::make_unique<SimulatedDisks>(process.runtime(), config)),
        node(MakeNode({process.runtime(), metadata, config, *disks, id})) {
    tasks.Spawn(RunNode());
  }
  Task<> RunNode() { outcome = co_await node->Run(); }

  VirtualProcess process;
  MemoryMetadataStore metadata;
  std::unique_ptr<SimulatedDisks> disks;
  std::unique_ptr<Node> node;
  std::optional<Result<>> outcome;
  TaskScope tasks;
};

struct FakeController {
  FakeController(VirtualWorld& world, std::string address, uint64_t term)
      : process(world, std::move(address)),
        response{.version = {.term = term}, .position = TermPosition{term}} {
    server.RegisterCallback<HeartbeatRequest>([this](HeartbeatRequest&& request, auto reply) {
      heartbeats.push_back(std::move(request));
      reply.Send(response);
    });
  }

  VirtualProcess process;
  RpcServer server{process.network()};
  HeartbeatResponse response;
  std::vector<HeartbeatRequest> heartbeats;
};

class NodeTest : public testing::Test {
 protected:
  NodeTest() {
    config_.node.disk_count = 2;
    StartController("controller:1", 1);
  }

  template <typename Record, typename Id>
  Revision PutRecord(Id id, const Record& record) {
    return *metadata_.Commit({.puts = {{MakeKey<Record>(id), EncodeRecord(record)}}});
  }
  NodeRecord GetNodeRecord(NodeId id = 1) const {
    return DecodeRecord<NodeRecord>(metadata_.Get(MakeKey<NodeRecord>(id))).value().record;
  }
  Revision SetPowerState(NodePowerState state) {
    NodeRecord record = GetNodeRecord();
    record.power_state = state;
    return PutRecord(record.id, record);
  }

  void StartController(const std::string& address, uint64_t term) {
    controller_.emplace(world_, address, term);
    PutRecord("", LeaderRecord{.term = term, .address = address});
  }
  void StartNode(NodeId id = 0) {
    node_.emplace(world_, storage_, metadata_, config_, id);
    world_.RunFor(1s);
  }
  std::string GetRefusal() const { return node_->outcome.value().error().message; }

  template <typename Request>
  Result<typename Request::Response> CallNode(Request request, Epoch epoch = 1) {
    request.header = {kVolume, epoch, GetNodeRecord().boot_id};
    request.header.node = 1;
    Network& network = client_.network();
    return world_.RunToCompletion(CallPeer(network, network.ResolvePeer("node:1"), request, 1min));
  }
  void AppendTwoRecords(StreamId stream) {
    const LogRecord record{.range = kSector};
    ASSERT_TRUE(CallNode(AppendLogRequest{.stream = stream, .records = {record, record}}));
  }
  size_t CountRecords(StreamId stream) {
    return CallNode(FetchLogIndexRequest{.stream = stream}).value().entries.size();
  }
  void RunGarbageCollection() { world_.RunFor(2 * config_.node.garbage_collection_interval); }

  VirtualWorld world_;
  VirtualStorage storage_{world_};
  MemoryMetadataServer metadata_{world_};
  VirtualProcess client_{world_, "manager:1"};
  Config config_;
  std::optional<FakeController> controller_;
  std::optional<NodeProcess> node_;
};

TEST_F(NodeTest, AllocatedIdSurvivesRestartsAndAnEmptyDirectory) {
  PutRecord(4, NodeRecord{.id = 4, .address = "other:1"});
  StartNode();
  StartNode();
  node_.reset();
  storage_.EraseAllFiles();
  StartNode();
  EXPECT_EQ(GetNodeRecord(5).boot_id, 3U);
  EXPECT_EQ(controller_->heartbeats.back().node, 5U);
  EXPECT_EQ(controller_->heartbeats.back().boot_id, 3U);
}

TEST_F(NodeTest, NewNodeBeyondTheLimitIsRefusedUntilAnotherIsRemoved) {
  for (NodeId id = 1; id <= kMaxNodeCount; ++id) PutRecord(id, NodeRecord{.id = id});
  StartNode();
  EXPECT_THAT(GetRefusal(), HasSubstr("the cluster has the maximum of 1000 nodes"));
  PutRecord(1, NodeRecord{.id = 1, .is_removed = true});
  StartNode();
  StartNode();
  EXPECT_EQ(GetNodeRecord(kMaxNodeCount + 1).boot_id, 2U);
}

TEST_F(NodeTest, DirectoryOfFormat3GetsTheCurrentVersion) {
  StartNode();
  node_.reset();
  const auto read_identity = [&] {
    return world_.RunToCompletion(ReadDirectoryIdentity(storage_)).value().value();
  };
  DirectoryIdentity identity = read_identity();
  identity.format_version = 3;
  ASSERT_TRUE(world_.RunToCompletion(WriteDirectoryIdentity(storage_, identity)));
  StartNode();
  EXPECT_EQ(read_identity().format_version, kDirectoryFormatVersion);
  EXPECT_EQ(read_identity().node, identity.node);
}

TEST_F(NodeTest, DiskOnATemporarilyFullFileSystemReturnsInAnUnplannedBoot) {
  StartNode();
  AppendTwoRecords(1);
  storage_.SetFull(true);
  EXPECT_TRUE(HasError(CallNode(AppendLogRequest{.stream = 2, .records = {{.range = kSector}}}),
                       ErrorCode::kIoError));
  world_.RunFor(10min);
  EXPECT_EQ(GetNodeRecord().boot_id, 1U);

  storage_.SetFull(false);
  ASSERT_TRUE(world_.RunUntil([&] { return controller_->heartbeats.back().boot_id == 2; }, 11min));
  EXPECT_EQ(GetNodeRecord().unplanned_boot_id, 2U);
  EXPECT_EQ(CountRecords(1), 2U);
  AppendTwoRecords(3);
  world_.RunFor(1h);
  EXPECT_EQ(GetNodeRecord().boot_id, 2U);
}

TEST_F(NodeTest, CommitsWithUnknownOutcomeAllocateOneId) {
  metadata_.SetFaults({.unknown_outcome_probability = 1});
  StartNode();
  world_.RunFor(30s);
  metadata_.SetFaults({});
  world_.RunFor(30s);
  EXPECT_EQ(metadata_.List(std::string(NodeRecord::kKeyPrefix)).size(), 1U);
  EXPECT_EQ(controller_->heartbeats.back().boot_id, GetNodeRecord().boot_id);
}

TEST_F(NodeTest, PowerOffNeedsNoSpinUpToExposeALaterRollback) {
  const auto power_off = [&] {
    node_->disks->GetDisk(1).ApplyDirective({1s});
    world_.RunFor(5s);
    ++controller_->response.version.sequence;
    controller_->response.directive = {.power_off_revision =
                                           SetPowerState(NodePowerState::kDraining)};
    world_.RunFor(2s);
    ASSERT_EQ(GetNodeRecord().power_state, NodePowerState::kOff);
    EXPECT_EQ(node_->disks->GetDisk(1).GetState(), DiskState::kStandby);
    controller_->response.directive.reset();
  };
  StartNode();
  power_off();
  StartNode();
  EXPECT_EQ(GetNodeRecord().unplanned_boot_id, 1U);

  const SparseContents old_homes = storage_.GetContents("disk01.homes");
  power_off();
  storage_.GetContents("disk01.homes") = old_homes;
  StartNode();
  EXPECT_EQ(GetNodeRecord().unplanned_boot_id, 3U);
  EXPECT_THAT(GetNodeRecord().log_reset_boot_ids, testing::ElementsAre(0, 0));

  power_off();
  storage_.EraseFile("disk01.log");
  StartNode();
  EXPECT_THAT(GetNodeRecord().log_reset_boot_ids, testing::ElementsAre(0, 4));
}

TEST_F(NodeTest, IntactDirectoryMovesAfterAMaintenance) {
  StartNode();
  node_.reset();
  NodeRecord record = GetNodeRecord();
  record.power_state = NodePowerState::kOff;
  record.unplanned_boot_id = record.boot_id + 1;
  PutRecord(record.id, record);
  node_.emplace(world_, storage_, metadata_, config_, 0, "moved:1");
  world_.RunFor(1s);
  EXPECT_EQ(GetNodeRecord().address, "moved:1");
  EXPECT_EQ(GetNodeRecord().unplanned_boot_id, record.unplanned_boot_id);
}

TEST_F(NodeTest, RemovedNodeRefusesToStart) {
  PutRecord(1, NodeRecord{.id = 1, .is_removed = true});
  StartNode(1);
  EXPECT_THAT(GetRefusal(), HasSubstr("n01 was removed"));
}

TEST_F(NodeTest, DirectoryOfAnotherNodeOrClusterIsRefused) {
  StartNode(1);
  StartNode(2);
  EXPECT_THAT(GetRefusal(), HasSubstr("belongs to node n01"));
  PutRecord("", ClusterRecord{.id = 2});
  StartNode(1);
  EXPECT_THAT(GetRefusal(), HasSubstr("belongs to cluster 0000000000000002"));
  ASSERT_TRUE(metadata_.Commit({.deletes = {MakeKey<ClusterRecord>("")}}));
  StartNode(1);
  EXPECT_THAT(GetRefusal(), HasSubstr("restore it"));
}

TEST_F(NodeTest, NewerDirectoryFormatIsRefused) {
  ASSERT_TRUE(world_.RunToCompletion(
      WriteDirectoryIdentity(storage_, {.format_version = kDirectoryFormatVersion + 1})));
  StartNode();
  EXPECT_THAT(GetRefusal(), HasSubstr("upgrade spindown"));
}

TEST_F(NodeTest, Format2DirectoryKeepsItsCapacityWithoutEitherItsRecordOrItsFiles) {
  PutRecord("", ClusterRecord{.id = 1});
  ASSERT_TRUE(world_.RunToCompletion(
      WriteDirectoryIdentity(storage_, {.format_version = 2, .cluster_id = 1, .node = 1})));
  for (const BootId boot_id : {1, 2}) {
    StartNode(1);
    EXPECT_EQ(GetNodeRecord().boot_id, boot_id);
    EXPECT_GT(GetNodeRecord().home_capacity, GetHomeCapacity(config_.disk));
    EXPECT_TRUE(node_->disks->GetDisk(0).GetHomeRegion().GetFormat2Size());
    node_.reset();
    storage_.EraseAllFiles();
  }
}

TEST_F(NodeTest, DiskSmallerThanItsMetadataStoresAHome) {
  config_.disk = {.capacity = 76 * kKiB, .log_capacity = 64 * kKiB, .extent_size = 4 * kKiB};
  ASSERT_TRUE(ValidateDiskConfig(config_.disk));
  PutRecord(kVolume, EpochRecord{.id = kVolume, .epoch = 1});
  StartNode();
  EXPECT_EQ(GetNodeRecord().home_capacity, 4 * kKiB);
  const HomeReference home{.id = 1, .run = {0, 4 * kKiB}};
  const std::string bytes(kSectorSize, 'a');
  ASSERT_TRUE(CallNode(WriteHomeRequest{.home = home,
                                        .sequence = 1,
                                        .pieces = {{0, Payload::FromBytes(bytes)}},
                                        .new_watermark = Version{1}}));
  StartNode();
  EXPECT_EQ(CallNode(ReadHomeRequest{.home = home, .ranges = {kSector}}).value().data.ToString(),
            bytes);
}

TEST_F(NodeTest, ChangedCapacityIsRefused) {
  StartNode();
  config_.disk.log_capacity = kGiB;
  StartNode();
  EXPECT_THAT(GetRefusal(), HasSubstr("log_capacity"));
}

TEST_F(NodeTest, AnswersNothingUntilItHasLoadedTheEpochs) {
  StartNode();
  PutRecord(kVolume, EpochRecord{.id = kVolume, .epoch = 2});
  PutRecord(1, EpochPageRecord{.id = 1, .epochs = {0, 2}});
  metadata_.SetFaults({.is_unavailable = true});
  StartNode();
  EXPECT_TRUE(HasError(CallNode(ConfirmEpochRequest{}), ErrorCode::kUnavailable));
  metadata_.SetFaults({});
  world_.RunFor(5s);
  EXPECT_TRUE(HasError(CallNode(ConfirmEpochRequest{}), ErrorCode::kFenced));
  EXPECT_TRUE(
      HasError(CallNode(ReadHomeRequest{.home = {.id = 1, .run = {0, kGiB}}}), ErrorCode::kFenced));
  EXPECT_TRUE(CallNode(ConfirmEpochRequest{}, 2));
}

TEST_F(NodeTest, HeartbeatsContinueWithoutTheMetadataStore) {
  StartNode();
  metadata_.SetFaults({.is_unavailable = true});
  controller_.emplace(world_, "controller:1", 1);
  world_.RunFor(10s);
  EXPECT_GE(controller_->heartbeats.size(), 19U);
}

TEST_F(NodeTest, NewLeaderReceivesAReport) {
  StartNode();
  StartController("controller:2", 2);
  ASSERT_TRUE(world_.RunUntil([&] { return !controller_->heartbeats.empty(); }, 600ms));
  EXPECT_EQ(controller_->heartbeats[0].report.value().disks.size(), 2U);
}

TEST_F(NodeTest, NewLeaderAnnouncesItselfWithoutTheMetadataStore) {
  StartNode();
  metadata_.SetFaults({.is_unavailable = true});
  StartController("controller:2", 2);
  Network& network = client_.network();
  for (const uint64_t term : {2, 1}) {
    const RequestHeartbeatRequest request{term, fmt::format("controller:{}", term)};
    ASSERT_TRUE(
        world_.RunToCompletion(CallPeer(network, network.ResolvePeer("node:1"), request, 1s)));
  }
  world_.RunFor(5s);
  EXPECT_GE(controller_->heartbeats.size(), 9U);
}

TEST_F(NodeTest, LeaderWithAnUnconfirmedTermIsLeftForItsSuccessor) {
  StartNode();
  FakeController successor(world_, "controller:2", 2);
  PutRecord("", LeaderRecord{.term = 2, .address = "controller:2"});
  controller_->response.is_term_unconfirmed = true;
  EXPECT_TRUE(world_.RunUntil([&] { return !successor.heartbeats.empty(); }, 600ms));
}

TEST_F(NodeTest, RemainingViewsAreRequestedAtOnce) {
  StartNode();
  controller_->response.view_cursor = {1, 128};
  controller_->heartbeats.clear();
  world_.RunFor(1s);
  ASSERT_GE(controller_->heartbeats.size(), 10U);
  EXPECT_EQ(controller_->heartbeats[1].view_cursor, controller_->response.view_cursor);
}

TEST_F(NodeTest, DirectiveOfALowerVersionIsIgnored) {
  StartNode();
  controller_->response = {.version = {.term = 0},
                           .directive = NodeDirective{.disks = {{1s}, {1s}}}};
  world_.RunFor(1min);
  EXPECT_EQ(node_->disks->GetDisk(0).GetState(), DiskState::kIdle);
  controller_->response.version.term = 2;
  world_.RunFor(1min);
  EXPECT_EQ(node_->disks->GetDisk(0).GetState(), DiskState::kStandby);
}

TEST_F(NodeTest, PowersOffOnlyAtTheRevisionOfTheCurrentDrain) {
  StartNode();
  controller_->response.directive = {.power_off_revision =
                                         SetPowerState(NodePowerState::kDraining)};
  SetPowerState(NodePowerState::kOn);
  const Revision second_drain = SetPowerState(NodePowerState::kDraining);
  world_.RunFor(5s);
  ASSERT_FALSE(node_->outcome);

  metadata_.SetFaults({.unknown_outcome_probability = 1});
  controller_->response.directive->power_off_revision = second_drain;
  ASSERT_TRUE(world_.RunUntil([&] { return node_->outcome.has_value(); }));
  EXPECT_TRUE(*node_->outcome);
  EXPECT_EQ(GetNodeRecord().power_state, NodePowerState::kOff);
}

TEST_F(NodeTest, StopsWhenAnotherProcessHasTakenItsId) {
  controller_->response.changed_nodes = {{.id = 1, .address = "other:1", .boot_id = 2}};
  StartNode();
  EXPECT_THAT(GetRefusal(), HasSubstr("another process"));
}

TEST_F(NodeTest, StopsWhenAProcessUnknownToTheLeaderHasTakenItsId) {
  StartNode();
  NodeRecord record = GetNodeRecord();
  ++record.boot_id;
  PutRecord(record.id, record);
  world_.RunFor(6min);
  EXPECT_THAT(GetRefusal(), HasSubstr("another process"));
}

TEST_F(NodeTest, GarbageCollectionKeepsStreamsNewerThanTheStateAndWakesNoDisk) {
  PutRecord(kVolume, VolumeRecord{.id = kVolume});
  controller_->response.directive = {.disks = {{1s}, {1s}}};
  StartNode();
  for (const StreamId stream : {1, 2, 3}) AppendTwoRecords(stream);
  RunGarbageCollection();
  EXPECT_EQ(CountRecords(1), 2U);

  PutRecord(
      kVolume,
      VolumeState{.id = kVolume, .next_stream_id = 3, .streams = {{.id = 2, .start_index = 1}}});
  RunGarbageCollection();
  EXPECT_EQ(CountRecords(1), 0U);
  EXPECT_EQ(CountRecords(2), 1U);
  EXPECT_EQ(CountRecords(3), 2U);
  EXPECT_EQ(node_->disks->GetDisk(0).BuildReport().spin_up_count, 0U);
  EXPECT_EQ(node_->disks->GetDisk(1).BuildReport().spin_up_count, 0U);
}

TEST_F(NodeTest, DataWithoutARecordIsKeptAndPublishedUntilItIsDiscarded) {
  StartNode();
  AppendTwoRecords(1);
  // Neither a missing volume, another volume with the ID, nor a restore permits the collection.
  for (const VolumeRecord& record :
       {VolumeRecord{.id = 1}, VolumeRecord{.id = kVolume, .nonce = 7},
        VolumeRecord{.id = kVolume, .skipped_stream_ids = {{{1, 4}}}}}) {
    PutRecord(record.id, record);
    PutRecord(record.id, VolumeState{.id = record.id, .next_stream_id = 5});
    RunGarbageCollection();
    EXPECT_EQ(CountRecords(1), 2U);
  }
  auto unlisted = DecodeRecord<UnlistedDataRecord>(metadata_.Get(MakeKey<UnlistedDataRecord>(1)))
                      .value()
                      .record;
  ASSERT_EQ(unlisted.entries.size(), 1U);
  unlisted.entries[0].is_discarded = true;
  PutRecord(1, unlisted);
  RunGarbageCollection();
  EXPECT_EQ(CountRecords(1), 0U);
}

TEST_F(NodeTest, NothingIsCollectedUntilTheLeaderConfirmsTheHistory) {
  PutRecord("", DeletedVolumesRecord{{{{kVolume, kVolume}}}});
  controller_->response.position.reset();
  StartNode();
  AppendTwoRecords(1);
  RunGarbageCollection();
  EXPECT_EQ(CountRecords(1), 2U);
  controller_->response = {.refusal = "etcd was rolled back"};
  world_.RunFor(1s);
  EXPECT_EQ(GetRefusal(), "etcd was rolled back");
}

TEST_F(NodeTest, DeletedVolumeIsFreedAndFencedOnlyOnceTheMetadataStoreAnswers) {
  PutRecord("", DeletedVolumesRecord{{{{kVolume, kVolume}}}});
  StartNode();
  metadata_.SetFaults({.is_unavailable = true});
  AppendTwoRecords(1);
  RunGarbageCollection();
  EXPECT_EQ(CountRecords(1), 2U);
  metadata_.SetFaults({});
  world_.RunFor(10s);
  EXPECT_TRUE(HasError(CallNode(ConfirmEpochRequest{}), ErrorCode::kFenced));
  ASSERT_TRUE(world_.RunUntil([&] { return controller_->heartbeats.back().report.has_value(); }));
  EXPECT_EQ(controller_->heartbeats.back().report->disks[0].live_log_bytes, 0U);
}

TEST_F(NodeTest, UnknownDiskIndexIsRefused) {
  StartNode();
  EXPECT_TRUE(HasError(CallNode(AppendLogRequest{.disk_index = 2}), ErrorCode::kInvalidArgument));
  EXPECT_TRUE(HasError(CallNode(ReadLogRequest{.disk_index = 2}), ErrorCode::kInvalidArgument));
}

TEST_F(NodeTest, RequestForAnotherNodeWithTheSameBootIdIsRefused) {
  StartNode(1);
  node_.reset();
  storage_.EraseAllFiles();
  StartNode(2);
  ASSERT_EQ(GetNodeRecord(2).boot_id, GetNodeRecord(1).boot_id);
  EXPECT_TRUE(HasError(CallNode(ConfirmEpochRequest{}), ErrorCode::kWrongBoot));
}

TEST_F(NodeTest, UndecodableVolumeDoesNotStopTheCollectionOfOthers) {
  constexpr VolumeId kUndecodableVolume = kVolume - 1;
  static_assert(kUndecodableVolume > 0);
  ASSERT_TRUE(metadata_.Commit({.puts = {{MakeKey<VolumeRecord>(kUndecodableVolume), "?"}}}));
  StartNode();
  AppendTwoRecords(1);
  Network& network = client_.network();
  ASSERT_TRUE(world_.RunToCompletion(CallPeer(network, network.ResolvePeer("node:1"),
                                              CollectGarbageRequest{kUndecodableVolume}, 1s)));
  PutRecord("", DeletedVolumesRecord{{{{kVolume, kVolume}}}});
  RunGarbageCollection();
  EXPECT_TRUE(HasError(CallNode(ConfirmEpochRequest{}), ErrorCode::kFenced));
}

TEST_F(NodeTest, DirectiveThatArrivesAfterTheAnnouncementOfASuccessorIsIgnored) {
  VirtualProcess deposed(world_, "controller:2");
  RpcServer server(deposed.network());
  std::optional<Reply<HeartbeatResponse>> delayed_reply;
  server.RegisterCallback<HeartbeatRequest>(
      [&](const auto& /*request*/, auto reply) { delayed_reply.emplace(std::move(reply)); });
  StartNode();
  Network& network = client_.network();
  for (const uint64_t term : {2, 3}) {
    const RequestHeartbeatRequest request{term, fmt::format("controller:{}", term)};
    ASSERT_TRUE(
        world_.RunToCompletion(CallPeer(network, network.ResolvePeer("node:1"), request, 1s)));
    ASSERT_TRUE(world_.RunUntil([&] { return delayed_reply.has_value(); }, 1s));
  }
  delayed_reply->Send(
      HeartbeatResponse{.version = {.term = 2}, .directive = NodeDirective{.disks = {{1s}, {1s}}}});
  world_.RunFor(10s);
  EXPECT_EQ(node_->disks->GetDisk(0).GetState(), DiskState::kIdle);
}

TEST_F(NodeTest, TimeoutOfAHeartbeatWithoutAReportAddsNoReport) {
  StartNode();
  controller_.reset();
  world_.RunFor(1s);
  controller_.emplace(world_, "controller:1", 1);
  ASSERT_TRUE(world_.RunUntil([&] { return !controller_->heartbeats.empty(); }, 2s));
  EXPECT_FALSE(controller_->heartbeats[0].report);
}

}  // namespace
}  // namespace spindown
