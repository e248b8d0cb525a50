#include "metadata/records.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include "metadata/certificate_records.h"
#include "metadata/energy_records.h"
#include "metadata/event_records.h"
#include "metadata/gateway_list_record.h"
#include "metadata/power_records.h"
#include "metadata/schema.h"
#include "metadata/settings_record.h"

namespace spindown {
namespace {

constexpr WallTime kTime{7s};
constexpr WallTime kLaterTime{9s};

// `golden_hex` is a value of metadata format 2, and never changes. An appended field passes.
template <typename Record>
void ExpectGoldenBytes(std::string_view key_prefix, const Record& expected,
                       const char* golden_hex) {
  EXPECT_EQ(Record::kKeyPrefix, key_prefix);
  const auto decoded = DecodeRecord<Record>(
      {.key = std::string(key_prefix), .value = absl::HexStringToBytes(golden_hex), .revision = 1});
  ASSERT_TRUE(decoded) << decoded.error().message;
  EXPECT_EQ(EncodeRecord(decoded->record), EncodeRecord(expected)) << key_prefix;
}

TEST(RecordsTest, PowerRecordsDecodeFromGoldenBytes) {
  const PowerCap cap{.max_machine_count = 7, .max_watts = 900, .is_soft = true};
  ExpectGoldenBytes<CapRecord>(
      "cap",
      {.cap = cap,
       .shed_percent = 30,
       .shed_base_count = 10,
       .expiry_time = kTime,
       .sources = {{.source = "solar", .cap = cap, .shed_percent = 20, .expiry_time = kLaterTime}}},
      "020a0d0807110000000000208c401801110000000000003e40180a20808cee891a2a250a05736f6c6172120d0807"
      "110000000000208c4018011900000000000034402080b4c4c321");
  ExpectGoldenBytes<EmergencyRecord>("emergency",
                                     {.start_time = kTime,
                                      .deadline = kLaterTime,
                                      .boots = {{.node = 2, .boot_id = 3}},
                                      .sources = {"ups"}},
                                     "0208808cee891a1080b4c4c3211a04080210032203757073");
  ExpectGoldenBytes<ConfirmedOffRecord>(
      "confirmed-off",
      {.boots = {{.node = 2, .boot_id = 3}}, .unreported_boots = {{.node = 4, .boot_id = 5}}},
      "020a0408021003120408041005");
  ExpectGoldenBytes<PolicyRecord>("policy", {.name = "offload", .configured_name = "adaptive"},
                                  "020a076f66666c6f616412086164617074697665");
  ExpectGoldenBytes<HistoryRecord>("histories/", {.id = 4, .history = "abc"}, "0208041203616263");
  ExpectGoldenBytes<CommandRecord>("commands/", {.id = 4, .should_sleep = true, .time = kTime},
                                   "020804100118808cee891a");
}

TEST(RecordsTest, TelemetryRecordsDecodeFromGoldenBytes) {
  const Energy energy{.joules = 1, .baseline_joules = 2, .unmetered_seconds = 3};
  ExpectGoldenBytes<EnergyDayRecord>(
      "energy/",
      {.day = 20000,
       .disks = energy,
       .servers = {{.node = 2, .energy = energy}},
       .volumes = {{.name = "share", .energy = energy}}},
      "0208a09c01121b09000000000000f03f1100000000000000401900000000000008401a1f0802121b090000000000"
      "00f03f11000000000000004019000000000000084022240a057368617265121b09000000000000f03f1100000000"
      "00000040190000000000000840");
  ExpectGoldenBytes<EnergyDayRecord>(
      "energy/", {.causes = {{.name = "logs", .joules = 2}}, .estimated_disk_joules = 1},
      "022a0f0a046c6f677311000000000000004031000000000000f03f");
  ExpectGoldenBytes<MeterRecord>(
      "meters", {.counters = {{.node = 2, .joules = 5, .disk_joules = 4, .system_uuid = "uuid"}}},
      "020a1a0802110000000000001440190000000000001040220475756964");
  ExpectGoldenBytes<EventPageRecord>(
      "events/",
      {.events = {{.sequence = 5,
                   .time = kTime,
                   .type = "node_off",
                   .subject = "n02",
                   .reason = "idle"}}},
      "020a1d080510808cee891a1a086e6f64655f6f666622036e30322a0469646c65");
  ExpectGoldenBytes<GatewayListRecord>("gateways",
                                       {.gateways = {{.nbd_address = "host:1",
                                                      .process_id = 42,
                                                      .requires_tls = true,
                                                      .name = "gateway",
                                                      .feature_level = 2}}},
                                       "020a170a06686f73743a31102a18012207676174657761792802");
}

TEST(RecordsTest, NodeRecordDecodesFromGoldenBytes) {
  ExpectGoldenBytes<NodeRecord>(
      "nodes/",
      {.id = 2,
       .address = "host:1",
       .rack = "r1",
       .bmc_url = "bmc",
       .data_directory = "data",
       .disk_count = 3,
       .home_capacity = 4,
       .log_capacity = 5,
       .boot_id = 6,
       .power_state = NodePowerState::kOff,
       .is_evacuating = true,
       .retired_disks = {7},
       .log_reset_boot_ids = {8},
       .unplanned_boot_id = 9,
       .system_uuid = "uuid",
       .commanded_boot_id = 10,
       .off_state = {.start_time = kTime, .is_lost = true, .failed_disks = {11}},
       .is_removal_pending = true,
       .destroyed_disks = {12},
       .restart_boot_id = 13,
       .verified_times = {kLaterTime},
       .feature_level = 2},
      "0208021206686f73743a311a0272312203626d632a04646174613003380440054806500258016a01077201087809"
      "8201047575696488010a92010b08808cee891a10011a010b980101a201010ca8010dba01060880b4c4c321c8010"
      "2");
}

TEST(RecordsTest, VolumeRecordsDecodeFromGoldenBytes) {
  ExpectGoldenBytes<VolumeRecord>("volumes/",
                                  {.id = 2,
                                   .name = "share",
                                   .size = 4096,
                                   .volume_class = VolumeClass::kArchive,
                                   .replica_count = 3,
                                   .is_preallocated = true,
                                   .runs = {{.range = {512, 4096}, .disks = {{4, 5}}}},
                                   .allowed_clients = {"client"},
                                   .abandoned_streams = {6},
                                   .nonce = 7,
                                   .fence_token = 8,
                                   .abandoned_homes = {9}},
                                  "020802120573686172651880202002280330013a0e0a06088004108020120408"
                                  "0410054206636c69656e744a01065007580862006a007a0109");
  ExpectGoldenBytes<EpochRecord>(
      "epochs/",
      {.id = 2, .epoch = 3, .manager = 4, .manager_boot_id = 5, .manager_address = "host:1"},
      "0208021003180420052a06686f73743a31");
  const StreamRecord stream{
      .id = 5,
      .epoch = 6,
      .members = {{{.disk = {7, 8}, .boot_id = 9}, {.disk = {10, 11}, .boot_id = 12}}},
      .start_index = 13,
      .end_index = 15,
      .committed_end_index = 14};
  const HomeRecord home{
      .id = 16, .disk = {17, 18}, .is_readable = false, .verified_boot_id = 19, .is_leaving = true};
  ExpectGoldenBytes<VolumeState>(
      "volume-states/",
      {.id = 2,
       .next_stream_id = 3,
       .next_home_id = 4,
       .streams = {stream},
       .runs = {{.homes = {home}}},
       .allocated = {{512, 1024}},
       .attachment_generation = 20,
       .lost_ranges = {{2048, 512}}},
      "02080210031804221e080510061a080a040807100810091a080a04080a100b100c200d280f300e2a120a10081012"
      "04081110121a00200028133001320608800410800838144a0608801010800452005a00");
}

TEST(RecordsTest, CertificateRecordsDecodeFromGoldenBytes) {
  ExpectGoldenBytes<CertificateRenewalRecord>("certificate-renewals/", {"a", "b", "c"},
                                              "020a01611201621a0163");
  ExpectGoldenBytes<CertificateExpiryRecord>(
      "certificate-expiries/", {"a", WallTime(2ns), WallTime(3ns)}, "020a016110021803");
}

TEST(RecordsTest, SettingsRecordDecodesFromGoldenBytes) {
  ExpectGoldenBytes<SettingsRecord>("settings", {{{"a", "b", true}}}, "020a080a01611201621801");
}

}  // namespace
}  // namespace spindown
