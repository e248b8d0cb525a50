#include "device/posix/drive_format.h"

#include <array>
#include <vector>

#include "base/result_macros.h"

namespace spindown {
namespace {

// Neither is an offset at which libblkid looks for a signature.
constexpr std::array<uint64_t, 2> kLabelOffsets = {5 * kMiB, 7 * kMiB};
constexpr Duration kFormatSpinUpTimeout = 2min;

struct alignas(kMaxPhysicalSectorSize) PhysicalSector {
  std::array<char, kMaxPhysicalSectorSize> bytes{};
};

Result<Payload> ReadSector(const ScsiDrive& drive, uint64_t offset) {
  PhysicalSector sector;
  SPINDOWN_RETURN_IF_ERROR(drive.Read(offset, sector.bytes));
  return Payload::FromBytes({sector.bytes.data(), sector.bytes.size()});
}

Result<DriveLabel> ReadLabelCopy(const ScsiDrive& drive, uint64_t offset) {
  SPINDOWN_ASSIGN_OR_RETURN(const Payload sector, ReadSector(drive, offset));
  return DecodeDriveLabel(sector);
}

Result<Superblock> ReadSuperblock(const ScsiDrive& drive, uint64_t offset) {
  SPINDOWN_ASSIGN_OR_RETURN(const Payload sector, ReadSector(drive, offset));
  return DecodeSuperblock(sector);
}

std::vector<uint64_t> ListSuperblockOffsets(const DiskLayout& layout) {
  std::vector<uint64_t> offsets;
  for (const RegionKind kind : {RegionKind::kLog, RegionKind::kHomes}) {
    const RegionLayout region = layout.GetRegion(kind, /*has_format2_size=*/false);
    for (const ByteRange range : region.superblocks) {
      offsets.push_back(ScsiDrive::kMarginSize + range.offset);
    }
  }
  return offsets;
}

// Fails with kCorrupt if no copy is intact.
Result<DriveLabel> ReadNewestLabel(const ScsiDrive& drive) {
  Result<DriveLabel> newest =
      MakeError(ErrorCode::kCorrupt, "{} has no label; run spindown disk format", drive.name());
  for (const uint64_t offset : kLabelOffsets) {
    Result<DriveLabel> copy = ReadLabelCopy(drive, offset);
    if (HasError(copy, ErrorCode::kCorrupt)) continue;
    if (!copy) return copy;
    if (!newest || copy->sequence > newest->sequence) newest = std::move(copy);
  }
  return newest;
}

// The superblocks expose a used drive whose labels are damaged.
Result<bool> HasClusterData(const ScsiDrive& drive) {
  const Result<DriveLabel> label = ReadNewestLabel(drive);
  if (label) return !label->is_unused();
  if (!HasError(label, ErrorCode::kCorrupt)) return ForwardError(label);
  SPINDOWN_ASSIGN_OR_RETURN(const Payload sector, ReadSector(drive, ScsiDrive::kMarginSize));
  return Superblock::kFormat.GetStoredSize(sector) > 0;
}

}  // namespace

Result<DriveLabel> LoadDriveLabel(const ScsiDrive& drive, Duration spin_up_timeout) {
  SPINDOWN_RETURN_IF_ERROR(drive.SpinUp(spin_up_timeout));
  // An unreadable sector in a margin must not fail the drive.
  const Result<> checked = drive.CheckForSignatures();
  if (HasError(checked, ErrorCode::kConflict)) return ForwardError(checked);
  return ReadNewestLabel(drive);
}

Result<> StoreDriveLabel(const ScsiDrive& drive, const DriveLabel& label) {
  PhysicalSector sector;
  EncodeDriveLabel(label).CopyTo(sector.bytes);
  // Damaged copies come first, so that a torn write never destroys the only intact one.
  for (const bool should_replace_intact_copies : {false, true}) {
    for (const uint64_t offset : kLabelOffsets) {
      const Result<DriveLabel> copy = ReadLabelCopy(drive, offset);
      if (copy && (*copy == label || !should_replace_intact_copies)) continue;
      SPINDOWN_RETURN_IF_ERROR(drive.WriteDurably(offset, sector.bytes));
    }
  }
  return {};
}

Result<std::optional<RegionIdentity>> ReadDriveOwner(const ScsiDrive& drive) {
  // The offsets of the first copies do not depend on the layout.
  for (const uint64_t offset : {uint64_t{0}, DiskLayout::kSuperblockSize}) {
    const Result<Superblock> superblock = ReadSuperblock(drive, ScsiDrive::kMarginSize + offset);
    if (superblock) return superblock->identity;
    if (!HasError(superblock, ErrorCode::kCorrupt)) return ForwardError(superblock);
  }
  return std::nullopt;
}

Result<> EraseSuperblocks(const ScsiDrive& drive, const DiskLayout& layout) {
  // A mount takes superblocks of zeros for a new file, and would keep the old tables.
  PhysicalSector invalid_superblock;
  invalid_superblock.bytes.fill('E');
  for (const uint64_t offset : ListSuperblockOffsets(layout)) {
    SPINDOWN_RETURN_IF_ERROR(drive.WriteDurably(offset, invalid_superblock.bytes));
  }
  return {};
}

Result<> ResetGenerations(const ScsiDrive& drive, const DiskLayout& layout) {
  for (const uint64_t offset : ListSuperblockOffsets(layout)) {
    Result<Superblock> superblock = ReadSuperblock(drive, offset);
    if (HasError(superblock, ErrorCode::kCorrupt)) continue;
    if (!superblock) return ForwardError(superblock);
    superblock->generation = 0;
    PhysicalSector sector;
    EncodeSuperblock(*superblock).CopyTo(sector.bytes);
    SPINDOWN_RETURN_IF_ERROR(drive.WriteDurably(offset, sector.bytes));
  }
  return {};
}

Result<> FormatDrive(const ScsiDrive& drive, bool should_erase_cluster_data) {
  SPINDOWN_RETURN_IF_ERROR(drive.SpinUp(kFormatSpinUpTimeout));
  SPINDOWN_RETURN_IF_ERROR(drive.CheckForSignatures());
  if (!should_erase_cluster_data) {
    SPINDOWN_ASSIGN_OR_RETURN(const bool has_cluster_data, HasClusterData(drive));
    if (has_cluster_data) {
      return MakeError(ErrorCode::kConflict,
                       "{} holds data of a node; if that is not needed, add --erase-cluster-data",
                       drive.name());
    }
  }
  return StoreDriveLabel(drive, {});
}

}  // namespace spindown
