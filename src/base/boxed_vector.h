#pragma once

#include <vector>

#include "base/boxed_optional.h"

namespace spindown {

// A subset of std::vector that takes the size of one pointer while it is empty, for the rare fields
// of numerous structs.
template <typename T>
class BoxedVector {
 public:
  BoxedVector() = default;
  // NOLINTNEXTLINE(google-explicit-constructor)
  BoxedVector(const std::vector<T>& elements) {
    if (!elements.empty()) elements_ = elements;
  }

  // NOLINTBEGIN(readability-identifier-naming)
  const T* begin() const { return elements_ ? elements_->data() : nullptr; }
  const T* end() const { return begin() + size(); }
  size_t size() const { return elements_ ? elements_->size() : 0; }
  bool empty() const { return !elements_; }
  void push_back(const T& element) {
    (elements_ ? *elements_ : elements_.emplace()).push_back(element);
  }
  // NOLINTEND(readability-identifier-naming)
  bool operator==(const BoxedVector&) const = default;

 private:
  BoxedOptional<std::vector<T>> elements_;  // Never set to an empty vector.
};

}  // namespace spindown
