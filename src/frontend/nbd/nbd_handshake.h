#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/lifetime.h"
#include "frontend/gateway_context.h"
#include "frontend/nbd/nbd_meta_contexts.h"
#include "frontend/nbd/nbd_protocol.h"
#include "frontend/nbd/nbd_socket.h"

namespace buddy {

// The outcome of a handshake.
struct NegotiatedExport {
  std::shared_ptr<ExportHandle> handle;
  // As advertised. It stays fixed when the volume grows.
  uint64_t size_bytes = 0;
  bool has_structured_replies = false;
  std::vector<MetaContext> meta_contexts;
};

// The server side of the fixed newstyle handshake. It handles one option at a time.
class NbdHandshake {
 public:
  NbdHandshake(NbdSocket& socket, GatewayContext& context, SessionFile& session_file);

  // The first options of the input have been answered by another loop.
  void skip_replies(size_t option_count) { answered_option_count_ = option_count; }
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
  void record_option();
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
  SessionFile& session_file_;

  State state_ = State::kClientFlags;
  bool is_consuming_ = false;
  PartialRead partial_read_;
  nbd::Big32 client_flags_ = 0;
  nbd::OptionHeader option_;
  std::vector<std::byte> option_data_;

  // The options that have set the state below, encoded and in order, by type.
  std::vector<std::pair<uint32_t, std::vector<std::byte>>> recorded_options_;
  size_t answered_option_count_ = 0;
  bool is_option_answered_ = false;
  std::optional<MovedConnection> move_;

  bool has_structured_replies_ = false;
  // The selected metadata contexts, and the export for which they were selected.
  std::vector<std::string> context_names_;
  std::string context_export_name_;
  std::optional<NegotiatedExport> result_;
  Lifetime lifetime_;
};

}  // namespace buddy
