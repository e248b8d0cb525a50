#include "runtime/posix/posix_storage.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include "runtime/posix/posix_file.h"
#include "runtime/posix/testing/fixtures.h"

namespace spindown {
namespace {

class PosixStorageTest : public testing::Test {
 protected:
  void SetUp() override { OpenStorage(); }

  void OpenStorage() {
    file.reset();
    storage.emplace(loop);
    ASSERT_TRUE(storage->OpenDirectory(directory.path() / "node"));
    file = storage->OpenFile("disk", kTiB).value();
  }

  Result<> WriteBytes(File& target, uint64_t offset, std::string_view bytes) {
    return WaitForResult(loop, target.WriteDurably({{offset, Payload::FromBytes(bytes)}}));
  }
  Result<Payload> ReadRanges(const std::vector<ByteRange>& ranges) {
    return WaitForResult(loop, file->Read(ranges));
  }

  TemporaryDirectory directory;
  std::filesystem::path file_path = directory.path() / "node" / "disk";
  EventLoop loop;
  std::optional<PosixStorage> storage;
  std::unique_ptr<File> file;
};

TEST_F(PosixStorageTest, FileIsSparseAndPrivate) {
  ASSERT_TRUE(WriteBytes(*file, kTiB - 3, "end"));
  EXPECT_EQ(ReadRanges({{kTiB - 3, 3}, {kGiB, 2}})->ToString(), std::string("end\0\0", 5));
  struct stat status{};
  ASSERT_EQ(stat(file_path.c_str(), &status), 0);
  EXPECT_LT(status.st_blocks * kSectorSize, kMiB);
  EXPECT_EQ(status.st_mode & 0777U, 0600U);
}

TEST_F(PosixStorageTest, DirectoryIsLocked) {
  EXPECT_TRUE(
      HasError(PosixStorage(loop).OpenDirectory(file_path.parent_path()), ErrorCode::kConflict));
}

TEST_F(PosixStorageTest, DiscardIsByteGranular) {
  ASSERT_TRUE(WriteBytes(*file, 0, std::string(20000, 'x')));
  ASSERT_TRUE(WaitForResult(loop, file->Discard({1, 19998})));
  EXPECT_EQ(ReadRanges({{0, 20000}})->ToString(), 'x' + std::string(19998, '\0') + 'x');
}

TEST_F(PosixStorageTest, OperationsExceedRingSize) {
  constexpr uint64_t kPieceSize = 520;
  const Payload data = Payload::FromBytes(GenerateRandomBytes(1000 * kPieceSize));
  std::vector<ByteRange> ranges;
  std::vector<Future<Result<>>> writes;
  for (uint64_t offset = 0; offset < data.size(); offset += kPieceSize) {
    ranges.push_back({3 * offset, kPieceSize});
    writes.push_back(file->WriteDurably({{3 * offset, data.Slice(offset, kPieceSize)}}));
  }
  for (const auto& write : writes) ASSERT_TRUE(WaitForResult(loop, write));
  std::vector<Future<Result<Payload>>> reads;
  std::generate_n(std::back_inserter(reads), 10, [&] { return file->Read(ranges); });
  for (const auto& read : reads) EXPECT_EQ(WaitForResult(loop, read)->ToString(), data.ToString());
}

TEST_F(PosixStorageTest, SegmentsExceedVectorLimit) {
  Payload data = Payload::FromZeros(kMiB + 1);
  for (int index = 0; index < 3000; ++index) data.Append(Payload::FromBytes(std::to_string(index)));
  ASSERT_TRUE(WriteBytes(*file, 7, "overwritten"));
  ASSERT_TRUE(WaitForResult(loop, file->WriteDurably({{7, data}})));
  EXPECT_EQ(ReadRanges({{7, data.size()}})->ToString(), data.ToString());
}

TEST_F(PosixStorageTest, DirectIoAcceptsUnalignedSegmentsOfWholeSectors) {
  file->EnableDirectIo();
  const Payload source = Payload::FromBytes(GenerateRandomBytes(64 * kKiB));
  Payload data = source;
  data.Append(source.Slice(1, 8 * kKiB));
  data.Append(Payload::FromBytes("short"));
  data.Append(source);
  data.Append(Payload::FromZeros(kSectorSize - 5));
  ASSERT_TRUE(WaitForResult(loop, file->WriteDurably({{kSectorSize, data}})));
  ASSERT_TRUE(WaitForResult(loop, file->WriteDurably({{kMiB, data}, {kGiB, data}})));
  EXPECT_EQ(ReadRanges({{0, kSectorSize}})->ToString(), std::string(kSectorSize, '\0'));
  EXPECT_TRUE(ReadRanges({{kMiB, data.size()}})->ToString() == data.ToString());
  OpenStorage();
  for (const uint64_t offset : {kSectorSize, kMiB, kGiB}) {
    EXPECT_TRUE(ReadRanges({{offset, data.size()}})->ToString() == data.ToString());
  }
}

TEST_F(PosixStorageTest, WriteContinuesAfterFileIsDestroyed) {
  const Future<Result<>> write = file->WriteDurably({{0, Payload::FromBytes("data")}});
  file.reset();
  ASSERT_TRUE(WaitForResult(loop, write));
  OpenStorage();
  EXPECT_EQ(ReadRanges({{0, 4}})->ToString(), "data");
}

TEST_F(PosixStorageTest, DestructionWaitsForSubmittedWrites) {
  const std::string bytes = GenerateRandomBytes(4 * kMiB);
  file->WriteDurably({{0, Payload::FromBytes(bytes)}});
  RunLoopFor(loop, 0s);
  OpenStorage();
  EXPECT_TRUE(ReadRanges({{0, bytes.size()}})->ToString() == bytes);
}

TEST_F(PosixStorageTest, ReadOfTruncatedFileFails) {
  std::filesystem::resize_file(file_path, 100);
  EXPECT_TRUE(HasError(ReadRanges({{0, 512}}), ErrorCode::kIoError));
}

TEST_F(PosixStorageTest, FullDeviceIsReported) {
  IoRing ring(loop);
  const auto full_file = CreatePosixFile(ring, FileDescriptor(open("/dev/full", O_RDWR)), "full");
  EXPECT_TRUE(HasError(WriteBytes(*full_file, 0, "data"), ErrorCode::kNoSpace));
}

TEST_F(PosixStorageTest, FailedSyncFailsLaterReads) {
  IoRing ring(loop);
  // This device supports reads and writes, but no sync.
  file = CreatePosixFile(ring, FileDescriptor(open("/dev/zero", O_RDWR)), "zero");
  EXPECT_TRUE(ReadRanges({{0, 512}}));
  EXPECT_TRUE(HasError(WriteBytes(*file, 0, "data"), ErrorCode::kIoError));
  EXPECT_TRUE(HasError(ReadRanges({{0, 512}}), ErrorCode::kIoError));
  file.reset();
}

// After a failed writeback, a clean page can differ from the device.
TEST_F(PosixStorageTest, OpeningAFileEvictsItsCleanPages) {
  struct statfs file_system{};
  ASSERT_EQ(statfs(file_path.c_str(), &file_system), 0);
  if (file_system.f_type == TMPFS_MAGIC) GTEST_SKIP() << "tmpfs has no device";
  ASSERT_TRUE(WriteBytes(*file, 0, "data"));
  OpenStorage();
  const FileDescriptor descriptor(open(file_path.c_str(), O_RDONLY | O_CLOEXEC));
  void* const address = mmap(nullptr, 1, PROT_READ, MAP_SHARED, descriptor.value(), 0);
  unsigned char residency = 0;
  ASSERT_EQ(mincore(address, 1, &residency), 0);
  munmap(address, 1);
  EXPECT_EQ(residency & 1U, 0);
  EXPECT_EQ(ReadRanges({{0, 4}})->ToString(), "data");
}

TEST_F(PosixStorageTest, WriteToADeletedOrReplacedFileFails) {
  std::filesystem::remove(file_path);
  EXPECT_TRUE(HasError(WriteBytes(*file, 0, "data"), ErrorCode::kIoError));
  OpenStorage();
  std::filesystem::rename(file_path, directory.path() / "old");
  const std::unique_ptr<File> replacement = storage->OpenFile("disk", kMiB).value();
  EXPECT_TRUE(HasError(WriteBytes(*file, 0, "data"), ErrorCode::kIoError));
  EXPECT_TRUE(WriteBytes(*replacement, 0, "data"));
}

TEST_F(PosixStorageTest, HolesExcludeWrittenData) {
  ASSERT_TRUE(WriteBytes(*file, kGiB, "data"));
  EXPECT_TRUE(file->IsHole({0, kGiB}));
  EXPECT_FALSE(file->IsHole({0, kGiB + 1}));
  EXPECT_TRUE(file->IsHole({2 * kGiB, kGiB}));
}

}  // namespace
}  // namespace spindown
