#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "deployment/credentials.h"

namespace spindown {

// An address is the "host:port" of a member's client listener. Its peer listener has the next port.
// Requires a well-formed `address`.
std::string GetEtcdPeerAddress(const std::string& address);

struct EtcdMemberOptions {
  std::filesystem::path data_directory;
  std::string listen_address;  // etcd binds only IP addresses.
  std::string address;         // At which clients and other members reach this member.
  std::vector<std::string> member_addresses;  // Of all members, including this one.
  // True only at the first start of a cluster: create an empty store if there is no data.
  bool should_bootstrap = false;
  // A member whose data the operator declares lost, so that this one does not wait for its answer.
  std::string destroyed_member_address;
  bool allows_unlocked_memory = false;  // See CheckEtcdMemoryLockLimit.
  bool allows_single_member = false;
  DaemonCredentials credentials;

  std::string GetPeerUrl(const std::string& member_address) const {
    return credentials.MakeUrl(GetEtcdPeerAddress(member_address));
  }
};

// Fails if damage to this member's disk alone could roll back or corrupt the store, unless
// `options` allow that or the member is on a loopback address.
Result<> CheckEtcdDamageTolerance(const EtcdMemberOptions& options, bool is_new_cluster);

// Replaces the calling process with etcd 3.4 or 3.5, and returns only on failure. Unless the member
// bootstraps, it first waits until it can vote safely; see deployment/etcd_admission.h.
Result<> ExecuteEtcdMember(const EtcdMemberOptions& options);

}  // namespace spindown
