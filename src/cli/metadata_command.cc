#include "cli/metadata_command.h"

#include <algorithm>
#include <ctime>

#include "base/files.h"
#include "base/result_macros.h"
#include "base/text.h"
#include "cli/daemon.h"
#include "deployment/cluster_access.h"
#include "deployment/cluster_launcher.h"
#include "metadata/journal/metadata_journal.h"
#include "metadata/journal/metadata_restore.h"
#include "node/directory_identity.h"
#include "runtime/posix/posix_environment.h"

namespace spindown {
namespace {

namespace fs = std::filesystem;

struct StoreOptions {
  std::string cluster_directory;
  MetadataOptions metadata;
  std::string credentials_directory;

  bool is_local() const { return metadata.endpoints.empty() && !cluster_directory.empty(); }
};

struct BackupOptions : StoreOptions {
  std::string output_path;
};

struct ExportOptions {
  std::string node_directory;
  std::string output_path;
};

struct RestoreOptions : StoreOptions {
  std::vector<std::string> input_paths;
  std::vector<std::string> removed_node_names;
};

Result<std::unique_ptr<MetadataStore>> ConnectToStore(EventLoop& loop,
                                                      const StoreOptions& options) {
  if (options.is_local()) {
    SPINDOWN_ASSIGN_OR_RETURN(const auto directory,
                              ClusterDirectory::Open(options.cluster_directory));
    return ConnectToEtcd(loop, directory, directory.GetEtcdUrls());
  }
  if (options.metadata.endpoints.empty()) {
    return MakeError(ErrorCode::kInvalidArgument, "--dir or --etcd is required");
  }
  SPINDOWN_ASSIGN_OR_RETURN(const auto credentials,
                            DaemonCredentials::Load(options.credentials_directory));
  return options.metadata.Connect(loop, credentials);
}

Result<> BackUpMetadata(const BackupOptions& options) {
  EventLoop loop;
  SPINDOWN_ASSIGN_OR_RETURN(const auto store, ConnectToStore(loop, options));
  SPINDOWN_ASSIGN_OR_RETURN(const MetadataSnapshot snapshot, loop.Run(ReadBackup(*store)));
  if (snapshot.values().empty()) {
    return MakeError(ErrorCode::kNotFound, "etcd has no keys under --etcd-prefix {}",
                     options.metadata.key_prefix);
  }
  SPINDOWN_RETURN_IF_ERROR(WritePrivateFile(options.output_path, EncodeSnapshotFrame(snapshot)));
  fmt::print("Wrote {} keys to {}\n", snapshot.values().size(), options.output_path);
  return {};
}

// Fails while the node runs, because the node locks its directory.
Result<SnapshotFrame> ReadNodeJournal(const fs::path& node_directory) {
  if (!fs::is_directory(node_directory)) {
    return MakeError(ErrorCode::kNotFound, "{} is not a directory", node_directory.string());
  }
  EventLoop loop;
  SPINDOWN_ASSIGN_OR_RETURN(const auto environment,
                            PosixEnvironment::Create(loop, {.data_directory = node_directory}));
  Storage& storage = environment->runtime().storage;
  SPINDOWN_ASSIGN_OR_RETURN(const auto identity, loop.Run(ReadDirectoryIdentity(storage)));
  if (!identity) {
    return MakeError(ErrorCode::kNotFound, "{} holds no node's data", node_directory.string());
  }
  SPINDOWN_ASSIGN_OR_RETURN(const auto journal, loop.Run(MetadataJournal::Open(storage)));
  if (journal.is_damaged()) {
    return MakeError(ErrorCode::kCorrupt, "the metadata journal in {} is damaged",
                     node_directory.string());
  }
  return SnapshotFrame{.source_node = identity->node, .snapshot = journal.snapshot()};
}

Result<> ExportJournal(const ExportOptions& options) {
  SPINDOWN_ASSIGN_OR_RETURN(const SnapshotFrame journal, ReadNodeJournal(options.node_directory));
  SPINDOWN_RETURN_IF_ERROR(WritePrivateFile(
      options.output_path, EncodeSnapshotFrame(journal.snapshot, journal.source_node)));
  fmt::print("Wrote the journal of {} to {}\n", FormatNodeName(journal.source_node),
             options.output_path);
  return {};
}

Result<MetadataSnapshot> MergeSources(const RestoreOptions& options,
                                      std::vector<SnapshotFrame> sources) {
  for (const std::string& path : options.input_paths) {
    SPINDOWN_ASSIGN_OR_RETURN(const std::string contents, ReadFile(path));
    std::string_view bytes = contents;
    Result<SnapshotFrame> frame = ConsumeSnapshotFrame(bytes);
    if (!frame) return MakeError(frame.error().code, "{}: {}", path, frame.error().message);
    sources.push_back(*std::move(frame));
  }
  std::set<NodeId> removed_nodes;
  for (const std::string& name : options.removed_node_names) {
    SPINDOWN_ASSIGN_OR_RETURN(const NodeId node, ParseNodeName(name));
    removed_nodes.insert(node);
  }
  return MergeForRestore(sources, removed_nodes);
}

Result<> WriteToStore(const StoreOptions& options, const MetadataSnapshot& snapshot) {
  EventLoop loop;
  SPINDOWN_ASSIGN_OR_RETURN(const auto store, ConnectToStore(loop, options));
  SPINDOWN_RETURN_IF_ERROR(loop.Run(WriteRestoredMetadata(*store, snapshot)));
  fmt::print("Restored {} keys. The cluster can start again.\n", snapshot.values().size());
  return {};
}

Result<> RestoreLocalCluster(const RestoreOptions& options) {
  SPINDOWN_ASSIGN_OR_RETURN(const auto directory,
                            ClusterDirectory::Open(options.cluster_directory));
  SPINDOWN_ASSIGN_OR_RETURN(const auto lock, LockCluster(directory.path()));
  if (IsClusterRunning(directory)) {
    return MakeError(ErrorCode::kConflict, "the cluster is running; run `spindown cluster down`");
  }
  if (HasEtcdQuorumData(directory)) {
    return MakeError(ErrorCode::kConflict,
                     "a majority of the etcd members still has data; run `spindown cluster up`");
  }
  SPINDOWN_ASSIGN_OR_RETURN(const std::vector<NodeId> nodes, ListDefinedNodes(directory));
  std::vector<SnapshotFrame> journals;
  for (const NodeId node : nodes) {
    if (std::ranges::count(options.removed_node_names, FormatNodeName(node)) > 0) continue;
    SPINDOWN_ASSIGN_OR_RETURN(journals.emplace_back(),
                              ReadNodeJournal(directory.GetNodeDirectory(node)));
  }
  SPINDOWN_ASSIGN_OR_RETURN(const auto snapshot, MergeSources(options, std::move(journals)));

  SPINDOWN_RETURN_IF_ERROR(CreatePrivateDirectory(directory.GetRestoreMarkerPath().parent_path()));
  SPINDOWN_RETURN_IF_ERROR(WritePrivateFile(directory.GetRestoreMarkerPath(), ""));
  for (uint32_t index = 0; index < kEtcdMemberCount; ++index) {
    const fs::path path = directory.GetEtcdDirectory(index);
    if (exists(path)) rename(path, fmt::format("{}.old-{}", path.string(), std::time(nullptr)));
  }
  ClusterLauncher launcher(directory);
  SPINDOWN_RETURN_IF_ERROR(launcher.StartEtcd(/*should_bootstrap=*/true));
  SPINDOWN_RETURN_IF_ERROR(WriteToStore(options, snapshot));
  remove(directory.GetRestoreMarkerPath());
  return {};
}

Result<> RestoreMetadata(const RestoreOptions& options) {
  if (options.is_local()) return RestoreLocalCluster(options);
  if (options.input_paths.empty()) {
    return MakeError(ErrorCode::kInvalidArgument, "--dir, or --etcd and FILE, are required");
  }
  SPINDOWN_ASSIGN_OR_RETURN(const MetadataSnapshot snapshot, MergeSources(options, {}));
  return WriteToStore(options, snapshot);
}

void AddStoreOptions(Command command, StoreOptions& options) {
  command
      .AddOption("--dir", options.cluster_directory,
                 "Directory of a cluster on this host. --etcd overrides it.")
      .SetValueName("DIR")
      .SetEnvironmentVariable("SPINDOWN_DIR");
  options.metadata.AddTo(command);
  AddCredentialsOption(command, options.credentials_directory);
}

}  // namespace

void AddMetadataCommand(Command root) {
  Command group = root.AddSubcommand("metadata", "Recover from the loss of etcd.");
  Command backup = group.AddSubcommand("backup", "Copy all metadata of a running cluster.");
  BackupOptions& backup_options = backup.BindAction(BackUpMetadata);
  AddStoreOptions(backup, backup_options);
  backup.AddOption("FILE", backup_options.output_path, "Output file.").Require();

  Command export_command =
      group.AddSubcommand("export", "Copy the metadata journal of a stopped node.");
  ExportOptions& export_options = export_command.BindAction(ExportJournal);
  export_command.AddOption("DIR", export_options.node_directory, "The node's data directory.")
      .Require();
  export_command.AddOption("FILE", export_options.output_path, "Output file.").Require();

  Command restore = group.AddSubcommand(
      "restore", "Fill an empty etcd from a backup, updated from the journals of all nodes.");
  RestoreOptions& restore_options = restore.BindAction(RestoreMetadata);
  AddStoreOptions(restore, restore_options);
  restore.AddOption("FILE", restore_options.input_paths,
                    "The backup and, with --etcd, the exported journal of every node.");
  restore
      .AddOption("--removed-node", restore_options.removed_node_names,
                 "A node without a journal that had failed or was removed before etcd was lost.")
      .SetValueName("NAME");
}

}  // namespace spindown
