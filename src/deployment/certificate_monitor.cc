#include "deployment/certificate_monitor.h"

#include <fmt/chrono.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/files.h"
#include "base/result_macros.h"
#include "deployment/certificates.h"
#include "deployment/credential_files.h"
#include "metadata/cluster_record.h"
#include "metadata/records.h"

namespace spindown {
namespace {

namespace fs = std::filesystem;

constexpr Duration kCheckInterval = 1min;
constexpr Duration kReportInterval = 24h;
// Far above the time for which a server stays off.
constexpr Duration kMaxReportAge = 30 * 24h;

Result<CertificateExpiryRecord> InspectDirectory(const fs::path& directory) {
  CertificateExpiryRecord record{.expiry_time = WallTime::max()};
  for (const std::string_view role : {kMemberRole, kAuthorityRole, kClientAuthorityRole}) {
    const fs::path path = GetCertificatePath(directory, role);
    if (role == kClientAuthorityRole && !fs::exists(path)) continue;
    SPINDOWN_ASSIGN_OR_RETURN(const std::string certificate, ReadFile(path));
    SPINDOWN_ASSIGN_OR_RETURN(const CertificateInfo info, InspectCertificate(certificate));
    if (role == kMemberRole) record.host = info.common_name;
    record.expiry_time = std::min(record.expiry_time, info.expiry_time);
  }
  return record;
}

Result<> InstallCertificate(const fs::path& directory, std::string_view role,
                            std::string_view issuer_role, const std::string& renewal) {
  const fs::path path = GetCertificatePath(directory, role);
  SPINDOWN_ASSIGN_OR_RETURN(const std::string installed, ReadFile(path));
  SPINDOWN_ASSIGN_OR_RETURN(const auto issuer,
                            ReadFile(GetCertificatePath(directory, issuer_role)));
  if (!IsRenewal(renewal, installed, issuer)) return {};
  spdlog::info("installing the renewal of {}", path.string());
  return WritePrivateFile(path, renewal);
}

Result<> InstallRenewal(const fs::path& directory, std::string_view host,
                        const CertificateRenewalRecord& renewal) {
  SPINDOWN_RETURN_IF_ERROR(
      InstallCertificate(directory, kAuthorityRole, kAuthorityRole, renewal.authority));
  const std::string_view issuer_role =
      host.starts_with(kGatewayNamePrefix) ? kClientAuthorityRole : kAuthorityRole;
  SPINDOWN_RETURN_IF_ERROR(InstallCertificate(directory, kMemberRole, issuer_role, renewal.member));
  return InstallCertificate(directory, kClientAuthorityRole, kClientAuthorityRole,
                            renewal.client_authority);
}

// The next check repeats a report that fails.
Task<> ReportExpiry(MetadataStore& metadata, CertificateExpiryRecord report) {
  auto stored = co_await GetRecordOrDefault<CertificateExpiryRecord>(metadata, report.host);
  if (!stored || (stored->record.expiry_time == report.expiry_time &&
                  report.report_time - stored->record.report_time < kReportInterval)) {
    co_return;
  }
  // A store without a cluster must stay empty for `metadata restore`.
  if (!co_await GetRecord<ClusterRecord>(metadata, std::string())) co_return;
  stored->record = report;
  std::ignore = co_await SwapRecord(metadata, report.host, *stored);
}

Task<> SynchronizeCertificates(fs::path directory, std::string host, MetadataStore& metadata,
                               Runtime& runtime) {
  for (;; co_await runtime.model_clock.SleepFor(kCheckInterval)) {
    if (const auto renewal = co_await GetRecord<CertificateRenewalRecord>(metadata, host)) {
      const Result<> installed = InstallRenewal(directory, host, renewal->record);
      if (!installed) spdlog::warn("cannot renew a certificate: {}", installed.error().message);
    }
    if (Result<CertificateExpiryRecord> report = InspectDirectory(directory)) {
      report->report_time = runtime.clock.GetWallTime();
      co_await ReportExpiry(metadata, *report);
    }
  }
}

Result<> CheckExpiry(const fs::path& directory, WallTime expiry_time, WallTime now) {
  if (now < expiry_time) return {};
  return MakeError(ErrorCode::kPermissionDenied,
                   "a certificate in {} expired at {:%FT%TZ}; run `spindown credentials renew`, "
                   "and copy this host's directory",
                   directory.string(), fmt::gmtime(expiry_time));
}

}  // namespace

Task<Result<>> MaintainHostCertificates(fs::path directory, MetadataStore& metadata,
                                        Runtime& runtime, bool should_fail_on_expiry) {
  Result<CertificateExpiryRecord> current = InspectDirectory(directory);
  if (!current) co_return ForwardError(current);
  TaskScope tasks;
  tasks.Spawn(SynchronizeCertificates(directory, current->host, metadata, runtime));
  for (bool should_fail = true;; should_fail = should_fail_on_expiry) {
    const WallTime now = runtime.clock.GetWallTime();
    const Result<> valid = CheckExpiry(directory, current->expiry_time, now);
    if (!valid && should_fail) co_return valid;
    if (!valid) spdlog::error("{}", valid.error().message);
    co_await runtime.clock.SleepFor(valid ? std::min(current->expiry_time - now, kCheckInterval)
                                          : kCheckInterval);
    // A file can be incomplete while an operator copies it.
    current = InspectDirectory(directory).value_or(*current);
  }
}

Task<Result<std::vector<CertificateExpiryRecord>>> ListCertificateExpiries(MetadataStore& metadata,
                                                                           WallTime now) {
  const auto stored = co_await ListRecords<CertificateExpiryRecord>(metadata);
  if (!stored) co_return ForwardError(stored);
  std::vector<CertificateExpiryRecord> reports;
  for (const auto& [report, revision] : *stored) {
    if (now - report.report_time < kMaxReportAge) reports.push_back(report);
  }
  std::ranges::stable_sort(reports, {}, &CertificateExpiryRecord::expiry_time);
  co_return reports;
}

}  // namespace spindown
