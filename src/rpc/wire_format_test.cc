// The bytes that processes of wire format 3 send. A new field needs new bytes beside these.

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include "base/protobuf.h"
#include "rpc/control_messages.h"
#include "rpc/home_messages.h"
#include "rpc/log_messages.h"
#include "rpc/restore_messages.h"
#include "rpc/term_messages.h"
#include "rpc/volume_messages.h"

namespace spindown {
namespace {

constexpr ByteRange kRange{.offset = 4096, .length = 512};
constexpr Version kVersion = Version::Make(2, 9);
constexpr DiskId kDisk{.node = 3, .index = 4};
constexpr ManagerHeader kHeader{
    .volume = 1, .epoch = 2, .boot_id = 3, .volume_nonce = 4, .node = 5};
constexpr HomeReference kHome{.disk_index = 6,
                              .id = 7,
                              .run = kRange,
                              .minimum_watermark = kVersion,
                              .is_preallocated = true};
constexpr ControlVersion kControlVersion{.term = 1, .sequence = 2};
constexpr TermPosition kPosition{.term = 1, .term_id = 2, .renewal_revision = 3};

// Both sides are encoded by this release, so a field that was appended since makes no difference.
template <typename Message>
void ExpectDecodesTo(std::string_view hexadecimal, const Message& expected) {
  ProtobufEncoder expected_encoder;
  expected_encoder.Write(expected);
  const Result<Message> decoded = DecodeProtobuf<Message>(
      absl::HexStringToBytes(std::string(hexadecimal)), expected_encoder.attachment);
  ProtobufEncoder encoder;
  if (decoded) encoder.Write(*decoded);
  EXPECT_EQ(absl::BytesToHexString(encoder.fields),
            absl::BytesToHexString(expected_encoder.fields));
}

template <typename Request>
void ExpectRequest(int method, std::string_view hexadecimal, const Request& expected) {
  EXPECT_EQ(std::to_underlying(Request::kMethod), method);
  ExpectDecodesTo(hexadecimal, expected);
}

TEST(WireFormatTest, VolumeMessages) {
  const Payload data = Payload::FromZeros(512);
  ExpectRequest(1, "080110021803", OpenVolumeRequest{.volume = 1, .epoch = 2, .fence_token = 3});
  ExpectDecodesTo("08011002", OpenVolumeResponse{.size = 1, .connection_number = 2});
  ExpectRequest(
      2, "0801100218032004",
      AttachVolumeRequest{.volume = 1, .epoch = 2, .connection_number = 3, .fence_token = 4});
  ExpectRequest(3, "080110021a060880201080042003",
                ReadVolumeRequest{.volume = 1, .epoch = 2, .range = kRange, .fence_token = 3});
  ExpectDecodesTo("088004", ReadVolumeResponse{.data = data});
  ExpectRequest(4, "0801100218032004280530063a060880201080044080044807",
                WriteVolumeRequest{.volume = 1,
                                   .epoch = 2,
                                   .connection_number = 3,
                                   .write_id = 4,
                                   .resolved_below = 5,
                                   .age = 6ns,
                                   .range = kRange,
                                   .data = data,
                                   .fence_token = 7});
  ExpectRequest(5, "080110021a060880201080042003",
                GetAllocationRequest{.volume = 1, .epoch = 2, .range = kRange, .fence_token = 3});
  ExpectDecodesTo("0a06088020108004", GetAllocationResponse{.allocated = {kRange}});
  ExpectRequest(6, "080110021803", FenceVolumeRequest{.volume = 1, .epoch = 2, .fence_token = 3});
}

TEST(WireFormatTest, NodeMessages) {
  ExpectRequest(16, "0a0a08011002180320042805", ConfirmEpochRequest{.header = kHeader});
  ExpectRequest(17, "0a0a0801100218032004280512020102",
                WakeDisksRequest{.header = kHeader, .disk_indexes = {1, 2}});
  ExpectRequest(18, "0801", CollectGarbageRequest{.volume = 1});
  ExpectRequest(22, "08011201661a016b",
                ReplicateJournalRequest{.cluster_id = 1, .frame = "f", .awaited_key = "k"});
  ExpectDecodesTo("088004", DataResponse{.data = Payload::FromZeros(512)});
  ExpectDecodesTo("081212016d", Error{.code = ErrorCode::kLimitExceeded, .message = "m"});
}

TEST(WireFormatTest, LogMessages) {
  const LogRecord record{.version = kVersion, .range = kRange, .data = Payload::FromZeros(512)};
  const LogIndexEntry entry{.index = 5, .version = kVersion, .range = kRange, .is_zero = true};
  ExpectRequest(24,
                "0a0a08011002180320042805100318042005280630023a140a07088980808080401206088020"
                "108004188004",
                AppendLogRequest{.header = kHeader,
                                 .disk_index = 3,
                                 .stream = 4,
                                 .first_index = 5,
                                 .committed_end_index = 6,
                                 .append_class = AppendClass::kRecovery,
                                 .records = {record}});
  ExpectDecodesTo("09000000000000e03f", AppendLogResponse{.fill_fraction = 0.5});
  ExpectRequest(
      25, "0a0a08011002180320042805100118022003",
      FetchLogIndexRequest{.header = kHeader, .disk_index = 1, .stream = 2, .first_index = 3});
  ExpectDecodesTo(
      "0a1508051207088980808080401a06088020108004200110011802",
      FetchLogIndexResponse{.entries = {entry}, .has_more = true, .committed_end_index = 2});
  ExpectRequest(26, "0a0a080110021803200428051001180220032a0a080412060880201080043005",
                ReadLogRequest{.header = kHeader,
                               .disk_index = 1,
                               .stream = 2,
                               .priority = IoPriority::kBackground,
                               .pieces = {{.index = 4, .range = kRange}},
                               .timeout = 5ns});
  ExpectRequest(27, "0a0a080110021803200428051001180220ffffffffffffffffff01",
                TruncateLogRequest{.header = kHeader,
                                   .disk_index = 1,
                                   .stream = 2,
                                   .start_index = TruncateLogRequest::kRemoveStream});
  ExpectRequest(28, "08011002180321000000000000e03f",
                ReleaseLogRequest{.volume = 1, .stream = 2, .end_index = 3, .fill_fraction = 0.5});
}

TEST(WireFormatTest, HomeMessages) {
  const WritePiece piece{.offset = 1024, .data = Payload::FromZeros(512)};
  const IoPriority priority = IoPriority::kUrgentReclaim;
  ExpectRequest(40,
                "0a0a080110021803200428051217080610071a06088020108004220708898080808040280118"
                "0222060880201080042801",
                ReadHomeRequest{.header = kHeader,
                                .home = kHome,
                                .priority = priority,
                                .ranges = {kRange},
                                .timeout = 1ns});
  ExpectRequest(41,
                "0a0a080110021803200428051217080610071a06088020108004220708898080808040280118"
                "0220012a0608800810800432060880201080043a0708898080808040",
                WriteHomeRequest{.header = kHeader,
                                 .home = kHome,
                                 .priority = priority,
                                 .sequence = 1,
                                 .pieces = {piece},
                                 .zero_ranges = {kRange},
                                 .new_watermark = kVersion});
  ExpectRequest(42,
                "0a0a080110021803200428051217080610071a06088020108004220708898080808040280118"
                "022206088020108004",
                FindHomeDamageRequest{
                    .header = kHeader, .home = kHome, .priority = priority, .range = kRange});
  ExpectDecodesTo("0a06088020108004", FindHomeDamageResponse{.damaged_ranges = {kRange}});
  ExpectRequest(45, "08011002180320042a06088020108004",
                ReportHomeDamageRequest{
                    .volume = 1, .epoch = 2, .volume_nonce = 3, .home_id = 4, .range = kRange});
  ExpectRequest(46,
                "0a0a080110021803200428051217080610071a0608802010800422070889808080804028011a"
                "06088020108004",
                ListHomeDataRequest{.header = kHeader, .home = kHome, .range = kRange});
  ExpectDecodesTo("0a06088020108004", ListHomeDataResponse{.written_ranges = {kRange}});
  ExpectRequest(47, "0a040803100412060801100218031a020804220708898080808040",
                RelabelHomeRequest{.disk = kDisk,
                                   .key = {.volume = 1, .volume_nonce = 2, .id = 3},
                                   .new_key = {.volume = 4},
                                   .new_watermark = kVersion});
}

TEST(WireFormatTest, OmittedFieldsKeepTheirDefaults) {
  ExpectDecodesTo("", ReadLogRequest{.priority = IoPriority::kClientRead, .timeout = 1h});
  ExpectDecodesTo("", ReadHomeRequest{.priority = IoPriority::kClientRead, .timeout = 1h});
  ExpectDecodesTo("", WriteHomeRequest{.priority = IoPriority::kBackground});
  ExpectDecodesTo("", FindHomeDamageRequest{.priority = IoPriority::kBackground});
  ExpectDecodesTo("", Error{.code = ErrorCode::kUnavailable});
  ExpectDecodesTo("", DiskReport{.state = DiskState::kStandby});
  ExpectDecodesTo("", DiskView{.state = DiskState::kOff});
  ExpectDecodesTo("", NodeView{.power_state = NodePowerState::kOff});
  ExpectDecodesTo("", HomeDiskReport{.verified_boot_id = UINT64_MAX});
  ExpectDecodesTo("", VolumeReport{.intact_home_count = UINT32_MAX});
  ExpectDecodesTo("", ProbeLeaderRequest{.feature_level = 1});
  ExpectDecodesTo("", GatewayHeartbeatRequest{.feature_level = 1});
}

TEST(WireFormatTest, HeartbeatRequest) {
  const DiskReport disk{.state = DiskState::kFailed,
                        .spin_up_count = 1,
                        .client_read_count = 2,
                        .slow_client_read_count = 3,
                        .client_read_busy_time = 4ns,
                        .busy_time = 5ns,
                        .live_log_bytes = 7,
                        .log_fill_fraction = 0.5,
                        .verified_time = WallTime(8ns)};
  const VolumeReport volume{.volume = 3,
                            .epoch = 4,
                            .phase = ManagerPhase::kStopped,
                            .record_revision = 5,
                            .layout_revision = 6,
                            .counters = {.read_count = 1,
                                         .home_read_count = 2,
                                         .slow_read_count = 3,
                                         .stalled_read_count = 4,
                                         .write_count = 5,
                                         .written_bytes = 6},
                            .offloaded_bytes = 7,
                            .backlog_fraction = 0.5,
                            .are_writes_delayed = true,
                            .home_disks = {{.disk = kDisk,
                                            .pending_bytes = 1,
                                            .pending_age = 2ns,
                                            .copy_bytes = 3,
                                            .waiting_request_count = 4,
                                            .verified_boot_id = 5}},
                            .needed_nodes = {8},
                            .blocked_reason = "b",
                            .last_wake_reason = "w",
                            .read_latency_counts = {9},
                            .open_streams = {{.stream = 1, .committed_end_index = 2}},
                            .lost_streams = {10},
                            .stream_copies = {{.disks = {kDisk},
                                               .verified_boot_ids = {1, 2},
                                               .is_damaged = true,
                                               .record_count = 3}},
                            .intact_home_count = 11,
                            .outdated_homes = {12}};
  ExpectRequest(48,
                "0801100218032204080110022a8f010a19080610011802200328043005380741000000000000"
                "e03f4808127208031004180220052806320c0801100218032004280530063807410000000000"
                "00e03f480152100a0408031004100118022003280430055a01086201626a0177720c09000000"
                "00000000000000007a04080110028201010a8a01100a04080310040a00120201021801200390"
                "010b9a01010c320208043a0608011002180340054806",
                HeartbeatRequest{.node = 1,
                                 .boot_id = 2,
                                 .process_id = 3,
                                 .known_version = kControlVersion,
                                 .report = NodeReport{.disks = {disk}, .volumes = {volume}},
                                 .view_cursor = ControlVersion{.term = 4},
                                 .position = kPosition,
                                 .unlisted_revision = 5,
                                 .restore_generation = 6});
}

TEST(WireFormatTest, HeartbeatResponse) {
  const NodeView node{.id = 2,
                      .address = "a",
                      .boot_id = 3,
                      .power_state = NodePowerState::kFailed,
                      .is_removed = true,
                      .log_capacity = 5,
                      .disks = {{.state = DiskState::kSpinningDown,
                                 .reclaim_mode = ReclaimMode::kEager,
                                 .break_even_bit_width = 20},
                                {.is_read_preferred = true},
                                {.should_drain_log = true},
                                {.is_drain_urgent = true},
                                {.is_kept_spinning = true},
                                {.is_destroyed = true}},
                      .unplanned_boot_id = 6,
                      .rack = "r"};
  const NodeDirective directive{.disks = {{.idle_timeout = 1ns}},
                                .volumes = {{.volume = 2,
                                             .epoch = 3,
                                             .record_revision = 4,
                                             .log_pairs = {{kDisk}},
                                             .should_quiesce = true}},
                                .max_concurrent_spin_ups = 5,
                                .power_off_revision = 6};
  ExpectDecodesTo(
      "0a0408011002122e080212016118032004280130053a060803100240143a0218013a0220013a"
      "0228013a0230013a02380140064a0172120250011a1c0a020801121208021003180422080a04"
      "080310040a0028011805200620012a02080432060801100218033a0172",
      HeartbeatResponse{.version = kControlVersion,
                        .changed_nodes = {node, {.allows_same_rack_logs = true}},
                        .directive = directive,
                        .is_term_unconfirmed = true,
                        .view_cursor = ControlVersion{.term = 4},
                        .position = kPosition,
                        .refusal = "r"});
}

TEST(WireFormatTest, OtherControlMessages) {
  ExpectRequest(49, "0801120161", RequestHeartbeatRequest{.term = 1, .leader_address = "a"});
  ExpectRequest(50, "0a01611002180122016e2803",
                GatewayHeartbeatRequest{.nbd_address = "a",
                                        .process_id = 2,
                                        .requires_tls = true,
                                        .name = "n",
                                        .feature_level = 3});
  ExpectRequest(51, "0802", ProbeLeaderRequest{.feature_level = 2});
  ExpectRequest(52, "", GetLeaderTermRequest{});
  ExpectDecodesTo("0803", GetLeaderTermResponse{.term = 3});
  ExpectRequest(52, "0a0161", GetLeaderTermRequest{.relay_address = "a"});
  ExpectDecodesTo("1001", GetLeaderTermResponse{.is_relayed = true});
}

}  // namespace
}  // namespace spindown
