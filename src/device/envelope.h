#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/codec.h"
#include "base/payload.h"
#include "base/result.h"

namespace spindown {

// `subject` has the format version `actual`, and this release reads only `supported`.
std::unexpected<Error> MakeVersionError(std::string_view subject, uint32_t actual,
                                        uint32_t supported);

// Frames a stored structure with a magic number, a format version, its size and a checksum of the
// whole, which exposes a write that completed for only some sectors; see
// docs/design/formats/disk.md.
struct EnvelopeFormat {
  static constexpr uint64_t kHeaderSize = 20;

  std::string_view magic;  // 8 characters.
  uint32_t version = 0;

  // Returns the envelope of `body`, padded to whole sectors.
  Payload Wrap(std::string_view body) const;
  // Returns the padded size of the envelope that starts with `prefix`, or 0 if there is none.
  uint64_t GetStoredSize(const Payload& prefix) const;
  // Returns the body. Fails with kCorrupt, or with kUnsupportedVersion for another format version.
  Result<std::string> Unwrap(const Payload& stored) const;
};

// A `Record` is an aggregate with a static EnvelopeFormat `kFormat`.
template <typename Record>
Payload WrapRecord(const Record& record) {
  return Record::kFormat.Wrap(EncodeToString(record));
}

template <typename Record>
Result<Record> UnwrapRecord(const Payload& stored) {
  const Result<std::string> body = Record::kFormat.Unwrap(stored);
  if (!body) return ForwardError(body);
  return DecodeFromString<Record>(*body);
}

}  // namespace spindown
