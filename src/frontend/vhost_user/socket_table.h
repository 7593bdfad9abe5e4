#pragma once

#include "frontend/vhost_user/attachment_socket.h"

namespace buddy::vhost_user {

// The sockets of one loop's volumes, and the file from which a new process creates them again.
class SocketTable {
 public:
  // `on_idle` runs from a timer whenever is_idle() may have become true.
  SocketTable(GatewayContext& context, DescriptorLoop& loop, std::function<void()> on_idle);

  Result<> open_file(const std::string& path);
  // As in Gateway.
  void update_sockets(const std::string& name, Client::Callback<std::string> callback);
  void shut_down();

  // Passes the sockets to the gateway's next process, and closes the file once it is durable. Then
  // runs `on_released`, possibly inside this call. The connections follow one by one.
  void hand_over(const std::function<void(ReplacementRecord)>& send,
                 const std::function<void()>& on_released);
  void list_connections_outside_groups(std::vector<TransferableConnection*>& list) const;
  // Requires that the file is still loading.
  void take_over_socket(ReplacementRecord record);
  void adopt_connection(const std::shared_ptr<ConnectionGroup>& group, ReplacementRecord record);

  bool is_idle() const { return count_connections() == 0; }
  size_t count_sockets() const;
  size_t count_connections() const;

 private:
  AttachmentSocket::Context make_socket_context();
  // Ignores those that have ended and have no record.
  AttachmentSocket* find_socket(const Endpoint& endpoint) const;
  void load_sockets(const Result<SlotFile::RecordMap>& records);
  void open_socket(const Endpoint& endpoint, Client::Callback<std::string> callback);
  void check_sockets(const std::string& volume_name, Client::Callback<std::string> callback);
  void remove_ended_sockets();
  void handle_tick();

  GatewayContext& context_;
  DescriptorLoop& loop_;
  const std::function<void()> on_idle_;
  std::unique_ptr<SlotFile> file_;
  bool is_loaded_ = false;
  bool is_stopping_ = false;
  std::vector<std::function<void()>> calls_before_load_;
  const std::unique_ptr<Timer> tick_timer_;
  const std::unique_ptr<Timer> removal_timer_;
  std::list<std::unique_ptr<AttachmentSocket>> sockets_;
};

}  // namespace buddy::vhost_user
