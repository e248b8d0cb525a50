#include "controller/power/off_confirmation_store.h"

#include <optional>
#include <utility>

namespace spindown {

Task<Result<>> OffConfirmationStore::Load() {
  std::optional record = ConfirmedOffRecord();
  if (Result<> loaded = co_await store_.LoadSingleton(record); !loaded) co_return loaded;
  for (const NodeBoot& boot : record->boots) {
    if (NodeEntry* node = cluster_.FindNode(boot.node)) node->confirmed_off_boot_id = boot.boot_id;
  }
  for (const NodeBoot& boot : record->unreported_boots) {
    if (NodeEntry* node = cluster_.FindNode(boot.node)) node->unreported_boot_id = boot.boot_id;
  }
  stored_record_ = EncodeRecord(*record);
  co_return {};
}

void OffConfirmationStore::StartSave() {
  if (save_task_.empty()) save_task_.Spawn(SaveChanges());
}

Task<> OffConfirmationStore::SaveWithin(Clock& clock, Duration timeout) {
  StartSave();
  if (!save_task_.empty()) co_await clock.WaitFor(saved_, timeout);
}

Task<> OffConfirmationStore::SaveChanges() {
  for (;;) {
    std::optional record = ConfirmedOffRecord();
    for (const auto& [id, node] : cluster_.nodes()) {
      if (node.WasConfirmedOff()) record->boots.push_back({id, node.record().boot_id});
      if (node.unreported_boot_id) {
        record->unreported_boots.push_back({id, *node.unreported_boot_id});
      } else if (node.is_running() && node.has_standard_bmc() &&
                 node.reading->power_state != BmcPowerState::kOn) {
        // Its last reading precedes its first heartbeat.
        record->unreported_boots.push_back({id, node.record().boot_id});
      }
    }
    std::string encoded = EncodeRecord(*record);
    if (encoded == stored_record_) co_return saved_.NotifyAll();
    if (const auto saved = co_await store_.SaveSingleton(record); !saved) co_return;
    stored_record_ = std::move(encoded);
  }
}

}  // namespace spindown
