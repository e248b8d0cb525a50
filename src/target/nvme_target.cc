// Linux's NVMe target: one subsystem with one namespace for each export.

#include <arpa/inet.h>

#include <algorithm>

#include "base/result_macros.h"
#include "runtime/posix/address.h"
#include "target/kernel_target.h"

namespace spindown::target {
namespace {

constexpr const char* kPortDirectory = "/sys/kernel/config/nvmet/ports";
constexpr const char* kHostDirectory = "/sys/kernel/config/nvmet/hosts";
constexpr const char* kSubsystemDirectory = "/sys/kernel/config/nvmet/subsystems";
// The state of an ANA group belongs to a port, which exports share, so a namespace changes its
// group.
constexpr const char* kActiveGroupId = "1";
constexpr const char* kStandbyGroupId = "2";
constexpr uint32_t kControllerCount = 63;  // For each export and host.
constexpr uint32_t kControllerRangeCount = 1024;

// An initiator refuses two paths with one controller ID. The last 10 bits of the hosts' addresses
// select their ranges.
uint32_t GetFirstControllerId(const std::string& host) {
  std::array<uint8_t, sizeof(in6_addr)> bytes{};
  const bool is_ipv6 = host.contains(':');
  inet_pton(is_ipv6 ? AF_INET6 : AF_INET, host.c_str(), bytes.data());
  const size_t size = is_ipv6 ? sizeof(in6_addr) : sizeof(in_addr);
  const uint32_t suffix = (uint32_t{bytes[size - 2]} << 8U) | bytes[size - 1];
  return 1 + (suffix % kControllerRangeCount * kControllerCount);
}

// Returns the port with `address`, or else one that does not exist.
Path SelectPort(const HostPort& address) {
  for (const Path& port : ListDirectory(kPortDirectory)) {
    if (ReadAttribute(port / "addr_trtype") == "tcp" &&
        ReadAttribute(port / "addr_traddr") == address.host &&
        ReadAttribute(port / "addr_trsvcid") == std::to_string(address.port)) {
      return port;
    }
  }
  for (int id = 1;; ++id) {
    if (Path port = Path(kPortDirectory) / std::to_string(id); !PathExists(port)) return port;
  }
}

class NvmeTarget final : public KernelTarget {
 public:
  explicit NvmeTarget(const ExportRecord& record)
      : record_(record),
        address_(ParseHostPort(record.listen_address).value_or(HostPort())),
        subsystem_(Path(kSubsystemDirectory) / record.GetTargetName()),
        namespace_(subsystem_ / "namespaces/1") {}

  Result<> Configure(const Path& device) const override {
    SPINDOWN_RETURN_IF_ERROR(LoadTargetModules({"nvmet_tcp"}));
    const Path port = SelectPort(address_);
    SPINDOWN_RETURN_IF_ERROR(MakeDirectory(port / "ana_groups" / kStandbyGroupId));
    SPINDOWN_RETURN_IF_ERROR(
        SetAttributes(port, {{"addr_trtype", "tcp"},
                             {"addr_adrfam", address_.host.contains(':') ? "ipv6" : "ipv4"},
                             {"addr_traddr", address_.host},
                             {"addr_trsvcid", std::to_string(address_.port)}}));
    SPINDOWN_RETURN_IF_ERROR(
        SetAttributes(port / "ana_groups" / kStandbyGroupId, {{"ana_state", "inaccessible"}}));

    SPINDOWN_RETURN_IF_ERROR(MakeDirectory(namespace_));
    const uint32_t first_id = GetFirstControllerId(address_.host);
    SPINDOWN_RETURN_IF_ERROR(SetAttributes(
        subsystem_, {{"attr_allow_any_host", "0"},
                     {"attr_serial", record_.serial},
                     {"attr_model", "spindown"},
                     {"attr_cntlid_min", std::to_string(first_id)},
                     {"attr_cntlid_max", std::to_string(first_id + kControllerCount - 1)}}));
    SPINDOWN_RETURN_IF_ERROR(SetAttributes(
        namespace_, {{"device_path", device},
                     {"device_uuid", record_.GetUuid()},
                     {"device_nguid", record_.GetUuid()},
                     {"ana_grpid", record_.is_active() ? kActiveGroupId : kStandbyGroupId},
                     {"enable", "1"},
                     {"revalidate_size", "1"}}));
    SPINDOWN_RETURN_IF_ERROR(SetHosts(record_.initiators));
    const Result<> linked = MakeLink(subsystem_, GetPortLink());
    if (linked) return {};
    return MakeError(linked.error().code, "cannot listen on {}: {}", record_.listen_address,
                     linked.error().message);
  }

  Result<> Interrupt() const override { return RemovePath(GetPortLink()); }

  Result<> Remove() const override {
    SPINDOWN_RETURN_IF_ERROR(Interrupt());
    SPINDOWN_RETURN_IF_ERROR(SetHosts({}));
    SPINDOWN_RETURN_IF_ERROR(RemovePaths({namespace_, subsystem_}));
    const Path port = SelectPort(address_);
    if (!ListDirectory(port / "subsystems").empty()) return {};
    return RemovePaths({port / "ana_groups" / kStandbyGroupId, port});
  }

 private:
  Path GetPortLink() const { return SelectPort(address_) / "subsystems" / subsystem_.filename(); }

  Result<> SetHosts(const std::vector<std::string>& names) const {
    for (const Path& link : ListDirectory(subsystem_ / "allowed_hosts")) {
      if (std::ranges::count(names, link.filename().string()) > 0) continue;
      SPINDOWN_RETURN_IF_ERROR(RemovePath(link));
      // It fails while another subsystem allows the host.
      std::ignore = RemovePath(kHostDirectory / link.filename());
    }
    for (const std::string& name : names) {
      const Path host = Path(kHostDirectory) / name;
      SPINDOWN_RETURN_IF_ERROR(MakeDirectory(host));
      if (!record_.secret.empty()) {
        SPINDOWN_RETURN_IF_ERROR(SetAttributes(host, {{"dhchap_key", record_.secret}}));
      }
      SPINDOWN_RETURN_IF_ERROR(MakeLink(host, subsystem_ / "allowed_hosts" / name));
    }
    return {};
  }

  const ExportRecord& record_;
  HostPort address_;
  Path subsystem_;
  Path namespace_;
};

}  // namespace

std::unique_ptr<KernelTarget> MakeNvmeTarget(const ExportRecord& record) {
  return std::make_unique<NvmeTarget>(record);
}

}  // namespace spindown::target
