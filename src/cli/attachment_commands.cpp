// buddy volume attach, detach, fence, allow-handover and unlock.

#include <nlohmann/json.hpp>

#include "admin/admin_json.h"
#include "admin/attachment_requests.h"
#include "cli/admin_command.h"
#include "cli/attachment_output.h"
#include "cli/name_option.h"
#include "command_line/output.h"

namespace buddy {
namespace {

class AttachmentCommand : public AdminCommand {
 protected:
  void declare_options(OptionList& options) override {
    add_name_option(options, "VOLUME", volume_name_, "The volume's name").set_required();
  }

  // Prints `message`, or with --json the attachments after the change.
  Result<> change_and_print(const proto::AttachmentChange& change, const std::string& message) {
    const auto result = change_attachments(get_client(), volume_name_, change);
    RETURN_IF_ERROR(result);
    if (!is_json()) {
      fmt::print("{}\n", message);
      return {};
    }
    nlohmann::ordered_json json = {{"name", volume_name_}};
    add_attachments_json(&result->table(), json);
    print_json(json);
    return {};
  }

  std::string volume_name_;
};

class AttachCommand : public AttachmentCommand {
  void declare_options(OptionList& options) override {
    AttachmentCommand::declare_options(options);
    const auto parse_name = [](const std::string& text) {
      return validate_attachment_name(text).map([&] { return text; });
    };
    options
        .add_parsed("--name", name_, "The attachment's name, such as that of the VM", "NAME",
                    parse_name, std::identity())
        .set_required();
    add_name_option(options, "--gateway", gateway_,
                    "The gateway that serves it, if there are several");
    options.add("--transport", transport_,
                "nbd prints a URI, and vhost-user the path of a socket on the gateway's host");
    add_name_option(options, "--replace", replaced_name_,
                    "Detach this attachment in the same step");
    add_name_option(
        options, "--migrate-from", source_name_,
        "Read beside this writer, and replace it at the first write or when it is detached");
    options.add_flag("--shared", is_shared_, "Write beside the other shared attachments");
    options.add_flag("--read-only", is_read_only_, "Only read, beside any writer");
    options.add_flag("--preempt", is_preemptible_,
                     "The newest connection wins, through any gateway. Two VMs with this export "
                     "can then overwrite each other");
  }

  Result<> check_arguments() const override {
    if (transport_ == "nbd" || transport_ == "vhost-user") return {};
    return make_error(ErrorCode::kInvalidArgument, "--transport {:?}: expected nbd or vhost-user",
                      transport_);
  }

  Result<> execute() override {
    const bool is_nbd = transport_ == "nbd";
    const Result<AttachedExport> attached =
        attach_volume(get_client(), volume_name_, make_request(),
                      is_nbd ? Transport::kNbd : Transport::kVhostUser);
    RETURN_IF_ERROR(attached);
    if (!is_json()) {
      fmt::print("{}\n", attached->address);
      return {};
    }
    nlohmann::ordered_json json = {{is_nbd ? "uri" : "socket", attached->address}};
    if (is_nbd) json["export"] = attached->export_name;
    json["name"] = attached->attachment.name();
    json["gateway"] = attached->gateway.name();
    json["role"] = get_role_name(attached->attachment.role());
    print_json(json);
    return {};
  }

  proto::AttachmentChange::Attach make_request() const {
    proto::AttachmentChange::Attach attach;
    attach.set_name(name_);
    attach.set_gateway(gateway_);
    attach.set_replaced_name(replaced_name_);
    attach.set_source_name(source_name_);
    attach.set_is_shared(is_shared_);
    attach.set_is_read_only(is_read_only_);
    attach.set_is_preemptible(is_preemptible_);
    return attach;
  }

  std::string name_;
  std::string gateway_;
  std::string transport_ = "nbd";
  std::string replaced_name_;
  std::string source_name_;
  bool is_shared_ = false;
  bool is_read_only_ = false;
  bool is_preemptible_ = false;
};

class DetachCommand : public AttachmentCommand {
  void declare_options(OptionList& options) override {
    AttachmentCommand::declare_options(options);
    add_name_option(options, "NAME", name_, "The attachment's name, as in `volume show`");
    add_name_option(options, "--gateway", gateway_,
                    "Instead of NAME: all attachments at this gateway");
    options.add_flag("--if-successor", requires_successor_,
                     "Only if NAME has not become the writer, after a failed migration");
  }

  Result<> check_arguments() const override {
    if (name_.empty() == gateway_.empty()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "give either an attachment's name or --gateway");
    }
    if (requires_successor_ && name_.empty()) {
      return make_error(ErrorCode::kInvalidArgument, "--if-successor needs an attachment's name");
    }
    return {};
  }

  Result<> execute() override {
    proto::AttachmentChange change;
    if (name_.empty()) {
      change.mutable_detach_gateway()->set_gateway(gateway_);
      return change_and_print(
          change, fmt::format("{} is not attached at gateway {}.", volume_name_, gateway_));
    }
    change.mutable_detach()->set_name(name_);
    change.mutable_detach()->set_requires_successor(requires_successor_);
    return change_and_print(change, fmt::format("Detached {} from {}.", name_, volume_name_));
  }

  std::string name_;
  std::string gateway_;
  bool requires_successor_ = false;
};

class FenceCommand : public AdminCommand {
  void declare_options(OptionList& options) override {
    add_name_option(options, "--gateway", gateway_, "The gateway, which need not be running")
        .set_required();
  }

  Result<> execute() override {
    const Result<FenceReport> report = get_client().fence_gateway(gateway_);
    RETURN_IF_ERROR(report);
    Result<> completeness = report->check_complete(gateway_);
    if (is_json()) {
      print_json(describe_fence(*report));
      return completeness;
    }
    std::vector<TableRow> rows = {{"VOLUME", "RESULT"}};
    for (const std::string& name : report->fenced_volumes) rows.push_back({name, "detached"});
    for (const UnfencedVolume& volume : report->remaining_volumes) {
      rows.push_back(
          {volume.name, fmt::format("{} attached: {}", volume.is_known_attached ? "was" : "may be",
                                    volume.reason)});
    }
    if (rows.size() > 1) {
      print_table(rows);
    } else if (completeness) {
      fmt::print("No volume is attached at gateway {}.\n", gateway_);
    }
    return completeness;
  }

  std::string gateway_;
};

class AllowHandoverCommand : public AttachmentCommand {
  void declare_options(OptionList& options) override {
    AttachmentCommand::declare_options(options);
    options.add_duration("--timeout", timeout_,
                         "Withdraw the permit if it is unused for this long");
    options.add_flag("--revoke", is_revoked_,
                     "Withdraw the permit. A destination that has used it can then write only once "
                     "its source has ended");
  }

  Result<> check_arguments() const override {
    if (!timeout_ || *timeout_ > 0s) return {};
    return make_error(ErrorCode::kInvalidArgument, "--timeout 0: expected a positive duration");
  }

  Result<> execute() override {
    proto::AttachmentChange change;
    if (is_revoked_) {
      change.mutable_revoke_handover();
      return change_and_print(
          change,
          fmt::format("No destination may take {} from its writer with a permit.", volume_name_));
    }
    const int64_t seconds = std::chrono::ceil<std::chrono::seconds>(timeout_.value_or(0s)).count();
    change.mutable_allow_handover()->set_timeout_seconds(std::min<int64_t>(seconds, UINT32_MAX));
    return change_and_print(
        change, fmt::format("The next destination of a migration may open {}.", volume_name_));
  }

  std::optional<Duration> timeout_;
  bool is_revoked_ = false;
};

class UnlockCommand : public AttachmentCommand {
  void declare_options(OptionList& options) override {
    AttachmentCommand::declare_options(options);
    options.add_flag("--force", is_forced_,
                     "State that the volume's unidentified and fenced clients have stopped");
  }

  Result<> check_arguments() const override {
    if (is_forced_) return {};
    return make_error(ErrorCode::kInvalidArgument,
                      "stop the unidentified and fenced clients of volume '{}', and pass --force; "
                      "one that still runs would count as new, and could overwrite newer data",
                      volume_name_);
  }

  Result<> execute() override {
    proto::AttachmentChange change;
    change.mutable_unlock();
    return change_and_print(change, fmt::format("Unlocked {}.", volume_name_));
  }

  bool is_forced_ = false;
};

class ForgetClientsCommand : public Command {
  std::vector<std::string>* get_unparsed_arguments() override { return &arguments_; }

  Result<> run(const GlobalOptions& /*global*/) override {
    return make_error(ErrorCode::kInvalidArgument,
                      "`volume forget-clients` has been replaced by `buddy volume unlock VOLUME "
                      "--force`");
  }

  std::vector<std::string> arguments_;
};

const CommandRegistration<AttachCommand> kAttach(
    "volume attach", "Give a client its own export or socket, and print it");
const CommandRegistration<DetachCommand> kDetach("volume detach", "Take a volume from a client");
const CommandRegistration<FenceCommand> kFence(
    "volume fence", "Detach every volume from the gateway of a dead host");
const CommandRegistration<AllowHandoverCommand> kAllowHandover(
    "volume allow-handover", "Let a VM that uses the bare name migrate");
const CommandRegistration<UnlockCommand> kUnlock(
    "volume unlock", "Let unidentified and fenced clients count as new; stop them first");
const CommandRegistration<ForgetClientsCommand> kForgetClients("volume forget-clients",
                                                               "Replaced by `volume unlock`");

}  // namespace
}  // namespace buddy
