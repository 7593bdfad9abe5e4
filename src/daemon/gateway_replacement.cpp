#include "daemon/gateway_replacement.h"

#include "common/log.h"

namespace buddy {

Result<> GatewayReplacement::start(GatewayLoops& loops, const std::string& replacement_address,
                                   std::optional<Predecessor> predecessor,
                                   std::function<void()> shut_down) {
  loops_ = &loops;
  shut_down_ = std::move(shut_down);
  if (predecessor) {
    state_ = State::kTakingOver;
    takeover_step_count_ = 2;
    open_channel(std::move(predecessor->socket));
    RETURN_IF_ERROR(loops.take_over(std::bind_front(&GatewayReplacement::send_record, this),
                                    std::move(predecessor->records),
                                    [this] { finish_takeover_step(); }));
  } else {
    RETURN_IF_ERROR(loops.start());
  }
  auto listener = main_loop_.listen(replacement_address, [this](std::unique_ptr<Stream> stream) {
    if (state_ == State::kAlone) offer_listeners(*stream);
  });
  RETURN_IF_ERROR(listener);
  listener_ = std::move(*listener);
  return {};
}

void GatewayReplacement::confirm_start() {
  if (state_ != State::kTakingOver) return;
  main_loop_.inherit_listeners({});
  ReplacementRecord record;
  record.message.mutable_started();
  channel_->send(std::move(record));
}

void GatewayReplacement::open_channel(FileDescriptor socket) {
  channel_ = std::make_unique<ReplacementChannel>(
      std::move(socket), [this](Result<ReplacementRecord> received) {
        auto record = std::make_shared<Result<ReplacementRecord>>(std::move(received));
        main_loop_.post([this, record = std::move(record)] {
          *record ? handle_record(std::move(**record)) : handle_closed_channel(record->error());
        });
      });
}

void GatewayReplacement::send_record(size_t loop_index, ReplacementRecord record) {
  record.message.set_loop_index(loop_index);
  channel_->send(std::move(record));
}

void GatewayReplacement::handle_record(ReplacementRecord record) {
  if (state_ != State::kOffering) return loops_->deliver_record(std::move(record));
  if (record.message.has_accept() && listener_ != nullptr) hand_over();
}

void GatewayReplacement::handle_closed_channel(const Error& error) {
  if (state_ == State::kTakingOver) {
    loops_->handle_predecessor_exit();
    return finish_takeover_step();
  }
  if (state_ == State::kOffering) {
    state_ = State::kAlone;
    return channel_.reset();
  }
  log_event(LogLevel::kWarning, "gateway_successor_lost", "pid={} reason={:?}", getpid(),
            error.message);
  shut_down_();
}

void GatewayReplacement::finish_takeover_step() {
  if (--takeover_step_count_ > 0) return;
  log_event(LogLevel::kInfo, "gateway_replaced", "pid={}", getpid());
  state_ = State::kAlone;
  channel_.reset();
}

void GatewayReplacement::offer_listeners(Stream& stream) {
  Result<ListenerSockets> listeners = main_loop_.duplicate_listeners();
  if (!listeners) {
    return log_event(LogLevel::kError, "gateway_not_replaced", "error={:?}",
                     listeners.error().message);
  }
  state_ = State::kOffering;
  open_channel(main_loop_.try_release_socket(stream));
  for (auto& [key, socket] : *listeners) {
    ReplacementRecord record;
    record.message.set_listener(key);
    record.descriptors.push_back(std::move(socket));
    channel_->send(std::move(record));
  }
  ReplacementRecord record;
  record.message.mutable_offer();
  channel_->send(std::move(record));
}

void GatewayReplacement::hand_over() {
  log_event(LogLevel::kInfo, "gateway_handing_over", "pid={}", getpid());
  state_ = State::kHandingOver;
  main_loop_.release_listeners();
  const auto report_release = [this] {
    ReplacementRecord record;
    record.message.mutable_release();
    channel_->send(std::move(record));
  };
  loops_->hand_over(std::bind_front(&GatewayReplacement::send_record, this), report_release,
                    shut_down_);
}

}  // namespace buddy
