#include "target/mapped_device.h"

#include <absl/strings/str_replace.h>

#include <csignal>

#include "base/files.h"
#include "base/result_macros.h"
#include "base/text.h"

namespace spindown::target {
namespace {

constexpr const char* kRunDirectory = "/run/spindown-exports";
constexpr int kNbdDeviceCount = 256;
// Requests wait this long for a gateway, and then fail until one answers.
constexpr int kReconnectDelaySeconds = 3600;
constexpr Duration kClientTimeout = 120s;
// The kernel announces a started NBD device only through udev, which need not run.
constexpr Duration kStartPollInterval = 10ms;

std::string EscapeOption(const std::string& value) {
  return absl::StrReplaceAll(value, {{",", ",,"}});
}

void AppendImageArguments(const NbdSource& source, std::vector<std::string>& arguments) {
  std::string options = fmt::format(
      "driver=nbd,server.type=inet,server.host={},server.port={},server.keep-alive=on,export={},"
      "reconnect-delay={}",
      EscapeOption(source.gateway.host), source.gateway.port, source.export_name,
      kReconnectDelaySeconds);
  if (!source.tls_directory.empty()) {
    arguments.push_back("--object=tls-creds-x509,id=tls,endpoint=client,dir=" +
                        EscapeOption(source.tls_directory));
    options += ",tls-creds=tls";
  }
  arguments.insert(arguments.end(), {"--image-opts", options});
}

uint64_t GetSectorCount(const Path& device) {
  return ParseUnsigned(ReadAttribute(device / "size")).value_or(0);
}

bool IsMapped(const Path& device) { return !ListDirectory(device / "holders").empty(); }

std::vector<Path> ListBlockDevices(std::string_view prefix) {
  std::vector<Path> devices = ListDirectory("/sys/block");
  std::erase_if(devices,
                [&](const Path& path) { return !path.stem().string().starts_with(prefix); });
  return devices;
}

// The attribute `pid` names a thread.
bool IsServedBy(const Path& device, const DetachedProcess& client) {
  const std::string thread_id = ReadAttribute(device / "pid");
  return !thread_id.empty() &&
         PathExists(fmt::format("/proc/{}/task/{}", client.process_id(), thread_id));
}

Result<Path> FindFreeNbdDevice() {
  if (!PathExists("/sys/module/nbd")) {
    // The partitions of a volume belong to its initiators.
    SPINDOWN_RETURN_IF_ERROR(
        RunProgram({"modprobe", "nbd", "max_part=0", fmt::format("nbds_max={}", kNbdDeviceCount)}));
  }
  const std::vector<Path> devices = ListBlockDevices("nbd");
  for (const Path& device : devices) {
    if (!PathExists(device / "pid") && !IsMapped(device)) return device;
  }
  return MakeError(ErrorCode::kLimitExceeded,
                   "all {} NBD devices are in use; load the module nbd with a higher nbds_max",
                   devices.size());
}

Result<> RunDmsetup(std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(), {"dmsetup", "--noudevsync"});
  return RunProgram(std::move(arguments));
}

}  // namespace

Result<> ProbeSource(const NbdSource& source) {
  std::vector<std::string> arguments = {"qemu-img", "info"};
  AppendImageArguments(source, arguments);
  return RunProgram(std::move(arguments));
}

Path MappedDevice::FindPath() const {
  for (const Path& device : ListBlockDevices("dm-")) {
    if (ReadAttribute(device / "dm/name") == name_) return "/dev" / device.filename();
  }
  return {};
}

bool MappedDevice::IsConnected() const {
  return DetachedProcess::Find(GetRunPath(0, "pid")) || DetachedProcess::Find(GetRunPath(1, "pid"));
}

Result<> MappedDevice::Connect(const NbdSource& source, uint64_t min_size) const {
  int free_slot = 0;
  for (int slot = 0; slot < kSlotCount; ++slot) {
    const Path device = FindNbdDevice(slot);
    if (device.empty() || !IsMapped(device)) continue;
    free_slot = 1 - slot;
    if (GetSectorCount(device) * kSectorSize < min_size) continue;
    // An interrupted replacement can have left its table inactive.
    SPINDOWN_RETURN_IF_ERROR(RunDmsetup({"resume", "--nolockfs", name_}));
    return StopClient(free_slot);
  }
  SPINDOWN_RETURN_IF_ERROR(StopClient(free_slot));
  SPINDOWN_ASSIGN_OR_RETURN(const Path device, StartClient(free_slot, source));
  SPINDOWN_RETURN_IF_ERROR(LoadTable(
      fmt::format("0 {} linear {} 0", GetSectorCount(device), ReadAttribute(device / "dev"))));
  return StopClient(1 - free_slot);
}

Result<> MappedDevice::Disconnect() const {
  for (int slot = 0; slot < kSlotCount; ++slot) SPINDOWN_RETURN_IF_ERROR(StopClient(slot));
  return {};
}

Result<> MappedDevice::MapToErrors(uint64_t size) const {
  if (const Path path = FindPath(); !path.empty()) {
    const Path device = "/sys/block" / path.filename();
    const bool has_error_table = ListDirectory(device / "slaves").empty();
    if (has_error_table && GetSectorCount(device) * kSectorSize == size) return {};
  }
  return LoadTable(fmt::format("0 {} error", size / kSectorSize));
}

Result<> MappedDevice::Remove() const {
  return FindPath().empty() ? Result<>() : RunDmsetup({"remove", "--retry", name_});
}

Path MappedDevice::GetRunPath(int slot, std::string_view suffix) const {
  return Path(kRunDirectory) / fmt::format("{}-{}.{}", name_, slot, suffix);
}

Path MappedDevice::FindNbdDevice(int slot) const {
  const auto client = DetachedProcess::Find(GetRunPath(slot, "pid"));
  if (!client) return {};
  for (const Path& device : ListBlockDevices("nbd")) {
    if (IsServedBy(device, *client)) return device;
  }
  return {};
}

Result<Path> MappedDevice::StartClient(int slot, const NbdSource& source) const {
  SPINDOWN_RETURN_IF_ERROR(CreatePrivateDirectory(kRunDirectory));
  SPINDOWN_ASSIGN_OR_RETURN(Path device, FindFreeNbdDevice());
  // With --verbose it stays in the foreground.
  std::vector<std::string> arguments = {"qemu-nbd", "--verbose", "--discard=unmap",
                                        "--connect=/dev/" + device.filename().string(),
                                        "--socket=" + GetRunPath(slot, "socket").string()};
  AppendImageArguments(source, arguments);
  if (IsSystemdRunning()) {
    // It must outlive the service that has run the command, such as cinder-volume.
    arguments.insert(arguments.begin(), {"systemd-run", "--scope", "--quiet", "--collect"});
  }
  SPINDOWN_ASSIGN_OR_RETURN(
      const auto client,
      DetachedProcess::Start({arguments, GetRunPath(slot, "log"), GetRunPath(slot, "pid")}));
  // Another program can have taken the device meanwhile.
  for (Duration elapsed{}; elapsed < kClientTimeout; elapsed += kStartPollInterval) {
    if (IsServedBy(device, *client) && GetSectorCount(device) > 0) return device;
    if (client->WaitForExit(kStartPollInterval)) break;
  }
  const std::string log = ReadAttribute(GetRunPath(slot, "log"));
  SPINDOWN_RETURN_IF_ERROR(StopClient(slot));
  return MakeError(ErrorCode::kUnavailable, "qemu-nbd has not opened export {} of gateway {}: {}",
                   source.export_name, FormatHostPort(source.gateway), log);
}

// qemu-nbd caches no write. After SIGTERM it would wait for requests that a fence has blocked.
Result<> MappedDevice::StopClient(int slot) const {
  if (const auto client = DetachedProcess::Find(GetRunPath(slot, "pid"))) {
    client->SendSignal(SIGKILL);
    if (!client->WaitForExit(kClientTimeout)) {
      return MakeError(ErrorCode::kTimeout, "qemu-nbd with pid={} has not exited",
                       client->process_id());
    }
  }
  return RemovePaths(
      {GetRunPath(slot, "pid"), GetRunPath(slot, "log"), GetRunPath(slot, "socket")});
}

Result<> MappedDevice::LoadTable(const std::string& table) const {
  if (!PathExists("/sys/class/misc/device-mapper")) {
    SPINDOWN_RETURN_IF_ERROR(RunProgram({"modprobe", "dm_mod"}));
  }
  if (FindPath().empty()) return RunDmsetup({"create", name_, "--table", table});
  SPINDOWN_RETURN_IF_ERROR(RunDmsetup({"reload", name_, "--table", table}));
  // It completes the pending requests before it switches the tables.
  return RunDmsetup({"resume", "--nolockfs", name_});
}

}  // namespace spindown::target
