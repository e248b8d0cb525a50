#include "backup/backup_chain.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <chrono>
#include <memory>

#include "base/files.h"
#include "base/result_macros.h"
#include "base/units.h"
#include "runtime/posix/file_descriptor.h"

namespace spindown::backup {
namespace {

constexpr std::chrono::days kVerificationInterval{30};

std::filesystem::path GetChecksumPath(const std::filesystem::path& path) {
  const std::filesystem::path directory = path.parent_path();
  return directory.parent_path() / ".checksums" / directory.filename() / path.stem();
}

// Returns the first line of a checksum file.
Result<std::string> HashFile(const std::filesystem::path& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_valid()) return MakeFileError("open", path);
  posix_fadvise(file.value(), 0, 0, POSIX_FADV_DONTNEED);  // The page cache would hide decay.
  const std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> state(XXH3_createState(),
                                                                       XXH3_freeState);
  XXH3_64bits_reset(state.get());
  for (std::vector<char> buffer(kMiB);;) {
    const ssize_t size = read(file.value(), buffer.data(), buffer.size());
    if (size < 0) return MakeFileError("read", path);
    if (size == 0) return fmt::format("{:016x}\n", XXH3_64bits_digest(state.get()));
    XXH3_64bits_update(state.get(), buffer.data(), size);
  }
}

// Returns the second line of a checksum file.
Result<std::string> FormatAttributes(const std::filesystem::path& path) {
  struct stat status{};
  if (stat(path.c_str(), &status) != 0) return MakeFileError("examine", path);
  return fmt::format("{} {}.{:09}\n", status.st_size, status.st_mtim.tv_sec,
                     status.st_mtim.tv_nsec);
}

// Only the owner rewrites a checksum file, because the new file is private to its writer.
void RecordVerification(const std::filesystem::path& path, const std::string& contents) {
  struct stat status{};
  if (stat(GetChecksumPath(path).c_str(), &status) != 0 || status.st_uid != geteuid()) return;
  std::ignore = WritePrivateFile(GetChecksumPath(path), contents);
}

}  // namespace

Result<std::vector<Qcow2File>> ListChain(const std::filesystem::path& path) {
  std::vector<Qcow2File> chain;
  for (std::string name = path.filename(); !name.empty(); name = chain.back().backing_file_name) {
    const std::filesystem::path next_path = path.parent_path() / name;
    if (name.contains('/') || std::ranges::count(chain, next_path, &Qcow2File::path) > 0) {
      return MakeError(ErrorCode::kCorrupt, "{} has the invalid backing file {:?}",
                       chain.back().path.string(), name);
    }
    SPINDOWN_ASSIGN_OR_RETURN(chain.emplace_back(), DescribeQcow2File(next_path));
  }
  return chain;
}

Result<> SaveChecksum(const std::filesystem::path& partial_path,
                      const std::filesystem::path& path) {
  SPINDOWN_ASSIGN_OR_RETURN(const std::string attributes, FormatAttributes(partial_path));
  SPINDOWN_ASSIGN_OR_RETURN(const std::string hash, HashFile(partial_path));
  SPINDOWN_RETURN_IF_ERROR(CreatePrivateDirectory(GetChecksumPath(path).parent_path()));
  return WritePrivateFile(GetChecksumPath(path), hash + attributes);
}

bool HasChecksum(const std::filesystem::path& path) {
  return ReadFile(GetChecksumPath(path)).has_value();
}

Result<> VerifyFile(const std::filesystem::path& path) {
  const Result<std::string> saved = ReadFile(GetChecksumPath(path));
  if (HasError(saved, ErrorCode::kNotFound)) return CheckQcow2Bounds(path);
  SPINDOWN_RETURN_IF_ERROR(saved);
  SPINDOWN_ASSIGN_OR_RETURN(const std::string attributes, FormatAttributes(path));
  const std::string saved_hash = saved->substr(0, saved->find('\n') + 1);
  const Result<std::string> hash = HashFile(path);
  const bool is_intact = hash == saved_hash;
  if (!saved_hash.empty()) RecordVerification(path, saved_hash + (is_intact ? attributes : ""));
  if (is_intact) return {};
  SPINDOWN_RETURN_IF_ERROR(hash);
  SPINDOWN_RETURN_IF_ERROR(CheckQcow2Bounds(path));
  return MakeError(ErrorCode::kCorrupt, "{} is damaged: its checksum differs from that in {}",
                   path.string(), GetChecksumPath(path).string());
}

Result<> VerifyFileIfDue(const std::filesystem::path& path) {
  SPINDOWN_ASSIGN_OR_RETURN(const std::string attributes, FormatAttributes(path));
  std::error_code error;
  const auto age = std::chrono::file_clock::now() -
                   std::filesystem::last_write_time(GetChecksumPath(path), error);
  const bool is_verified =
      !error && std::chrono::abs(age) < kVerificationInterval &&
      ReadFile(GetChecksumPath(path)).value_or("").ends_with('\n' + attributes);
  return is_verified ? Result<>() : VerifyFile(path);
}

}  // namespace spindown::backup
