#pragma once

#include <memory>
#include <optional>
#include <utility>

namespace spindown {

// An optional that takes the size of one pointer while it is unset, for the rare fields of numerous
// structs. It has value semantics, and the encodings of std::optional.
template <typename T>
class BoxedOptional {
 public:
  using value_type = T;

  BoxedOptional() = default;
  // NOLINTNEXTLINE(google-explicit-constructor)
  BoxedOptional(T value) : value_(std::make_unique<T>(std::move(value))) {}
  BoxedOptional(const BoxedOptional& other)
      : value_(other ? std::make_unique<T>(*other) : nullptr) {}
  BoxedOptional(BoxedOptional&&) noexcept = default;
  BoxedOptional& operator=(BoxedOptional other) noexcept {
    value_ = std::move(other.value_);
    return *this;
  }

  bool has_value() const { return value_ != nullptr; }
  explicit operator bool() const { return has_value(); }
  T& operator*() { return *value_; }
  const T& operator*() const { return *value_; }
  T* operator->() { return value_.get(); }
  const T* operator->() const { return value_.get(); }
  T value_or(T fallback) const { return has_value() ? *value_ : std::move(fallback); }

  T& emplace() { return *(value_ = std::make_unique<T>()); }
  void reset() { value_.reset(); }

  bool operator==(const BoxedOptional& other) const {
    return has_value() && other ? *value_ == *other : has_value() == other.has_value();
  }

 private:
  std::unique_ptr<T> value_;
};

template <typename T>
concept OptionalField = std::same_as<T, std::optional<typename T::value_type>> ||
                        std::same_as<T, BoxedOptional<typename T::value_type>>;

}  // namespace spindown
