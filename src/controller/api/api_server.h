#pragma once

#include <string>
#include <utility>

#include "controller/controller.h"
#include "deployment/etcd_monitor.h"
#include "http/http_message.h"

namespace spindown {

// The bearer token of each role. An empty token disables its role.
struct ApiTokens {
  std::string administrator;
  std::string power;
  std::string read_only;
};

// Serves the API, the metrics and the dashboard of one controller; see docs/api.md.
class ApiHandler {
 public:
  ApiHandler(Controller& controller, const EtcdHealth& etcd_health, ApiTokens tokens)
      : controller_(controller), etcd_health_(etcd_health), tokens_(std::move(tokens)) {}

  // The task must not outlive this object or the Controller.
  Task<HttpResponse> HandleRequest(HttpRequest request);

 private:
  Controller& controller_;
  const EtcdHealth& etcd_health_;
  ApiTokens tokens_;
};

}  // namespace spindown
