#include "cli/metadata_command.h"

#include <algorithm>
#include <chrono>
#include <random>

#include "base/files.h"
#include "base/result_macros.h"
#include "base/text.h"
#include "cli/daemon.h"
#include "deployment/cluster_access.h"
#include "deployment/cluster_launcher.h"
#include "metadata/journal/metadata_restore.h"
#include "metadata/journal/rollback_check.h"
#include "node/journaled_node.h"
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
  std::vector<std::string> missing_journal_names;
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
  SPINDOWN_RETURN_IF_ERROR(WritePrivateFile(options.output_path, EncodeSnapshotFile(snapshot)));
  fmt::print("Wrote {} keys to {}\n", snapshot.values().size(), options.output_path);
  return {};
}

// Fails while the node runs, because the node locks its directory.
Result<SnapshotFrame> ReadJournalDirectory(const fs::path& node_directory) {
  if (!fs::is_directory(node_directory) || fs::is_empty(node_directory)) {
    return MakeError(ErrorCode::kNotFound, "{} holds no node's data", node_directory.string());
  }
  EventLoop loop;
  SPINDOWN_ASSIGN_OR_RETURN(const auto environment,
                            PosixEnvironment::Create(loop, {.data_directory = node_directory}));
  return loop.Run(ReadNodeJournal(environment->runtime().storage));
}

Result<> ExportJournal(const ExportOptions& options) {
  SPINDOWN_ASSIGN_OR_RETURN(const SnapshotFrame journal,
                            ReadJournalDirectory(options.node_directory));
  if (journal.source_node == 0) {
    return MakeError(ErrorCode::kCorrupt,
                     "{} holds no node's data, or its metadata journal is damaged",
                     options.node_directory);
  }
  SPINDOWN_RETURN_IF_ERROR(WritePrivateFile(
      options.output_path, EncodeSnapshotFile(journal.snapshot, journal.source_node)));
  fmt::print("Wrote the journal of {} to {}\n", FormatNodeName(journal.source_node),
             options.output_path);
  return {};
}

Result<std::set<NodeId>> ParseNodeNames(const std::vector<std::string>& names) {
  std::set<NodeId> nodes;
  for (const std::string& name : names) {
    SPINDOWN_ASSIGN_OR_RETURN(const NodeId node, ParseNodeName(name));
    nodes.insert(node);
  }
  return nodes;
}

Result<RestoredMetadata> MergeSources(const RestoreOptions& options,
                                      std::vector<SnapshotFrame> sources,
                                      const std::vector<NodeId>& expected_nodes) {
  for (const std::string& path : options.input_paths) {
    SPINDOWN_ASSIGN_OR_RETURN(const std::string contents, ReadFile(path));
    std::string_view bytes = contents;
    Result<SnapshotFrame> frame = ConsumeSnapshotFrame(bytes);
    if (!frame) return MakeError(frame.error().code, "{}: {}", path, frame.error().message);
    sources.push_back(*std::move(frame));
  }
  std::random_device random;
  MergeOptions merge{.expected_nodes = {expected_nodes.begin(), expected_nodes.end()},
                     .history_id = std::uniform_int_distribution<uint64_t>()(random)};
  SPINDOWN_ASSIGN_OR_RETURN(merge.removed_nodes, ParseNodeNames(options.removed_node_names));
  SPINDOWN_ASSIGN_OR_RETURN(merge.nodes_without_journal,
                            ParseNodeNames(options.missing_journal_names));
  SPINDOWN_ASSIGN_OR_RETURN(RestoredMetadata restored, MergeForRestore(sources, merge));
  for (const NodeId node : merge.nodes_without_journal) {
    if (!restored.snapshot.FindRecord<NodeRecord>(node).value().address.empty()) continue;
    restored.warnings.push_back(
        fmt::format("no source has the record of node {0}; if that node does not exist, run "
                    "`spindown node remove {0} --destroyed` after the start",
                    FormatNodeName(node)));
  }
  return restored;
}

Result<> WriteToStore(const StoreOptions& options, const RestoredMetadata& restored) {
  EventLoop loop;
  SPINDOWN_ASSIGN_OR_RETURN(const auto store, ConnectToStore(loop, options));
  SPINDOWN_RETURN_IF_ERROR(loop.Run(WriteRestoredMetadata(*store, restored.snapshot)));
  for (const std::string& warning : restored.warnings) fmt::print(stderr, "Warning: {}\n", warning);
  fmt::print("Restored {} keys. The cluster can start again.\n", restored.snapshot.values().size());
  return {};
}

// The merge names the nodes whose journals are missing from the result.
Result<std::vector<SnapshotFrame>> ReadLocalJournals(const ClusterDirectory& directory,
                                                     const std::vector<NodeId>& nodes) {
  std::vector<SnapshotFrame> journals;
  for (const NodeId node : nodes) {
    Result<SnapshotFrame> journal = ReadJournalDirectory(directory.GetNodeDirectory(node));
    if (HasError(journal, ErrorCode::kUnsupportedVersion)) return ForwardError(journal);
    if (journal) {
      journals.push_back(*std::move(journal));
    } else {
      fmt::print(stderr, "Warning: {}\n", journal.error().message);
    }
  }
  return journals;
}

// Returns the contents of the cluster's etcd, as one more backup. Fails unless it was rolled back.
Result<MetadataSnapshot> ReadRolledBackStore(const ClusterDirectory& directory,
                                             std::span<const SnapshotFrame> journals) {
  ClusterLauncher launcher(directory);
  SPINDOWN_RETURN_IF_ERROR(launcher.StartEtcd(/*should_bootstrap=*/false));
  EventLoop loop;
  SPINDOWN_ASSIGN_OR_RETURN(const auto store,
                            ConnectToEtcd(loop, directory, directory.GetEtcdUrls()));
  SPINDOWN_ASSIGN_OR_RETURN(MetadataSnapshot contents, loop.Run(ReadBackup(*store)));
  if (contents.FindRecord<RollbackRecord>("")) return contents;
  for (const SnapshotFrame& journal : journals) {
    SPINDOWN_ASSIGN_OR_RETURN(
        const auto rollback, loop.Run(FindRollback(*store, journal.snapshot, journal.source_node)));
    if (rollback) return contents;
  }
  return MakeError(
      ErrorCode::kConflict,
      "a majority of the etcd members still has current data; run `spindown cluster up`");
}

Result<> RestoreLocalCluster(const RestoreOptions& options) {
  SPINDOWN_ASSIGN_OR_RETURN(const auto directory,
                            ClusterDirectory::Open(options.cluster_directory));
  SPINDOWN_ASSIGN_OR_RETURN(const auto lock, LockCluster(directory.path()));
  if (IsClusterRunning(directory)) {
    return MakeError(ErrorCode::kConflict, "the cluster is running; run `spindown cluster down`");
  }
  SPINDOWN_ASSIGN_OR_RETURN(const std::vector<NodeId> nodes, ListDefinedNodes(directory));
  SPINDOWN_ASSIGN_OR_RETURN(auto sources, ReadLocalJournals(directory, nodes));
  if (HasEtcdQuorumData(directory)) {
    SPINDOWN_ASSIGN_OR_RETURN(auto contents, ReadRolledBackStore(directory, sources));
    sources.push_back({.snapshot = std::move(contents)});
  }
  SPINDOWN_ASSIGN_OR_RETURN(const auto restored, MergeSources(options, std::move(sources), nodes));

  SPINDOWN_RETURN_IF_ERROR(CreatePrivateDirectory(directory.GetRestoreMarkerPath().parent_path()));
  SPINDOWN_RETURN_IF_ERROR(WritePrivateFile(directory.GetRestoreMarkerPath(), ""));
  for (uint32_t index = 0; index < kEtcdMemberCount; ++index) {
    const fs::path path = directory.GetEtcdDirectory(index);
    const auto time_ms = std::chrono::system_clock::now().time_since_epoch() / 1ms;
    if (exists(path)) rename(path, fmt::format("{}.old-{}", path.string(), time_ms));
  }
  ClusterLauncher launcher(directory);
  SPINDOWN_RETURN_IF_ERROR(launcher.StartEtcd(/*should_bootstrap=*/true));
  SPINDOWN_RETURN_IF_ERROR(WriteToStore(options, restored));
  SPINDOWN_ASSIGN_OR_RETURN(const auto removed_nodes, ParseNodeNames(options.removed_node_names));
  for (const NodeId node : nodes) {
    if (removed_nodes.contains(node)) SPINDOWN_RETURN_IF_ERROR(UndefineNode(directory, node));
  }
  remove(directory.GetRestoreMarkerPath());
  return {};
}

Result<> RestoreMetadata(const RestoreOptions& options) {
  if (options.is_local()) return RestoreLocalCluster(options);
  if (options.input_paths.empty()) {
    return MakeError(ErrorCode::kInvalidArgument, "--dir, or --etcd and FILE, are required");
  }
  SPINDOWN_ASSIGN_OR_RETURN(const RestoredMetadata restored, MergeSources(options, {}, {}));
  return WriteToStore(options, restored);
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
  Command group = root.AddSubcommand("metadata", "Recover from the loss or rollback of etcd.");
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
                 "Accept that the journal of this node is missing, and declare the node destroyed.")
      .SetValueName("NAME");
  restore
      .AddOption("--missing-journal", restore_options.missing_journal_names,
                 "Accept that the journal of this node is missing, and keep the node and its data.")
      .SetValueName("NAME");
}

}  // namespace spindown
