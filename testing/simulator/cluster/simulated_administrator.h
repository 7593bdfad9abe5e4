#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>

#include "client/client.h"
#include "rpc/admin.pb.h"
#include "rpc/controller_connection.h"

namespace buddy {

// Sends administrative requests, and repeats the unanswered ones in each new session. Like an
// operator, it also repeats a change until the control log is verified.
class SimulatedAdministrator {
 public:
  using Callback = std::function<void(Result<proto::AdminReply>)>;

  // With `root_addresses`, it sends the changes of settings there.
  SimulatedAdministrator(Runtime& runtime, std::vector<std::string> controller_addresses,
                         const Credential& credential,
                         std::vector<std::string> root_addresses = {});

  // Keeps a request_id that is already set. `callback` may be empty.
  void submit_request(proto::AdminRequest request, Callback callback = {});
  bool is_idle() const { return pending_requests_.empty() && (!root_ || root_->is_idle()); }
  size_t get_pending_count() const { return pending_requests_.size(); }
  bool has_pending_removal() const;
  // These return whether an unanswered request asks for the change. Each request justifies it once.
  bool claim_creation(const std::string& volume_name);
  bool claim_deletion(const std::string& volume_name);

 private:
  struct PendingRequest {
    proto::AdminRequest request;
    Callback callback;
    std::set<std::string> claimed_names;
  };

  void repeat_requests();
  void handle_frame(const Frame& frame);

  Runtime& runtime_;
  std::map<uint64_t, PendingRequest> pending_requests_;
  std::unique_ptr<ControllerConnection> connection_;
  std::unique_ptr<SimulatedAdministrator> root_;
};

// Reserves the volume for a forced rollback or an unforced deletion, and returns `request` with the
// reservation.
void reserve_volume(Client& client, proto::AdminRequest request,
                    Client::Callback<proto::AdminRequest> callback);

proto::AttachmentChange make_permit(std::chrono::seconds timeout);
proto::AttachmentChange make_inspection();
proto::AttachmentChange make_attach(const std::string& name, const std::string& replaced_name = "");
proto::AttachmentChange make_detach(const std::string& name);

proto::AdminRequest make_create_request(const std::string& name, uint64_t size_bytes);
proto::AdminRequest make_resize_request(const std::string& name, uint64_t size_bytes);
proto::AdminRequest make_move_request(const std::string& name, const std::string& from_server,
                                      const std::string& to_server = "");
proto::AdminRequest make_delete_request(const std::string& name);
proto::AdminRequest make_mode_request(const std::string& server_name, proto::ServerMode mode);
proto::AdminRequest make_finalize_request(bool is_forced);
proto::AdminRequest make_budget_request(uint64_t server_bytes_per_second);

}  // namespace buddy
