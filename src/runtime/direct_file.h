#pragma once

#include <memory>
#include <string>

#include "runtime/ring.h"
#include "runtime/runtime.h"

namespace buddy {

// Implements Runtime::open_file. Uses the page cache on a file system without direct I/O. Once the
// file is removed, renamed, replaced or truncated, no write succeeds, and reads soon fail too.
Result<std::unique_ptr<File>> open_direct_file(Ring& ring, const std::string& path);

}  // namespace buddy
