#include "workload/trace_parser.h"

#include <array>
#include <optional>

#include "base/result_macros.h"
#include "base/text.h"

namespace spindown {
namespace {

struct UnsupportedFormat {
  std::string_view signature;
  std::optional<size_t> offset;  // Unset: anywhere in the start of the file.
  std::string_view description;
};

constexpr auto kUnsupportedFormats = std::to_array<UnsupportedFormat>({
    {"\x07tae", 0, "binary blktrace data; convert it with `blkparse -i DEVICE -o FILE`"},
    {"fio version 2 iolog", std::nullopt, "a fio version 2 iolog, which has no timestamps"},
    {"PK\x03\x04", 0, "a ZIP archive or a spreadsheet; extract it, or save it as CSV"},
    {"ustar", 257, "a tar archive; extract it"},
    {"PAR1", 0, "Parquet; convert it to CSV"},
    {"\xFF\xFE", 0, "UTF-16 text; save it as UTF-8"},
    {"\xFE\xFF", 0, "UTF-16 text; save it as UTF-8"},
    {"{", 0, "JSON"},
    {"block_rq_", std::nullopt, "ftrace or perf output; capture with blktrace instead"},
    {"block_bio_", std::nullopt, "ftrace or perf output; capture with blktrace instead"},
    {"kB_read/s", std::nullopt, "iostat output, which has no single requests"},
    {"%util", std::nullopt, "iostat or sar output, which has no single requests"},
});

bool HasSignature(std::string_view head, const UnsupportedFormat& format) {
  const size_t index = head.find(format.signature, format.offset.value_or(0));
  return index != std::string_view::npos && index == format.offset.value_or(index);
}

}  // namespace

Result<std::unique_ptr<TraceParser>> OpenTraceParser(const std::string& path) {
  SPINDOWN_ASSIGN_OR_RETURN(LineReader lines, LineReader::Open(path));
  SPINDOWN_ASSIGN_OR_RETURN(const std::string_view peeked, lines.PeekBytes());
  const std::string head(peeked);
  for (const UnsupportedFormat& format : kUnsupportedFormats) {
    if (!HasSignature(head, format)) continue;
    return lines.MakeLineError(
        1, fmt::format("expected {}, but the file is {}", kTraceFormats, format.description));
  }
  if (head.contains("fio version 3 iolog")) return MakeFioTraceParser(std::move(lines));
  if (IsBlkparseOutput(head)) return MakeBlkparseTraceParser(std::move(lines), head);
  return MakeCsvTraceParser(std::move(lines));
}

Result<uint64_t> ParseTraceField(const LineReader& lines, std::string_view name,
                                 std::string_view text, uint64_t maximum) {
  Result<uint64_t> value = ParseUnsigned(text);
  if (value && *value <= maximum) return value;
  return lines.MakeLineError(
      fmt::format("{} is {:?}; expected an integer from 0 to {}", name, text, maximum));
}

std::vector<std::string_view> SplitWords(std::string_view line) {
  constexpr std::string_view kBlanks = " \t";
  std::vector<std::string_view> words;
  for (size_t start = line.find_first_not_of(kBlanks); start != std::string_view::npos;) {
    const size_t end = line.find_first_of(kBlanks, start);
    words.push_back(line.substr(start, end - start));
    start = line.find_first_not_of(kBlanks, end);
  }
  return words;
}

}  // namespace spindown
