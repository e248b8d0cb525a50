#include "controller/power/request_order.h"

#include <algorithm>

namespace spindown {
namespace {

constexpr size_t kMaxSenderCount = 128;
constexpr size_t kMaxEarlierBootCount = 4;

template <typename T>
void AppendBounded(std::vector<T>& values, T value, size_t max_size) {
  if (values.size() >= max_size) values.erase(values.begin());
  values.push_back(std::move(value));
}

}  // namespace

Task<Result<>> RequestOrder::Load() {
  Result<Stored<PowerOrderRecord>> stored = co_await store_.Get<PowerOrderRecord>(limit_name_);
  if (!stored && !HasError(stored, ErrorCode::kNotFound)) co_return ForwardError(stored);
  if (stored) record_ = std::move(stored->record);
  co_return {};
}

Result<> RequestOrder::AdmitRequest(const PowerOrigin& origin) {
  if (origin.boot_id.empty()) return {};
  PowerOrderRecord::Sender sender{.last_origin = origin};
  const auto known = std::ranges::find_if(record_.senders, [&](const auto& other) {
    return other.last_origin.source == origin.source && other.last_origin.host == origin.host;
  });
  if (known != record_.senders.end()) {
    const PowerOrigin& last = known->last_origin;
    const bool is_same_boot = origin.boot_id == last.boot_id;
    if (is_same_boot ? origin.monotonic_ns < last.monotonic_ns
                     : std::ranges::count(known->earlier_boot_ids, origin.boot_id) > 0) {
      return MakeError(ErrorCode::kConflict,
                       "the request is ignored, because source {:?} has sent a later one",
                       origin.source);
    }
    sender.earlier_boot_ids = known->earlier_boot_ids;
    if (!is_same_boot) AppendBounded(sender.earlier_boot_ids, last.boot_id, kMaxEarlierBootCount);
    record_.senders.erase(known);
  }
  AppendBounded(record_.senders, std::move(sender), kMaxSenderCount);
  return {};
}

Result<> RequestOrder::AdmitRenewal(const PowerOrigin& origin) {
  const auto known =
      std::ranges::find(record_.senders, origin, &PowerOrderRecord::Sender::last_origin);
  if (known == record_.senders.end() || !known->has_limit_ended) return AdmitRequest(origin);
  return MakeError(ErrorCode::kConflict, "the {} has ended", limit_name_);
}

void RequestOrder::EndLimit(const std::optional<std::string>& source) {
  for (PowerOrderRecord::Sender& sender : record_.senders) {
    sender.has_limit_ended |= !source || sender.last_origin.source == source;
  }
}

// A merge could not order two boot IDs of a host, and would refuse every request of its current
// boot if it took that for the earlier one.
void RequestOrder::InheritSenders(const std::string& encoded_order) {
  auto inherited = DecodeRecord<PowerOrderRecord>({.value = encoded_order, .revision = 1});
  if (inherited) record_.senders = std::move(inherited->record.senders);
}

std::string DescribeSource(const std::string& source) {
  return source.empty() ? "" : " for " + source;
}

}  // namespace spindown
