#include "tools/config/files.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>

#include "common/units.h"
#include "runtime/file_descriptor.h"
#include "runtime/file_system.h"

namespace buddy {

tl::unexpected<Error> make_file_error(std::string_view operation,
                                      const std::filesystem::path& path) {
  const int error_number = errno;
  return make_error(ErrorCode::kIoError, "cannot {} {}: {}", operation, path.string(),
                    describe_errno(error_number));
}

Result<std::string> read_file(const std::filesystem::path& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_open()) return make_file_error("open", path);
  std::string content;
  std::array<char, 64 * kKiB> chunk;
  while (content.size() <= kGiB) {
    const ssize_t size = read(file.get(), chunk.data(), chunk.size());
    if (size < 0) return make_file_error("read", path);
    if (size == 0) return content;
    content.append(chunk.data(), size);
  }
  return make_error(ErrorCode::kOutOfRange, "{} is larger than 1 GiB", path.string());
}

Result<> replace_file(const std::filesystem::path& path, std::string_view content,
                      bool is_durable) {
  const auto status = std::filesystem::status(path);
  if (exists(status) && !is_regular_file(status)) {
    return make_error(ErrorCode::kInvalidArgument, "{} is not a regular file", path.string());
  }
  if (exists(status) && read_file(path) == content) return {};
  RETURN_IF_ERROR(create_private_directory(absolute(path).parent_path()));
  const std::string temporary_path = path.string() + ".partial";
  const FileDescriptor file(
      open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600));
  if (!file.is_open()) return make_file_error("create", temporary_path);
  while (!content.empty()) {
    const ssize_t size = write(file.get(), content.data(), content.size());
    if (size < 0) return make_file_error("write", temporary_path);
    content.remove_prefix(size);
  }
  if (is_durable && fsync(file.get()) != 0) return make_file_error("sync", temporary_path);
  if (rename(temporary_path.c_str(), path.c_str()) != 0) return make_file_error("replace", path);
  return is_durable ? sync_parent_directory(absolute(path)) : Result<>();
}

Result<> create_private_directory(const std::filesystem::path& path) {
  std::error_code error;
  if (create_directories(path, error)) permissions(path, std::filesystem::perms::owner_all, error);
  if (!error) return {};
  return make_error(ErrorCode::kIoError, "cannot create directory {}: {}", path.string(),
                    error.message());
}

}  // namespace buddy
