#pragma once

#include <filesystem>
#include <vector>

#include "metadata/certificate_records.h"
#include "metadata/metadata_store.h"
#include "runtime/runtime.h"

namespace spindown {

// Installs the renewals of the certificates in a host's `directory`, and reports their expiry time.
// Fails if one has already expired or, if `should_fail_on_expiry`, when one does.
Task<Result<>> MaintainHostCertificates(std::filesystem::path directory, MetadataStore& metadata,
                                        Runtime& runtime, bool should_fail_on_expiry);

// Returns the reports of all hosts except retired ones, the earliest expiry first.
Task<Result<std::vector<CertificateExpiryRecord>>> ListCertificateExpiries(MetadataStore& metadata,
                                                                           WallTime now);

}  // namespace spindown
