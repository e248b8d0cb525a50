#include "deployment/etcd_log.h"

#include <gtest/gtest.h>

#include "base/checksum.h"
#include "base/files.h"
#include "runtime/posix/testing/fixtures.h"

namespace spindown {
namespace {

std::string EncodeIntegerField(int field, uint64_t value) {
  std::string bytes(1, static_cast<char>(field * 8));
  for (; value >= 0x80; value /= 0x80) bytes += static_cast<char>(value | 0x80U);
  return bytes + static_cast<char>(value);
}

class EtcdLogTest : public testing::Test {
 protected:
  // Requires a record of less than 128 bytes.
  void AppendRecord(int type, const std::string& data) {
    checksum_ = ComputeCrc32c(data, checksum_);
    const std::string record = EncodeIntegerField(1, type) + EncodeIntegerField(2, checksum_) +
                               '\x1A' + static_cast<char>(data.size()) + data;
    const std::string padding(-record.size() % 8, '\0');
    contents_ += static_cast<char>(record.size()) + std::string(6, '\0') +
                 static_cast<char>(0x80 + padding.size()) + record + padding;
  }
  void AppendEntry(uint64_t term, uint64_t index) {
    AppendRecord(2, EncodeIntegerField(2, term) + EncodeIntegerField(3, index));
  }
  void AppendSnapshot(uint64_t term, uint64_t index) {
    AppendRecord(5, EncodeIntegerField(1, index) + EncodeIntegerField(2, term));
  }

  // Stores the appended records as the next file, and returns the end of the whole log.
  EtcdLogPosition FinishFile() {
    const std::filesystem::path log_directory = directory_.path() / "member" / "wal";
    EXPECT_TRUE(CreatePrivateDirectory(log_directory));
    EXPECT_TRUE(WritePrivateFile(log_directory / fmt::format("{}.wal", file_count_++),
                                 std::exchange(contents_, "") + std::string(64, '\0')));
    AppendRecord(4, "");
    return ReadEtcdLog(directory_.path()).value().end;
  }

  TemporaryDirectory directory_;
  std::string contents_;
  uint32_t checksum_ = 0;
  int file_count_ = 0;
};

TEST_F(EtcdLogTest, ReplacedEntriesDoNotCount) {
  AppendEntry(3, 300);
  AppendEntry(2, 299);
  EXPECT_EQ(FinishFile(), EtcdLogPosition(2, 299));
}

TEST_F(EtcdLogTest, TornRecordOfANewFileIsIgnored) {
  AppendEntry(1, 7);
  FinishFile();
  const size_t record_offset = contents_.size() + sizeof(uint64_t);
  AppendEntry(1, 8);
  contents_.resize(record_offset);
  EXPECT_EQ(FinishFile(), EtcdLogPosition(1, 7));
}

TEST_F(EtcdLogTest, OnlyASnapshotBeyondTheLastEntryExtendsTheLog) {
  AppendEntry(1, 7);
  FinishFile();
  AppendSnapshot(1, 5);
  EXPECT_EQ(FinishFile(), EtcdLogPosition(1, 7));
  AppendSnapshot(2, 900);
  EXPECT_EQ(FinishFile(), EtcdLogPosition(2, 900));
}

}  // namespace
}  // namespace spindown
