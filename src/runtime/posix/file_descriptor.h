#pragma once

#include <unistd.h>

#include <utility>

namespace spindown {

// Owns a file descriptor. A negative value is the result of a failed system call.
class FileDescriptor {
 public:
  FileDescriptor() = default;
  explicit FileDescriptor(int value) : value_(value) {}
  FileDescriptor(FileDescriptor&& other) noexcept { std::swap(value_, other.value_); }
  FileDescriptor& operator=(FileDescriptor&& other) noexcept {
    std::swap(value_, other.value_);
    return *this;
  }
  ~FileDescriptor() {
    if (is_valid()) close(value_);
  }

  int value() const { return value_; }
  bool is_valid() const { return value_ >= 0; }

 private:
  int value_ = -1;
};

}  // namespace spindown
