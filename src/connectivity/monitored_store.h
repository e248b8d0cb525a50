#pragma once

#include <functional>
#include <utility>

#include "metadata/metadata_store.h"

namespace spindown {

// Forwards to another MetadataStore, and calls `report_failure` after each transport error.
class MonitoredStore final : public MetadataStore {
 public:
  MonitoredStore(MetadataStore& store, std::function<void()> report_failure)
      : store_(store), report_failure_(std::move(report_failure)) {}

  Task<Result<KeyValue>> Get(std::string key) override {
    return MonitorOperation(store_.Get(std::move(key)));
  }
  Task<Result<KeyValue>> GetConfirmed(std::string key) override {
    return MonitorOperation(store_.GetConfirmed(std::move(key)));
  }
  Task<Result<std::vector<KeyValue>>> GetBatch(std::vector<std::string> keys) override {
    return MonitorOperation(store_.GetBatch(std::move(keys)));
  }
  Task<Result<std::vector<KeyValue>>> List(std::string prefix) override {
    return MonitorOperation(store_.List(std::move(prefix)));
  }
  Task<Result<Revision>> Commit(Transaction transaction) override {
    return MonitorOperation(store_.Commit(std::move(transaction)));
  }

  // Of the operations that the store has answered.
  uint64_t answer_count() const { return answer_count_; }

 private:
  template <typename T>
  Task<Result<T>> MonitorOperation(Task<Result<T>> operation) {
    Result<T> result = co_await operation;
    if (IsTransportError(result)) {
      report_failure_();
    } else {
      ++answer_count_;
    }
    co_return result;
  }

  MetadataStore& store_;
  std::function<void()> report_failure_;
  uint64_t answer_count_ = 0;
};

}  // namespace spindown
