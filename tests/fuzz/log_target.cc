// The input replaces, in turn, the body of the segment table, of a summary and of a group trailer
// of a small log. Each gets a valid checksum, so that the input reaches the code behind that check.

#include "fuzz_target.h"
#include "logger/log_recovery.h"
#include "runtime/virtual/virtual_world.h"

namespace spindown {
namespace {

constexpr uint64_t kCapacity = LogGeometry::kMinCapacity;
constexpr uint64_t kRegionSize = kCapacity + kLogExtensionSize;
constexpr uint64_t kNonce = 1;

class ReadOnlyImage final : public BlockDevice {
 public:
  // Returns the range of the frame.
  ByteRange StoreFrame(uint64_t offset, uint64_t nonce, std::string_view body) {
    const std::string frame = FrameEncoder().StoreFrame(nonce, body).ToString();
    bytes_.replace(offset, frame.size(), frame);
    return {offset, frame.size()};
  }

  const DeviceInfo& GetInfo() const override { return info_; }
  uint64_t GetSize() const override { return kCapacity; }
  bool IsHole(ByteRange /*range*/) const override { return false; }
  DiskState GetState() const override { return DiskState::kIdle; }
  Future<Result<Payload>> Read(std::span<const ByteRange> ranges, IoContext) override {
    Payload contents;
    for (const ByteRange range : ranges) {
      SPINDOWN_CHECK(ByteRange{0, kRegionSize}.Contains(range));
      SPINDOWN_CHECK((range.offset | range.length) % kSectorSize == 0);
      contents.Append(Payload::FromBytes(bytes_.substr(range.offset, range.length)));
    }
    return MakeReadyFuture<Result<Payload>>(std::move(contents));
  }
  Future<Result<>> WriteDurably(std::vector<WritePiece>, IoContext) override {
    FailCheck("recovery writes nothing");
  }
  Future<Result<>> Discard(ByteRange, IoContext) override {
    FailCheck("recovery discards nothing");
  }

 private:
  DeviceInfo info_;
  std::string bytes_ = std::string(kRegionSize, '\0');
};

enum BodyIndex { kTableBody, kSummaryBody, kTrailerBody, kBodyCount };
using Bodies = std::array<std::string, kBodyCount>;

// Each of the two segments in use holds one sector of data, followed by one frame.
uint64_t GetFrameOffset(uint32_t segment_index) {
  return LogGeometry(kCapacity).GetSegmentRange(segment_index).offset + kSectorSize;
}

std::string EncodeGroup(uint32_t segment_index) {
  const auto frame_sector = static_cast<uint32_t>(GetFrameOffset(segment_index) / kSectorSize);
  const Payload data = Payload::FromBytes(std::string(kSectorSize, '\0'));
  const RecordDescriptor record{.key = {.volume = 1, .stream = 1},
                                .index = segment_index,
                                .version = Version::Make(1, segment_index),
                                .range = {0, kSectorSize},
                                .data_sector = frame_sector - 1,
                                .data_checksums = ComputeLogChecksums(data)};
  return EncodeToString(GroupTrailer{.log_sector = frame_sector, .records = {record}});
}

Bodies MakeValidBodies() {
  const ByteRange summary = ReadOnlyImage().StoreFrame(GetFrameOffset(0), kNonce, EncodeGroup(0));
  const SegmentTable table{
      .sequence = 1,
      .capacity = kCapacity,
      .segments = {{.index = 0, .nonce = kNonce, .summary = summary, .is_aligned = true},
                   {.index = 1, .nonce = kNonce, .is_aligned = true}}};
  return {EncodeToString(table), EncodeGroup(0), EncodeGroup(1)};
}

// Returns whether recovery found no damage.
bool RecoverImage(const Bodies& bodies) {
  ReadOnlyImage image;
  image.StoreFrame(LogGeometry(kCapacity).table_area().offset, kSegmentTableNonce,
                   bodies[kTableBody]);
  image.StoreFrame(GetFrameOffset(0), kNonce, bodies[kSummaryBody]);
  image.StoreFrame(GetFrameOffset(1), kNonce, bodies[kTrailerBody]);
  VirtualWorld world;
  LogIndex index{LogGeometry(kCapacity)};
  const Result<LogHead> head = world.RunToCompletion(RecoverLog(image, index, world.probes()));
  SPINDOWN_CHECK(!head || head->offset <= kRegionSize);
  return head && head->offset > GetFrameOffset(1) && world.probes().hit_counts().empty();
}

std::vector<std::string> MakeSeeds() {
  const Bodies bodies = MakeValidBodies();
  return {bodies.begin(), bodies.end()};
}

bool RunInput(std::string_view input) {
  if (const auto frame = ParseFrame(input, kNonce)) SPINDOWN_CHECK(frame->size <= input.size());
  bool is_accepted = false;
  for (const BodyIndex index : {kTableBody, kSummaryBody, kTrailerBody}) {
    Bodies bodies = MakeValidBodies();
    bodies[index] = input;
    is_accepted |= RecoverImage(bodies);
  }
  return is_accepted;
}

}  // namespace

const FuzzTarget kLogFuzzTarget{"log", MakeSeeds, RunInput};

}  // namespace spindown
