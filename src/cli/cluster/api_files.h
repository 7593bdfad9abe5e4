#pragma once

// The files of the HTTPS API in a key directory: its certificate authority in api-tls/, and
// api/NAME@HOST.pem with the certificate and the private key of each daemon.

#include <filesystem>

#include "cli/cluster/topology.h"

namespace buddy {

// Relative to a key directory and to a host's directory. Empty if the topology names another one.
std::filesystem::path get_api_certificate_path(const ProcessSpecification& process);
std::filesystem::path get_api_authority_path(const std::filesystem::path& key_directory);

// Creates the authority and the daemon's certificate, unless they exist.
Result<> issue_api_certificate(const ProcessSpecification& process,
                               const std::filesystem::path& key_directory);

// Writes api.json beside the key directory of a local cluster, with an orchestrator's token.
Result<> write_api_access(const ProcessSpecification& process,
                          const std::filesystem::path& key_directory);
// After a rotation. Does nothing for a key directory without such a file beside it.
Result<> renew_api_access(const std::filesystem::path& key_directory);

}  // namespace buddy
