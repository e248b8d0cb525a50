// Usage: block_load TARGET...
//
// A TARGET is an NBD URI or "rbd:IMAGE", and must be a new volume. Runs one LoadPhase for each line
// of JSON on standard input, and prints its result as one line of JSON.

#include <nlohmann/json.hpp>

#include <iostream>

#include "base/result_macros.h"
#include "block_load/closed_loop_load.h"
#include "block_load/rbd/rbd_target.h"
#include "workload/load/nbd_client.h"

namespace spindown {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(LoadPhase, request_size, queue_depth, write_share,
                                                is_sequential, seconds)

namespace {

constexpr Duration kConnectTimeout = 1min;

class NbdTarget final : public BlockTarget {
 public:
  explicit NbdTarget(std::unique_ptr<NbdClient> client) : client_(std::move(client)) {}

  uint64_t GetSize() const override { return client_->size(); }
  Future<Result<Payload>> Read(ByteRange range) override { return client_->Read(range); }
  Future<Result<Payload>> Write(uint64_t offset, const Payload& data) override {
    return client_->Write(offset, data);
  }

 private:
  std::unique_ptr<NbdClient> client_;
};

Result<std::unique_ptr<BlockTarget>> OpenTarget(EventLoop& loop, const std::string& name) {
  constexpr std::string_view kRbdPrefix = "rbd:";
  if (name.starts_with(kRbdPrefix)) return OpenRbdTarget(loop, name.substr(kRbdPrefix.size()));
  SPINDOWN_ASSIGN_OR_RETURN(const NbdEndpoint endpoint, LoadNbdEndpoint(name));
  SPINDOWN_ASSIGN_OR_RETURN(auto client,
                            loop.Run(NbdClient::Connect(loop, endpoint, kConnectTimeout)));
  return std::make_unique<NbdTarget>(std::move(client));
}

nlohmann::json SummarizePhase(const PhaseResult& result) {
  const LatencyHistogram& latencies = result.latencies;
  return {{"request_count", latencies.count()},
          {"requests_per_second", latencies.count() / ToSeconds(result.elapsed)},
          {"p50_us", latencies.GetPercentile(50) / 1us},
          {"p99_us", latencies.GetPercentile(99) / 1us},
          {"p999_us", latencies.GetPercentile(99.9) / 1us},
          {"max_us", latencies.max() / 1us}};
}

Result<> RunPhases(const std::vector<std::string>& target_names) {
  if (target_names.empty()) {
    return MakeError(ErrorCode::kInvalidArgument, "expected NBD URIs or rbd:IMAGE as arguments");
  }
  EventLoop loop;
  std::vector<std::unique_ptr<BlockTarget>> targets;
  for (const std::string& name : target_names) {
    SPINDOWN_ASSIGN_OR_RETURN(targets.emplace_back(), OpenTarget(loop, name));
  }
  ClosedLoopLoad load(loop.clock(), std::move(targets));
  for (std::string line; std::getline(std::cin, line);) {
    SPINDOWN_ASSIGN_OR_RETURN(const PhaseResult result,
                              loop.Run(load.RunPhase(nlohmann::json::parse(line))));
    std::cout << SummarizePhase(result) << '\n' << std::flush;
  }
  return {};
}

}  // namespace
}  // namespace spindown

int main(int argument_count, char** arguments) {
  const auto result = spindown::RunPhases({arguments + 1, arguments + argument_count});
  if (!result) std::cerr << "block_load: " << result.error().message << '\n';
  return result ? 0 : 1;
}
