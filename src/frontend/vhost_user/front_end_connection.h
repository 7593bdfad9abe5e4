#pragma once

#include "frontend/replacement/replacement_link.h"
#include "frontend/vhost_user/device_setup.h"
#include "frontend/vhost_user/guest_registry.h"

namespace buddy::vhost_user {

// One front end's connection, until it has closed and its last request has finished. Every message
// but kGetRingBase is answered at once and without the cluster, because QEMU blocks meanwhile and
// never reconnects after a failed handshake. Only a violation of the protocol closes the
// connection.
class FrontEndConnection final : public TransferableConnection {
 public:
  struct Handlers {
    std::function<const DiskProperties&()> get_disk;
    std::function<std::string()> encode_socket_record;
    std::function<void()> on_identified;
    // Runs from a timer, and may destroy the connection.
    std::function<void()> on_finished;
  };

  FrontEndConnection(GatewayContext& context, DescriptorLoop& loop, FileDescriptor socket,
                     std::string endpoint, Handlers handlers);

  // As in BlockDevice.
  void refuse_requests(const Error& reason);
  // Empty before the first message, and for a front end that the gateway cannot see.
  const std::optional<ProcessId>& get_process() const { return peer_.process; }
  bool is_refused() const { return device_ != nullptr && device_->is_refused(); }
  // Whether the front end has sent a message, is not refused, and has not closed.
  bool is_admitted() const;
  // Call it periodically.
  void handle_tick();
  // Takes no new request, and closes once those in flight have completed.
  void shut_down();

  // Whether it is open, and no ConnectionGroup or open in progress stands for it.
  bool is_outside_group() const;
  bool is_migrating() const override {
    return setup_ != nullptr && setup_->has_started_queue() && memory_.is_logging();
  }
  void suspend_requests() override { device_->suspend_requests(); }
  bool is_quiescent() const override { return device_ == nullptr || device_->is_quiescent(); }
  std::optional<ReplacementRecord> try_transfer(EventLoop& loop) override;
  // Call it directly after the constructor, which has got the record's first descriptor. `group`
  // may be null.
  void continue_transferred(const std::shared_ptr<ConnectionGroup>& group,
                            ReplacementRecord record);

 private:
  // A message's own reply, for the requests that have one.
  struct Reply {
    std::vector<std::byte> payload;
    FileDescriptor descriptor{-1};
  };
  using Outcome = Result<std::optional<Reply>>;

  // Tells the front end of a size that it has not read.
  void announce_size();
  // Exchanges the verdict on the guest's memory with its other disks, and refuses if it is
  // outdated.
  void check_guest_memory();
  bool may_start_serving();
  void check_log();
  void receive_messages();
  // Returns false if there is no message, or the connection has closed.
  bool receive_message();
  bool try_identify_front_end();
  void create_device(Peer peer);
  Result<> handle_message(Message message);
  Outcome execute_message(Message& message);
  Outcome read_config(ByteSpan payload);
  Outcome create_inflight_file(ByteSpan payload);
  Result<> begin_draining(ByteSpan payload);
  void handle_progress();
  void close(const Error& reason);

  GatewayContext& context_;
  DescriptorLoop& loop_;
  const std::string endpoint_;
  const Handlers handlers_;
  std::unique_ptr<AsyncDescriptor> socket_;  // Null once it has closed.
  MessageReader reader_;
  pid_t sender_pid_ = 0;
  Peer peer_;
  std::optional<Error> refusal_;
  bool is_stopping_ = false;
  bool is_silence_reported_ = false;
  bool has_stopped_queue_ = false;

  GuestMemory memory_;
  std::unique_ptr<BlockDevice> device_;           // From the first message on.
  std::unique_ptr<DeviceSetup> setup_;            // From then until the close.
  std::unique_ptr<GuestRegistry::Member> guest_;  // Exists together with setup_.
  // Its kGetRingBase is unanswered, and no later message is read meanwhile.
  Virtqueue* draining_queue_ = nullptr;
  uint64_t reported_size_bytes_ = 0;
  MonotonicTime last_message_time_;

  const std::unique_ptr<Timer> receive_timer_;
  const std::unique_ptr<Timer> progress_timer_;
  const std::unique_ptr<Timer> finish_timer_;
};

}  // namespace buddy::vhost_user
