#include "controller/volumes/volume_labels.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <ranges>

#include "base/result_macros.h"
#include "base/text.h"

namespace spindown {
namespace {

// A comma would be ambiguous in a selector.
bool IsValueCharacter(char character) { return absl::ascii_isprint(character) && character != ','; }

}  // namespace

Result<> ApplyLabelChanges(const LabelChanges& changes, std::vector<VolumeLabel>& labels) {
  std::vector<VolumeLabel> changed = labels;
  std::erase_if(changed, [&](const VolumeLabel& label) { return changes.contains(label.key); });
  for (const auto& [key, value] : changes) {
    SPINDOWN_RETURN_IF_ERROR(CheckName("label", key, "._-/"));
    if (!value) continue;
    if (!std::ranges::all_of(*value, IsValueCharacter)) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "invalid value of label {}: expected printable ASCII without a comma", key);
    }
    changed.push_back({key, *value});
  }
  size_t size = 0;
  for (const VolumeLabel& label : changed) size += label.key.size() + label.value.size();
  if (changed.size() > kMaxLabelCount || size > kMaxLabelsSize) {
    return MakeError(ErrorCode::kLimitExceeded,
                     "{} labels of {} bytes exceed the limit of {} labels and {} bytes",
                     changed.size(), size, kMaxLabelCount, kMaxLabelsSize);
  }
  std::ranges::sort(changed, {}, &VolumeLabel::key);
  labels = std::move(changed);
  return {};
}

bool MatchesLabelSelector(const std::vector<VolumeLabel>& labels, std::string_view selector) {
  return std::ranges::all_of(std::views::split(selector, ','), [&](const auto& range) {
    const std::string_view term(range.begin(), range.end());
    const size_t separator_index = term.find('=');
    const auto label =
        std::ranges::find(labels, term.substr(0, separator_index), &VolumeLabel::key);
    return label != labels.end() && (separator_index == std::string_view::npos ||
                                     label->value == term.substr(separator_index + 1));
  });
}

}  // namespace spindown
