#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/lifetime.h"
#include "frontend/gateway_context.h"
#include "frontend/nbd/nbd_meta_contexts.h"
#include "frontend/nbd/nbd_protocol.h"
#include "frontend/nbd/nbd_socket.h"
#include "frontend/replacement.pb.h"

namespace buddy {

// The outcome of a handshake.
struct NegotiatedExport {
  std::shared_ptr<ExportHandle> handle;
  // As advertised. It stays fixed when the volume grows.
  uint64_t size_bytes = 0;
  bool is_read_only = false;
  bool has_structured_replies = false;
  std::vector<MetaContext> meta_contexts;
};

void append_input(proto::NbdConnectionState& state, ByteSpan bytes);

// The server side of the fixed newstyle handshake. It handles one option at a time.
class NbdHandshake {
 public:
  NbdHandshake(NbdSocket& socket, GatewayContext& context);

  // Another loop or process has answered the first options.
  void restore_options(NbdOptionState options) { options_ = std::move(options); }
  bool is_waiting_for_cluster() const { return state_ == State::kWaitingForCluster; }
  // Requires !is_waiting_for_cluster().
  void save_state(proto::NbdConnectionState& state) const;
  // Set once the client has named another loop's volume. No further input is consumed.
  const std::optional<MovedConnection>& get_move() const { return move_; }

  // Stops at the end of the handshake, and while an option waits for the cluster or for the client
  // to read its replies. Resumes the socket's input when the cluster has answered.
  void consume_input(ByteSpan& input);
  // Empty until the client has chosen an export.
  std::optional<NegotiatedExport> take_result() { return std::exchange(result_, std::nullopt); }

 private:
  enum class State { kClientFlags, kOptionHeader, kOptionData, kWaitingForCluster, kFinished };

  bool consume_message(ByteSpan& input);
  void handle_client_flags();
  void handle_option_header();
  void handle_option();
  // Returns true if the export belongs to another loop.
  bool request_move(const std::string& export_name);
  void handle_list();
  void handle_info_or_go();
  void handle_structured_reply();
  void handle_meta_context();
  void send_meta_contexts(const std::vector<std::string>& names);
  void open_export(const std::string& name);

  // Wraps `handler` as the callback of a request to the cluster.
  template <typename Value, typename Handler>
  Client::Callback<Value> wait_for_cluster(Handler handler);

  nbd::ExportDescription describe_export(const OpenedExport& opened) const;
  void send_export_info(const nbd::ExportDescription& description);
  void send_cluster_error(const Error& error);
  void send_reply(nbd::OptionReplyType type, ByteSpan fields = {}, std::string_view text = {});

  NbdSocket& socket_;
  GatewayContext& context_;

  State state_ = State::kClientFlags;
  bool is_consuming_ = false;
  PartialRead partial_read_;
  nbd::Big32 client_flags_ = 0;
  nbd::OptionHeader option_;
  std::vector<std::byte> option_data_;

  std::optional<MovedConnection> move_;
  NbdOptionState options_;
  std::optional<NegotiatedExport> result_;
  Lifetime lifetime_;
};

}  // namespace buddy
