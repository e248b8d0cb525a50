#include "workload/trace_workload.h"

#include <archive.h>
#include <archive_entry.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>

#include "runtime/posix/testing/fixtures.h"
#include "workload/event_file.h"

namespace spindown {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::HasSubstr;

class TraceWorkloadTest : public testing::Test {
 protected:
  std::string WriteFile(std::string_view contents, const std::string& name = "trace.csv") const {
    std::ofstream(directory_.path() / name) << contents;
    return directory_.path() / name;
  }

  std::string WriteCompressedFile(std::string_view contents, int filter) const {
    std::string path = directory_.path() / "compressed";
    archive* output = archive_write_new();
    archive_write_add_filter(output, filter);
    archive_write_set_format_raw(output);
    archive_write_open_filename(output, path.c_str());
    archive_entry* entry = archive_entry_new();
    archive_entry_set_filetype(entry, AE_IFREG);
    archive_write_header(output, entry);
    archive_write_data(output, contents.data(), contents.size());
    archive_entry_free(entry);
    EXPECT_EQ(archive_write_free(output), ARCHIVE_OK);
    return path;
  }

  std::vector<WorkloadRequest> ReadTrace(const TraceOptions& options) {
    const auto workload = OpenTraceWorkload(options).value();
    description = workload->description();
    std::vector<WorkloadRequest> requests;
    for (auto batch = *workload->ReadBatch(); !batch.empty(); batch = *workload->ReadBatch()) {
      requests.insert(requests.end(), batch.begin(), batch.end());
    }
    return requests;
  }

  static std::string GetError(const auto& result) { return result ? "" : result.error().message; }

  WorkloadDescription description;

 private:
  TemporaryDirectory directory_;
};

TEST_F(TraceWorkloadTest, MsrFilesAreMergedByTime) {
  const std::string first = WriteFile(
      "128166372000000000,web,0,Read,1048576,4096,9\n128166372020000000,web,0,Write,0,512,9\n");
  const std::string second = WriteFile("128166372010000000,web,1,Write,512,512,9\n", "second.csv");
  EXPECT_THAT(ReadTrace({{second, first}}), ElementsAre(WorkloadRequest{0s, 0, false, {kMiB, 4096}},
                                                        WorkloadRequest{1s, 1, true, {512, 512}},
                                                        WorkloadRequest{2s, 0, true, {0, 512}}));
  EXPECT_THAT(description.volumes,
              ElementsAre(FieldsAre("web_0", 2 * kMiB, VolumeClass::kStandard, false, false),
                          FieldsAre("web_1", kMiB, VolumeClass::kStandard, false, false)));
  EXPECT_EQ(description.calendar_start, 72h + 17h);  // Thursday, 22 February 2007, 17:00 UTC.
}

TEST_F(TraceWorkloadTest, BlkparseRequestsCountOnceAndOtherLinesAreSkipped) {
  const std::string path = WriteFile(R"(Input file sda.blktrace.0 added
  8,0    1        1     0.000000000     0  C   W 64 + 8 [0]
  8,0    1        2     1.000000000   700  A  RA 2048 + 8 <- (8,1) 0
  8,0    1        3     1.000000000   700  Q  RA 2048 + 8 [Web Content]
  8,0    1        4     1.000010000   700  D  RA 2048 + 8 [Web Content]
  8,0    1        0     1.000020000     0  m   N bfq700S dispatched
  8,0    1        5     1.000030000   700 UT   N [swapper] 1
  8,0    1        6     1.200000000   700  Q FWS [jbd2/sda1-8]
  8,0    1        7     1.300000000   700  Q  DS 0 + 4194304 [fstrim]
259,16   0        1     1.500000000   700  Q FWFS 4096 + 16 [writer]
CPU1 (sda):
 Reads Queued:           1,        4KiB  Writes Queued:           0,        0KiB

Throughput (R/W): 2KiB/s / 5KiB/s
)");
  EXPECT_THAT(ReadTrace({{path}}), ElementsAre(WorkloadRequest{0s, 0, false, {kMiB, 4096}},
                                               WorkloadRequest{500ms, 1, true, {2 * kMiB, 8192}}));
  EXPECT_EQ(description.volumes[1].name, "device-259_16");
}

TEST_F(TraceWorkloadTest, BlkparseWithoutQueueEventsUsesIssueEvents) {
  const std::string path = WriteFile("8,0 1 1 0.0 7 D R 0 + 8 [a]\n8,0 1 2 0.1 0 C R 0 + 8 [0]\n");
  EXPECT_THAT(ReadTrace({{path}}), ElementsAre(WorkloadRequest{0s, 0, false, {0, 4096}}));
}

TEST_F(TraceWorkloadTest, FioLogHasAVolumeForEachFile) {
  const std::string path = WriteFile(R"(fio version 3 iolog
20 /dev/vdz add
141 /dev/vdz open
145 /dev/vdz read 8192 4096
200 /dev/vdz sync 8192 0
300 /dev/vdz trim 0 4096
200145 /mnt/My disk/a.0 write 512 512
200150 /dev/vdz close
)");
  EXPECT_THAT(ReadTrace({{path}}), ElementsAre(WorkloadRequest{0s, 0, false, {8192, 4096}},
                                               WorkloadRequest{200ms, 1, true, {512, 512}}));
  EXPECT_EQ(description.volumes[0].name, "vdz");
  EXPECT_EQ(description.volumes[1].name, "mnt_my_disk_a.0");
}

TEST_F(TraceWorkloadTest, ErrorNamesTheFormatOfACapture) {
  for (const auto& [contents, expected] : std::vector<std::pair<std::string, std::string>>{
           {"fio version 2 iolog\n/dev/vdz add\n", "is a fio version 2 iolog"},
           {"\x07tae", "is binary blktrace data"},
           {"PK\x03\x04", "is a ZIP archive"},
           {"dd-7 [001] 1.0: block_rq_issue: 8,0 R 4096 () 8 + 8 [dd]", "is ftrace or perf output"},
           {"some text", ":1: no request found; expected MSR"},
           {"8,0 1 1 0.0 7 Q R 0 + 8 [a]\n8,0 1 2 0.1 7 Q R 8 + 1", ":2: the event is incomplete"},
           {"8,0 1 1 0.0 7 Q R 0 + 8 [a]\n8,0 1", ":2: expected an event in the default format"},
           {"8,0 1 1 0.0 7 Q R 0 + 99999 [a]", ":1: length is 51199488"},
           {"fio version 3 iolog\n1 a read 0", ":2: expected TIMESTAMP FILE"},
           {"fio version 3 iolog\n1 a read -1 5", ":2: offset is \"-1\""},
           {"fio version 3 iolog\n1 a read 0 5\n2 A read 0 5", ":3: the files \"a\" and \"A\""},
           {"fio version 3 iolog\n1 a read 0 5\nfio version 3 iolog", ":3: a second log"}}) {
    EXPECT_THAT(GetError(OpenTraceWorkload({{WriteFile(contents)}})), HasSubstr(expected));
  }
}

TEST_F(TraceWorkloadTest, FormattingVariantsAreEquivalent) {
  for (const char* contents :
       {"7,R,512,1024,5", "7,R,512.0,1.024E+03,5e0", "\uFEFF7,R,512,1024,5\r\n",
        "\r7;r;512;1024;5;;\r;;;;\r",
        "Title\nDevice_ID,opcode,offset,length,timestamp\n\n7, read, \"512\", 1024, 5\n",
        "# 1 row\n7\tR\t512\t1024\t5\n"}) {
    EXPECT_THAT(ReadTrace({{WriteFile(contents)}}),
                ElementsAre(WorkloadRequest{0s, 0, false, {512, 1024}}))
        << contents;
    EXPECT_EQ(description.volumes.at(0).name, "device-7");
  }
}

TEST_F(TraceWorkloadTest, UnalignedAndSlightlyReorderedRowsAreNormalized) {
  EXPECT_THAT(ReadTrace({{WriteFile("0,W,511,2,1577836800000100\n0,R,0,0,1577836800000000\n")}}),
              ElementsAre(WorkloadRequest{0s, 0, true, {0, 1024}},
                          WorkloadRequest{0s, 0, false, {0, 512}}));
  EXPECT_EQ(description.calendar_start, 48h + 100us);  // Wednesday, 1 January 2020.
}

TEST_F(TraceWorkloadTest, DurationEndsTheTraceAndCalendarStartSkipsNothing) {
  const std::string path = WriteFile("0,R,0,512,0\n0,R,0,512,1000000\n");
  EXPECT_EQ(ReadTrace({.trace_paths = {path}, .calendar_start = 9h, .duration = 1s}).size(), 1);
  EXPECT_EQ(description.calendar_start, 9h);
}

TEST_F(TraceWorkloadTest, CompressedFilesAreReadAndTruncationIsReported) {
  std::string contents;
  for (int row = 0; row < 10000; ++row) {
    contents += fmt::format("0,W,{},512,{}\r\n", row * 512, row);
  }
  for (const int filter : {ARCHIVE_FILTER_GZIP, ARCHIVE_FILTER_XZ}) {
    const std::string path = WriteCompressedFile(contents, filter);
    EXPECT_EQ(ReadTrace({{path}}).size(), 10000);
    std::filesystem::resize_file(path, std::filesystem::file_size(path) - 100);
    EXPECT_THAT(GetError(OpenTraceWorkload({{path}})), HasSubstr(path));
  }
}

TEST_F(TraceWorkloadTest, ErrorsNameFileLineAndCause) {
  for (const auto& [contents, expected] : std::vector<std::pair<std::string, std::string>>{
           {"", "1: no request"},
           {"0,R,0,512,1\r\n\r\n0,X,0,512,2\r\n", "3: opcode is \"X\""},
           {"0,R,0,4.096,1\n", "1: length is \"4.096\""},
           {"NaN,R,0,512,1\n", "1: device_id is \"NaN\""},
           {"device,op,offset,length,time\n,,KiB\n0,R,4,512,1\n", "2: the header has the columns"},
           {"0,R,-1,512,1\n", "1: offset is \"-1\""},
           {"0,R,0,99999999999,1\n", "1: length is"},
           {"0,R,0,512,1\n0,R,0\n", "2: the row has 3 fields"},
           {"0,R,0,512,60000000\n0,R,0,512,0\n", "2: the timestamp is 60 s earlier"},
           {"0,R,0,512,0\n0,R,0,512,1577836800000000\n", "2: the timestamp is 18262 days after"},
           {"device,op,offset,length_kb,time\n0,R,0,4,1\n", "1: the header has the columns"},
           {"device,op,lba,length,time\n0,R,0,512,1\n", "1: the header has the columns"},
           {"device,op,size,length,time\n0,R,0,512,1\n", "1: the header has both"},
           {"device,op,offset,length,time_s\n0,R,0,512,1.5e3\n", "2: timestamp_us is"},
           {"0,R,0,512,1700000000000000000\n", "1: timestamp_us is"},
           {std::string(100000, '1'), "1: the line is longer"}}) {
    EXPECT_THAT(GetError(OpenTraceWorkload({{WriteFile(contents)}})),
                HasSubstr("trace.csv:" + expected));
  }
}

TEST_F(TraceWorkloadTest, VolumesFileSetsSizesAndClassesAndBoundsTheTrace) {
  const std::string volumes = WriteFile("5,4096,Archive\n0,2097152\n", "volumes.csv");
  EXPECT_EQ(ReadTrace({{WriteFile("0,R,0,512,0\n")}, volumes}).at(0).volume_index, 1);
  EXPECT_THAT(description.volumes,
              ElementsAre(FieldsAre("device-5", kMiB, VolumeClass::kArchive, false, false),
                          FieldsAre("device-0", 2 * kMiB, VolumeClass::kStandard, false, false)));
  EXPECT_THAT(GetError(OpenTraceWorkload({{WriteFile("5,R,4096,512,0\n")}, volumes})),
              HasSubstr("trace.csv:1: the request ends at offset 4608"));
  EXPECT_THAT(GetError(OpenTraceWorkload({{WriteFile("6,R,0,512,0\n")}, volumes})),
              HasSubstr("trace.csv:1: device \"6\" is not in the volumes file"));
}

TEST_F(TraceWorkloadTest, EventsAreSortedAndRelativeToTheOrigin) {
  const std::string path =
      WriteFile("300,power_cap_clear,\n200,power_cap_percent,30\n50,fail_disk,9\n");
  EXPECT_THAT(ReadEventFile(path, 100).value(),
              ElementsAre(FieldsAre(0us, WorkloadEventKind::kFailDisk, 0, 9),
                          FieldsAre(100us, WorkloadEventKind::kPowerCapPercent, 30, 0),
                          FieldsAre(200us, WorkloadEventKind::kPowerCapClear, 0, 0)));
  EXPECT_THAT(GetError(ReadEventFile(path, 1577836800000000)), HasSubstr(":1: timestamp_us is"));
  EXPECT_THAT(GetError(ReadEventFile(WriteFile("1,power_cap_percent,101\n"), 0)),
              HasSubstr(":1: argument is \"101\""));
}

TEST_F(TraceWorkloadTest, HeaderSetsTheOrderAndTheUnits) {
  for (const char* contents :
       {"device,op,sector,sectors,time_ns\n1,R,3,8,1700000000000000000\n"
        "1,W,0,1,1700000001500000000\n",
        "device_id,opcode,length,offset,timestamp\n1,R,4096,1536,0\n1,W,512,0,1500000\n",
        "Time (s);Note;Size in KiB;Offset;Volume;R/W\n2;a;4;1536;1;R\n3.5;;0.5;0;1;W\n",
        "Type,Offset,Size,Host,Disk,Time "
        "[\u00B5s]\nRead,1536,4096,a,0,0\nWrite,0,512,a,0,1500000\n"}) {
    EXPECT_THAT(ReadTrace({{WriteFile(contents)}}),
                ElementsAre(WorkloadRequest{0s, 0, false, {1536, 4096}},
                            WorkloadRequest{1500ms, 0, true, {0, 512}}))
        << contents;
  }
}

TEST_F(TraceWorkloadTest, HeadersOfVolumeAndEventFilesAreHonoured) {
  ReadTrace({{WriteFile("5,R,0,512,0\n")},
             WriteFile("class,size_gib,device_id\narchive,1.5,5\n", "volumes.csv")});
  EXPECT_THAT(description.volumes,
              ElementsAre(FieldsAre("device-5", 1536 * kMiB, VolumeClass::kArchive, false, false)));
  EXPECT_THAT(ReadEventFile(WriteFile("event,argument,time_ms\nkill_node,3,20\n"), 0).value(),
              ElementsAre(FieldsAre(20ms, WorkloadEventKind::kKillNode, 0, 3)));
}

TEST_F(TraceWorkloadTest, SummaryRowOfAVolumesFileIsRefused) {
  for (const char* contents : {"7,4096\n8,8192\nTotal,99,\n", "7,4096\n8,8192\nGesamt,12288\n"}) {
    const TraceOptions options{{WriteFile("7,R,0,512,0\n")}, WriteFile(contents, "volumes.csv")};
    EXPECT_THAT(GetError(OpenTraceWorkload(options)), HasSubstr("is a summary of the other rows"));
  }
}

}  // namespace
}  // namespace spindown
