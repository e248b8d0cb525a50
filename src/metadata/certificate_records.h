#pragma once

// Both records are keyed by the common name of a host's certificate.

#include <string>
#include <string_view>

#include "base/units.h"

namespace spindown {

// Written by `credentials renew`. Each field is a certificate in PEM format.
struct CertificateRenewalRecord {
  static constexpr std::string_view kKeyPrefix = "certificate-renewals/";

  std::string member;
  std::string authority;
  std::string client_authority;
};

// Written by the daemons of the host, after a change and once a day.
struct CertificateExpiryRecord {
  static constexpr std::string_view kKeyPrefix = "certificate-expiries/";

  std::string host;
  WallTime expiry_time;  // The earliest of the host's certificate and its authorities.
  WallTime report_time;
};

}  // namespace spindown
