#pragma once

// The records in the home region of a disk; see docs/design/formats/homes.md. Append new fields at
// the end.

#include <array>
#include <cstdint>
#include <vector>

#include "base/identifiers.h"
#include "base/units.h"

namespace spindown {

struct ScrubProgress {
  WallTime verified_time;  // Every written unit was read or written after this time.
  WallTime start_time;     // Of the pass in progress, if `scrubbed_size` is not 0.
  uint64_t scrubbed_size = 0;
  ByteRange damaged_range;  // A volume range that contains the damage that awaits repair.
};

// Describes one home on a disk.
struct HomeEntry {
  VolumeId volume = 0;
  HomeId id = 0;
  ByteRange run;
  Version watermark;
  // Device ranges whose concatenation holds `run`. In a thin home, those at offset 1 are unmapped.
  std::vector<ByteRange> fragments;
  VolumeNonce volume_nonce = 0;
  bool is_preallocated = false;
  ScrubProgress scrub;
  bool is_incomplete = false;  // See HomeReference::is_partial.
  Version store_version;       // The highest WriteHomeRequest::store_version.
  Version write_stamp;         // See HomeReference::minimum_write_stamp.
  uint64_t chunk_size = 0;     // See HomeReference.

  HomeKey GetKey() const { return {volume, volume_nonce, id}; }
  // An upper bound for any values.
  uint64_t GetMaxEncodedSize() const {
    return (chunk_size == 0 ? 156 : 168) + (24 * fragments.size());
  }
};

// The sectors of a unit that its checksum omits, one bit for each.
struct InvalidSectors {
  uint64_t unit_index = 0;
  uint64_t low_bits = 0;
  uint64_t high_bits = 0;
};

struct UnitChanges {
  // For each changed unit: its index minus that of the previous one, and its table value. A new
  // value makes all sectors valid, unless `invalid_sectors` lists the unit.
  std::vector<uint64_t> index_deltas;
  std::vector<uint32_t> values;
  std::vector<InvalidSectors> invalid_sectors;
};

struct PageReference {
  uint64_t page_index = 0;
  uint32_t slot = 0;
  uint32_t size = 0;  // 0 for a page without written units.
  uint32_t checksum = 0;
  bool is_format2 = false;  // The page has yet to be computed from the checksum tree of format 2.
  bool operator==(const PageReference&) const = default;
};

struct HomeLayout {
  uint64_t unit_size = 0;
  uint64_t page_unit_count = 0;
  std::array<uint64_t, 2> slot_offsets{};  // Of the two slots of page 0.
  ByteRange journal;
  bool operator==(const HomeLayout&) const = default;
};

struct HomeCheckpoint {
  uint64_t generation = 0;
  uint64_t id = 0;  // Random.
  HomeLayout layout;
  std::vector<HomeEntry> homes;
  std::vector<PageReference> pages;
  UnitChanges units;  // Supersedes the pages.
  std::vector<uint32_t> format2_roots;
};

struct HomeJournalRecord {
  uint64_t id = 0;           // Random.
  uint64_t previous_id = 0;  // Of the preceding record, or of the checkpoint.
  std::vector<HomeKey> removed_homes;
  std::vector<HomeEntry> changed_homes;
  UnitChanges units;
  // The physical sectors that follow the record, and the stored checksum of all of them.
  std::vector<uint64_t> saved_sector_offsets;
  uint32_t saved_sector_checksum = 0;
};

// The body of a home table of format 2, in the encoding of base/codec.h.
struct Format2HomeTable {
  struct Contents {
    std::vector<HomeEntry> homes;
    std::vector<uint32_t> checksum_roots;
  };

  uint64_t generation = 0;
  Contents contents;
};

}  // namespace spindown
