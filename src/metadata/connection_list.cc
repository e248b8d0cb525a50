#include "metadata/connection_list.h"

namespace spindown {

void ConnectionListRecord::UnlistReplaced(
    uint64_t listener_id, absl::FunctionRef<bool(const ClientConnection&)> is_replaced) {
  for (const ClientConnection& entry : connections) {
    if (!is_replaced(entry)) continue;
    was_opened_by_name |= !entry.has_identity_token;
    interrupted_number = std::max(interrupted_number, entry.number);
    if (entry.listener_id == listener_id || entry.listener_id == 0) continue;
    const auto orphan = std::ranges::find(orphans, entry.gateway_instance_id,
                                          &ClientConnection::gateway_instance_id);
    if (orphan == orphans.end()) {
      orphans.push_back(entry);
    } else if (orphan->number < entry.number) {
      *orphan = entry;
    }
  }
  std::erase_if(connections, is_replaced);
  std::ranges::sort(orphans, {}, &ClientConnection::number);
  if (orphans.size() > kMaxOrphanCount) {
    orphans.erase(orphans.begin(), orphans.end() - kMaxOrphanCount);
  }
}

}  // namespace spindown
