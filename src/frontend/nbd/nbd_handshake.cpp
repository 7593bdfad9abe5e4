#include "frontend/nbd/nbd_handshake.h"

#include <array>

#include "frontend/gateway.h"
#include "rpc/lineage.h"

namespace buddy {
namespace {

constexpr size_t kMaxOptionBytes = 64 * kKiB;
constexpr size_t kMaxUnsentBytes = 64 * kKiB;
constexpr uint32_t kMinimumBlockBytes = 1;
constexpr std::string_view kMalformedOption = "the option's data is malformed";

std::string to_string(ByteSpan bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

// Reads a string with a 32-bit length prefix.
[[nodiscard]] bool consume_string(ByteSpan& bytes, std::string& text) {
  nbd::Big32 length_bytes = 0;
  if (!consume_struct(bytes, length_bytes)) return false;
  if (length_bytes > std::min(bytes.size(), nbd::kMaxStringBytes)) return false;
  text = to_string(bytes.first(length_bytes));
  bytes = bytes.subspan(length_bytes);
  return true;
}

void append_bytes(std::vector<std::byte>& destination, ByteSpan bytes) {
  destination.insert(destination.end(), bytes.begin(), bytes.end());
}

}  // namespace

void append_input(proto::NbdConnectionState& state, ByteSpan bytes) {
  state.mutable_input()->append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
}

NbdHandshake::NbdHandshake(NbdSocket& socket, GatewayContext& context)
    : socket_(socket), context_(context) {}

void NbdHandshake::save_state(proto::NbdConnectionState& state) const {
  state.set_has_structured_replies(options_.has_structured_replies);
  state.mutable_context_names()->Add(options_.context_names.begin(), options_.context_names.end());
  state.set_context_export_name(options_.context_export_name);
  if (move_) return append_input(state, move_->input);
  const size_t filled_bytes = partial_read_.get_filled_bytes();
  if (state_ == State::kClientFlags) {
    return append_input(state, encode_struct(client_flags_).first(filled_bytes));
  }
  append_input(state, encode_struct(client_flags_));
  if (state_ == State::kOptionHeader) {
    return append_input(state, encode_struct(option_).first(filled_bytes));
  }
  append_input(state, encode_struct(option_));
  append_input(state, ByteSpan(option_data_).first(filled_bytes));
}

void NbdHandshake::consume_input(ByteSpan& input) {
  is_consuming_ = true;
  while (socket_.is_accepting_input() && socket_.get_unsent_bytes() <= kMaxUnsentBytes &&
         consume_message(input)) {
  }
  is_consuming_ = false;
}

bool NbdHandshake::consume_message(ByteSpan& input) {
  if (state_ == State::kClientFlags && partial_read_.fill_struct(client_flags_, input)) {
    handle_client_flags();
  } else if (state_ == State::kOptionHeader && partial_read_.fill_struct(option_, input)) {
    handle_option_header();
  } else if (state_ == State::kOptionData && partial_read_.fill(option_data_, input)) {
    handle_option();
  } else {
    return false;
  }
  return true;
}

void NbdHandshake::handle_client_flags() {
  state_ = State::kOptionHeader;
  if ((client_flags_ & ~uint32_t{nbd::kFixedNewstyleFlag | nbd::kNoZeroesFlag}) != 0) {
    socket_.close_with_error(fmt::format("unknown client flags {:#x}", client_flags_.value()));
  }
}

void NbdHandshake::handle_option_header() {
  if (option_.magic != nbd::kOptionMagic) {
    return socket_.close_with_error(fmt::format("bad option magic {:#x}", option_.magic.value()));
  }
  if (option_.length_bytes > kMaxOptionBytes) {
    return socket_.close_with_error(fmt::format("option length_bytes={} exceeds {}",
                                                option_.length_bytes.value(), kMaxOptionBytes));
  }
  option_data_.resize(option_.length_bytes);
  state_ = State::kOptionData;
}

void NbdHandshake::handle_option() {
  state_ = State::kOptionHeader;
  switch (option_.option) {
    case nbd::kOptionExportName:
      if (request_move(to_string(option_data_))) return;
      return open_export(to_string(option_data_));
    case nbd::kOptionAbort:
      send_reply(nbd::kReplyAck);
      return socket_.close_after_sending();
    case nbd::kOptionList:
      return handle_list();
    case nbd::kOptionInfo:
    case nbd::kOptionGo:
      return handle_info_or_go();
    case nbd::kOptionStructuredReply:
      return handle_structured_reply();
    case nbd::kOptionListMetaContext:
    case nbd::kOptionSetMetaContext:
      return handle_meta_context();
    default:
      return send_reply(nbd::kReplyUnsupported, {},
                        fmt::format("option {} is not supported", option_.option.value()));
  }
}

bool NbdHandshake::request_move(const std::string& export_name) {
  const LoopGroup* group = context_.options.loop_group;
  if (group == nullptr) return false;
  const size_t loop_index = group->select_loop(get_export_path(export_name));
  if (loop_index == context_.options.loop_index) return false;
  state_ = State::kFinished;
  move_ = {.loop_index = loop_index, .options = options_};
  append_bytes(move_->input, encode_struct(client_flags_));
  append_bytes(move_->input, encode_struct(option_));
  append_bytes(move_->input, option_data_);
  return true;
}

template <typename Value, typename Handler>
Client::Callback<Value> NbdHandshake::wait_for_cluster(Handler handler) {
  state_ = State::kWaitingForCluster;
  return [this, handler, lifetime = Lifetime::Observer(lifetime_)](Result<Value> result) {
    if (lifetime.has_ended() || !socket_.is_accepting_input()) return;
    state_ = State::kOptionHeader;
    if (result) {
      handler(std::move(*result));
    } else {
      send_cluster_error(result.error());
    }
    if (!is_consuming_) socket_.resume_input();
  };
}

void NbdHandshake::handle_list() {
  if (!option_data_.empty()) return send_reply(nbd::kReplyInvalid, {}, kMalformedOption);
  context_.client.list_volumes(
      wait_for_cluster<std::vector<std::string>>([this](const std::vector<std::string>& names) {
        for (const std::string& name : names) {
          send_reply(nbd::kReplyServer, encode_struct(nbd::Big32(name.size())), name);
        }
        send_reply(nbd::kReplyAck);
      }));
}

void NbdHandshake::handle_info_or_go() {
  ByteSpan data = option_data_;
  std::string name;
  nbd::Big16 request_count = 0;
  if (!consume_string(data, name) || !consume_struct(data, request_count) ||
      data.size() != request_count * sizeof(nbd::Big16)) {
    return send_reply(nbd::kReplyInvalid, {}, kMalformedOption);
  }
  if (!request_move(name)) open_export(name);
}

void NbdHandshake::handle_structured_reply() {
  if (!option_data_.empty()) return send_reply(nbd::kReplyInvalid, {}, kMalformedOption);
  options_.has_structured_replies = true;
  send_reply(nbd::kReplyAck);
}

void NbdHandshake::handle_meta_context() {
  const bool is_selection = option_.option == nbd::kOptionSetMetaContext;
  if (is_selection) options_.context_names.clear();
  if (is_selection && !options_.has_structured_replies) {
    return send_reply(nbd::kReplyInvalid, {}, "metadata contexts require structured replies");
  }
  ByteSpan data = option_data_;
  std::string name;
  nbd::Big32 query_count = 0;
  bool is_valid = consume_string(data, name) && consume_struct(data, query_count);
  std::vector<std::string> queries;
  while (is_valid && queries.size() < query_count)
    is_valid = consume_string(data, queries.emplace_back());
  if (!is_valid || !data.empty()) return send_reply(nbd::kReplyInvalid, {}, kMalformedOption);

  if (is_selection) options_.context_export_name = name;
  const std::string path = get_export_path(name);
  if (!is_snapshot_path(path))
    return send_meta_contexts(match_meta_contexts(nullptr, queries, !is_selection));
  context_.snapshots.look_up_snapshot(
      path, wait_for_cluster<SnapshotInfo>([this, queries, is_selection](const SnapshotInfo& info) {
        send_meta_contexts(match_meta_contexts(&info, queries, !is_selection));
      }));
}

void NbdHandshake::send_meta_contexts(const std::vector<std::string>& names) {
  const bool is_selection = option_.option == nbd::kOptionSetMetaContext;
  for (size_t index = 0; index < names.size(); ++index) {
    const nbd::Big32 context_id = is_selection ? nbd::kFirstContextId + index : 0;
    send_reply(nbd::kReplyMetaContext, encode_struct(context_id), names[index]);
  }
  if (is_selection) options_.context_names = names;
  send_reply(nbd::kReplyAck);
}

void NbdHandshake::open_export(const std::string& name) {
  const auto finish_handshake = [this, name](OpenedExport opened) {
    std::shared_ptr<ExportHandle>& handle = opened.handle;
    const nbd::ExportDescription description = describe_export(opened);
    if (handle == nullptr) return send_export_info(description);
    if (name != options_.context_export_name) options_.context_names.clear();
    auto contexts = resolve_meta_contexts(handle->get_volume(), options_.context_names);
    if (!contexts) {
      handle->disconnect();
      return send_cluster_error(contexts.error());
    }
    if (option_.option == nbd::kOptionGo) {
      send_export_info(description);
    } else {
      socket_.send_struct(description);
      if ((client_flags_ & nbd::kNoZeroesFlag) == 0) {
        socket_.send_copy(std::array<std::byte, nbd::kExportNamePaddingBytes>{});
      }
    }
    state_ = State::kFinished;
    result_ = {.handle = std::move(handle),
               .size_bytes = opened.size_bytes,
               .is_read_only = opened.is_read_only,
               .has_structured_replies = options_.has_structured_replies,
               .meta_contexts = std::move(*contexts)};
  };
  const auto is_waiting = [this, lifetime = Lifetime::Observer(lifetime_)] {
    return !lifetime.has_ended() && socket_.is_accepting_input();
  };
  context_.opener.open_export({.export_name = name,
                               .is_query = option_.option == nbd::kOptionInfo,
                               .connection = &socket_,
                               .is_waiting = is_waiting,
                               .callback = wait_for_cluster<OpenedExport>(finish_handshake)});
}

nbd::ExportDescription NbdHandshake::describe_export(const OpenedExport& opened) const {
  uint16_t flags = nbd::kHasFlags | nbd::kSendFlush | nbd::kSendFua | nbd::kSendTrim |
                   nbd::kSendWriteZeroes | nbd::kSendFastZero;
  if (options_.has_structured_replies) flags |= nbd::kSendDontFragment;
  // Otherwise a client could resend a write on another connection of the same generation.
  if (opened.is_read_only) flags |= nbd::kReadOnly | nbd::kCanMultiConn;
  return {.size_bytes = opened.size_bytes, .flags = flags};
}

void NbdHandshake::send_export_info(const nbd::ExportDescription& description) {
  send_reply(nbd::kReplyInfo, encode_struct(nbd::ExportInfo{.description = description}));
  send_reply(nbd::kReplyInfo, encode_struct(nbd::BlockSizeInfo{
                                  .minimum_bytes = kMinimumBlockBytes,
                                  .preferred_bytes = kBlockBytes,
                                  .maximum_bytes = kMaxPayloadBytes,
                              }));
  send_reply(nbd::kReplyAck);
}

void NbdHandshake::send_cluster_error(const Error& error) {
  // This option has no error reply.
  if (option_.option == nbd::kOptionExportName) return socket_.close();
  send_reply(is_access_denied(error) ? nbd::kReplyPolicy : nbd::kReplyUnknown, {},
             std::string_view(error.message).substr(0, nbd::kMaxStringBytes));
}

void NbdHandshake::send_reply(nbd::OptionReplyType type, ByteSpan fields, std::string_view text) {
  socket_.send_struct(nbd::OptionReplyHeader{
      .option = option_.option, .type = type, .length_bytes = fields.size() + text.size()});
  socket_.send_copy(fields);
  socket_.send_text(text);
}

}  // namespace buddy
