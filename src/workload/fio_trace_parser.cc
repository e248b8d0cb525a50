#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>

#include "base/result_macros.h"
#include "workload/trace_parser.h"

namespace spindown {
namespace {

constexpr auto kFileActions = std::to_array<std::string_view>({"add", "open", "close"});
constexpr auto kIoActions = std::to_array<std::string_view>(
    {"read", "write", "trim", "sync", "datasync", "sync_file_range"});
constexpr size_t kMaxDeviceIdSize = 56;  // Leaves room for a prefix in the name of a volume.

std::string MakeDeviceId(std::string_view path) {
  if (path.starts_with("/dev/")) path.remove_prefix(std::string_view("/dev").size());
  if (path.size() > 1 && path.starts_with('/')) path.remove_prefix(1);
  std::string id(path.substr(path.size() - std::min(path.size(), kMaxDeviceIdSize)));
  for (char& character : id) {
    const bool is_kept = absl::ascii_isalnum(character) || character == '-' || character == '.';
    character = is_kept ? absl::ascii_tolower(character) : '_';
  }
  return id;
}

// Parses lines of "TIMESTAMP_US FILE ACTION [OFFSET LENGTH]". FILE can contain spaces.
class FioTraceParser final : public TraceParser {
 public:
  explicit FioTraceParser(LineReader lines) : lines_(std::move(lines)) {}

  Result<bool> ReadRow(TraceRow& row) override {
    while (true) {
      std::string_view line;
      SPINDOWN_ASSIGN_OR_RETURN(const bool has_line, lines_.ReadLine(line));
      if (!has_line) return false;
      const std::vector<std::string_view> words = SplitWords(line);
      if (words.empty() || words[0] == "#") continue;
      if (words[0] == "fio") {
        if (!std::exchange(has_header_, true)) continue;
        return MakeRowError("a second log starts here; give each run and job its own write_iolog");
      }
      if (words.size() >= 3 && std::ranges::count(kFileActions, words.back()) > 0) continue;
      const std::string_view action = words.size() >= 5 ? words.end()[-3] : "";
      if (std::ranges::count(kIoActions, action) == 0) {
        return MakeRowError(
            "expected TIMESTAMP FILE ACTION OFFSET LENGTH of a fio version 3 iolog");
      }
      if (action != "read" && action != "write") continue;
      row.is_write = action == "write";
      SPINDOWN_RETURN_IF_ERROR(ParseRequest(words, row));
      return true;
    }
  }

  std::unexpected<Error> MakeRowError(std::string_view cause) const override {
    return lines_.MakeLineError(cause);
  }

 private:
  Result<> ParseRequest(const std::vector<std::string_view>& words, TraceRow& row) {
    SPINDOWN_ASSIGN_OR_RETURN(row.timestamp_us,
                              ParseTraceField(lines_, "timestamp", words[0], kMaxTraceTimestamp));
    SPINDOWN_ASSIGN_OR_RETURN(row.range.offset,
                              ParseTraceField(lines_, "offset", words.end()[-2], kMaxTraceOffset));
    SPINDOWN_ASSIGN_OR_RETURN(row.range.length,
                              ParseTraceField(lines_, "length", words.back(), kMaxTraceOffset));
    const std::string_view path(words[1].begin(), words.end()[-4].end());
    row.device_id = MakeDeviceId(path);
    const std::string& known_path = paths_.try_emplace(row.device_id, path).first->second;
    if (known_path == path) return {};
    return MakeRowError(fmt::format("the files {:?} and {:?} both become device {:?}; rename one",
                                    known_path, path, row.device_id));
  }

  LineReader lines_;
  bool has_header_ = false;
  absl::flat_hash_map<std::string, std::string> paths_;  // By device ID.
};

}  // namespace

std::unique_ptr<TraceParser> MakeFioTraceParser(LineReader lines) {
  return std::make_unique<FioTraceParser>(std::move(lines));
}

}  // namespace spindown
