#pragma once

#include <cstddef>
#include <cstdint>
#include <cstring>
#include <string_view>
#include <vector>

#include "base/check.h"
#include "base/codec.h"

namespace spindown {

// An immutable sequence in the positional encoding, in one allocation. It suits numerous structs
// whose fields are mostly zero. Each access decodes an element and returns a temporary, so call
// Unpack for several passes, and keep no pointer or span into the result of operator[].
template <typename T>
class PackedVector {
 public:
  using Element = const T;  // An assignment to a field of the temporary does not compile.

  class Iterator {
   public:
    using value_type = T;                    // NOLINT(readability-identifier-naming)
    using difference_type = std::ptrdiff_t;  // NOLINT(readability-identifier-naming)

    Iterator() = default;
    Iterator(const PackedVector* vector, size_t index) : vector_(vector), index_(index) {}

    Element operator*() const { return (*vector_)[index_]; }
    Iterator& operator++() {
      ++index_;
      return *this;
    }
    Iterator operator++(int) { return {vector_, index_++}; }
    bool operator==(const Iterator& other) const { return index_ == other.index_; }

   private:
    const PackedVector* vector_ = nullptr;
    size_t index_ = 0;
  };

  PackedVector() = default;
  // NOLINTNEXTLINE(google-explicit-constructor)
  PackedVector(const std::vector<T>& elements) {
    Encoder encoder;
    std::vector<Offset> offsets;
    offsets.reserve(elements.size());
    for (const T& element : elements) {
      offsets.push_back((elements.size() * sizeof(Offset)) + encoder.fields().size());
      encoder.Write(element);
    }
    if (elements.empty()) return;
    bytes_.resize(offsets.front() + encoder.fields().size());
    std::memcpy(bytes_.data(), offsets.data(), offsets.front());
    encoder.fields().copy(bytes_.data() + offsets.front(), encoder.fields().size());
  }

  size_t size() const { return empty() ? 0 : GetOffset(0) / sizeof(Offset); }
  bool empty() const { return bytes_.empty(); }
  Iterator begin() const { return {this, 0}; }
  Iterator end() const { return {this, size()}; }
  Element operator[](size_t index) const {
    SPINDOWN_CHECK(index < size());
    return MakeDecoder(index).template Read<T>();
  }
  bool operator==(const PackedVector&) const = default;

  std::vector<T> Unpack() const {
    std::vector<T> elements(size());
    if (empty()) return elements;
    Decoder decoder = MakeDecoder(0);
    for (T& element : elements) decoder.Read(element);
    return elements;
  }

 private:
  using Offset = uint32_t;

  Offset GetOffset(size_t index) const {
    Offset offset = 0;
    std::memcpy(&offset, &bytes_[index * sizeof(Offset)], sizeof(Offset));
    return offset;
  }
  Decoder MakeDecoder(size_t index) const {
    return Decoder(std::string_view(bytes_.data(), bytes_.size()).substr(GetOffset(index)));
  }

  std::vector<char> bytes_;  // The offset of each element, and then the elements.
};

}  // namespace spindown
