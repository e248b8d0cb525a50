#pragma once

#include "deployment/etcd_member.h"

namespace spindown {

// Blocks until the member may vote. Raft assumes that a member remembers its votes and its
// acknowledged entries, but a member cannot tell whether its directory was rolled back. So every
// start waits for one of these conditions:
//
//  - The other members have a quorum, and have begun a new term without this one. A majority then
//    holds every committed entry, and the leader assumes nothing about this member's log. A member
//    without intact data, or with the data of a removed ID, is replaced by a new ID instead.
//  - Fewer than a majority run, every other member answers, and this one has the newest log of
//    those that wait. The first majority then includes the newest log of all, which has every
//    committed entry unless two members have lost data.
//
// A member with another EtcdHistory than the others counts as one without data.
//
// Meanwhile it reports the end of its log on its peer port. It fails only if that port or a file
// is inaccessible. With `is_damaged`, the member counts as one without intact data.
Result<> WaitForEtcdAdmission(const EtcdMemberOptions& options, bool is_damaged);

}  // namespace spindown
