#include "simulator/volume_importer.h"

#include <nlohmann/json.hpp>

#include <algorithm>

namespace spindown {
namespace {

constexpr uint64_t kImportWriteSize = kMiB;
constexpr uint64_t kImportVolumeSize = AlignUp(uint64_t{1'000'000'000'000}, kImportWriteSize);
constexpr uint32_t kImportQueueDepth = 16;

PlannedImport MakeImport(size_t number, Duration start_time, uint64_t length) {
  return {.start_time = start_time,
          .volume = {.name = fmt::format("import-{:04}", number), .size = kImportVolumeSize},
          .length = length};
}

}  // namespace

std::vector<PlannedImport> PlanImports(double bytes_per_second, Duration duration) {
  const uint64_t total_size =
      AlignUp(static_cast<uint64_t>(bytes_per_second * ToSeconds(duration)), kImportWriteSize);
  std::vector<PlannedImport> imports;
  for (uint64_t size = 0; size < total_size; size += kImportVolumeSize) {
    imports.push_back(MakeImport(imports.size(),
                                 FromSeconds(static_cast<double>(size) / bytes_per_second),
                                 std::min(kImportVolumeSize, total_size - size)));
  }
  return imports;
}

void PlanConcurrentImports(uint32_t count, std::vector<PlannedImport>& imports) {
  for (uint32_t index = 0; index < count; ++index) {
    imports.push_back(MakeImport(imports.size(), 0s, kImportVolumeSize));
    imports.back().has_own_gateway = true;
  }
  std::ranges::stable_sort(imports, {}, &PlannedImport::start_time);
}

Task<Result<>> VolumeImporter::RunImports(Duration duration) {
  start_time_ = clock_.GetTime();
  end_time_ = start_time_ + duration;
  sizes_by_minute_.resize(std::chrono::ceil<std::chrono::minutes>(duration).count());
  TaskScope fills;
  for (const auto& [delay, volume, length, has_own_gateway] : imports_) {
    co_await clock_.SleepUntil(start_time_ + delay);
    Leader* const leader = co_await cluster_.WaitForLeader();
    const auto created = co_await leader->CreateVolume({.name = volume.name, .size = volume.size});
    if (!created) co_return ForwardError(created);
    const Result<> opened = co_await driver_.OpenVolumes({volume}, has_own_gateway);
    if (!opened) co_return opened;
    fills.Spawn(FillVolume(driver_.volume_count() - 1, length));
  }
  co_await fills.Join();
  co_return {};
}

Task<> VolumeImporter::FillVolume(uint32_t volume_index, uint64_t length) {
  const TimePoint start_time = clock_.GetTime();
  uint64_t next_offset = 0;
  TaskScope writers;
  for (uint32_t count = 0; count < kImportQueueDepth; ++count) {
    writers.Spawn(WriteBlocks(volume_index, length, next_offset));
  }
  co_await writers.Join();
  total_fill_time_ += std::max(start_time, std::min(clock_.GetTime(), end_time_)) - start_time;
}

Task<> VolumeImporter::WriteBlocks(uint32_t volume_index, uint64_t length, uint64_t& next_offset) {
  while (next_offset < length && clock_.GetTime() < end_time_) {
    const ByteRange range{std::exchange(next_offset, next_offset + kImportWriteSize),
                          kImportWriteSize};
    if (!co_await driver_.WriteRange(volume_index, range)) {
      ++error_count_;
      co_return;
    }
    if (clock_.GetTime() >= end_time_) break;
    imported_size_ += range.length;
    sizes_by_minute_[(clock_.GetTime() - start_time_) / 1min] += range.length;
  }
}

nlohmann::ordered_json VolumeImporter::BuildReport() const {
  double planned_size = 0;
  for (const PlannedImport& import : imports_) planned_size += static_cast<double>(import.length);
  const auto imported_size = static_cast<double>(imported_size_);
  return {{"import_count", imports_.size()},
          {"imported_bytes", imported_size_},
          {"imported_bytes_by_minute", sizes_by_minute_},
          {"import_rate_fraction", imported_size / planned_size},
          {"import_bytes_per_second_per_volume",
           imported_size_ == 0 ? 0 : imported_size / ToSeconds(total_fill_time_)},
          {"import_error_count", error_count_}};
}

}  // namespace spindown
