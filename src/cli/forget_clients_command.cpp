// buddy volume forget-clients.

#include <nlohmann/json.hpp>

#include "cli/admin_command.h"
#include "command_line/output.h"

namespace buddy {
namespace {

class ForgetClientsCommand : public AdminCommand {
  void declare_options(OptionList& options) override {
    options.add("NAME", name_, "The volume's name, which is also its NBD export").set_required();
    options.add_flag("--force", is_forced_,
                     "Also disconnected anonymous clients that are not fenced. One that still runs "
                     "can then overwrite its successor");
  }

  Result<> execute() override {
    RETURN_IF_ERROR(get_client().control_attachment(
        name_, {is_forced_ ? AttachmentCommand::Kind::kForgetClientsByForce
                           : AttachmentCommand::Kind::kForgetClients}));
    if (is_json()) {
      print_json(nlohmann::ordered_json{{"name", name_}});
    } else {
      fmt::print(
          "{} has forgotten its fenced NBD clients. Their gateways' session files still have "
          "them.\n",
          name_);
    }
    return {};
  }

  std::string name_;
  bool is_forced_ = false;
};

const CommandRegistration<ForgetClientsCommand> kForgetClients(
    "volume forget-clients", "Let a volume's fenced NBD clients count as new; stop them first");

}  // namespace
}  // namespace buddy
