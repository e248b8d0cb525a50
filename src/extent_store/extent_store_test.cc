#include "extent_store/extent_store.h"

#include <gtest/gtest.h>

#include "device/superblock.h"
#include "extent_store/home_geometry.h"
#include "rpc/home_messages.h"
#include "runtime/virtual/virtual_process.h"
#include "simulator/hardware/simulated_disks.h"

namespace spindown {
namespace {

constexpr uint64_t kExtentSize = 64 * kKiB;

std::string MakeSector(char fill) { return std::string(kSectorSize, fill); }

class ExtentStoreTest : public testing::Test {
 protected:
  struct Server {
    explicit Server(ExtentStoreTest& test)
        : process(test.world_, "n01:1", &test.storage_),
          disks(std::make_unique<SimulatedDisks>(process.runtime(), test.config_)),
          store(MakeExtentStore({process.runtime(),
                                 rpc,
                                 fence,
                                 test.config_,
                                 {&disks->GetDisk(0).GetHomeRegion()},
                                 [this] { ++collection_request_count; },
                                 [](HomeKey, ByteRange) -> Task<Result<>> { co_return {}; }})) {}

    VirtualProcess process;
    RpcServer rpc{process.network()};
    EpochFence fence{1};
    int collection_request_count = 0;
    std::unique_ptr<SimulatedDisks> disks;
    std::unique_ptr<ExtentStore> store;
  };

  static HomeReference MakeHome(HomeId id, uint64_t extent_count = 1, uint64_t watermark = 0) {
    return {.id = id, .run = {kGiB, extent_count * kExtentSize}, .minimum_watermark = {watermark}};
  }

  template <typename Request>
  PendingCall<typename Request::Response> Call(Request request) {
    return CallPeer(client_.network(), client_.network().ResolvePeer("n01:1"), request, 1min);
  }
  WriteHomeRequest MakeWrite(HomeReference home, const std::string& data, uint64_t watermark = 0) {
    return {.header = header_,
            .home = home,
            .sequence = ++sequence_,
            .pieces = {{kGiB, Payload::FromBytes(data)}},
            .new_watermark = Version{watermark}};
  }
  Result<EmptyResponse> Write(HomeReference home, const std::string& data, uint64_t watermark = 0) {
    return world_.RunToCompletion(Call(MakeWrite(home, data, watermark)));
  }
  Result<std::string> Read(HomeReference home, ByteRange range = {kGiB, kSectorSize}) {
    const auto response = world_.RunToCompletion(
        Call(ReadHomeRequest{.header = header_, .home = home, .ranges = {range}}));
    if (!response) return ForwardError(response);
    return response->data.ToString();
  }
  HomeGeometry GetGeometry() {
    const VersionedDevice& region = server_->disks->GetDisk(0).GetHomeRegion();
    return {region.GetSize(), region.GetFormat2Size()};
  }
  ByteRange GetDataRange() { return GetGeometry().GetDataRange(kExtentSize); }
  void KeepOnlyHome(HomeId id, HomeId next_home_id) {
    for (HomeId other_id = 1; other_id < next_home_id; ++other_id) {
      if (other_id != id) server_->store->DropHome(0, {.volume = 1, .id = other_id});
    }
  }

  VirtualWorld world_;
  VirtualStorage storage_{world_};
  VirtualProcess client_{world_, "manager:1"};
  Config config_{.disk = {.capacity = DiskLayout::kReservedSize + (2 * kMiB),
                          .log_capacity = kExtentSize,
                          .extent_size = kExtentSize},
                 .node = {.disk_count = 1}};
  std::optional<Server> server_{*this};
  ManagerHeader header_{.volume = 1, .epoch = 1, .boot_id = 1};
  uint64_t sequence_ = 0;
};

TEST_F(ExtentStoreTest, FirstReadOfAPreallocatedHomeReachesTheDiskAndWritesNoTable) {
  HomeReference home = MakeHome(1);
  home.is_preallocated = true;
  EXPECT_EQ(Read(home).value(), MakeSector('\0'));
  const IoStatistics usage = server_->disks->GetDisk(0).GetStatistics();
  EXPECT_EQ(usage.access_counts[std::to_underlying(IoPriority::kClientRead)], 1);
  EXPECT_EQ(usage.access_counts[std::to_underlying(IoPriority::kUrgentReclaim)], 0);
}

TEST_F(ExtentStoreTest, DataZerosAndWatermarkSurviveARestart) {
  ASSERT_TRUE(Write(MakeHome(1), std::string(1536, 'a'), 5));
  WriteHomeRequest request = MakeWrite(MakeHome(1), MakeSector('b'), 3);
  request.zero_ranges = {{kGiB + 512, 512}};
  ASSERT_TRUE(world_.RunToCompletion(Call(request)));
  server_.emplace(*this);
  EXPECT_EQ(Read(MakeHome(1, 1, 5), {kGiB, 1536}).value(),
            MakeSector('b') + MakeSector('\0') + MakeSector('a'));
  EXPECT_EQ(server_->collection_request_count, 1);
  const HomeSummary expected{{.volume = 1, .id = 1}, MakeHome(1).run, {5}};
  EXPECT_EQ(server_->store->ListHomes(0), std::vector{expected});
}

class ThinHomeTest : public ExtentStoreTest {
 protected:
  // Its run is larger than the disk.
  static HomeReference MakeThinHome(HomeId id) {
    HomeReference home = MakeHome(id, 1000);
    home.chunk_size = kExtentSize;
    return home;
  }
  static uint64_t GetOffset(uint64_t chunk_index) { return kGiB + (chunk_index * kExtentSize); }

  Result<EmptyResponse> WriteChunk(HomeId id, uint64_t chunk_index, char fill) {
    WriteHomeRequest request = MakeWrite(MakeThinHome(id), MakeSector(fill));
    request.pieces[0].offset = GetOffset(chunk_index);
    return world_.RunToCompletion(Call(request));
  }
  Result<EmptyResponse> ZeroRange(HomeId id, ByteRange range) {
    WriteHomeRequest request = MakeWrite(MakeThinHome(id), "");
    request.pieces.clear();
    request.zero_ranges = {range};
    return world_.RunToCompletion(Call(request));
  }
  // Maps every second chunk of home 1 until the disk is full.
  void FillDisk() {
    const uint64_t count = GetDataRange().length / kExtentSize;
    for (uint64_t index = 0; index < count; ++index) ASSERT_TRUE(WriteChunk(1, 2 * index, 'a'));
    ASSERT_TRUE(HasError(WriteChunk(2, 0, 'b'), ErrorCode::kNoSpace));
  }
};

TEST_F(ThinHomeTest, MapsOnlyChunksWithDataAndKeepsThemAcrossARestart) {
  FillDisk();
  EXPECT_TRUE(WriteChunk(1, 1, '\0'));
  EXPECT_TRUE(WriteChunk(1, 2, 'c'));
  server_.emplace(*this);
  EXPECT_EQ(Read(MakeThinHome(1), {GetOffset(2) - 512, 1536}).value(),
            MakeSector('\0') + MakeSector('c') + MakeSector('\0'));
  EXPECT_TRUE(HasError(WriteChunk(2, 0, 'b'), ErrorCode::kNoSpace));
}

TEST_F(ThinHomeTest, ChunkThatIsZeroedInUnalignedPartsIsReusedWithoutItsData) {
  ASSERT_TRUE(Write(MakeThinHome(1), std::string(kExtentSize, 'a')));
  FillDisk();
  ASSERT_TRUE(ZeroRange(1, {GetOffset(0), 512}));
  EXPECT_TRUE(HasError(WriteChunk(2, 0, 'b'), ErrorCode::kNoSpace));
  ASSERT_TRUE(ZeroRange(1, {GetOffset(0) + 512, kExtentSize - 512}));
  ASSERT_TRUE(WriteChunk(2, 0, 'b'));
  server_.emplace(*this);
  EXPECT_EQ(Read(MakeThinHome(1), {kGiB, kExtentSize}).value(), std::string(kExtentSize, '\0'));
  EXPECT_EQ(Read(MakeThinHome(2), {kGiB, kExtentSize}).value(),
            MakeSector('b') + std::string(kExtentSize - 512, '\0'));
}

TEST_F(ThinHomeTest, ChunkWithManyWrittenUnitsOfZerosIsUnmapped) {
  HomeReference home = MakeThinHome(1);
  home.chunk_size = 12 * kExtentSize;
  ASSERT_TRUE(Write(home, std::string(home.chunk_size, 'a')));
  WriteHomeRequest request = MakeWrite(home, std::string(home.chunk_size - 512, '\0'));
  request.zero_ranges = {{kGiB + home.chunk_size - 512, 512}};
  ASSERT_TRUE(world_.RunToCompletion(Call(request)));
  EXPECT_TRUE(Write(MakeHome(2, GetDataRange().length / kExtentSize), MakeSector('b')));
}

TEST_F(ThinHomeTest, DelayedReadNeverReturnsTheDataOfTheNextOwnerOfItsChunk) {
  FillDisk();
  // It maps all ranges at its start, and reads the first chunk in its last batch.
  ReadHomeRequest read{
      .header = header_, .home = MakeThinHome(1), .priority = IoPriority::kBackground};
  for (uint64_t index = 0; index < 2000; ++index) {
    read.ranges.push_back({GetOffset(2 + (2 * (index % 8))), 512});
  }
  read.ranges.push_back({kGiB, 512});
  const auto delayed_read = Call(read);
  ASSERT_TRUE(ZeroRange(1, {kGiB, kExtentSize}));
  ASSERT_TRUE(WriteChunk(2, 0, 'b'));
  ASSERT_FALSE(delayed_read.is_ready());
  const std::string data = world_.RunToCompletion(delayed_read).value().data.ToString();
  EXPECT_EQ(data.substr(data.size() - 512), MakeSector('\0'));
}

TEST_F(ExtentStoreTest, HomeOfAnotherNonceIsInvisibleAndKept) {
  ASSERT_TRUE(Write(MakeHome(1), MakeSector('a'), 5));
  header_.volume_nonce = 7;
  EXPECT_EQ(Read(MakeHome(1)).value(), MakeSector('\0'));
  ASSERT_TRUE(Write(MakeHome(1), MakeSector('b'), 1));
  server_.emplace(*this);
  EXPECT_EQ(Read(MakeHome(1)).value(), MakeSector('b'));
  header_.volume_nonce = 0;
  EXPECT_EQ(Read(MakeHome(1)).value(), MakeSector('a'));
}

TEST_F(ExtentStoreTest, RelabelledHomeKeepsItsDataAcrossARestart) {
  ASSERT_TRUE(Write(MakeHome(1), MakeSector('a'), 5));
  for (int attempt = 0; attempt < 2; ++attempt) {
    ASSERT_TRUE(world_.RunToCompletion(server_->store->RelabelHome(0, {1, 0, 1}, {2, 7, 3}, {1})));
    server_.emplace(*this);
  }
  EXPECT_TRUE(HasError(Read(MakeHome(1, 1, 5)), ErrorCode::kStaleHome));
  header_ = {.volume = 2, .epoch = 1, .boot_id = 1, .volume_nonce = 7};
  EXPECT_EQ(Read(MakeHome(3, 1, 1)).value(), MakeSector('a'));
  EXPECT_TRUE(HasError(Read(MakeHome(3, 1, 2)), ErrorCode::kStaleHome));
}

TEST_F(ExtentStoreTest, VerificationReportsDamageAndUnknownHomes) {
  const auto verify_home = [&](HomeId id, uint64_t offset) {
    return world_.RunToCompletion(server_->store->VerifyHome(0, {1, 0, id}, offset));
  };
  ASSERT_TRUE(Write(MakeHome(1), MakeSector('a'), 1));
  EXPECT_GT(verify_home(1, kGiB).value(), kGiB);
  EXPECT_TRUE(HasError(verify_home(2, kGiB), ErrorCode::kNotFound));
  EXPECT_TRUE(HasError(verify_home(1, 0), ErrorCode::kNotFound));
  storage_.GetContents("disk00.homes")
      .Write(Superblock::kAreaSize + GetDataRange().offset, Payload::FromZeros(kSectorSize));
  EXPECT_TRUE(HasError(verify_home(1, kGiB), ErrorCode::kCorrupt));
}

TEST_F(ExtentStoreTest, RolledBackAndEmptyDisksAreStale) {
  ASSERT_TRUE(Write(MakeHome(1), MakeSector('a'), 1));
  const VirtualStorage::Snapshot snapshot = storage_.TakeSnapshot();
  ASSERT_TRUE(Write(MakeHome(1), MakeSector('b'), 2));
  storage_.RestoreSnapshot(snapshot);
  server_.emplace(*this);
  EXPECT_TRUE(HasError(Read(MakeHome(1, 1, 2)), ErrorCode::kStaleHome));
  EXPECT_TRUE(HasError(Write(MakeHome(1, 1, 2), MakeSector('c'), 3), ErrorCode::kStaleHome));
  storage_.EraseAllFiles();
  server_.emplace(*this);
  EXPECT_TRUE(HasError(Read(MakeHome(1, 1, 1)), ErrorCode::kStaleHome));
}

// A home that an earlier release has completed has no write stamp to reveal such a rollback.
TEST_F(ExtentStoreTest, IncompleteHomeIsStaleForAReferenceToAReadableOne) {
  HomeReference partial_home = MakeHome(1);
  partial_home.is_partial = true;
  WriteHomeRequest request = MakeWrite(partial_home, MakeSector('a'), 1);
  ASSERT_TRUE(world_.RunToCompletion(Call(request)));
  server_.emplace(*this);
  EXPECT_TRUE(HasError(Read(MakeHome(1, 1, 1)), ErrorCode::kStaleHome));
  request.sequence = ++sequence_;
  request.completes_home = true;
  ASSERT_TRUE(world_.RunToCompletion(Call(request)));
  EXPECT_EQ(Read(MakeHome(1, 1, 1)), MakeSector('a'));
}

TEST_F(ExtentStoreTest, RollbackUnderACurrentTableIsDetected) {
  ASSERT_TRUE(Write(MakeHome(1), MakeSector('a'), 1));
  SparseContents& file = storage_.GetContents("disk00.homes");
  const SparseContents old_file = file;
  ASSERT_TRUE(Write(MakeHome(1), MakeSector('b'), 2));
  const uint64_t data_offset = Superblock::kAreaSize + GetDataRange().offset;

  file.Write(data_offset, old_file.Read({data_offset, kSectorSize}));
  server_.emplace(*this);
  EXPECT_TRUE(HasError(Read(MakeHome(1, 1, 2)), ErrorCode::kCorrupt));

  // A repair raises no watermark, and survives a restart.
  ASSERT_TRUE(Write(MakeHome(1, 1, 2), MakeSector('c')));
  server_.emplace(*this);
  EXPECT_EQ(Read(MakeHome(1, 1, 2)).value(), MakeSector('c'));

  const ByteRange journal = GetGeometry().PlanLayout(kExtentSize).value().journal;
  const uint64_t journal_offset = Superblock::kAreaSize + journal.offset;
  file.Write(journal_offset, old_file.Read({journal_offset, journal.length}));
  server_.emplace(*this);
  EXPECT_TRUE(HasError(Read(MakeHome(1, 1, 2)), ErrorCode::kStaleHome));
}

TEST_F(ExtentStoreTest, PowerCutNeverLeavesAWatermarkAheadOfItsData) {
  for (uint64_t step = 1; step < 40; ++step) {
    ASSERT_TRUE(Write(MakeHome(1), MakeSector('a'), 2 * step));
    Call(MakeWrite(MakeHome(1), MakeSector('b'), (2 * step) + 1));
    world_.RunFor(step * 400us);
    world_.RunToCompletion(server_->disks->CutPower());
    server_.emplace(*this);
    EXPECT_TRUE(Read(MakeHome(1, 1, 2 * step), {kGiB + 512, 512}));
    const Result<std::string> data = Read(MakeHome(1, 1, (2 * step) + 1));
    if (!HasError(data, ErrorCode::kStaleHome)) EXPECT_EQ(data.value(), MakeSector('b'));
  }
}

TEST_F(ExtentStoreTest, OvertakenAndFencedWritesAreRejected) {
  const WriteHomeRequest overtaken = MakeWrite(MakeHome(1), MakeSector('a'));
  ASSERT_TRUE(Write(MakeHome(1), MakeSector('b')));
  EXPECT_TRUE(HasError(world_.RunToCompletion(Call(overtaken)), ErrorCode::kOutOfOrder));
  const WriteHomeRequest fenced = MakeWrite(MakeHome(1), MakeSector('c'));
  header_.epoch = 2;
  sequence_ = 0;
  ASSERT_TRUE(Write(MakeHome(1), MakeSector('d')));
  EXPECT_TRUE(HasError(world_.RunToCompletion(Call(fenced)), ErrorCode::kFenced));
  EXPECT_EQ(Read(MakeHome(1)).value(), MakeSector('d'));
}

TEST_F(ExtentStoreTest, QueuedWriteIsDroppedOnceItsRetryArrives) {
  ASSERT_TRUE(Write(MakeHome(1), MakeSector('a')));
  Call(MakeWrite(MakeHome(1), MakeSector('b')));
  const auto queued = Call(MakeWrite(MakeHome(1), MakeSector('c')));
  ASSERT_TRUE(Write(MakeHome(1), MakeSector('d')));
  EXPECT_TRUE(HasError(world_.RunToCompletion(queued), ErrorCode::kOutOfOrder));
  EXPECT_EQ(Read(MakeHome(1)).value(), MakeSector('d'));
}

TEST_F(ExtentStoreTest, WriteIsRefusedWhileOthersUseTheMemory) {
  ASSERT_TRUE(Write(MakeHome(1), MakeSector('a')));
  MemoryBudget& memory = server_->process.runtime().memory;
  memory.SetTotalSize(8 * kKiB, /*checksum_size=*/0);
  const auto first = Call(MakeWrite(MakeHome(1), MakeSector('b')));
  EXPECT_TRUE(HasError(Write(MakeHome(2), MakeSector('c')), ErrorCode::kLimitExceeded));
  EXPECT_TRUE(world_.RunToCompletion(first));
  EXPECT_TRUE(Write(MakeHome(2), MakeSector('c')));
  EXPECT_EQ(memory.GetSize(MemoryUse::kHomeWrites), 0);
}

TEST_F(ExtentStoreTest, ReadOfANewEpochWaitsForAnOverlappingAcceptedWrite) {
  ASSERT_TRUE(Write(MakeHome(1), MakeSector('a')));
  Call(MakeWrite(MakeHome(1), MakeSector('b')));
  header_.epoch = 2;
  EXPECT_EQ(Read(MakeHome(1)).value(), MakeSector('b'));
  EXPECT_TRUE(world_.probes().hit_counts().contains("extent_store.read_waits_for_lower_epoch"));
}

TEST_F(ExtentStoreTest, ReadFailsIfALaterEpochHasBegunToCopyToItsHome) {
  for (const bool is_partial : {false, true}) {
    HomeReference home = MakeHome(1);
    ASSERT_TRUE(Write(home, MakeSector('a')));
    const auto read =
        Call(ReadHomeRequest{.header = header_, .home = home, .ranges = {{kGiB, kSectorSize}}});
    ++header_.epoch;
    home.is_partial = is_partial;
    ASSERT_TRUE(Write(home, MakeSector('b')));
    EXPECT_EQ(HasError(world_.RunToCompletion(read), ErrorCode::kFenced), is_partial);
  }
}

TEST_F(ExtentStoreTest, ReusedFragmentsFillTheDiskAndShowNoOldData) {
  ASSERT_TRUE(Write(MakeHome(9, (GetDataRange().length / kExtentSize) - 4), MakeSector('a')));
  for (HomeId id = 1; id <= 4; ++id) {
    ASSERT_TRUE(Write(MakeHome(id), std::string(kExtentSize, 'a')));
  }
  const HomeReference home = MakeHome(5, 3);
  EXPECT_TRUE(HasError(Write(home, MakeSector('b')), ErrorCode::kNoSpace));
  EXPECT_EQ(server_->collection_request_count, 1);

  KeepOnlyHome(2, /*next_home_id=*/5);
  std::string expected(home.run.length, '\0');
  EXPECT_EQ(Read(home, home.run).value(), expected);
  std::ranges::generate(expected, std::ref(world_.random()));
  ASSERT_TRUE(Write(home, expected));
  EXPECT_EQ(Read(home, home.run).value(), expected);
  EXPECT_EQ(Read(MakeHome(2)).value(), MakeSector('a'));
  EXPECT_TRUE(HasError(Read(MakeHome(1)), ErrorCode::kNotFound));
}

TEST_F(ExtentStoreTest, DataOfAHomeThatWasNeverStoredStaysHidden) {
  ASSERT_TRUE(world_.RunToCompletion(server_->disks->GetDisk(0).GetHomeRegion().WriteDurably(
      {{GetDataRange().offset, Payload::FromBytes(std::string(1024, 'a'))}},
      {.priority = IoPriority::kBackground})));
  EXPECT_EQ(Read(MakeHome(1)).value(), MakeSector('\0'));
  ASSERT_TRUE(Write(MakeHome(1), MakeSector('b')));
  EXPECT_EQ(Read(MakeHome(1), {kGiB, 1024}).value(), MakeSector('b') + MakeSector('\0'));
}

TEST_F(ExtentStoreTest, OnlyUnitsWithDataAreListed) {
  const HomeReference home = MakeHome(1, 4);
  ASSERT_TRUE(Write(home, std::string((2 * kExtentSize) + 512, 'a')));
  WriteHomeRequest request = MakeWrite(home, MakeSector('b'));
  request.zero_ranges = {{kGiB + kExtentSize, kExtentSize}};
  ASSERT_TRUE(world_.RunToCompletion(Call(request)));
  server_.emplace(*this);
  const std::vector<ByteRange> expected{{kGiB, kExtentSize},
                                        {kGiB + (2 * kExtentSize), kExtentSize}};
  EXPECT_EQ(world_.RunToCompletion(Call(ListHomeDataRequest{header_, home, home.run}))
                .value()
                .written_ranges,
            expected);
}

TEST_F(ExtentStoreTest, HomeDroppedDuringAReadIsNotFound) {
  ASSERT_TRUE(Write(MakeHome(1), MakeSector('a')));
  const auto read = Call(
      ReadHomeRequest{.header = header_, .home = MakeHome(1), .ranges = {{kGiB, kExtentSize}}});
  world_.RunFor(300us);
  server_->store->DropHome(0, {.volume = 1, .id = 1});
  EXPECT_TRUE(HasError(world_.RunToCompletion(read), ErrorCode::kNotFound));
}

TEST_F(ExtentStoreTest, ProbesAndGarbageCollectionWakeNoDisk) {
  Disk& disk = server_->disks->GetDisk(0);
  disk.ApplyDirective({.idle_timeout = 1s});
  ASSERT_TRUE(Write(MakeHome(1), MakeSector('a')));
  ASSERT_TRUE(Write(MakeHome(3), MakeSector('a'), 7));
  world_.RunFor(1min);
  KeepOnlyHome(2, /*next_home_id=*/3);
  EXPECT_TRUE(world_.RunToCompletion(Call(ReadHomeRequest{header_, MakeHome(3, 1, 7)})));
  EXPECT_TRUE(HasError(world_.RunToCompletion(Call(ReadHomeRequest{header_, MakeHome(3, 1, 8)})),
                       ErrorCode::kStaleHome));
  EXPECT_EQ(disk.GetState(), DiskState::kStandby);
}

TEST_F(ExtentStoreTest, MalformedRequestsAreRejected) {
  for (const ByteRange range : {ByteRange{0, 512}, ByteRange{kGiB + 1, 512},
                                ByteRange{kGiB, kExtentSize + 512}, ByteRange{kGiB, 0 - kGiB}}) {
    EXPECT_TRUE(HasError(Read(MakeHome(1), range), ErrorCode::kInvalidArgument));
  }
  EXPECT_TRUE(HasError(Read({.disk_index = 1, .run = {kGiB, 512}}), ErrorCode::kInvalidArgument));
  EXPECT_TRUE(HasError(Write(MakeHome(1), "unaligned"), ErrorCode::kInvalidArgument));
  ASSERT_TRUE(Read(MakeHome(1)));
  EXPECT_TRUE(HasError(Read(MakeHome(1, 2)), ErrorCode::kInvalidArgument));
}

}  // namespace
}  // namespace spindown
