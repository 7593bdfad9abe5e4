// buddy snapshot create, list and delete, and buddy volume clone and rollback.

#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include "admin/admin_json.h"
#include "admin/clone_creation.h"
#include "admin/reply_merge.h"
#include "admin/snapshot_requests.h"
#include "admin/socket_requests.h"
#include "cli/admin_command.h"
#include "cli/volume_options.h"
#include "cli/volume_size.h"
#include "command_line/output.h"

namespace buddy {
namespace {

class SnapshotCommand : public AdminCommand {
 protected:
  void declare_options(OptionList& options) override {
    options.add("VOLUME@NAME", path_, "The snapshot, which is also its read-only NBD export")
        .set_required();
  }

  std::string path_;
};

class CreateCommand : public AdminCommand {
  void declare_options(OptionList& options) override {
    options
        .add("VOLUME@NAME", paths_,
             "The snapshot, which is also its read-only NBD export. Several, of different "
             "volumes, are taken at one point in time")
        .set_required();
  }

  Result<> execute() override { return paths_.size() == 1 ? create_snapshot() : create_group(); }

  Result<> create_snapshot() {
    const std::string& path = paths_.front();
    const auto reply = make_create_snapshot_request(path).and_then(
        [this](const proto::AdminRequest& request) { return call(request); });
    RETURN_IF_ERROR(reply);
    for (const proto::SnapshotDescription& snapshot : reply->volume().snapshots()) {
      if (path.ends_with("@" + snapshot.name()) && print_if_json(snapshot)) return {};
    }
    fmt::print("Created {}.\n", path);
    return {};
  }

  Result<> create_group() {
    std::vector<GroupMember> members;
    for (const std::string& path : paths_) {
      const Result<proto::SnapshotName> name = parse_snapshot_name(path);
      RETURN_IF_ERROR(name);
      members.push_back({name->volume(), name->name()});
    }
    const Result<SnapshotGroup> group = get_client().create_snapshot_group(members);
    RETURN_IF_ERROR(group);
    if (!group->is_new) {
      return make_error(ErrorCode::kAlreadyExists, "the snapshots {} already exist, as one group",
                        fmt::join(paths_, ", "));
    }
    auto entries = nlohmann::ordered_json::array();
    for (size_t index = 0; index < members.size(); ++index) {
      entries.push_back(convert_to_json(group->snapshots[index]));
      entries.back()["volume"] = members[index].volume;
    }
    is_json() ? print_json(entries) : fmt::print("Created {}.\n", fmt::join(paths_, ", "));
    return {};
  }

  std::vector<std::string> paths_;
};

class DeleteCommand : public SnapshotCommand {
  Result<> execute() override {
    RETURN_IF_ERROR(make_delete_snapshot_request(path_).and_then(
        [this](const proto::AdminRequest& request) { return call(request); }));
    is_json() ? print_json({{"deleted", path_}}) : fmt::print("Deleted {}.\n", path_);
    return {};
  }
};

class RollbackCommand : public SnapshotCommand {
  void declare_options(OptionList& options) override {
    SnapshotCommand::declare_options(options);
    options.add_flag("--force", is_forced_,
                     "Also if the volume has attachments, which are detached");
  }

  Result<> execute() override {
    const auto reply = get_client().roll_back_volume(path_, is_forced_);
    RETURN_IF_ERROR(reply);
    if (is_forced_) remove_ended_sockets(get_client(), reply->volume().name());
    if (!print_if_json(reply->volume())) {
      fmt::print("Rolled {} back to {}.\n", reply->volume().name(), path_);
    }
    return {};
  }

  bool is_forced_ = false;
};

constexpr Duration kImportPollInterval = 500ms;

class CloneCommand : public SnapshotCommand {
  void declare_options(OptionList& options) override {
    SnapshotCommand::declare_options(options);
    options.add("NEW", name_, "The new volume's name").set_required();
    options.add_parsed("--size", size_bytes_, "Size, if larger than the snapshot's", "SIZE",
                       parse_volume_size, format_size);
    creation_.declare_options(options);
    declare_cell_option(options,
                        "The cell, which may first have to import the snapshot [default: the "
                        "snapshot's, or by free space once it has many clones]");
  }

  Result<> execute() override {
    auto request = make_clone_request(path_, name_);
    RETURN_IF_ERROR(request);
    proto::VolumeSpecification& volume = *request->mutable_create_volumes()->mutable_volumes(0);
    volume.set_size_bytes(size_bytes_.value_or(0));
    creation_.set_properties(volume);
    Result<proto::AdminReply> reply = call(*request);
    while (!reply && reply.error().message.starts_with(kUnfinishedImportPrefix)) {
      report_progress(reply.error().message);
      get_client().pause(kImportPollInterval);
      reply = call(*request);
    }
    RETURN_IF_ERROR(reply);
    if (!is_json()) {
      fmt::print("Created {} from {}.\n", name_, path_);
      return {};
    }
    proto::AdminRequest query;
    query.mutable_show_volume()->set_name(name_);
    return call(query).map([this](const auto& reply) { print_if_json(reply.volume()); });
  }

  std::string name_;
  std::optional<uint64_t> size_bytes_;
  CreationOptions creation_;
};

class ListCommand : public AdminCommand {
  void declare_options(OptionList& options) override {
    options.add("VOLUME", name_, "The volume's name [default: the totals of each volume]");
  }

  Result<> execute() override { return name_.empty() ? print_totals() : print_snapshots(); }

  // Lists the volumes whose snapshots reserve space, largest first.
  Result<> print_totals() {
    std::vector<proto::VolumeDescription> volumes;
    proto::AdminRequest request;
    proto::ListVolumes& query = *request.mutable_list_volumes();
    Result<> completeness;
    do {
      const auto reply = get_client().call_available_cells(request);
      RETURN_IF_ERROR(reply);
      if (completeness) completeness = check_complete_list(*reply);
      for (const auto& volume : reply->volume_page().volumes()) {
        if (volume.snapshot_reserved_bytes() > 0) volumes.push_back(volume);
      }
      query.set_after_name(reply->volume_page().next_after_name());
    } while (!query.after_name().empty());
    std::ranges::stable_sort(volumes, std::greater(),
                             &proto::VolumeDescription::snapshot_reserved_bytes);

    auto entries = nlohmann::ordered_json::array();
    std::vector<TableRow> rows = {{"VOLUME", "SIZE", "HELD", "RESERVED", "PRIMARY", "BUDDY"}};
    for (const auto& volume : volumes) {
      entries.push_back({{"volume", volume.name()},
                         {"size_bytes", volume.size_bytes()},
                         {"held_bytes", volume.snapshot_held_bytes()},
                         {"reserved_bytes", volume.snapshot_reserved_bytes()},
                         {"primary", volume.primary()},
                         {"buddy", volume.buddy()}});
      rows.push_back({volume.name(), format_size(volume.size_bytes()),
                      format_size(volume.snapshot_held_bytes()),
                      format_size(volume.snapshot_reserved_bytes()), volume.primary(),
                      volume.buddy()});
    }
    is_json() ? print_json(entries) : print_table(rows);
    return completeness;
  }

  Result<> print_snapshots() {
    proto::AdminRequest request;
    request.mutable_show_volume()->set_name(name_);
    const auto reply = call(request);
    RETURN_IF_ERROR(reply);
    RETURN_IF_ERROR(check_snapshots_known(reply->volume()));
    if (is_json()) {
      print_json(convert_to_json(reply->volume())["snapshots"]);
      return {};
    }
    std::vector<TableRow> rows = {{"NAME", "SIZE", "CREATED (UTC)", "DEPENDENT CLONES"}};
    for (const proto::SnapshotDescription& snapshot : reply->volume().snapshots()) {
      rows.push_back({name_ + "@" + snapshot.name(), format_size(snapshot.size_bytes()),
                      snapshot.is_pending()
                          ? "pending"
                          : fmt::format("{:%F %T}", fmt::gmtime(snapshot.creation_time())),
                      fmt::to_string(fmt::join(snapshot.clones(), ","))});
    }
    print_table(rows);
    return {};
  }

  std::string name_;
};

const GroupRegistration kGroup("snapshot", "Create, list and delete snapshots of volumes");
const CommandRegistration<CreateCommand> kCreate(
    "snapshot create", "Take a crash-consistent snapshot of one or several volumes, also attached");
const CommandRegistration<ListCommand> kList(
    "snapshot list", "List a volume's snapshots, or the space that all snapshots hold");
const CommandRegistration<DeleteCommand> kDelete(
    "snapshot delete", "Delete a snapshot; its space returns in the background");
const CommandRegistration<CloneCommand> kClone("volume clone",
                                               "Create a volume with a snapshot's content");
const CommandRegistration<RollbackCommand> kRollback(
    "volume rollback", "Return a detached volume to the content of one of its snapshots");

}  // namespace
}  // namespace buddy
