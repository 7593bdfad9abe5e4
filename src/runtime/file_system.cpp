#include "runtime/file_system.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <array>

#include "common/units.h"
#include "runtime/file_descriptor.h"

namespace buddy {
namespace {

constexpr size_t kMaxFileBytes = kGiB;
constexpr size_t kMaxPrivateFileBytes = 64 * kKiB;

Result<std::string> read_content(const FileDescriptor& file, const std::string& path,
                                 size_t max_bytes) {
  std::string content;
  std::array<char, 64 * kKiB> chunk;
  while (content.size() <= max_bytes) {
    const ssize_t read_bytes = read(file.get(), chunk.data(), chunk.size());
    if (read_bytes < 0) return make_file_error("read", path);
    if (read_bytes == 0) return content;
    content.append(chunk.data(), read_bytes);
  }
  return make_error(ErrorCode::kInvalidArgument, "{} exceeds {} bytes", path, max_bytes);
}

// `file` is the result of creating `path`.
Result<> write_content(const FileDescriptor& file, const std::string& path,
                       std::string_view content, bool is_durable) {
  if (!file.is_open()) return make_file_error("create", path);
  while (!content.empty()) {
    const ssize_t written_bytes = write(file.get(), content.data(), content.size());
    if (written_bytes < 0) return make_file_error("write", path);
    content.remove_prefix(written_bytes);
  }
  if (is_durable && fsync(file.get()) != 0) return make_file_error("sync", path);
  return {};
}

}  // namespace

tl::unexpected<Error> make_file_error(std::string_view operation, const std::string& path) {
  const int error_number = errno;
  ErrorCode code = ErrorCode::kIoError;
  if (error_number == ENOENT) code = ErrorCode::kNotFound;
  if (error_number == EEXIST) code = ErrorCode::kAlreadyExists;
  return make_error(code, "cannot {} {}: {}", operation, path, describe_errno(error_number));
}

Result<> sync_parent_directory(const std::string& path) {
  const std::string parent = std::filesystem::absolute(path).parent_path();
  const FileDescriptor directory(open(parent.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory.is_open() || fsync(directory.get()) != 0) return make_file_error("sync", parent);
  return {};
}

Result<> create_private_directory(const std::string& path) {
  std::error_code error;
  if (std::filesystem::is_directory(path, error)) return {};
  std::filesystem::path directory = std::filesystem::absolute(path).lexically_normal();
  if (!directory.has_filename()) directory = directory.parent_path();
  if (create_directories(directory, error)) {
    permissions(directory, std::filesystem::perms::owner_all, error);
  }
  if (!error) return sync_parent_directory(directory);
  return make_error(ErrorCode::kIoError, "cannot create directory {}: {}", path, error.message());
}

Result<> create_private_file(const std::string& path, std::string_view content) {
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC | O_EXCL, 0600));
  RETURN_IF_ERROR(write_content(file, path, content, /*is_durable=*/true));
  return sync_parent_directory(path);
}

Result<> replace_file(const std::filesystem::path& path, std::string_view content,
                      bool is_durable) {
  const auto status = std::filesystem::status(path);
  if (exists(symlink_status(path)) && !is_regular_file(status)) {
    return make_error(ErrorCode::kInvalidArgument, "{} is not a regular file", path.string());
  }
  if (exists(status) && read_file(path) == content) return {};
  RETURN_IF_ERROR(create_private_directory(absolute(path).parent_path()));
  const std::string target_path = weakly_canonical(path);
  // A fixed name could belong to a concurrent writer, or be a link to another file.
  std::string temporary_path = target_path + ".partial-XXXXXX";
  const FileDescriptor file(mkostemp(temporary_path.data(), O_CLOEXEC));
  Result<> result = write_content(file, target_path, content, is_durable);
  if (result && rename(temporary_path.c_str(), target_path.c_str()) != 0) {
    result = make_file_error("replace", path);
  }
  if (!result && file.is_open()) unlink(temporary_path.c_str());
  RETURN_IF_ERROR(result);
  return is_durable ? sync_parent_directory(target_path) : Result<>();
}

Result<> replace_public_file(const std::filesystem::path& path, std::string_view content) {
  RETURN_IF_ERROR(replace_file(path, content));
  if (chmod(path.c_str(), 0644) != 0) return make_file_error("change the mode of", path);
  return {};
}

uint64_t find_max_file_bytes(const std::string& directory) {
  rlimit limit{RLIM_INFINITY, RLIM_INFINITY};
  getrlimit(RLIMIT_FSIZE, &limit);
  const FileDescriptor file(open(directory.c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, 0600));
  if (!file.is_open()) return limit.rlim_cur;
  // Seeking fails beyond the largest size.
  off_t size_bytes = 0;
  for (off_t bit = off_t{1} << 62; bit > 0; bit /= 2) {
    if (lseek(file.get(), size_bytes + bit, SEEK_SET) >= 0) size_bytes += bit;
  }
  return std::min<uint64_t>(size_bytes, limit.rlim_cur);
}

Result<std::string> read_file(const std::string& path) {
  return read_large_file(path, kMaxFileBytes);
}

Result<std::string> read_large_file(const std::string& path, uint64_t max_bytes) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct stat status {};
  if (!file.is_open() || fstat(file.get(), &status) != 0) return make_file_error("open", path);
  if (std::cmp_greater(status.st_size, max_bytes))
    return make_error(ErrorCode::kInvalidArgument, "{} exceeds {} bytes", path, max_bytes);
  return read_content(file, path, S_ISREG(status.st_mode) ? max_bytes : kMaxFileBytes);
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
  return read_content(file, path, kMaxPrivateFileBytes);
}

}  // namespace buddy
