#pragma once

// Default names follow the order of a topology's entries, so deleting or inserting an entry shifts
// the later ones. A name selects a process's default data directory and a server's disks.

#include <filesystem>
#include <vector>

#include "cli/cluster/topology.h"
#include "common/result.h"

namespace buddy {

// `previous_configs` are the files HOST/ROLE/NAME.toml of an earlier version of `topology`. Fails
// if one of their processes would get another name that its entry does not set.
Result<> check_no_process_renamed(const Topology& topology,
                                  const std::vector<std::filesystem::path>& previous_configs);

}  // namespace buddy
