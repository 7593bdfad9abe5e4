#include "rpc/controller_connection.h"

#include <algorithm>
#include <optional>

#include "common/log.h"
#include "health/stall_bound.h"
#include "rpc/control.pb.h"

namespace buddy {
namespace {

constexpr Duration kSilenceTimeout = 3s;
// A channel that awaits the answer to its hello sends nothing, so a controller whose host has
// rebooted never resets it. This covers the round trips of TCP and of the hello, with one loss.
constexpr Duration kHelloTimeout = 2 * kMaxRoundTrip + kRetransmissionTimeout;
constexpr Duration kMinRetryDelay = 50ms;
constexpr Duration kMaxRetryDelay = 1s;

class LeaderFollower final : public ControllerConnection {
 public:
  LeaderFollower(Runtime& runtime, std::vector<std::string> addresses, const Credential& credential,
                 Handlers handlers)
      : runtime_(runtime),
        credential_(credential),
        handlers_(std::make_shared<Handlers>(std::move(handlers))),
        links_(addresses.size()) {
    for (size_t index = 0; index < links_.size(); ++index) {
      Link& link = links_[index];
      link.address = std::move(addresses[index]);
      link.timer = runtime.create_timer([this, &link] { handle_timer(link); });
      open_link(link);
    }
  }

  bool has_session() const override { return session_ != nullptr; }
  uint64_t get_term() const override { return term_; }
  uint64_t get_log_index() const override { return log_index_; }
  size_t get_sender_index() const override { return sender_index_; }
  CellId get_cell() const override { return cell_; }
  uint32_t get_cell_count() const override { return cell_count_; }
  MonotonicTime get_last_receive_time() const override {
    return has_session() ? session_->channel->get_last_receive_time() : MonotonicTime::min();
  }

  Error get_last_error() const override {
    const auto is_ready = [](const Link& link) { return link.channel && link.channel->is_ready(); };
    if (std::ranges::any_of(links_, is_ready)) {
      const auto informant = std::ranges::find_if(
          links_, [&](const Link& link) { return is_ready(link) && !link.log_error.empty(); });
      Error error{ErrorCode::kUnavailable, "no reachable controller is the leader"};
      if (informant != links_.end()) error.message += "; " + informant->log_error;
      for (const Link& link : links_) {
        if (!is_ready(link) && link.error && is_refusal(*link.error))
          error.message += "; " + link.error->message;
      }
      return error;
    }
    Error error{ErrorCode::kUnavailable, "no controller is reachable"};
    for (const Link& link : links_) {
      if (!link.error) {
        error.message += fmt::format("; {} has not answered", link.address);
        continue;
      }
      if (is_refusal(*link.error)) return *link.error;
      error.message += "; " + link.error->message;
    }
    return error;
  }

  void send_to_leader(FrameType type, const google::protobuf::MessageLite& message) override {
    if (has_session()) send_message(*session_, type, message);
  }

  void send_to_standbys(FrameType type, const google::protobuf::MessageLite& message) override {
    for (Link& link : links_) {
      if (&link == session_ || !link.channel || !link.channel->is_ready()) continue;
      send_message(link, type, message);
    }
  }

 private:
  struct Link {
    std::string address;
    std::unique_ptr<Channel> channel;
    // Checks for silence while there is a channel, and otherwise opens one.
    std::unique_ptr<Timer> timer;
    Duration retry_delay = kMinRetryDelay;
    // The last channel was closed at kHelloTimeout. The controller may only be slow, so the next
    // one has kSilenceTimeout.
    bool has_hello_timed_out = false;
    std::optional<Error> error;
    std::string log_error;
  };

  void send_message(Link& link, FrameType type, const google::protobuf::MessageLite& message) {
    link.channel->send_message(type, message);
    // A channel to a controller that reads nothing is reopened rather than left to grow.
    if (link.channel->is_send_queue_full()) link.timer->start(Duration::zero());
  }

  void open_link(Link& link) {
    link.channel = connect_channel(
        runtime_, link.address, credential_, Service::kController,
        {.on_ready =
             [this, &link] {
               if (handlers_->on_connected) handlers_->on_connected(*link.channel);
             },
         .on_frame = [this, &link](Frame& frame) { handle_frame(link, frame); },
         .on_closed = [this, &link](const Error& error) { close_link(link, error); }});
    link.timer->start(kHelloTimeout);
  }

  void close_link(Link& link, Error error) {
    if (session_ == &link) session_ = nullptr;
    if (error.code == ErrorCode::kUnauthenticated && !(link.error && is_refusal(*link.error))) {
      log_event(LogLevel::kError, "controller_key_mismatch", "error=\"{}\"", error.message);
    }
    link.error = std::move(error);
    link.channel.reset();
    link.has_hello_timed_out = false;
    link.timer->start(add_jitter(runtime_, link.retry_delay));
    link.retry_delay = std::min(2 * link.retry_delay, kMaxRetryDelay);
  }

  void handle_timer(Link& link) {
    if (!link.channel) return open_link(link);
    const Duration silence = runtime_.get_time() - link.channel->get_last_receive_time();
    // The hello leaves once TCP has connected.
    const bool is_hello_overdue = !link.channel->is_ready() && silence >= kHelloTimeout &&
                                  link.channel->get_unsent_bytes() == 0 &&
                                  !link.has_hello_timed_out;
    if (silence >= kSilenceTimeout || is_hello_overdue || link.channel->is_send_queue_full()) {
      close_link(link, {ErrorCode::kTimeout, link.address + " does not respond"});
      link.has_hello_timed_out = is_hello_overdue;
      return;
    }
    link.timer->start(kSilenceTimeout - silence);
  }

  void handle_frame(Link& link, Frame& frame) {
    const std::shared_ptr<Handlers> handlers = handlers_;  // A handler may destroy this object.
    if (frame.type != FrameType::kLeadership) {
      sender_index_ = &link - links_.data();
      if (session_ == &link) return handlers->on_frame(frame);
      if (handlers->on_standby_frame) handlers->on_standby_frame(frame);
      return;
    }
    proto::Leadership leadership;
    if (!frame.decode_message(leadership)) {
      return close_link(
          link, {ErrorCode::kProtocolViolation, link.address + " sent a malformed Leadership"});
    }
    link.retry_delay = kMinRetryDelay;
    link.error.reset();
    link.log_error = leadership.log_error();
    if (leadership.has_revocations() && handlers->on_revocations)
      handlers->on_revocations(leadership.cluster_id(), leadership.revocations());
    if (leadership.is_leader() && leadership.term() < term_) refuse_leader(link, leadership.term());
    if (update_session(link, leadership)) handlers->on_session_started();
  }

  // The leader is deposed, or belongs to a restore, which then continues above `term_`.
  void refuse_leader(Link& link, uint64_t term) {
    proto::Leadership reply;
    reply.set_followed_term(term_);
    send_message(link, FrameType::kLeadership, reply);
    if (has_session()) return;
    link.log_error = fmt::format(
        "{} leads term {}, but this process has followed term {}: if a restore was confirmed "
        "without this process, restart it",
        link.address, term, term_);
    log_event(LogLevel::kWarning, "leader_ignored", "reason=\"{}\"", link.log_error);
  }

  // Returns whether a session began.
  bool update_session(Link& link, const proto::Leadership& leadership) {
    if (!leadership.is_leader() || leadership.term() < term_) {
      if (session_ == &link) session_ = nullptr;
      return false;
    }
    log_index_ = leadership.log_index();
    cell_ = CellId{leadership.cell()};
    cell_count_ = std::max(leadership.cell_count(), 1u);
    if (has_session() && leadership.term() == term_) return false;
    session_ = &link;
    term_ = leadership.term();
    return true;
  }

  Runtime& runtime_;
  const Credential credential_;
  const std::shared_ptr<Handlers> handlers_;
  std::vector<Link> links_;  // Never resized.
  Link* session_ = nullptr;
  size_t sender_index_ = 0;
  uint64_t term_ = 0;
  uint64_t log_index_ = 0;
  CellId cell_{};
  uint32_t cell_count_ = 1;
};

}  // namespace

bool is_refusal(const Error& error) {
  return error.code == ErrorCode::kUnauthenticated || error.code == kVersionMismatchCode;
}

std::unique_ptr<ControllerConnection> connect_controllers(Runtime& runtime,
                                                          std::vector<std::string> addresses,
                                                          const Credential& credential,
                                                          ControllerConnection::Handlers handlers) {
  return std::make_unique<LeaderFollower>(runtime, std::move(addresses), credential,
                                          std::move(handlers));
}

}  // namespace buddy
