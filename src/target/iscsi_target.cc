// Linux's SCSI target, LIO: one iSCSI target with one logical unit for each export.

#include <algorithm>

#include "base/result_macros.h"
#include "target/kernel_target.h"

namespace spindown::target {
namespace {

constexpr const char* kBackstoreDirectory = "/sys/kernel/config/target/core/iblock_0";
constexpr const char* kTargetDirectory = "/sys/kernel/config/target/iscsi";
constexpr const char* kDatabaseRootAttribute = "/sys/kernel/config/target/dbroot";
// Values of ALUA.
constexpr const char* kImplicitTransitions = "1";
constexpr const char* kActiveState = "0";
constexpr const char* kStandbyState = "2";

class IscsiTarget final : public KernelTarget {
 public:
  explicit IscsiTarget(const ExportRecord& record)
      : record_(record),
        backstore_(Path(kBackstoreDirectory) / ("spindown-" + record.serial)),
        portal_group_(Path(kTargetDirectory) / record.GetTargetName() / "tpgt_1"),
        portal_(portal_group_ / "np" / record.listen_address),
        unit_(portal_group_ / "lun/lun_0") {}

  Result<> Configure(const Path& device) const override {
    SPINDOWN_RETURN_IF_ERROR(LoadTargetModules({"target_core_iblock", "iscsi_target_mod"}));
    // Without this directory, every registration of a reservation key fails.
    SPINDOWN_RETURN_IF_ERROR(MakeDirectory(Path(ReadAttribute(kDatabaseRootAttribute)) / "pr"));
    SPINDOWN_RETURN_IF_ERROR(MakeDirectory(backstore_));
    if (ReadAttribute(backstore_ / "enable") != "1") {
      SPINDOWN_RETURN_IF_ERROR(
          SetAttributes(backstore_, {{"control", "udev_path=" + device.string()},
                                     {"wwn/vpd_unit_serial", record_.GetUuid()},
                                     {"enable", "1"}}));
    }
    // The device of a standby need not support discards.
    if (record_.is_active()) {
      SPINDOWN_RETURN_IF_ERROR(SetAttributes(backstore_, {{"attrib/emulate_tpu", "1"}}));
    }
    SPINDOWN_RETURN_IF_ERROR(SetAccessState(record_.is_active() ? kActiveState : kStandbyState));

    SPINDOWN_RETURN_IF_ERROR(MakeDirectory(unit_));
    SPINDOWN_RETURN_IF_ERROR(MakeLink(backstore_, unit_ / "disk"));
    SPINDOWN_RETURN_IF_ERROR(SetAttributes(
        portal_group_, {{"attrib/generate_node_acls", "0"},
                        {"attrib/authentication", record_.secret.empty() ? "0" : "1"}}));
    SPINDOWN_RETURN_IF_ERROR(SetInitiators(record_.initiators));
    if (const Result<> created = MakeDirectory(portal_); !created) {
      return MakeError(created.error().code, "cannot listen on {}: {}", record_.listen_address,
                       created.error().message);
    }
    return SetAttributes(portal_group_, {{"enable", "1"}});
  }

  // Closing a session would wait for its requests. A failed request counts as an error of the path.
  Result<> Interrupt() const override {
    return ReadAttribute(backstore_ / "enable") == "1" ? SetAccessState(kStandbyState) : Result<>();
  }

  Result<> Remove() const override {
    SPINDOWN_RETURN_IF_ERROR(SetInitiators({}));
    return RemovePaths(
        {portal_, unit_ / "disk", unit_, portal_group_, portal_group_.parent_path(), backstore_});
  }

 private:
  Result<> SetAccessState(const char* state) const {
    return SetAttributes(
        backstore_ / "alua/default_tg_pt_gp",
        {{"alua_access_type", kImplicitTransitions}, {"alua_access_state", state}});
  }

  // The removal of an initiator ends its sessions.
  Result<> SetInitiators(const std::vector<std::string>& names) const {
    for (const Path& acl : ListDirectory(portal_group_ / "acls")) {
      if (std::ranges::count(names, acl.filename().string()) > 0) continue;
      SPINDOWN_RETURN_IF_ERROR(RemovePaths({acl / "lun_0/disk", acl / "lun_0", acl}));
    }
    for (const std::string& name : names) {
      const Path acl = portal_group_ / "acls" / name;
      SPINDOWN_RETURN_IF_ERROR(MakeDirectory(acl / "lun_0"));
      if (!record_.secret.empty()) {
        SPINDOWN_RETURN_IF_ERROR(
            SetAttributes(acl / "auth", {{"userid", kChapUserName}, {"password", record_.secret}}));
      }
      SPINDOWN_RETURN_IF_ERROR(MakeLink(unit_, acl / "lun_0/disk"));
    }
    return {};
  }

  const ExportRecord& record_;
  Path backstore_;
  Path portal_group_;
  Path portal_;
  Path unit_;
};

}  // namespace

std::unique_ptr<KernelTarget> MakeIscsiTarget(const ExportRecord& record) {
  return std::make_unique<IscsiTarget>(record);
}

}  // namespace spindown::target
