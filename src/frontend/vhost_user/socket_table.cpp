#include "frontend/vhost_user/socket_table.h"

#include <algorithm>

#include "common/check.h"
#include "common/log.h"

namespace buddy::vhost_user {
namespace {

using State = AttachmentSocket::State;

constexpr Duration kTickInterval = 500ms;

}  // namespace

SocketTable::SocketTable(GatewayContext& context, DescriptorLoop& loop,
                         std::function<void()> on_idle)
    : context_(context),
      loop_(loop),
      on_idle_(std::move(on_idle)),
      tick_timer_(context.runtime.create_timer([this] { handle_tick(); })),
      removal_timer_(context.runtime.create_timer([this] { remove_ended_sockets(); })) {}

Result<> SocketTable::open_file(const std::string& path) {
  auto file =
      SlotFile::open(context_.runtime, path, std::bind_front(&SocketTable::load_sockets, this));
  RETURN_IF_ERROR(file);
  file_ = std::move(*file);
  return {};
}

void SocketTable::update_sockets(const std::string& name, Client::Callback<std::string> callback) {
  if (is_stopping_) return callback(make_error(ErrorCode::kUnavailable, "the gateway stops"));
  if (!is_loaded_) {
    calls_before_load_.emplace_back([=, this] { update_sockets(name, callback); });
    return;
  }
  const std::optional<Endpoint> endpoint = parse_endpoint(name);
  endpoint ? open_socket(*endpoint, std::move(callback)) : check_sockets(name, std::move(callback));
}

void SocketTable::shut_down() {
  is_stopping_ = true;
  for (const auto& socket : sockets_) socket->shut_down();
}

void SocketTable::hand_over(const std::function<void(ReplacementRecord)>& send,
                            const std::function<void()>& on_released) {
  if (!is_loaded_) {
    calls_before_load_.emplace_back([=, this] { hand_over(send, on_released); });
    return;
  }
  is_stopping_ = true;
  for (const auto& socket : sockets_) {
    ReplacementRecord record = socket->hand_over();
    if (socket->has_record()) send(std::move(record));
  }
  file_->call_when_durable([this, on_released](const Result<>&) {
    file_.reset();
    on_released();
  });
}

void SocketTable::list_connections_outside_groups(
    std::vector<TransferableConnection*>& list) const {
  for (const auto& socket : sockets_) socket->list_connections_outside_groups(list);
}

void SocketTable::take_over_socket(ReplacementRecord record) {
  CHECK(!is_loaded_);
  auto socket =
      AttachmentSocket::decode_record(make_socket_context(), record.message.vhost_user_socket());
  if (socket == nullptr) return;
  socket->take_over(std::move(record));
  sockets_.push_back(std::move(socket));
}

void SocketTable::adopt_connection(const std::shared_ptr<ConnectionGroup>& group,
                                   ReplacementRecord record) {
  const std::string& encoded = record.message.connection().vhost_user().socket_record();
  auto decoded = AttachmentSocket::decode_record(make_socket_context(), encoded);
  CHECK(decoded != nullptr);
  AttachmentSocket* socket = find_socket(decoded->get_endpoint());
  const bool has_ended = socket == nullptr;
  if (has_ended) socket = sockets_.emplace_back(std::move(decoded)).get();
  socket->adopt_connection(group, std::move(record));
  if (has_ended) socket->end({ErrorCode::kFenced, "the attachment has ended"});
}

AttachmentSocket* SocketTable::find_socket(const Endpoint& endpoint) const {
  const auto entry = std::ranges::find_if(sockets_, [&](const auto& socket) {
    return socket->get_endpoint() == endpoint &&
           (socket->get_state() != State::kEnded || socket->has_record());
  });
  return entry == sockets_.end() ? nullptr : entry->get();
}

size_t SocketTable::count_sockets() const {
  return std::ranges::count(sockets_, State::kStored, &AttachmentSocket::get_state);
}

size_t SocketTable::count_connections() const {
  size_t count = 0;
  for (const auto& socket : sockets_) count += socket->get_connection_count();
  return count;
}

AttachmentSocket::Context SocketTable::make_socket_context() {
  return {context_, loop_, *file_, [this] { removal_timer_->start(Duration::zero()); }};
}

void SocketTable::load_sockets(const Result<SlotFile::RecordMap>& records) {
  if (is_stopping_) return;
  is_loaded_ = true;
  if (!records) {
    log_event(LogLevel::kError, "vhost_user_sockets_lost",
              "error={:?} remedy=\"repeat each `buddy volume attach --transport vhost-user`\"",
              records.error().message);
  }
  for (const auto& [slot, record] : records.value_or(SlotFile::RecordMap())) {
    auto decoded = AttachmentSocket::decode_record(make_socket_context(), record);
    if (decoded == nullptr) continue;
    AttachmentSocket* inherited = find_socket(decoded->get_endpoint());
    (inherited != nullptr ? inherited : sockets_.emplace_back(std::move(decoded)).get())
        ->restore(slot);
  }
  for (const auto& socket : sockets_) {
    if (socket->get_state() == State::kInherited) socket->restore(std::nullopt);
  }
  handle_tick();
  for (const auto& call : std::exchange(calls_before_load_, {})) call();
}

void SocketTable::open_socket(const Endpoint& endpoint, Client::Callback<std::string> callback) {
  AttachmentSocket* socket = find_socket(endpoint);
  // The refusal of a former key may have ended it.
  if (socket != nullptr && socket->get_state() == State::kEnded)
    std::exchange(socket, nullptr)->remove_files();
  if (socket == nullptr) {
    socket =
        sockets_.emplace_back(std::make_unique<AttachmentSocket>(make_socket_context(), endpoint))
            .get();
  }
  if (!tick_timer_->is_started()) tick_timer_->start(kTickInterval);
  socket->check_attachment(
      [path = socket->get_path().string(), callback = std::move(callback)](const Result<>& result) {
        callback(result.map([&] { return path; }));
      });
}

void SocketTable::check_sockets(const std::string& volume_name,
                                Client::Callback<std::string> callback) {
  const auto remaining_count = std::make_shared<size_t>(1);
  const auto count_check = [remaining_count, callback = std::move(callback)](const Result<>&) {
    if (--*remaining_count == 0) callback(std::string());
  };
  for (const auto& socket : sockets_) {
    if (socket->get_endpoint().volume_name != volume_name || socket->get_state() == State::kEnded) {
      continue;
    }
    ++*remaining_count;
    socket->check_attachment(count_check);
  }
  count_check({});
}

void SocketTable::remove_ended_sockets() {
  sockets_.remove_if([](const auto& socket) {
    return socket->get_state() == State::kEnded && socket->get_connection_count() == 0 &&
           !socket->has_record();
  });
  on_idle_();
}

void SocketTable::handle_tick() {
  for (const auto& socket : sockets_) socket->handle_tick();
  if (!sockets_.empty()) tick_timer_->start(kTickInterval);
}

}  // namespace buddy::vhost_user
