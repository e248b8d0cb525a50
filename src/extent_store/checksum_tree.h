#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <array>
#include <list>
#include <vector>

#include "device/block_device.h"
#include "runtime/runtime.h"
#include "runtime/task.h"

namespace spindown {

// One for each sector. A sector of zeros has the checksum 0.
using SectorChecksums = absl::InlinedVector<uint32_t, 8>;

// Requires whole sectors without tags.
void AppendSectorChecksums(const Payload& data, SectorChecksums& checksums);

// The checksum of every sector of a home region, stored in the region's checksum area; see
// docs/formats/homes.md. Roots refer to directories and directories to leaves, each by slot and
// checksum, so the roots expose any damaged, zeroed or outdated page. A changed page is written to
// the other one of its two slots, so a crash leaves the tree of the previous roots intact.
//
// The methods may run concurrently, and fail only if the disk has failed.
class ChecksumTree {
 public:
  using Roots = std::vector<uint32_t>;

  // The checksum of each sector of a damaged leaf, until it is set again. No data matches it.
  static constexpr uint32_t kUnknownChecksum = UINT32_MAX;
  static constexpr uint64_t kPageEntryCount = 1024;
  // The bytes of the region that one page covers.
  static constexpr uint64_t kLeafSpan = kPageEntryCount * kSectorSize;
  static constexpr uint64_t kDirectorySpan = kPageEntryCount * kLeafSpan;
  static constexpr size_t kMaxCachedLeafCount = 4096;

  ChecksumTree(BlockDevice& device, Probes& probes);

  // Reads the directories. A damaged one is cleared, and the result lists the range that it covers.
  // Must complete before any other call.
  Task<Result<std::vector<ByteRange>>> Load(Roots roots);

  Task<Result<SectorChecksums>> GetChecksums(std::span<const ByteRange> ranges);
  Task<Result<>> SetChecksums(std::span<const ByteRange> ranges, SectorChecksums checksums);
  // Sets the checksums of `range` to those of zeros.
  Task<Result<>> ClearChecksums(ByteRange range);

  // True if the changed leaves, which cannot be evicted, take half of the cache.
  bool NeedsFlush() const { return changed_leaves_.size() >= kMaxCachedLeafCount / 2; }
  // Makes the changes so far durable and returns their roots. The caller must store these durably
  // before the next call, which overwrites pages of earlier roots.
  Task<Result<Roots>> Flush();

 private:
  using Page = std::array<uint32_t, kPageEntryCount>;

  struct Leaf : boost::intrusive_ref_counter<Leaf, boost::thread_unsafe_counter> {
    uint64_t index = 0;
    bool is_loaded = false;
    Page checksums{};
  };
  // A leaf stays in the cache while another reference to it exists.
  using LeafPtr = boost::intrusive_ptr<Leaf>;
  using Leaves = absl::InlinedVector<LeafPtr, 2>;

  uint64_t GetLeafOffset(uint64_t leaf_index, uint32_t reference) const;
  uint64_t GetDirectoryOffset(uint64_t directory_index, uint32_t reference) const;
  uint32_t GetLeafReference(uint64_t leaf_index) const;
  // Marks the directory as changed.
  uint32_t& ModifyLeafReference(uint64_t leaf_index);

  // Returns the leaf of each part of `ranges` that lies in one leaf, in order.
  Task<Result<Leaves>> LoadLeaves(std::span<const ByteRange> ranges);
  // Adds a new leaf that has stored contents to `unread_leaves`.
  LeafPtr FindOrAddLeaf(uint64_t leaf_index, Leaves& unread_leaves);
  Task<> ReadLeaves(Leaves leaves);
  void EvictLeaves();
  void ClearLeaf(uint64_t leaf_index);

  BlockDevice& device_;
  Probes& probes_;
  ByteRange area_;
  uint64_t leaf_count_;
  Roots roots_;
  absl::btree_map<uint64_t, std::unique_ptr<Page>> directories_;  // An absent one is empty.
  std::list<LeafPtr> leaves_;                                     // Least recently used first.
  absl::flat_hash_map<uint64_t, std::list<LeafPtr>::iterator> leaf_lookup_;
  absl::btree_map<uint64_t, LeafPtr> changed_leaves_;
  absl::btree_set<uint64_t> changed_directories_;
  Result<> read_status_;  // The first failure of ReadLeaves.
  WaitQueue leaves_read_;
};

}  // namespace spindown
