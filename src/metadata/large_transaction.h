#pragma once

#include <cstddef>

namespace spindown {

// A transaction that is committed by itself and has at most Transaction::kMaxBatchedOperationCount
// comparisons may modify this many keys. The client of etcd sends them in nested transactions.
inline constexpr size_t kMaxLargeTransactionKeyCount = 1024;

}  // namespace spindown
