#pragma once

#include <string>
#include <vector>

#include "common/result.h"

namespace buddy {

// The PEM files of the certificate authority that the control-plane hosts share. Whoever holds the
// key may use etcd: controllers present the authority's own certificate, and each etcd member
// issues itself one for its addresses.
struct TlsFiles {
  std::string certificate_path;
  std::string key_path;
};

// The paths of the files that generate_tls_files writes to `directory`.
TlsFiles get_tls_files(const std::string& directory);

// Creates a certificate authority, readable by its owner only. Never overwrites a file.
Result<> generate_tls_files(const std::string& directory,
                            const char* common_name = "Buddy control plane");

// Returns a new key and its certificate for `hosts`, which are names or IP addresses, as PEM.
Result<std::string> issue_member_certificate(const TlsFiles& authority,
                                             const std::vector<std::string>& hosts,
                                             const char* common_name = "Buddy etcd member");

}  // namespace buddy
