#pragma once

#include <string>

#include "deployment/etcd_member.h"

namespace spindown {

// Starts a child process that holds the client port until the caller exits, and returns the
// loopback address to which it forwards connections. The caller must execute etcd with that client
// listener, and with a verified database or none.
//
// A leader without locked memory can reread a damaged page from its disk, and send it in a
// snapshot. Once etcd has installed a snapshot, the child therefore forwards no response until the
// database is verified again. etcd votes meanwhile, also if the database is damaged.
Result<std::string> StartEtcdClientProxy(const EtcdMemberOptions& options);

}  // namespace spindown
