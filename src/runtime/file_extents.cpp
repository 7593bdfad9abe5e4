#include "runtime/file_extents.h"

#include <fcntl.h>
#include <linux/fiemap.h>
#include <linux/fs.h>
#include <sys/ioctl.h>
#include <sys/statvfs.h>

#include <array>
#include <vector>

#include "common/quantities.h"
#include "common/units.h"
#include "runtime/file_system.h"

namespace buddy {
namespace {

constexpr size_t kMaxExtentCount = 64;
// Each step locks the file, so its size bounds the delay of other writes.
constexpr uint64_t kUnshareStepBytes = kMiB;

// Returns the first few extents that overlap the range, or none if the file system has no map.
std::vector<fiemap_extent> read_extents(const FileDescriptor& file, uint64_t offset_bytes,
                                        uint64_t size_bytes) {
  alignas(fiemap) std::array<std::byte, sizeof(fiemap) + kMaxExtentCount * sizeof(fiemap_extent)>
      storage{};
  auto* map = reinterpret_cast<fiemap*>(storage.data());
  map->fm_start = offset_bytes;
  map->fm_length = size_bytes;
  map->fm_extent_count = kMaxExtentCount;
  if (ioctl(file.get(), FS_IOC_FIEMAP, map) != 0) return {};
  return {map->fm_extents, map->fm_extents + map->fm_mapped_extents};
}

std::vector<fiemap_extent> list_shared_extents(const FileDescriptor& file,
                                               const std::stop_token& stop) {
  std::vector<fiemap_extent> shared_extents;
  for (uint64_t offset_bytes = 0; !stop.stop_requested();) {
    const auto extents = read_extents(file, offset_bytes, FIEMAP_MAX_OFFSET - offset_bytes);
    if (extents.empty()) break;
    for (const fiemap_extent& extent : extents) {
      if ((extent.fe_flags & FIEMAP_EXTENT_SHARED) != 0) shared_extents.push_back(extent);
    }
    offset_bytes = extents.back().fe_logical + extents.back().fe_length;
  }
  return shared_extents;
}

}  // namespace

bool is_range_allocated(const FileDescriptor& file, uint64_t offset_bytes, uint64_t size_bytes) {
  const uint64_t end_bytes = offset_bytes + size_bytes;
  while (offset_bytes < end_bytes) {
    const auto extents = read_extents(file, offset_bytes, end_bytes - offset_bytes);
    if (extents.empty()) return false;
    for (const fiemap_extent& extent : extents) {
      if (extent.fe_logical > offset_bytes ||
          (extent.fe_flags & (FIEMAP_EXTENT_UNKNOWN | FIEMAP_EXTENT_SHARED)) != 0) {
        return false;
      }
      offset_bytes = extent.fe_logical + extent.fe_length;
    }
  }
  return true;
}

void disable_copy_on_write(const FileDescriptor& file) {
  int flags = 0;
  if (ioctl(file.get(), FS_IOC_GETFLAGS, &flags) != 0 || (flags & FS_NOCOW_FL) != 0) return;
  // btrfs rejects the flag while the file has a compression flag, which it may have inherited.
  flags &= ~(FS_COMPR_FL | FS_NOCOMP_FL);
  ioctl(file.get(), FS_IOC_SETFLAGS, &flags);
  flags |= FS_NOCOW_FL;
  ioctl(file.get(), FS_IOC_SETFLAGS, &flags);
}

Result<> unshare_extents(const std::string& path, const std::stop_token& stop) {
  const FileDescriptor file(open(path.c_str(), O_RDWR | O_CLOEXEC));
  if (!file.is_open()) return errno == ENOENT ? Result<>() : make_file_error("open", path);
  const std::vector<fiemap_extent> extents = list_shared_extents(file, stop);
  uint64_t shared_bytes = 0;
  for (const fiemap_extent& extent : extents) shared_bytes += extent.fe_length;
  struct statvfs status {};
  if (fstatvfs(file.get(), &status) != 0) return make_file_error("examine", path);
  if (const uint64_t free_bytes = status.f_bavail * status.f_frsize;
      shared_bytes > free_bytes / 2) {
    return make_error(ErrorCode::kNoSpace, "{} shares {} with another file, but only {} is free",
                      path, format_size(shared_bytes), format_size(free_bytes));
  }
  for (const fiemap_extent& extent : extents) {
    for (uint64_t done_bytes = 0; done_bytes < extent.fe_length && !stop.stop_requested();
         done_bytes += kUnshareStepBytes) {
      const uint64_t size_bytes =
          std::min<uint64_t>(kUnshareStepBytes, extent.fe_length - done_bytes);
      if (fallocate(file.get(), FALLOC_FL_UNSHARE_RANGE | FALLOC_FL_KEEP_SIZE,
                    static_cast<off_t>(extent.fe_logical + done_bytes),
                    static_cast<off_t>(size_bytes)) != 0) {
        return make_file_error("unshare the blocks of", path);
      }
    }
  }
  return {};
}

}  // namespace buddy
