#pragma once

#include <string>

#include "extent_store/checksummed_device.h"
#include "extent_store/crashing_device_fixture.h"

namespace spindown {

class ChecksummedDeviceFixture : public testing::Test {
 protected:
  static constexpr uint64_t kUnitSize = 64 * kKiB;

  explicit ChecksummedDeviceFixture(uint64_t region_size) : disk_(world_, region_size) {}

  static Payload MakeSectors(char fill, uint64_t count = 1) {
    return Payload::FromBytes(std::string(count * kSectorSize, fill));
  }

  HomeTable& table() { return device_->table(); }

  // Cuts the power and mounts the region, during which `write_count` writes succeed.
  Result<> Restart(uint64_t write_count = UINT64_MAX) {
    disk_.CutPower();
    disk_.RestorePower();
    disk_.remaining_write_count = write_count;
    device_.emplace(
        HomeTableOptions{disk_, process_.runtime(), extent_size_,
                         [this](ByteRange range) { reported_ranges_.push_back(range); }});
    return world_.RunToCompletion(table().Mount());
  }
  Result<> Write(uint64_t offset, const Payload& data, DataAccess access = {}) {
    return world_.RunToCompletion(device_->Write({{offset, data}}, access));
  }
  Result<> Commit() { return world_.RunToCompletion(table().Commit({})); }
  Result<> Checkpoint() { return world_.RunToCompletion(table().Checkpoint({})); }

  // Returns the first byte of each sector, with '0' for zero and '!' for kCorrupt.
  std::string ReadSectors(uint64_t offset, uint64_t count = 1) {
    std::string fills;
    VisitAlignedParts({offset, count * kSectorSize}, kSectorSize, [&](ByteRange sector) {
      const Result<Payload> data = world_.RunToCompletion(
          device_->Read({sector}, {.context = {.priority = IoPriority::kClientRead}}));
      fills += HasError(data, ErrorCode::kCorrupt) ? '!' : data.value().ToString().front();
    });
    std::ranges::replace(fills, '\0', '0');
    return fills;
  }

  VirtualWorld world_;
  VirtualProcess process_{world_, "n01:1"};
  CrashingDevice disk_;
  uint64_t extent_size_ = kMiB;
  std::vector<ByteRange> reported_ranges_;
  std::optional<ChecksummedDevice> device_;
};

}  // namespace spindown
