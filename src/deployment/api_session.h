#pragma once

#include "deployment/api_client.h"
#include "runtime/task.h"

namespace spindown {

// The transport and the clock of a command that sends several API requests. The CLI implements it
// with HTTP and real time, and the fault simulation with direct calls and virtual time.
class ApiSession {
 public:
  virtual ~ApiSession() = default;

  // Has the contract of ApiClient::Call.
  virtual Task<Result<ApiJson>> Call(ApiRequest request) = 0;
  virtual Task<> SleepFor(Duration duration) = 0;
  virtual TimePoint GetTime() const = 0;
  virtual void ReportProgress(const std::string& line) = 0;
};

}  // namespace spindown
