// The input is read as a trace, as a volumes file and as an event file.

#include <fstream>

#include "base/check.h"
#include "fuzz_target.h"
#include "runtime/posix/testing/fixtures.h"
#include "workload/event_file.h"
#include "workload/trace_workload.h"

namespace spindown {
namespace {

constexpr const char* kAlibabaTrace = "0,R,4096,512,1000\n1,W,100,7000,2000\n0,W,0,4096,1990\n";

std::vector<std::string> MakeSeeds() {
  return {kAlibabaTrace,
          "Timestamp;Hostname\r\n128166402466057946;host;2;Write;3171905536;\"61440\";3994\r\n",
          "8,0 1 1 0.5 700 Q WS 4096 + 16 [writer]\nCPU1 (sda):\n Reads Queued: 0\n",
          "fio version 3 iolog\n1 /dev/vdz add\n30 /dev/vdz read 8192 4096\n",
          "device_id,size_bytes,class\n0,1048576\n1,8192,archive\n",
          "5,power_cap_percent,30\n# comment\n9,power_cap_clear\n7,kill_node,3\n"};
}

std::string WriteFile(const std::string& name, std::string_view contents) {
  static const TemporaryDirectory directory;
  const std::filesystem::path path = directory.path() / name;
  std::filesystem::remove(path);  // Truncating instead makes ext4 flush the file on close.
  std::ofstream(path) << contents;
  return path;
}

bool CheckWorkload(const TraceOptions& options) {
  const auto workload = OpenTraceWorkload(options);
  if (!workload) return false;
  const WorkloadDescription& description = (*workload)->description();
  Duration previous_time{};
  while (true) {
    const auto batch = (*workload)->ReadBatch().value();
    if (batch.empty()) return true;
    for (const auto& [time, volume_index, is_write, range] : batch) {
      SPINDOWN_CHECK(std::exchange(previous_time, time) <= time && time <= description.duration);
      SPINDOWN_CHECK(range.length > 0 && (range.offset | range.length) % kSectorSize == 0);
      SPINDOWN_CHECK(range.length <= kMaxWorkloadRequestSize);
      SPINDOWN_CHECK(ByteRange{0, description.volumes.at(volume_index).size}.Contains(range));
    }
  }
}

bool RunInput(std::string_view input) {
  static const std::string valid_trace_path = WriteFile("trace", kAlibabaTrace);
  const std::string path = WriteFile("input", input);
  const bool is_trace = CheckWorkload({.trace_paths = {path}});
  const bool is_volumes_file =
      CheckWorkload({.trace_paths = {valid_trace_path}, .volumes_path = path});
  return ReadEventFile(path, 0) || is_trace || is_volumes_file;
}

}  // namespace

const FuzzTarget kTraceFuzzTarget{"trace", MakeSeeds, RunInput};

}  // namespace spindown
