#include "cli/daemon.h"

#include <absl/strings/str_split.h>

#include <csignal>

#include "base/result_macros.h"

namespace spindown {

void AddCredentialsOption(Command command, std::string& directory) {
  command
      .AddOption("--credentials", directory,
                 "A directory from `credentials create`. That of a host turns TLS on.")
      .SetValueName("DIR");
}

Option MetadataOptions::AddTo(Command command) {
  const Option option = command.AddOption("--etcd", endpoints, "Client URLs of the etcd members.")
                            .SetValueName("URL[,URL]");
  command.AddOption("--etcd-prefix", key_prefix, "Prefix of this cluster's keys in etcd.");
  return option;
}

Result<EtcdOptions> MetadataOptions::BuildEtcdOptions(const DaemonCredentials& credentials) const {
  // Otherwise the keys of "/site-1" would include those of "/site-10".
  if (!key_prefix.ends_with('/')) {
    return MakeError(ErrorCode::kInvalidArgument, "--etcd-prefix {:?} must end with '/'",
                     key_prefix);
  }
  const std::vector<std::string> urls = absl::StrSplit(endpoints, ',');
  for (const std::string& url : urls) SPINDOWN_RETURN_IF_ERROR(CheckOriginIsSecure(url));
  return EtcdOptions{.endpoints = urls, .key_prefix = key_prefix, .tls = credentials.etcd_tls()};
}

Result<std::unique_ptr<MetadataStore>> MetadataOptions::Connect(
    EventLoop& loop, const DaemonCredentials& credentials) const {
  SPINDOWN_ASSIGN_OR_RETURN(EtcdOptions options, BuildEtcdOptions(credentials));
  return CreateEtcdStore(loop, std::move(options));
}

DaemonTasks::DaemonTasks(EventLoop& loop) : loop_(loop), signals_(loop, {SIGTERM, SIGINT}) {
  SpawnMain(WaitForSignal());
}

Result<> DaemonTasks::Run() { return loop_.Run(WaitForResult()); }

Task<> DaemonTasks::ReportResult(Task<Result<>> task) { result_.SetValue(co_await task); }

Task<Result<>> DaemonTasks::WaitForSignal() {
  co_await signals_.WaitForSignal();
  co_return Result<>();
}

Task<Result<>> DaemonTasks::WaitForResult() { co_return co_await result_.GetFuture(); }

}  // namespace spindown
