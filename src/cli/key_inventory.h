#pragma once

#include <filesystem>
#include <map>
#include <set>

#include "admin/admin_client.h"
#include "rpc/key_table.h"

namespace buddy {

// Every key that an administrator can know of. `buddy init` works without a cluster, so the control
// log alone lists only the keys that have been created or revoked by command.
struct KeyInventory {
  struct Entry {
    Principal principal;
    bool is_revoked = false;
    // At the leader, by the cluster key that they use.
    std::map<ClusterKeyId, uint64_t> connection_counts;
    // The files on this machine that hold the key, or that are to hold it in place of a revoked
    // key of the same process.
    std::set<std::filesystem::path> paths;
  };

  KeyTable table;
  // By name and serial.
  std::map<std::pair<std::string, uint64_t>, Entry> entries;
  // Why files in the key directory are not among the entries.
  Result<> completeness;  // Fails if a cell has not listed its connections.
  std::vector<std::string> file_errors;
};

// Keeps the record of a created key beside the client's key, because a restored log may lack it.
Result<> store_key_record(const AdminClient& client, const proto::KeyRecord& record);

// Combines the control log, the leader's connections, and the key directory of the client's key.
Result<KeyInventory> collect_keys(AdminClient& client, const proto::ListKeys& request = {});

// Gives each of the entry's files, except for the client's own, the secrets of `issuer`.
Result<> write_key_files(const AdminClient& client, const Key& issuer,
                         const KeyInventory::Entry& entry);

}  // namespace buddy
