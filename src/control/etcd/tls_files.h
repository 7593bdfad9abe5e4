#pragma once

#include <string>

#include "common/result.h"

namespace buddy {

// The PEM files with which controllers and etcd members authenticate each other.
struct TlsFiles {
  std::string authority_path;
  std::string certificate_path;
  std::string key_path;
};

// The paths of the files that generate_tls_files writes to `directory`.
TlsFiles get_tls_files(const std::string& directory);

// Creates a certificate authority and one certificate that every controller and etcd member uses,
// whatever its address. The files are readable by their owner only. Never overwrites a file.
Result<> generate_tls_files(const std::string& directory);

}  // namespace buddy
