// With unique values, each read names the write that it follows, and linearizability reduces to the
// zone test of Gibbons and Korach, which takes O(n log n) time for each register.

#include "workload/history_checker.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <optional>
#include <set>

#include "workload/zero_schedule.h"

namespace spindown {
namespace {

using Violation = std::optional<std::string>;

// The part of an operation that concerns one register.
struct Access {
  const HistoryOperation* operation = nullptr;
  WriteValue value = kZeroValue;

  Duration start_time() const { return operation->start_time; }
  // The time by which the access had certainly taken effect.
  Duration effect_deadline() const {
    return operation->has_succeeded ? operation->end_time : Duration::max();
  }
};

// Accesses that are adjacent in any linearization: a write with the reads of its value, or one
// access with the value zero. The register held the value at some time up to `held_by`, and at some
// time from `held_until` on. If the former is earlier, it held the value throughout the interval.
struct Cluster {
  Access earliest_ending;
  Access latest_starting;
  std::optional<Access> write;

  explicit Cluster(Access access) : earliest_ending(access), latest_starting(access) {
    if (access.operation->is_write) write = access;
  }
  void AddRead(Access read) {
    if (read.effect_deadline() < held_by()) earliest_ending = read;
    if (read.start_time() > held_until()) latest_starting = read;
  }
  WriteValue value() const { return earliest_ending.value; }
  Duration held_by() const { return earliest_ending.effect_deadline(); }
  Duration held_until() const { return latest_starting.start_time(); }
};

std::string DescribeAccess(const Access& access) {
  const HistoryOperation& operation = *access.operation;
  return fmt::format("the {}{} of value {:#x} by client {} at [{:.6f}, {:.6f}] s",
                     operation.has_succeeded ? "" : "abandoned ",
                     operation.is_write ? "write" : "read", access.value, operation.client,
                     ToSeconds(operation.start_time), ToSeconds(operation.end_time));
}

std::string DescribeOrder(const Access& earlier, const Access& later) {
  return fmt::format("{} precedes {}", DescribeAccess(earlier), DescribeAccess(later));
}

class RegisterChecker {
 public:
  Violation CheckAccesses(std::span<const Access> accesses) {
    if (Violation violation = BuildClusters(accesses)) return violation;
    std::ranges::stable_sort(clusters_, {}, &Cluster::held_by);
    for (const Cluster& cluster : clusters_) {
      const bool is_latest = latest_.empty() || cluster.held_until() > latest_.back()->held_until();
      latest_.push_back(is_latest ? &cluster : latest_.back());
    }
    if (Violation violation = FindCycle()) return violation;
    if (Violation violation = FindStaleZeros()) return violation;
    if (Violation violation = FindReusedZeroingWrite()) return violation;
    return FindReplayedWrite();
  }

 private:
  Violation BuildClusters(std::span<const Access> accesses) {
    std::map<WriteValue, size_t> cluster_indexes;
    for (const Access& access : accesses) {
      if (!access.operation->is_write && access.value != kZeroValue) continue;
      if (!cluster_indexes.emplace(access.value, clusters_.size()).second &&
          access.value != kZeroValue) {
        return fmt::format("invalid history: {} reuses a value", DescribeAccess(access));
      }
      clusters_.emplace_back(access);
    }
    for (const Access& read : accesses) {
      if (read.operation->is_write || read.value == kZeroValue) continue;
      const auto index = cluster_indexes.find(read.value);
      if (index == cluster_indexes.end()) {
        return fmt::format("corrupt data: {} matches no write", DescribeAccess(read));
      }
      Cluster& cluster = clusters_[index->second];
      if (read.effect_deadline() < cluster.write->start_time()) {
        return "read before write: " + DescribeOrder(read, *cluster.write);
      }
      cluster.AddRead(read);
    }
    return std::nullopt;
  }

  // Returns how many clusters have an access that took effect before `time`.
  size_t CountHeldBefore(Duration time) const {
    return std::ranges::lower_bound(clusters_, time, {}, &Cluster::held_by) - clusters_.begin();
  }

  // Finds two clusters of which each has an access that precedes one of the other.
  Violation FindCycle() const {
    for (size_t index = 0; index < clusters_.size(); ++index) {
      const Cluster& second = clusters_[index];
      const size_t predecessor_count = std::min(index, CountHeldBefore(second.held_until()));
      if (predecessor_count == 0) continue;
      const Cluster& first = *latest_[predecessor_count - 1];
      if (second.held_by() < first.held_until()) {
        return fmt::format("stale read: {}, and {}",
                           DescribeOrder(first.earliest_ending, second.latest_starting),
                           DescribeOrder(second.earliest_ending, first.latest_starting));
      }
    }
    return std::nullopt;
  }

  // Returns the first write to take effect of those that the client of `abandoned` started after
  // abandoning it. Returns null unless that took effect before `time`.
  const Cluster* FindSuccessor(const HistoryOperation& abandoned, Duration time) const {
    const size_t end_index = CountHeldBefore(time);
    for (size_t index = CountHeldBefore(abandoned.end_time); index < end_index; ++index) {
      const std::optional<Access>& write = clusters_[index].write;
      if (write && write->operation->client == abandoned.client &&
          write->start_time() > abandoned.end_time) {
        return &clusters_[index];
      }
    }
    return nullptr;
  }

  // Returns the last time at which `write` may take effect; see FindReplayedWrite.
  Duration GetZeroingDeadline(const Access& write) const {
    if (write.operation->has_succeeded) return write.effect_deadline();
    const Cluster* const successor = FindSuccessor(*write.operation, Duration::max());
    return successor == nullptr ? Duration::max() : successor->held_by();
  }

  // Finds a read of zeros that follows a nonzero value which no zeroing write can have replaced.
  Violation FindStaleZeros() const {
    std::vector<Access> zeroing_writes;
    std::vector<const Cluster*> latest_nonzero{nullptr};  // Among the first n clusters.
    for (const Cluster& cluster : clusters_) {
      const Cluster* latest = latest_nonzero.back();
      if (cluster.value() == kZeroValue) {
        if (cluster.write) zeroing_writes.push_back(*cluster.write);
      } else if (latest == nullptr || cluster.held_until() > latest->held_until()) {
        latest = &cluster;
      }
      latest_nonzero.push_back(latest);
    }
    std::ranges::sort(zeroing_writes, {}, &Access::start_time);
    std::vector<Duration> zeroing_deadlines{Duration::min()};  // Among the first n zeroing writes.
    std::vector<Duration> acknowledged_deadlines{Duration::min()};  // Omits the abandoned ones.
    for (const Access& write : zeroing_writes) {
      const Duration deadline = GetZeroingDeadline(write);
      zeroing_deadlines.push_back(std::max(zeroing_deadlines.back(), deadline));
      acknowledged_deadlines.push_back(
          std::max(acknowledged_deadlines.back(),
                   write.operation->has_succeeded ? deadline : Duration::min()));
    }

    for (const Cluster& read : clusters_) {
      if (read.write) continue;
      const Cluster* previous = latest_nonzero[CountHeldBefore(read.held_until())];
      const size_t zeroing_count =
          std::ranges::upper_bound(zeroing_writes, read.held_by(), {}, &Access::start_time) -
          zeroing_writes.begin();
      // After the deadline of an abandoned write, its successor has replaced it.
      if (previous != nullptr && acknowledged_deadlines[zeroing_count] < previous->held_until() &&
          zeroing_deadlines[zeroing_count] < std::max(previous->held_until(), read.held_until())) {
        return "lost write: " + DescribeOrder(previous->earliest_ending, read.latest_starting);
      }
    }
    return std::nullopt;
  }

  // Each zeroing write takes effect only once, so it cannot explain reads on both sides of a
  // nonzero value. Requires that FindCycle has found nothing.
  Violation FindReusedZeroingWrite() const {
    ZeroConstraints constraints;
    std::vector<Access> reads;
    for (const Cluster& cluster : clusters_) {
      if (cluster.held_by() < cluster.held_until()) {
        constraints.nonzero_zones.push_back({cluster.held_by(), cluster.held_until()});
      } else if (cluster.value() != kZeroValue) {
        constraints.nonzero_writes.push_back({cluster.held_until(), cluster.held_by()});
      } else if (cluster.write) {
        constraints.zeroing_writes.push_back(
            {cluster.held_until(), GetZeroingDeadline(*cluster.write)});
      } else {
        constraints.zero_reads.push_back({cluster.held_until(), cluster.held_by()});
        reads.push_back(cluster.latest_starting);
      }
    }
    const std::optional<size_t> index = FindUnexplainedZeroRead(constraints);
    if (!index) return std::nullopt;
    return fmt::format("lost write: no zeroing write remains for {}",
                       DescribeAccess(reads[*index]));
  }

  // Linearizability lets an abandoned write take effect at any later time. A client relies on more:
  // that write must not replace one that the client started after abandoning it.
  Violation FindReplayedWrite() const {
    for (const Cluster& abandoned : clusters_) {
      if (!abandoned.write || abandoned.write->operation->has_succeeded) continue;
      const Cluster* const successor =
          FindSuccessor(*abandoned.write->operation, abandoned.held_until());
      if (successor == nullptr) continue;
      return fmt::format("replayed write: {}, which took effect before {}",
                         DescribeOrder(*abandoned.write, *successor->write),
                         DescribeAccess(abandoned.latest_starting));
    }
    return std::nullopt;
  }

  std::vector<Cluster> clusters_;       // By `held_by`.
  std::vector<const Cluster*> latest_;  // The maximum by `held_until` of each prefix.
};

// Where an access begins or ends. All sectors between two boundaries have the same history.
struct Boundary {
  uint32_t volume;
  uint64_t offset;
  size_t access_index;
  auto operator<=>(const Boundary&) const = default;
};

}  // namespace

std::vector<std::string> CheckHistory(std::span<const HistoryOperation> history,
                                      size_t max_violation_count) {
  std::vector<Access> accesses;
  std::vector<Boundary> boundaries;
  for (const HistoryOperation& operation : history) {
    if (!operation.is_write && !operation.has_succeeded) continue;
    for (uint64_t offset = operation.offset; const ValueRun& run : operation.values) {
      boundaries.push_back({operation.volume, offset, accesses.size()});
      offset += run.length;
      boundaries.push_back({operation.volume, offset, accesses.size()});
      accesses.push_back({&operation, run.value});
    }
  }
  std::ranges::sort(boundaries);

  std::vector<std::string> violations;
  std::set<size_t> covering_indexes;
  std::vector<Access> covering;
  Violation previous_violation;
  for (size_t index = 0; index < boundaries.size() && violations.size() < max_violation_count;
       ++index) {
    const Boundary& boundary = boundaries[index];
    if (covering_indexes.erase(boundary.access_index) == 0) {
      covering_indexes.insert(boundary.access_index);
    }
    if (covering_indexes.empty() || boundaries[index + 1].offset == boundary.offset) continue;
    covering.clear();
    for (const size_t access_index : covering_indexes) covering.push_back(accesses[access_index]);
    Violation violation = RegisterChecker().CheckAccesses(covering);
    if (violation && violation != previous_violation) {
      violations.push_back(
          fmt::format("volume {}, offset {}: {}", boundary.volume, boundary.offset, *violation));
    }
    previous_violation = std::move(violation);
  }
  return violations;
}

}  // namespace spindown
