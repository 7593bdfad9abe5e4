#include "runtime/file_system.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <filesystem>

#include "common/units.h"
#include "runtime/file_descriptor.h"

namespace buddy {
namespace {

constexpr size_t kMaxPrivateFileBytes = 64 * kKiB;

tl::unexpected<Error> make_file_error(std::string_view action, const std::string& path) {
  const int error_number = errno;
  ErrorCode code = ErrorCode::kIoError;
  if (error_number == ENOENT) code = ErrorCode::kNotFound;
  if (error_number == EEXIST) code = ErrorCode::kAlreadyExists;
  return make_error(code, "cannot {} {}: {}", action, path, describe_errno(error_number));
}

}  // namespace

Result<> sync_parent_directory(const std::string& path) {
  const std::string parent = std::filesystem::absolute(path).parent_path();
  const FileDescriptor directory(open(parent.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory.is_open() || fsync(directory.get()) != 0) return make_file_error("sync", parent);
  return {};
}

Result<> create_private_directory(const std::string& path) {
  std::error_code ignored;  // mkdir reports the consequence.
  if (std::filesystem::is_directory(path, ignored)) return {};
  std::filesystem::path directory = std::filesystem::absolute(path).lexically_normal();
  if (!directory.has_filename()) directory = directory.parent_path();
  std::filesystem::create_directories(directory.parent_path(), ignored);
  if (mkdir(directory.c_str(), 0700) != 0) return make_file_error("create", path);
  return sync_parent_directory(directory);
}

Result<> create_private_file(const std::string& path, std::string_view content) {
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!file.is_open()) return make_file_error("create", path);
  while (!content.empty()) {
    const ssize_t written_bytes = write(file.get(), content.data(), content.size());
    if (written_bytes < 0) return make_file_error("write", path);
    content.remove_prefix(written_bytes);
  }
  if (fsync(file.get()) != 0) return make_file_error("sync", path);
  return sync_parent_directory(path);
}

Result<std::string> read_private_file(const std::string& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct stat status {};
  if (!file.is_open() || fstat(file.get(), &status) != 0) return make_file_error("open", path);
  if ((status.st_mode & (S_IRWXG | S_IRWXO)) != 0) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} has mode {:04o}, so other users can access it; run chmod 600 on it", path,
                      status.st_mode & ALLPERMS);
  }
  std::string content(kMaxPrivateFileBytes + 1, '\0');
  const ssize_t read_bytes = read(file.get(), content.data(), content.size());
  if (read_bytes < 0) return make_file_error("read", path);
  content.resize(read_bytes);
  if (content.size() > kMaxPrivateFileBytes) {
    return make_error(ErrorCode::kInvalidArgument, "{} exceeds {} bytes", path,
                      kMaxPrivateFileBytes);
  }
  return content;
}

}  // namespace buddy
