#pragma once

#include <string>
#include <utility>
#include <vector>

#include "controller/api/route.h"
#include "controller/api/volume_summary.h"
#include "controller/controller.h"
#include "deployment/etcd_monitor.h"
#include "http/http_message.h"
#include "metadata/certificate_records.h"

namespace spindown {

// The bearer tokens of each role.
struct ApiTokens {
  std::vector<std::string> administrator;
  std::vector<std::string> power;
  std::vector<std::string> read_only;
};

// The API's HttpServerOptions::make_rejection.
HttpResponse MakeApiRejection(unsigned status, const std::string& message);

// Serves the API, the metrics and the dashboard of one controller; see docs/reference/api.md.
class ApiHandler {
 public:
  ApiHandler(Controller& controller, const EtcdHealth& etcd_health, ApiTokens tokens)
      : controller_(controller), etcd_health_(etcd_health), tokens_(std::move(tokens)) {}

  // The task must not outlive this object or the Controller.
  Task<HttpResponse> HandleRequest(HttpRequest request);
  // See VolumeSummarizer::FollowChanges.
  Task<> FollowVolumes(Clock& clock) { return summarizer_.FollowChanges(clock); }
  void SetTokens(ApiTokens tokens) { tokens_ = std::move(tokens); }
  // `history` must outlive this object.
  void SetHistory(LatencyHistory& history) { history_ = &history; }
  // The earliest expiry comes first.
  void SetCertificates(std::vector<CertificateExpiryRecord> certificates) {
    certificates_ = std::move(certificates);
  }

 private:
  Controller& controller_;
  const EtcdHealth& etcd_health_;
  ApiTokens tokens_;
  LatencyHistory* history_ = nullptr;
  VolumeSummarizer summarizer_{controller_};
  std::vector<CertificateExpiryRecord> certificates_;
};

}  // namespace spindown
