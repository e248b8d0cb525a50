#pragma once

#include <memory>
#include <optional>
#include <string>

#include "gateway/nbd/export_directory.h"
#include "runtime/posix/byte_stream.h"

namespace spindown::nbd {

struct NegotiatedExport {
  std::unique_ptr<VolumeConnection> volume;
  ClientIdentity client;
  bool has_structured_replies = false;
  std::vector<std::string> contexts;  // The ID of each is its index plus 1.
};

// Runs the fixed newstyle handshake until the client selects an export. With `tls`, it answers no
// option but STARTTLS and ABORT in plaintext. After an error the caller closes `stream`.
Task<Result<NegotiatedExport>> RunHandshake(ByteStream& stream, ExportDirectory& exports,

                                            std::optional<TlsContext> tls);

}  // namespace spindown::nbd
