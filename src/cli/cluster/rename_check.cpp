#include "cli/cluster/rename_check.h"

#include <map>
#include <set>

#include <boost/algorithm/string/replace.hpp>

#include "config/config_table.h"

namespace buddy {
namespace {

namespace fs = std::filesystem;

struct PreviousProcess {
  std::string data_directory;
  std::string address;
  std::vector<std::string> listen_addresses;
};

// The processes of one role on one host.
struct ProcessGroup {
  std::map<std::string, PreviousProcess> previous_processes;
  std::set<std::string> current_names;
  std::set<std::string> current_directories;
};

Result<PreviousProcess> load_previous_process(const fs::path& path, const std::string& role_name) {
  Result<ConfigTable> root = ConfigTable::load_file(path);
  RETURN_IF_ERROR(root);
  ConfigTable table = root->get_table(role_name);
  PreviousProcess process;
  table.read("data_directory", process.data_directory);
  table.read("address", process.address);
  table.read("listen", process.listen_addresses);
  return process;
}

// Returns process.name if the process keeps its name or is new.
std::string find_previous_name(const ProcessSpecification& process, const ProcessGroup& group) {
  for (const auto& [name, previous] : group.previous_processes) {
    const bool is_same = process.role == Role::kGateway
                             ? previous.listen_addresses == process.listen_addresses
                             : previous.data_directory == process.data_directory;
    if (is_same && name != process.name) return name;
  }
  const auto own_previous = group.previous_processes.find(process.name);
  if (own_previous == group.previous_processes.end() ||
      own_previous->second.data_directory != process.data_directory) {
    // With its previous name, the entry would yield a directory that no process uses now.
    for (const auto& [name, previous] : group.previous_processes) {
      std::string directory =
          boost::replace_all_copy(process.data_directory_pattern, "{name}", name);
      boost::replace_all(directory, "{number}", name.substr(name.rfind('-') + 1));
      if (directory == previous.data_directory && !group.current_directories.contains(directory))
        return name;
    }
  }
  // Entries can share a directory's pattern, and default ports also shift with `loops`. So the
  // remaining evidence is a name that the host no longer has.
  std::string previous_name = process.name;
  for (const auto& [name, previous] : group.previous_processes) {
    if (group.current_names.contains(name)) continue;
    if (previous.address == process.get_address()) return name;
    if (!group.previous_processes.contains(process.name)) previous_name = name;
  }
  return previous_name;
}

}  // namespace

Result<> check_no_process_renamed(const Topology& topology,
                                  const std::vector<fs::path>& previous_configs) {
  std::map<std::pair<std::string, std::string>, ProcessGroup> groups;  // By host and role.
  for (const fs::path& path : previous_configs) {
    const std::string role_name = path.parent_path().filename();
    const std::string host = path.parent_path().parent_path().filename();
    Result<PreviousProcess> process = load_previous_process(path, role_name);
    RETURN_IF_ERROR(process);
    groups[{host, role_name}].previous_processes[path.stem()] = std::move(*process);
  }
  const auto get_group = [&](const ProcessSpecification& process) -> ProcessGroup& {
    return groups[{process.host, get_role_name(process.role)}];
  };
  for (const ProcessSpecification& process : topology.processes) {
    get_group(process).current_names.insert(process.name);
    get_group(process).current_directories.insert(process.data_directory);
  }
  for (const ProcessSpecification& process : topology.processes) {
    if (!process.has_default_name || process.role == Role::kApi) continue;
    const std::string previous_name = find_previous_name(process, get_group(process));
    if (previous_name == process.name) continue;
    return make_error(ErrorCode::kFailedPrecondition,
                      "{0} on {1} would be renamed to {2}, because default names follow the order "
                      "of the entries: set {3} = \"{0}\" in its entry, or {3} = \"{2}\" if that is "
                      "intended",
                      previous_name, process.host, process.name,
                      process.role == Role::kEtcd ? "etcd.name" : "name");
  }
  return {};
}

}  // namespace buddy
