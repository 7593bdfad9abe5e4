// buddy key rotate. No secret travels over the network or enters the control log, so the holder of
// the old cluster key learns nothing of the new one.
//
// 1. Every key file gets the secrets of a new cluster key beside the old ones.
// 2. The command waits until every connection to the leader has proved the new secrets.
// 3. The control log retires the old cluster key.
// 4. The files lose the old secrets.
//
// The administrator's own file is the first to change in step 1 and the last in step 4, so the
// command continues an interrupted rotation if and only if that file has two cluster keys.
//
// A key that is revoked during a rotation may have leaked with the new secrets. If other keys
// derive from it, a further rotation follows.

#include <fcntl.h>
#include <sys/file.h>

#include <absl/strings/numbers.h>
#include <nlohmann/json.hpp>

#include "cli/admin_command.h"
#include "cli/cluster/api_files.h"
#include "cli/cluster/key_directory.h"
#include "cli/key_inventory.h"
#include "command_line/output.h"
#include "common/name_list.h"
#include "rpc/key_file.h"
#include "rpc/rights.h"
#include "runtime/file_descriptor.h"
#include "runtime/file_system.h"

namespace buddy {
namespace {

namespace fs = std::filesystem;

constexpr Duration kPollInterval = 500ms;
constexpr size_t kMaxListedNameCount = 10;
// In the key directory. It holds get_last_leak_epoch from the start of the unfinished rotation.
constexpr const char* kStartEpochFile = "rotation-start-epoch";

// The epoch of the last revocation of a key from which others may derive.
uint64_t get_last_leak_epoch(const KeyTable& table) {
  uint64_t epoch = 0;
  const proto::KeyRecords records = table.encode_revocations();
  for (const proto::KeyRecord& record : records.keys()) {
    const Principal principal = decode_principal(record);
    // `key revoke --force` records no role.
    if (principal.role == KeyRole{} || has_right(principal, Right::kActAsServer))
      epoch = std::max(epoch, record.revocation_epoch());
  }
  return epoch;
}

class KeyRotateCommand : public AdminCommand {
  using Identity = decltype(KeyInventory::entries)::key_type;
  struct Proof {
    Principal principal;
    bool has_old_connection = false;
  };

  void declare_options(OptionList& options) override {
    options.add_duration("--timeout", timeout_,
                         "How long to wait for hosts to get their new files");
    options.add_flag("--force", is_forced_,
                     "After the timeout, disconnect the hosts that still have their old files");
  }

  Result<> execute() override {
    const fs::path& path = get_client().get_key_path();
    const FileDescriptor lock(open(get_directory().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    if (!lock.is_open()) return make_file_error("open", get_directory());
    if (flock(lock.get(), LOCK_EX | LOCK_NB) != 0) {
      return make_error(ErrorCode::kFailedPrecondition, "another rotation is running in {}",
                        get_directory().string());
    }
    Result<Key> issuer = load_key(path, Right::kAdminister);
    RETURN_IF_ERROR(issuer);
    for (is_continuation_ = issuer->secrets.size() > 1;; is_continuation_ = false) {
      const Result<KeyInventory> inventory = rotate_once(*issuer);
      RETURN_IF_ERROR(inventory);
      const bool may_have_leaked = get_last_leak_epoch(inventory->table) > read_start_epoch();
      // One write replaces the new key's predecessor with its successor, so that no interruption
      // can skip the further rotation.
      if (may_have_leaked) add_cluster_key(*issuer);
      RETURN_IF_ERROR(replace_key(path, *issuer));
      RETURN_IF_ERROR(renew_api_access(get_directory()));
      if (!may_have_leaked) {
        print_result(*inventory, issuer->secrets.back().cluster_key_id);
        return {};
      }
      RETURN_IF_ERROR(write_start_epoch(inventory->table));
      is_forced_ = false;  // No host can have the files of the further rotation yet.
      fmt::print(stderr,
                 "A key of a server or an administrator was revoked during the rotation, and may "
                 "have the new secrets, so a further rotation begins.\n");
    }
  }

  // Leaves one cluster key in `issuer`, but two in its file.
  Result<KeyInventory> rotate_once(Key& issuer) {
    Result<KeyInventory> inventory = collect_all_keys();
    RETURN_IF_ERROR(inventory);
    for (const std::string& error : inventory->file_errors) {
      fmt::print(stderr, "warning: this file is not renewed: {}\n", error);
    }
    if (issuer.secrets.size() == 1) {
      RETURN_IF_ERROR(write_start_epoch(inventory->table));
      add_cluster_key(issuer);
    }
    const ClusterKeyId old_id = issuer.secrets.front().cluster_key_id;
    if (!inventory->table.is_retired(old_id)) {
      RETURN_IF_ERROR(replace_key(get_client().get_key_path(), issuer));
      RETURN_IF_ERROR(write_keys(issuer, *inventory));
      RETURN_IF_ERROR(wait_for_hosts(issuer.secrets.back().cluster_key_id));
      proto::AdminRequest request;
      request.mutable_change_keys()->set_retire_cluster_key_id(to_integer(old_id));
      RETURN_IF_ERROR(call(request));
    }
    RETURN_IF_ERROR(get_client().wait_for_cells(&proto::CellSummary::has_revocations,
                                                "the retirement of the old cluster key"));
    // Keys may have been created, revoked or replaced during the waits.
    inventory = collect_all_keys();
    RETURN_IF_ERROR(inventory);
    issuer.secrets.erase(issuer.secrets.begin());
    RETURN_IF_ERROR(write_keys(issuer, *inventory));
    return inventory;
  }

  Result<KeyInventory> collect_all_keys() {
    Result<KeyInventory> inventory = collect_keys(get_client());
    if (inventory) RETURN_IF_ERROR(inventory->completeness);
    return inventory;
  }

  fs::path get_directory() { return get_client().get_key_path().parent_path(); }

  Result<> write_start_epoch(const KeyTable& table) {
    return replace_file(get_directory() / kStartEpochFile,
                        fmt::format("{}\n", get_last_leak_epoch(table)), /*is_durable=*/true);
  }

  // Without the file, every revocation may be later than the start.
  uint64_t read_start_epoch() {
    uint64_t epoch = 0;
    return absl::SimpleAtoi(read_file(get_directory() / kStartEpochFile).value_or(""), &epoch)
               ? epoch
               : 0;
  }

  // Writes every key that is not revoked, except for the administrator's own file.
  Result<> write_keys(const Key& issuer, KeyInventory& inventory) {
    for (auto& [identity, entry] : inventory.entries) {
      if (entry.is_revoked) continue;
      if (entry.paths.empty()) entry.paths.insert(choose_renewed_path(entry.principal));
      RETURN_IF_ERROR(write_key_files(get_client(), issuer, entry));
    }
    return {};
  }

  fs::path choose_renewed_path(const Principal& principal) {
    const fs::path directory = get_directory() / kRenewedKeyDirectory;
    fs::path path = directory / (principal.name + ".key");
    const Result<Key> key = load_key(path);
    if (fs::exists(path) && !(key && key->principal == principal))
      path = directory / fmt::format("{}-{:016x}.key", principal.name, principal.serial);
    fmt::print(stderr, "The file of key {} is not on this machine. Replace it with {}\n",
               principal.name, path.string());
    return path;
  }

  Result<> wait_for_hosts(ClusterKeyId new_id) {
    proofs_.clear();
    const MonotonicTime deadline = std::chrono::steady_clock::now() + timeout_;
    for (;; get_client().pause(kPollInterval)) {
      const Result<std::vector<std::string>> names = list_unproven_hosts(new_id);
      RETURN_IF_ERROR(names);
      if (names->empty()) return {};
      const std::string text = format_names(*names, kMaxListedNameCount);
      if (std::chrono::steady_clock::now() < deadline) {
        report_progress("waiting for the new key files of " + text);
      } else if (is_forced_) {
        fmt::print(stderr, "warning: --force disconnects {}\n", text);
        return {};
      } else {
        return make_error(
            ErrorCode::kTimeout,
            "the rotation is unfinished, and the old cluster key still works, because "
            "{} may not have the new one: copy the renewed key files to their hosts, "
            "and run `buddy key rotate` again",
            text);
      }
    }
  }

  // A connection uses the new cluster key only if the leader's file has it too.
  Result<std::vector<std::string>> list_unproven_hosts(ClusterKeyId new_id) {
    proto::AdminRequest request;
    request.mutable_list_keys()->set_expected_cluster_key_id(to_integer(new_id));
    const Result<proto::AdminReply> keys = call(request);
    RETURN_IF_ERROR(keys);
    request.mutable_list_servers();
    const Result<proto::AdminReply> servers = call(request);
    RETURN_IF_ERROR(servers);

    std::map<Identity, Proof> current_proofs;
    for (const proto::KeyUse& use : keys->key_report().uses()) {
      Proof& proof = current_proofs[{use.key().name(), use.key().serial()}];
      proof.principal = decode_principal(use.key());
      proof.has_old_connection |= use.cluster_key_id() != to_integer(new_id);
    }
    // A closed connection proves nothing: the requested handshake closes that of a paused host.
    // But an API closes that of an idle caller, which serves no guest and is only listed.
    std::erase_if(proofs_, [](const auto& entry) {
      return entry.second.has_old_connection && !may_use_volumes(entry.second.principal);
    });
    current_proofs.merge(proofs_);
    proofs_ = std::move(current_proofs);

    KeyTable table;
    table.merge(keys->key_report().records());
    std::set<std::string> names;
    for (const auto& [identity, proof] : proofs_) {
      if (proof.has_old_connection && !table.is_revoked(proof.principal))
        names.insert(proof.principal.name);
    }
    // Such a server is serving, but cannot prove anything to the leader.
    for (const proto::ServerSummary& server : servers->server_list().servers()) {
      if (server.state() == "disconnected") names.insert(server.name());
    }
    return std::vector(names.begin(), names.end());
  }

  void print_result(const KeyInventory& inventory, ClusterKeyId new_id) {
    std::vector<std::string> absent_names;
    for (const auto& [identity, entry] : inventory.entries) {
      const auto proof = proofs_.find(identity);
      const bool is_proved = proof != proofs_.end() ? !proof->second.has_old_connection
                                                    : entry.connection_counts.contains(new_id);
      if (!entry.is_revoked && !is_proved) absent_names.push_back(entry.principal.name);
    }
    if (is_json()) {
      return print_json({{"cluster_key_id", fmt::format("{:016x}", new_id)},
                         {"generation", get_generation(new_id)},
                         {"unconnected_keys", absent_names}});
    }
    fmt::print("The cluster key is now {:016x}, and its predecessor is retired.\n", new_id);
    if (is_continuation_) {
      fmt::print(
          "This has finished an earlier rotation. If your own key file has leaked since "
          "that began, rotate again.\n");
    }
    if (absent_names.empty()) return;
    fmt::print("These keys were not connected. Replace any copies of their files: {}\n",
               format_names(absent_names, kMaxListedNameCount));
  }

  Duration timeout_ = 20s;
  bool is_forced_ = false;
  bool is_continuation_ = false;
  std::map<Identity, Proof> proofs_;  // When each key was last connected to a leader.
};

const CommandRegistration<KeyRotateCommand> kRotate(
    "key rotate", "Replace the cluster key, and with it every key's secrets, without a stop");

}  // namespace
}  // namespace buddy
