// buddy volume create, list, show, resize, move, limit, label, confirm and delete.

#include <fmt/ranges.h>
#include <boost/algorithm/string/case_conv.hpp>

#include "admin/admin_json.h"
#include "admin/cluster_settings.h"
#include "admin/reply_merge.h"
#include "cli/admin_command.h"
#include "cli/attachment_output.h"
#include "cli/name_option.h"
#include "cli/volume_options.h"
#include "cli/volume_size.h"
#include "cli/volume_traffic.h"
#include "command_line/output.h"
#include "rpc/timing.h"
#include "rpc/validation.h"

namespace buddy {
namespace {

constexpr uint64_t kCreateBatchSize = 10'000;
// `volume show` must stay quick while the primary is unreachable.
constexpr Duration kInspectionTimeout = 500ms;
constexpr Duration kMovePollInterval = 250ms;
constexpr const char* kVolumeCellDescription =
    "The volume's cell, if a restored cell has an earlier volume of the same name";

std::string format_state(proto::VolumeState state) {
  return format_enum_name(proto::VolumeState_Name(state));
}

std::string format_retained(const proto::VolumeDescription& volume) {
  return fmt::to_string(fmt::join(volume.retained(), ","));
}

std::string format_limits(const proto::VolumeLimits& limits) {
  std::vector<std::string> parts;
  if (const uint64_t limit = limits.max_operations_per_second()) {
    parts.push_back(fmt::format("{} IOPS", limit));
  }
  if (const uint64_t limit = limits.max_bytes_per_second()) parts.push_back(format_rate(limit));
  return parts.empty() ? "none" : fmt::to_string(fmt::join(parts, ", "));
}

void print_copies(const proto::VolumeDescription& volume) {
  std::vector<TableRow> rows = {{"SERVER", "ZONE", "ROLE", "CONDITION", "COMPLETE", "COVERAGE"}};
  for (const proto::CopyDescription& copy : volume.copies()) {
    const char* reachability = copy.is_reachable() ? "reachable" : "unreachable";
    rows.push_back({copy.server(), copy.zone(), copy.role(), copy.is_lost() ? "lost" : reachability,
                    copy.is_complete() ? "yes" : "no", copy.coverage()});
  }
  fmt::print("\n");
  print_table(rows);
}

void print_volume(const proto::VolumeDescription& volume, bool has_cells,
                  const std::vector<TableRow>& attachment_rows = {}) {
  std::vector<TableRow> rows = {
      {"Name:", volume.name()},
      {"Size:",
       fmt::format("{} ({} bytes)", format_size(volume.size_bytes()), volume.size_bytes())},
      {"State:", format_state(volume.state())},
      {"Primary:", volume.primary()},
      {"Buddy:", volume.buddy()},
      {"Retained:", format_retained(volume)},
      {"Epoch:", std::to_string(volume.epoch())},
      {"Limits:", format_limits(volume.limits())}};
  if (!volume.labels().empty())
    rows.push_back({"Labels:", fmt::to_string(fmt::join(volume.labels(), ", "))});
  if (has_cells) rows.push_back({"Cell:", std::to_string(volume.cell())});
  rows.insert(rows.end(), attachment_rows.begin(), attachment_rows.end());
  std::ranges::move(format_usage_rows(volume), std::back_inserter(rows));
  if (!volume.snapshots().empty()) {
    rows.push_back({"Snapshots:",
                    fmt::format("{}, which hold {} and reserve {} on each server",
                                volume.snapshots_size(), format_size(volume.snapshot_held_bytes()),
                                format_size(volume.snapshot_reserved_bytes()))});
  }
  if (!volume.parent().empty())
    rows.push_back({"Parent:", volume.parent() + ", until it is copied"});
  if (!volume.rollback_snapshot().empty())
    rows.push_back({"Rolling back to:", volume.rollback_snapshot()});
  if (!volume.moving_from().empty()) rows.push_back({"Moving off:", volume.moving_from()});
  if (volume.state() != proto::VOLUME_HEALTHY) {
    rows.push_back({"Reason:", volume.reason()});
    rows.push_back({"Waiting for:", volume.waiting_for()});
    rows.push_back({"Time to heal:", format_time_to_heal(volume)});
  }
  for (const proto::CopyDescription& copy : volume.copies()) {
    if (copy.damaged_block_count() == 0) continue;
    rows.push_back({"Damaged:", fmt::format("{} block(s) of 4 KiB on {}, the first at offset {}",
                                            copy.damaged_block_count(), copy.server(),
                                            copy.first_damaged_offset_bytes())});
  }
  for (const proto::DamagedExport& damaged : volume.damaged_exports()) {
    rows.push_back(
        {"Unreadable:",
         fmt::format("{} block(s) of the {} {}, the first at offset {}: {}", damaged.block_count(),
                     damaged.name() == volume.name() ? "live volume" : "snapshot", damaged.name(),
                     damaged.first_offset_bytes(), damaged.remedy())});
  }
  if (volume.fill_estimated_bytes() > 0) {
    rows.push_back(
        {"Re-copied:", fmt::format("{} of about {}", format_size(volume.fill_sent_bytes()),
                                   format_size(volume.fill_estimated_bytes()))});
  }
  print_table(rows);
  if (!volume.copies().empty()) print_copies(volume);
}

class VolumeCommand : public AdminCommand {
 protected:
  void declare_options(OptionList& options) override {
    options.add("NAME", name_, "The volume's name, which is also its NBD export").set_required();
  }

  Result<> call_and_print(const proto::AdminRequest& request) {
    return call(request).map([&](const proto::AdminReply& reply) {
      if (!print_if_json(reply.volume()))
        print_volume(reply.volume(), get_client().has_several_cells());
    });
  }

  proto::AdminRequest make_show_request() const {
    proto::AdminRequest request;
    request.mutable_show_volume()->set_name(name_);
    return request;
  }

  Result<proto::VolumeDescription> wait_until_moved() {
    for (;; get_client().pause(kMovePollInterval)) {
      const auto reply = call(make_show_request());
      RETURN_IF_ERROR(reply);
      const proto::VolumeDescription& volume = reply->volume();
      // A move can take hours, in which the name may be used again.
      get_client().expect_volume(VolumeId{volume.id()});
      if (volume.moving_from().empty()) return volume;
      report_progress(fmt::format("moving {} off {}: {} of {} sent; it waits for {}", name_,
                                  volume.moving_from(), format_size(volume.fill_sent_bytes()),
                                  format_size(volume.fill_estimated_bytes()),
                                  volume.waiting_for()));
    }
  }

  std::string name_;
};

class CreateCommand : public VolumeCommand {
  void declare_options(OptionList& options) override {
    VolumeCommand::declare_options(options);
    options
        .add_parsed("--size", size_bytes_, "Size, such as 1G, 20GiB or 500GB", "SIZE",
                    parse_volume_size, format_size)
        .set_required();
    options.add("--count", count_, "Create NAME0 to NAME<count - 1> instead of NAME");
    creation_.declare_options(options);
    declare_cell_option(options, "The cell [default: by free space and load]");
  }

  Result<> check_arguments() const override {
    if (count_ == 0U)
      return make_error(ErrorCode::kInvalidArgument, "--count 0: expected at least 1");
    return {};
  }

  Result<> execute() override {
    const uint64_t count = count_.value_or(1);
    for (uint64_t first_index = 0; first_index < count; first_index += kCreateBatchSize) {
      report_progress(fmt::format("created {} of {} volumes", first_index, count));
      auto reply = call(make_request(first_index, std::min(count, first_index + kCreateBatchSize)));
      if (!reply && first_index > 0) {
        reply.error().message +=
            fmt::format(" ({0}0 to {0}{1} were created)", name_, first_index - 1);
      }
      RETURN_IF_ERROR(reply);
    }
    return print_result();
  }

  proto::AdminRequest make_request(uint64_t first_index, uint64_t end_index) const {
    proto::AdminRequest request;
    for (uint64_t index = first_index; index < end_index; ++index) {
      proto::VolumeSpecification& volume = *request.mutable_create_volumes()->add_volumes();
      volume.set_name(count_ ? name_ + std::to_string(index) : name_);
      volume.set_size_bytes(size_bytes_);
      creation_.set_properties(volume);
    }
    return request;
  }

  Result<> print_result() {
    if (!count_ && is_json()) return call_and_print(make_show_request());
    if (!count_) {
      fmt::print("Created {} ({}).\n", name_, format_size(size_bytes_));
    } else if (is_json()) {
      print_json({{"prefix", name_}, {"count", *count_}, {"size_bytes", size_bytes_}});
    } else {
      fmt::print("Created {0}0 to {0}{1} ({2} each).\n", name_, *count_ - 1,
                 format_size(size_bytes_));
    }
    return {};
  }

  uint64_t size_bytes_ = 0;
  std::optional<uint64_t> count_;
  CreationOptions creation_;
};

Result<proto::VolumeState> parse_state(const std::string& text) {
  proto::VolumeState state{};
  if (proto::VolumeState_Parse("VOLUME_" + boost::to_upper_copy(text), &state)) return state;
  return make_error(ErrorCode::kInvalidArgument,
                    "invalid state '{}': expected healthy, degraded, unavailable or unknown", text);
}

class ListCommand : public AdminCommand {
  void declare_options(OptionList& options) override {
    options.add_parsed("--state", state_, "Only healthy, degraded, unavailable or unknown volumes",
                       "STATE", parse_state, format_state);
    options.add("--server", server_, "Only volumes with a copy on this server");
    options.add("--name", name_part_, "Only volumes whose name contains this");
    add_name_option(options, "--gateway", gateway_,
                    "Only volumes with an attachment at this gateway");
    options.add("--label", labels_, "Only volumes with this KEY=VALUE");
    declare_cell_option(options, "Only volumes of this cell");
  }

  Result<> execute() override {
    if (get_client().has_several_cells()) rows_[0].insert(rows_[0].begin() + 1, "CELL");
    Result<uint64_t> unreported_count = list_volumes();
    // A new leader learns the attachments from the servers' next reports.
    for (Duration wait{}; unreported_count.value_or(0) > 0 && wait < 2 * kReportInterval;
         wait += 500ms) {
      get_client().pause(500ms);
      unreported_count = list_volumes();
    }
    RETURN_IF_ERROR(unreported_count);
    is_json() ? print_json(entries_) : print_table(rows_);
    RETURN_IF_ERROR(completeness_);
    if (*unreported_count == 0) return {};
    return make_error(ErrorCode::kUnavailable,
                      "the list may be incomplete, because no primary has reported the attachments "
                      "of {} volume(s); `buddy status` shows why",
                      *unreported_count);
  }

  // Returns the number of volumes that --gateway could not check.
  Result<uint64_t> list_volumes() {
    entries_.clear();
    rows_.resize(1);
    completeness_ = {};
    uint64_t unreported_count = 0;
    proto::AdminRequest request;
    proto::ListVolumes& query = *request.mutable_list_volumes();
    query.set_server(server_);
    query.set_name_part(name_part_);
    query.set_gateway(gateway_);
    *query.mutable_labels() = sort_labels(labels_);
    if (state_) query.set_state(*state_);
    do {
      auto reply = get_client().call_available_cells(request);
      RETURN_IF_ERROR(reply);
      if (completeness_) completeness_ = check_complete_list(*reply);
      if (reply->volume_page().may_lack_volumes() && !std::exchange(has_warned_, true))
        fmt::print(
            stderr,
            "warning: a restore is unconfirmed, so absent servers may have further volumes\n");
      for (const auto& volume : reply->volume_page().volumes()) {
        // The leader's filter ignores case.
        if (volume.name().find(name_part_) != std::string::npos) add_volume(volume);
      }
      unreported_count += reply->volume_page().unreported_count();
      query.set_after_name(reply->volume_page().next_after_name());
    } while (!query.after_name().empty());
    return unreported_count;
  }

  void add_volume(const proto::VolumeDescription& volume) {
    if (!is_json()) {
      rows_.push_back({volume.name(), format_size(volume.size_bytes()),
                       format_state(volume.state()), volume.primary(), volume.buddy(),
                       format_retained(volume), volume.reason()});
      if (get_client().has_several_cells())
        rows_.back().insert(rows_.back().begin() + 1, std::to_string(volume.cell()));
      return;
    }
    auto& entry = entries_.emplace_back(convert_to_json(volume));
    // Only `volume show` has these.
    for (const char* key : {"fill_estimated_bytes", "fill_sent_bytes", "copies", "seconds_to_heal",
                            "waiting_for", "snapshots", "snapshot_reserved_bytes",
                            "snapshot_held_bytes", "parent", "rollback_snapshot"}) {
      entry.erase(key);
    }
  }

  std::optional<proto::VolumeState> state_;
  std::string server_;
  std::string name_part_;
  std::string gateway_;
  std::vector<std::string> labels_;
  Result<> completeness_;
  bool has_warned_ = false;
  nlohmann::ordered_json entries_ = nlohmann::ordered_json::array();
  std::vector<TableRow> rows_ = {
      {"NAME", "SIZE", "STATE", "PRIMARY", "BUDDY", "RETAINED", "REASON"}};
};

class ShowCommand : public VolumeCommand {
  void declare_options(OptionList& options) override {
    VolumeCommand::declare_options(options);
    declare_cell_option(options, kVolumeCellDescription);
  }

  Result<> execute() override {
    const auto reply = call(make_show_request());
    RETURN_IF_ERROR(reply);
    const proto::VolumeDescription& volume = reply->volume();
    proto::AttachmentChange inspection;
    inspection.mutable_inspect();
    Result<proto::AttachmentResult> result = make_error(ErrorCode::kUnavailable, "");
    // A volume that is unavailable for lack of space still answers.
    if (volume.state() != proto::VOLUME_UNAVAILABLE ||
        std::ranges::all_of(volume.copies(), &proto::CopyDescription::is_reachable)) {
      result = get_client().change_attachments(name_, inspection, kInspectionTimeout);
    }
    const proto::AttachmentTable* table = result ? &result->table() : nullptr;
    const Result<proto::GuestList> guests = list_guests();
    if (!is_json()) {
      print_volume(volume, get_client().has_several_cells(), summarize_attachments(table));
      if (table != nullptr) print_attachments(*table);
      print_guests(guests);
      return {};
    }
    nlohmann::ordered_json json = convert_to_json(volume);
    add_attachments_json(table, json);
    json["guests"] = guests ? convert_to_json(*guests)["guests"] : nullptr;
    print_json(json);
    return {};
  }

  Result<proto::GuestList> list_guests() {
    // Only a silent gateway takes this long, and the rest of the output is of use without it.
    constexpr Duration kGatewayTimeout = 500ms;
    proto::AdminRequest request;
    request.mutable_list_guests()->set_name(name_);
    return get_client().call(request, kGatewayTimeout).map(&proto::AdminReply::guest_list);
  }
};

class ResizeCommand : public VolumeCommand {
  void declare_options(OptionList& options) override {
    VolumeCommand::declare_options(options);
    const auto parse = [this](const std::string& text) {
      is_relative_ = text.starts_with('+');
      return parse_volume_size(text.substr(is_relative_ ? 1 : 0));
    };
    options
        .add_parsed("--size", size_bytes_, "New size, or the growth as in +1G", "SIZE", parse,
                    format_size)
        .set_required();
    options.add_flag("--reconnect", should_reconnect_,
                     "Close the volume's NBD connections, so that a client that reconnects, such "
                     "as QEMU with reconnect-delay, learns the size");
  }

  Result<> execute() override {
    proto::AdminRequest request;
    request.mutable_resize_volume()->set_name(name_);
    request.mutable_resize_volume()->set_size_bytes(size_bytes_);
    request.mutable_resize_volume()->set_is_relative(is_relative_);
    auto reply = call(request);
    // Each refusal may start the move of one copy, which changes the epoch.
    for (uint64_t epoch = 0; !reply && reply.error().code == ErrorCode::kNoSpace;
         reply = call(request)) {
      const auto volume = wait_until_moved();
      RETURN_IF_ERROR(volume);
      if (std::exchange(epoch, volume->epoch()) == volume->epoch()) break;
    }
    RETURN_IF_ERROR(reply);
    if (!print_if_json(reply->volume()))
      print_volume(reply->volume(), get_client().has_several_cells());
    if (!should_reconnect_) return {};
    get_client().expect_volume(VolumeId{reply->volume().id()});
    const auto status = get_client().request_reconnect(name_);
    if (status) return {};
    return make_error(
        status.error().code,
        "the volume is resized, but not every client was told; repeat with --size {}: {}",
        reply->volume().size_bytes(), status.error().message);
  }

  uint64_t size_bytes_ = 0;
  bool is_relative_ = false;
  bool should_reconnect_ = false;
};

class MoveCommand : public VolumeCommand {
  void declare_options(OptionList& options) override {
    VolumeCommand::declare_options(options);
    options.add("--from", from_server_, "The server whose copy moves");
    options.add("--to", to_server_,
                "The server that gets it, in the same cell; by default the best one");
    options.add_flag("--no-wait", is_wait_skipped_, "Return once the move has started");
    options.add_flag("--cancel", is_cancellation_, "End the volume's running move");
  }

  Result<> check_arguments() const override {
    if (is_cancellation_ ? from_server_.empty() && to_server_.empty() : !from_server_.empty())
      return {};
    return make_error(ErrorCode::kInvalidArgument,
                      "give --from SERVER [--to SERVER], or only --cancel");
  }

  Result<> execute() override {
    proto::AdminRequest request;
    proto::MoveVolume& move = *request.mutable_move_volume();
    move.set_name(name_);
    move.set_from_server(from_server_);
    move.set_to_server(to_server_);
    move.set_is_cancellation(is_cancellation_);
    if (is_wait_skipped_ || is_cancellation_) return call_and_print(request);
    RETURN_IF_ERROR(call(request));
    const auto volume = wait_until_moved();
    RETURN_IF_ERROR(volume);
    const auto is_member = [&](const std::string& server) {
      return volume->primary() == server || volume->buddy() == server;
    };
    if (is_member(from_server_) || (!to_server_.empty() && !is_member(to_server_))) {
      return make_error(ErrorCode::kCancelled,
                        "the move was cancelled, or its target failed: volume '{}' is on {} and {}",
                        name_, volume->primary(), volume->buddy());
    }
    if (!print_if_json(*volume)) print_volume(*volume, get_client().has_several_cells());
    return {};
  }

  std::string from_server_;
  std::string to_server_;
  bool is_wait_skipped_ = false;
  bool is_cancellation_ = false;
};

class LimitCommand : public VolumeCommand {
  void declare_options(OptionList& options) override {
    VolumeCommand::declare_options(options);
    limits_.declare_options(options);
  }

  Result<> check_arguments() const override {
    if (!limits_.max_operations_per_second && !limits_.max_bytes_per_second) {
      return make_error(ErrorCode::kInvalidArgument, "give --iops, --bandwidth or both");
    }
    return {};
  }

  Result<> execute() override {
    proto::AdminRequest request;
    request.mutable_set_volume_limits()->set_name(name_);
    limits_.set_limits(*request.mutable_set_volume_limits());
    return call_and_print(request);
  }

  LimitOptions limits_;
};

class LabelCommand : public VolumeCommand {
  void declare_options(OptionList& options) override {
    VolumeCommand::declare_options(options);
    options.add("KEY=VALUE", labels_, "They replace all of the volume's labels");
    options.add_flag("--clear", is_clearing_, "Remove all labels instead");
  }

  Result<> check_arguments() const override {
    if (labels_.empty() == is_clearing_) return {};
    return make_error(ErrorCode::kInvalidArgument, "give either labels or --clear");
  }

  Result<> execute() override {
    proto::AdminRequest request;
    request.mutable_set_volume_labels()->set_name(name_);
    *request.mutable_set_volume_labels()->mutable_labels() = sort_labels(labels_);
    return call_and_print(request);
  }

  std::vector<std::string> labels_;
  bool is_clearing_ = false;
};

class ConfirmCommand : public VolumeCommand {
  void declare_options(OptionList& options) override {
    VolumeCommand::declare_options(options);
    options.add_flag(
        "--force", is_forced_,
        "After a restore, accept the latest reported configuration, and discard the "
        "writes of any later one. Delete a diverged copy, with the lost writes that it holds");
    declare_cell_option(options, kVolumeCellDescription);
  }

  Result<> execute() override {
    proto::AdminRequest request;
    request.mutable_confirm_volume()->set_name(name_);
    std::optional<proto::AdminRequest> forced_request;
    if (is_forced_) forced_request.emplace(request).mutable_confirm_volume()->set_is_forced(true);
    RETURN_IF_ERROR(call_with_force(request, forced_request));
    is_json() ? print_json({{"confirmed", name_}}) : fmt::print("{} is confirmed.\n", name_);
    return {};
  }

  bool is_forced_ = false;
};

class DeleteCommand : public VolumeCommand {
  void declare_options(OptionList& options) override {
    VolumeCommand::declare_options(options);
    options.add_flag("--force", is_forced_,
                     "Also if the volume is attached or unavailable, and with its snapshots if a "
                     "restore has not confirmed it");
    declare_cell_option(options, kVolumeCellDescription);
  }

  Result<> execute() override {
    RETURN_IF_ERROR(get_client().delete_volume(name_, is_forced_));
    is_json() ? print_json({{"deleted", name_}}) : fmt::print("Deleted {}.\n", name_);
    return {};
  }

  bool is_forced_ = false;
};

const GroupRegistration kGroup("volume", "Manage volumes");
const CommandRegistration<CreateCommand> kCreate("volume create", "Create thin volumes");
const CommandRegistration<ListCommand> kList("volume list", "List the volumes");
const CommandRegistration<ShowCommand> kShow("volume show", "Show a volume's state and copies");
const CommandRegistration<ResizeCommand> kResize("volume resize", "Grow a volume");
const CommandRegistration<MoveCommand> kMove("volume move", "Move one copy to another server");
const CommandRegistration<LimitCommand> kLimit("volume limit", "Set IOPS and bandwidth limits");
const CommandRegistration<LabelCommand> kLabel("volume label", "Replace a volume's labels");
const CommandRegistration<ConfirmCommand> kConfirm(
    "volume confirm", "Confirm a restored volume, or clear the report of a diverged one");
const CommandRegistration<DeleteCommand> kDelete("volume delete", "Delete a volume and its data");

}  // namespace
}  // namespace buddy
