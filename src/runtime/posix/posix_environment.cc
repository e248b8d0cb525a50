#include "runtime/posix/posix_environment.h"

#include <sys/resource.h>

#include <random>

#include "base/request_profile.h"
#include "runtime/posix/posix_storage.h"
#include "runtime/posix/tcp_network.h"
#include "runtime/scaled_clock.h"

namespace spindown {
namespace {

uint64_t DrawSeed() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>()(device);
}

class ProcessEnvironment final : public PosixEnvironment {
 public:
  ProcessEnvironment(EventLoop& loop, const PosixOptions& options)
      : scaled_clock_(loop.clock(), options.time_scale),
        storage_(loop),
        network_(loop, options.tls),
        runtime_{loop.clock(), options.time_scale == 1 ? loop.clock() : scaled_clock_,
                 network_,     storage_,
                 random_,      probes_,
                 profile_} {}

  Result<> AcquireResources(const PosixOptions& options) {
    if (!options.data_directory.empty()) {
      if (Result<> opened = storage_.OpenDirectory(options.data_directory); !opened) return opened;
    }
    if (options.listen_address.empty()) return {};
    return network_.Listen(options.listen_address, options.advertised_address,
                           options.authorize_gateway);
  }

  Runtime& runtime() override { return runtime_; }

 private:
  ScaledClock scaled_clock_;
  PosixStorage storage_;
  TcpNetwork network_;
  Random random_{DrawSeed()};
  Probes probes_;
  RequestProfile profile_;
  Runtime runtime_;
};

}  // namespace

void RaiseDescriptorLimit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

Result<std::unique_ptr<PosixEnvironment>> PosixEnvironment::Create(EventLoop& loop,
                                                                   const PosixOptions& options) {
  RaiseDescriptorLimit();
  auto environment = std::make_unique<ProcessEnvironment>(loop, options);
  if (const Result<> acquired = environment->AcquireResources(options); !acquired) {
    return ForwardError(acquired);
  }
  return environment;
}

}  // namespace spindown
