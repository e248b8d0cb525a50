#include "workload/unlabelled_workload.h"

namespace spindown {
namespace {

class UnlabelledWorkload final : public Workload {
 public:
  explicit UnlabelledWorkload(std::unique_ptr<Workload> workload)
      : workload_(std::move(workload)), description_(workload_->description()) {
    RemoveClassLabels(description_.volumes);
  }

  const WorkloadDescription& description() const override { return description_; }
  Result<std::span<const WorkloadRequest>> ReadBatch() override { return workload_->ReadBatch(); }
  std::unique_ptr<RequestCounter> MakeCounter() override { return workload_->MakeCounter(); }

 private:
  std::unique_ptr<Workload> workload_;
  WorkloadDescription description_;
};

}  // namespace

void RemoveClassLabels(std::span<WorkloadVolume> volumes) {
  for (WorkloadVolume& volume : volumes) volume.volume_class = VolumeClass::kStandard;
}

std::unique_ptr<Workload> MakeUnlabelledWorkload(std::unique_ptr<Workload> workload) {
  return std::make_unique<UnlabelledWorkload>(std::move(workload));
}

}  // namespace spindown
