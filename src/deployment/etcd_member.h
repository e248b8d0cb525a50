#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "deployment/credentials.h"

namespace spindown {

// An address is the "host:port" of a member's client listener. Its peer listener has the next port.
struct EtcdMemberOptions {
  std::filesystem::path data_directory;
  std::string listen_address;  // etcd binds only IP addresses.
  std::string address;         // At which clients and other members reach this member.
  std::vector<std::string> member_addresses;  // Of all members, including this one.
  // True only at the first start of a cluster: create an empty store if there is no data.
  bool should_bootstrap = false;
  DaemonCredentials credentials;
};

// True if `data_directory` holds the write-ahead log of a member.
bool HasEtcdData(const std::filesystem::path& data_directory);

// Replaces the calling process with etcd, and returns only on failure.
//
// A member without data has forgotten its votes and its acknowledged entries, so it must not resume
// under its old ID. Unless it bootstraps, it first has the other members remove that ID and add a
// new one, which fails if they have no quorum.
Result<> ExecuteEtcdMember(const EtcdMemberOptions& options);

}  // namespace spindown
