#pragma once

#include <string>
#include <string_view>

#include "common/result.h"

namespace buddy {

struct EtcdProgram {
  std::string path;
  std::string version;  // Such as "3.4.23".
};

// Finds `program`, a path or a name in PATH, and runs it to learn its version. Fails unless the
// launcher knows that version's flags and file formats, and the version is safe in a crash.
Result<EtcdProgram> inspect_etcd_program(const std::string& program);

// etcd cannot join a cluster of a later minor version.
Result<> check_cluster_version(const EtcdProgram& program, std::string_view cluster_version);

}  // namespace buddy
