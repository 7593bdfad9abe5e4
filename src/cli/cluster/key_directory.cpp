#include "cli/cluster/key_directory.h"

#include <algorithm>

#include "cli/cluster/api_files.h"
#include "rpc/key_file.h"

namespace buddy {
namespace {

namespace fs = std::filesystem;

KeyRole get_key_role(Role role) {
  if (role == Role::kServer) return KeyRole::kServer;
  return role == Role::kGateway ? KeyRole::kGateway : KeyRole::kAdministrator;
}

ProcessSpecification get_key_owner(const Topology& topology, const ProcessSpecification& process) {
  if (process.role != Role::kEtcd) return process;
  const auto controllers =
      topology.get_processes(Role::kController, process.cell.value_or(kRootCell));
  return **std::ranges::find(controllers, process.host, &ProcessSpecification::host);
}

void add_key_files(const fs::path& directory, std::vector<fs::path>& paths) {
  std::error_code error;
  for (const char* name : {kClusterKeyFile, kClientKeyFile}) {
    if (fs::is_regular_file(directory / name, error)) paths.push_back(directory / name);
  }
  for (const std::string& subdirectory :
       {std::string(get_role_name(Role::kServer)), std::string(get_role_name(Role::kController)),
        std::string(get_role_name(Role::kGateway)), std::string(kRenewedKeyDirectory)}) {
    for (const fs::path& path : fs::directory_iterator(directory / subdirectory, error)) {
      if (path.extension() != ".key") continue;
      const Result<Key> key = load_key(path);
      if (!key || key->principal.name == path.stem()) paths.push_back(path);
    }
  }
}

}  // namespace

fs::path get_key_path(const Topology& topology, const ProcessSpecification& process) {
  const ProcessSpecification owner = get_key_owner(topology, process);
  return fs::path(get_role_name(owner.role)) / (owner.name + ".key");
}

Result<> issue_process_key(const Topology& topology, const ProcessSpecification& process,
                           const fs::path& directory, bool may_self_attach) {
  if (process.role == Role::kApi) return issue_api_certificate(process, directory);
  const fs::path path = directory / get_key_path(topology, process);
  if (fs::exists(path)) return load_key(path).map([](const Key&) {});
  const Result<Key> issuer = load_key(directory / kClusterKeyFile, Right::kAdminister);
  RETURN_IF_ERROR(issuer);
  const Principal principal =
      generate_principal(get_key_owner(topology, process).name, get_key_role(process.role),
                         process.role == Role::kGateway && may_self_attach);
  return replace_key(path, derive_key(*issuer, principal));
}

std::vector<fs::path> list_key_files(const fs::path& directory) {
  std::vector<fs::path> paths;
  add_key_files(directory, paths);
  if (directory.filename() != kCredentialsDirectory) return paths;
  std::error_code error;
  for (const fs::path& host :
       fs::directory_iterator(directory.parent_path() / kHostsDirectory, error)) {
    add_key_files(host, paths);
  }
  return paths;
}

}  // namespace buddy
