// buddy key create, list and revoke.

#include <nlohmann/json.hpp>

#include "cli/admin_command.h"
#include "cli/cluster/key_directory.h"
#include "cli/key_inventory.h"
#include "command_line/output.h"
#include "common/name_list.h"
#include "rpc/key_file.h"
#include "rpc/validation.h"

namespace buddy {
namespace {

constexpr size_t kMaxListedNameCount = 10;

nlohmann::ordered_json describe_key(const KeyInventory::Entry& entry) {
  uint64_t connection_count = 0;
  for (const auto& [id, count] : entry.connection_counts) connection_count += count;
  return {{"name", entry.principal.name},
          {"role", get_role_name(entry.principal.role)},
          {"self_attach", entry.principal.may_self_attach},
          {"serial", fmt::format("{:016x}", entry.principal.serial)},
          {"state", entry.is_revoked ? "revoked" : "active"},
          {"connection_count", connection_count}};
}

class KeyCreateCommand : public AdminCommand {
  void declare_options(OptionList& options) override {
    options.add("NAME", name_, "For a server or a gateway, the name of that process")
        .set_required();
    options.add("--role", role_name_, "server, gateway, orchestrator, read-only or administrator")
        .set_required();
    options.add_flag("--self-attach", may_self_attach_,
                     "Lets a gateway's key open every volume by its name");
    options.add_path("--output", output_path_, "The key file to create").set_required();
  }

  Result<> check_arguments() const override {
    const std::optional<KeyRole> role = find_role(role_name_);
    if (!role || role == KeyRole::kSharedClient) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--role is {}, expected server, gateway, orchestrator, read-only or "
                        "administrator",
                        quote_text(role_name_));
    }
    return validate_principal({name_, *role, may_self_attach_});
  }

  Result<> execute() override {
    const Result<Key> issuer = load_key(get_client().get_key_path(), Right::kAdminister);
    RETURN_IF_ERROR(issuer);
    const Principal principal =
        generate_principal(name_, find_role(role_name_).value_or(KeyRole{}), may_self_attach_);
    proto::AdminRequest request;
    proto::KeyRecord& record = *request.mutable_change_keys()->mutable_create() =
        encode_principal(principal);
    const std::string path = std::filesystem::absolute(output_path_).lexically_normal();
    if (google::protobuf::internal::IsStructurallyValidUTF8(path)) record.set_path(path);

    // The file comes first, so that a wrong path does not use up the name.
    RETURN_IF_ERROR(save_key(output_path_, derive_key(*issuer, principal)));
    if (const auto reply = call(request); !reply) {
      std::filesystem::remove(output_path_);
      return tl::unexpected(reply.error());
    }
    if (const Result<> stored = store_key_record(get_client(), record); !stored) {
      fmt::print(stderr, "warning: only the control log records this key, so back that up: {}\n",
                 stored.error().message);
    }
    is_json() ? print_json(describe_key({principal}))
              : fmt::print("Wrote the {} key {} to {}\n", role_name_, name_, output_path_);
    if (const Result<> result = replace_revoked_files(*issuer, principal); !result) {
      return make_error(result.error().code,
                        "key '{}' was created, but the key directory may still have a revoked key "
                        "of that name, which `buddy key rotate` replaces: {}",
                        name_, result.error().message);
    }
    return {};
  }

  Result<> replace_revoked_files(const Key& issuer, const Principal& principal) {
    const std::vector<std::filesystem::path> paths =
        list_key_files(get_client().get_key_path().parent_path());
    if (std::ranges::none_of(paths, [this](const auto& path) { return path.stem() == name_; }))
      return {};
    Result<KeyInventory> inventory = collect_keys(get_client());
    RETURN_IF_ERROR(inventory);
    return write_key_files(get_client(), issuer, inventory->entries[{name_, principal.serial}]);
  }

  std::string name_;
  std::string role_name_;
  bool may_self_attach_ = false;
  std::string output_path_;
};

class KeyListCommand : public AdminCommand {
  Result<> execute() override {
    const Result<KeyInventory> inventory = collect_keys(get_client());
    RETURN_IF_ERROR(inventory);
    auto keys = nlohmann::ordered_json::array();
    std::vector<TableRow> rows = {
        {"NAME", "ROLE", "SELF-ATTACH", "STATE", "CONNECTIONS", "SERIAL"}};
    for (const auto& [identity, entry] : inventory->entries) {
      const nlohmann::ordered_json& key = keys.emplace_back(describe_key(entry));
      rows.push_back({key["name"], key["role"], entry.principal.may_self_attach ? "yes" : "no",
                      key["state"], key["connection_count"].dump(), key["serial"]});
    }
    is_json() ? print_json(keys) : print_table(rows);
    return inventory->completeness;
  }
};

class KeyRevokeCommand : public AdminCommand {
  void declare_options(OptionList& options) override {
    options.add("NAME", name_, "Every key of this name is revoked").set_required();
    options.add_flag("--force", is_forced_, "Even if `buddy key list` does not show the name");
  }

  Result<> check_arguments() const override { return validate_name("key name", name_); }

  Result<> execute() override {
    const Result<KeyInventory> inventory = collect_keys(get_client());
    RETURN_IF_ERROR(inventory);
    std::optional<Principal> principal;
    for (const auto& [identity, entry] : inventory->entries) {
      if (entry.principal.name == name_ && (!principal || !entry.is_revoked))
        principal = entry.principal;
    }
    if (!principal && !is_forced_) {
      return make_error(ErrorCode::kNotFound,
                        "no key '{}' is recorded, connected or in {}: check the name with `buddy "
                        "key list`, or add --force",
                        name_, get_client().get_key_path().parent_path().string());
    }
    const Principal revoked = principal.value_or(Principal{name_, KeyRole{}});
    proto::AdminRequest request;
    *request.mutable_change_keys()->mutable_revoke() = encode_principal(revoked);
    RETURN_IF_ERROR(call(request));
    is_json() ? print_json(describe_key({revoked, true})) : fmt::print("Revoked key {}\n", name_);
    if (has_right(revoked, Right::kActAsServer)) {
      fmt::print(stderr,
                 "warning: the holder of a key with the role {} can derive other keys, so run "
                 "`buddy key rotate` too\n",
                 get_role_name(revoked.role));
    }
    warn_of_absent_servers();
    return get_client().wait_for_cells(&proto::CellSummary::has_revocations, "the revocation");
  }

  void warn_of_absent_servers() {
    proto::AdminRequest request;
    request.mutable_list_servers();
    const proto::AdminReply reply =
        get_client().call_available_cells(request).value_or(proto::AdminReply());
    std::vector<std::string> names;
    for (const proto::ServerSummary& server : reply.server_list().servers()) {
      if ((server.state() == "down" || server.state() == "disconnected") && server.name() != name_)
        names.push_back(server.name());
    }
    if (names.empty()) return;
    fmt::print(stderr,
               "warning: the leader does not reach {}; a server that is running refuses the key "
               "once it reaches a controller, or a peer that does\n",
               format_names(names, kMaxListedNameCount));
  }

  std::string name_;
  bool is_forced_ = false;
};

const GroupRegistration kKey("key", "Create, list, revoke and rotate keys");
const CommandRegistration<KeyCreateCommand> kCreate("key create",
                                                    "Create a key for a host or a program");
const CommandRegistration<KeyListCommand> kList("key list", "List the keys and their connections");
const CommandRegistration<KeyRevokeCommand> kRevoke(
    "key revoke", "Refuse a key from now on, and close its connections");

}  // namespace
}  // namespace buddy
