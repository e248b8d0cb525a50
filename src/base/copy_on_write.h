#pragma once

#include <memory>
#include <utility>

namespace spindown {

// A value whose copies share one object until one of them is modified. Threads may read different
// copies concurrently. An assignment and GetMutable invalidate references to the value.
template <typename T>
class CopyOnWrite {
 public:
  CopyOnWrite() = default;
  // NOLINTNEXTLINE(google-explicit-constructor)
  CopyOnWrite(T value) : value_(std::make_shared<T>(std::move(value))) {}

  const T& operator*() const { return value_ != nullptr ? *value_ : kDefaultValue; }
  const T* operator->() const { return &**this; }
  operator const T&() const { return **this; }  // NOLINT(google-explicit-constructor)

  // No other thread may destroy or assign a copy concurrently, unless a third copy exists.
  T& GetMutable() {
    if (value_.use_count() != 1) value_ = std::make_shared<T>(**this);
    return *value_;
  }

 private:
  static inline const T kDefaultValue{};

  std::shared_ptr<T> value_;
};

}  // namespace spindown
