#pragma once

#include <functional>
#include <string>

#include "deployment/etcd_member.h"

namespace spindown {

// Replaces the calling process with etcd, whose client listener binds `client_address`.
using EtcdExecutor = std::function<void(const std::string& client_address)>;

// Blocks until the database of an admitted member is known to be intact. A lost write can leave a
// well-formed database that lacks records, with which etcd would serve old values.
//
// etcd runs as a child with its client listener on an ephemeral port, so it votes and catches up
// but has no clients. The member commits a marker, and compares every key at that revision with the
// other members; see deployment/etcd_verdict.h. Meanwhile this process holds the client port, and
// forwards only the requests of other members. The child has exited when the call returns.
//
// Fails with kCorrupt if the database is damaged, and with another code if etcd exits.
Result<> VerifyEtcdMember(const EtcdMemberOptions& options, const EtcdExecutor& execute_etcd);

}  // namespace spindown
