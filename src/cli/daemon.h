#pragma once

#include <memory>
#include <string>

#include "cli/command.h"
#include "deployment/credentials.h"
#include "metadata/etcd/etcd_store.h"
#include "runtime/future.h"
#include "runtime/posix/signal_set.h"

namespace spindown {

void AddCredentialsOption(Command command, std::string& directory);

// The options that locate the metadata store.
struct MetadataOptions {
  std::string endpoints;
  std::string key_prefix = EtcdOptions().key_prefix;

  // Returns the option --etcd.
  Option AddTo(Command command);
  // Both refuse a plaintext endpoint beyond loopback.
  Result<EtcdOptions> BuildEtcdOptions(const DaemonCredentials& credentials) const;
  Result<std::unique_ptr<MetadataStore>> Connect(EventLoop& loop,
                                                 const DaemonCredentials& credentials) const;
};

// The top-level tasks of a daemon. Declare it after the objects that they use.
class DaemonTasks {
 public:
  explicit DaemonTasks(EventLoop& loop);

  void Spawn(Task<> task) { scope_.Spawn(std::move(task)); }
  // The daemon exits with the result of `task`.
  void SpawnMain(Task<Result<>> task) { scope_.Spawn(ReportResult(std::move(task))); }
  // Runs until a main task completes, or succeeds after SIGTERM or SIGINT.
  Result<> Run();

 private:
  Task<> ReportResult(Task<Result<>> task);
  Task<Result<>> WaitForSignal();
  Task<Result<>> WaitForResult();

  EventLoop& loop_;
  SignalSet signals_;
  Promise<Result<>> result_;
  TaskScope scope_;
};

}  // namespace spindown
