#pragma once

// Blocking operations on the disk blocks of a file.

#include <stop_token>
#include <string>

#include "common/result.h"
#include "runtime/file_descriptor.h"

namespace buddy {

// Whether every byte of the range has a disk block that no other file shares.
bool is_range_allocated(const FileDescriptor& file, uint64_t offset_bytes, uint64_t size_bytes);

// With copy-on-write, an overwrite needs new space, so File::allocate would reserve nothing. btrfs
// changes the flag only for an empty file, and other file systems reject it.
void disable_copy_on_write(const FileDescriptor& file);

// Gives the file its own copy of each block that it shares with another, as after `cp` on XFS. An
// overwrite of a shared block needs new space. Changes nothing if that would take over half of the
// free space. The file may be in use, and a missing one is no error.
Result<> unshare_extents(const std::string& path, const std::stop_token& stop);

}  // namespace buddy
