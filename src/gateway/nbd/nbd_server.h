#pragma once

// The NBD server of a gateway; see docs/reference/nbd.md.

#include <optional>
#include <string>

#include "base/config/config.h"
#include "metadata/metadata_store.h"
#include "runtime/posix/byte_stream.h"
#include "runtime/runtime.h"

namespace spindown {

class HistoryGuard;
class VolumeSampler;

// The referenced objects must outlive the task.
struct NbdServerOptions {
  Runtime& runtime;
  MetadataStore& metadata;
  const Config& config;
  Listener& listener;
  // If set, a client must use STARTTLS and present a certificate whose common name is in
  // VolumeRecord::allowed_clients. Otherwise every client can use every volume.
  std::optional<TlsContext> tls;
  // See MakeVolumeClient.
  std::string gateway_name;
  std::string listener_name;
  VolumeSampler* sampler = nullptr;
  HistoryGuard* guard = nullptr;
};

// Serves every volume as an export. Never completes; destroying the task closes the connections.
Task<> ServeNbd(NbdServerOptions options);

}  // namespace spindown
