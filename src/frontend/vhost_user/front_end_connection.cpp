#include "frontend/vhost_user/front_end_connection.h"

#include <fcntl.h>

#include <algorithm>
#include <array>

#include "common/log.h"
#include "runtime/process_identity.h"

namespace buddy::vhost_user {
namespace {

constexpr uint64_t kProtocolFeatures = kMultipleQueues | kSharedLog | kReplyAcknowledgement |
                                       kBackEndChannel | kConfig | kSharedInflightRegion;
constexpr size_t kMaxBatchMessageCount = 16;
constexpr Duration kIdentificationRetryDelay = 100ms;
// After this long without a message, the front end is taken to be between two exchanges. Within
// one, QEMU 7.2 recovers neither from a close nor from a request on the back-end channel.
constexpr Duration kExchangeTimeout = 100ms;
constexpr Duration kSilenceTimeout = 5s;

static_assert(1 + DeviceSetup::kMaxDescriptorCount <= kMaxRecordDescriptorCount);

}  // namespace

FrontEndConnection::FrontEndConnection(GatewayContext& context, DescriptorLoop& loop,
                                       FileDescriptor socket, std::string endpoint,
                                       Handlers handlers)
    : context_(context),
      loop_(loop),
      endpoint_(std::move(endpoint)),
      handlers_(std::move(handlers)),
      socket_(loop.adopt_descriptor(std::move(socket))),
      last_message_time_(context.runtime.get_time()),
      receive_timer_(context.runtime.create_timer([this] { receive_messages(); })),
      progress_timer_(context.runtime.create_timer([this] { handle_progress(); })),
      finish_timer_(context.runtime.create_timer(handlers_.on_finished)) {
  socket_->watch_input([this] { receive_timer_->start(Duration::zero()); });
}

void FrontEndConnection::refuse_requests(const Error& reason) {
  refusal_ = reason;
  if (device_ != nullptr) device_->refuse_requests(reason);
}

bool FrontEndConnection::is_admitted() const {
  return device_ != nullptr && !is_refused() && socket_ != nullptr &&
         !has_peer_closed(socket_->get());
}

// QEMU before 9.1 can lose its handler for connection events. It then connects, but sets up no
// device. Only its monitor can end that state.
void FrontEndConnection::handle_tick() {
  if (socket_ != nullptr && device_ == nullptr &&
      context_.runtime.get_time() >= last_message_time_ + kSilenceTimeout &&
      !std::exchange(is_silence_reported_, true)) {
    log_event(LogLevel::kWarning, "vhost_user_front_end_silent",
              "volume={} remedy=\"if the guest runs, its disk hangs: pause and resume it\"",
              handlers_.get_disk().volume_name);
  }
  if (setup_ == nullptr) return;
  check_guest_memory();
  check_log();
  announce_size();
}

void FrontEndConnection::check_guest_memory() {
  const std::vector<UsedRing*> rings = setup_->list_used_rings();
  if (std::ranges::any_of(rings, &UsedRing::is_memory_outdated)) guest_->mark_memory_outdated();
  if (!guest_->is_memory_outdated()) return;
  for (UsedRing* ring : rings) ring->mark_memory_outdated();
  device_->refuse_requests({ErrorCode::kFailedPrecondition,
                            "the source's gateway stopped during this guest's migration, so the "
                            "guest's memory may lack data that it has read: restart the VM"});
}

// QEMU starts all queues of all disks before it resumes the guest, but awaits no reply.
bool FrontEndConnection::may_start_serving() {
  if (guest_->has_pending_messages()) return false;
  check_guest_memory();
  return !is_refused();
}

// QEMU never stops the queues that it has started for a paused guest, so only this clears them.
void FrontEndConnection::check_log() {
  std::vector<UsedRing*> rings = setup_->list_used_rings();
  std::erase_if(rings, std::not_fn(&UsedRing::has_logged_completions));
  if (rings.empty() || !memory_.is_log_consumed()) return;
  for (UsedRing* ring : rings) ring->forget_logged_completions();
}

// QEMU ignores the request while the device is stopped, so it is repeated until the size is read.
void FrontEndConnection::announce_size() {
  if (setup_->has_started_queue() && draining_queue_ == nullptr &&
      reported_size_bytes_ != handlers_.get_disk().size_bytes &&
      context_.runtime.get_time() >= last_message_time_ + kExchangeTimeout) {
    setup_->announce_config_change();
  }
}

void FrontEndConnection::shut_down() {
  is_stopping_ = true;
  handle_progress();
}

bool FrontEndConnection::is_outside_group() const {
  return socket_ != nullptr && (device_ == nullptr || !device_->is_using_export());
}

std::optional<ReplacementRecord> FrontEndConnection::try_transfer(EventLoop& /*loop*/) {
  ReplacementRecord record;
  proto::TransferredConnection& connection = *record.message.mutable_connection();
  proto::VhostUserConnectionState& state = *connection.mutable_vhost_user();
  state.set_socket_record(handlers_.encode_socket_record());
  state.set_reported_size_bytes(reported_size_bytes_);
  std::vector<int> descriptors{socket_->get()};
  if (setup_) {
    *connection.mutable_peer() = encode_peer(peer_);
    state.set_is_refused(device_->is_refused());
    if (draining_queue_ != nullptr) state.set_draining_queue(draining_queue_->get_index());
    for (const DeviceSetup::Setting& setting : setup_->list_settings()) {
      proto::VhostUserConnectionState::Setting& encoded = *state.add_settings();
      encoded.set_request(setting.request);
      encoded.set_payload(setting.payload.data(), setting.payload.size());
      encoded.set_descriptor_count(setting.descriptors.size());
      std::ranges::copy(setting.descriptors, std::back_inserter(descriptors));
    }
  }
  for (const int descriptor : descriptors) {
    record.descriptors.emplace_back(fcntl(descriptor, F_DUPFD_CLOEXEC, 0));
  }
  if (reader_.has_partial_message() || memory_.has_faulted() ||
      !std::ranges::all_of(record.descriptors, &FileDescriptor::is_open)) {
    close({ErrorCode::kIoError, "a message is incomplete, or the descriptors cannot be passed on"});
    return std::nullopt;
  }
  if (device_ != nullptr) device_->leave_group();
  close({ErrorCode::kConnectionClosed, "the gateway's next process continues the connection"});
  return record;
}

void FrontEndConnection::continue_transferred(const std::shared_ptr<ConnectionGroup>& group,
                                              ReplacementRecord record) {
  const proto::TransferredConnection& connection = record.message.connection();
  const proto::VhostUserConnectionState& state = connection.vhost_user();
  reported_size_bytes_ = state.reported_size_bytes();
  if (!connection.has_peer()) return;
  if (state.is_refused()) refusal_ = {ErrorCode::kFenced, "the previous process has refused it"};
  create_device(decode_peer(connection.peer()));
  if (group != nullptr) device_->join_group(group);
  size_t descriptor_index = 1;
  for (const proto::VhostUserConnectionState::Setting& setting : state.settings()) {
    const ByteSpan payload = std::as_bytes(std::span(setting.payload()));
    Message message{{setting.request()}, {payload.begin(), payload.end()}};
    while (message.descriptors.size() < setting.descriptor_count()) {
      message.descriptors.push_back(std::move(record.descriptors.at(descriptor_index++)));
    }
    if (const Result<> result = setup_->apply_setting(message); !result)
      return close(result.error());
  }
  check_guest_memory();
  if (!state.has_draining_queue()) return;
  const Result<> result = begin_draining(encode_struct(RingState{state.draining_queue()}));
  result ? handle_progress() : close(result.error());
}

void FrontEndConnection::receive_messages() {
  for (size_t count = 0; count < kMaxBatchMessageCount; ++count) {
    if (socket_ == nullptr) return;
    if ((draining_queue_ != nullptr || device_ == nullptr) && has_peer_closed(socket_->get())) {
      return close({ErrorCode::kConnectionClosed, "the peer has closed"});
    }
    if (draining_queue_ != nullptr) return;
    if (device_ == nullptr && !try_identify_front_end()) return;
    guest_->set_receiving(true);
    const bool has_received = receive_message();
    if (guest_ != nullptr) guest_->set_receiving(false);
    if (!has_received) return;
  }
  receive_timer_->start(Duration::zero());
}

bool FrontEndConnection::receive_message() {
  Result<std::optional<Message>> received = reader_.receive_message(socket_->get());
  if (!received) {
    close(received.error());
    return false;
  }
  std::optional<Message>& message = *received;
  if (!message) return false;
  last_message_time_ = context_.runtime.get_time();
  const uint32_t request = message->header.request;
  if (const Result<> result = handle_message(std::move(*message)); !result) {
    close({result.error().code, fmt::format("request={}: {}", request, result.error().message)});
    return false;
  }
  if (request == kSetRingKick) check_guest_memory();
  handle_progress();
  return true;
}

// No relay can serve several guests on this protocol, so every visible process is identified.
bool FrontEndConnection::try_identify_front_end() {
  if (sender_pid_ == 0) sender_pid_ = find_unix_sender(socket_->get());
  const Result<PeerIdentity> identity = inspect_process(sender_pid_);
  if (identity) {
    create_device(classify_peer(*identity, {"*"}));
    handlers_.on_identified();
  } else {
    receive_timer_->start(kIdentificationRetryDelay);
  }
  return identity.has_value();
}

void FrontEndConnection::create_device(Peer peer) {
  peer_ = std::move(peer);
  device_ = std::make_unique<BlockDevice>(
      context_, memory_, endpoint_, handlers_.get_disk(), peer_,
      BlockDevice::Handlers{
          .on_progress = [this] { handle_progress(); },
          .has_front_end_closed =
              [this] { return socket_ == nullptr || has_peer_closed(socket_->get()); },
          .may_start_serving = [this] { return may_start_serving(); },
          .transferable = this});
  setup_ = std::make_unique<DeviceSetup>(loop_, memory_, *device_);
  guest_ = std::make_unique<GuestRegistry::Member>(context_.options.guest_registry.get(),
                                                   peer_.process, socket_->get());
  if (refusal_) device_->refuse_requests(*refusal_);
}

Result<> FrontEndConnection::handle_message(Message message) {
  Outcome outcome = execute_message(message);
  RETURN_IF_ERROR(outcome);
  std::optional<Reply>& reply = *outcome;
  if (!reply && draining_queue_ == nullptr && (message.header.flags & kNeedsReplyFlag) != 0) {
    reply = Reply{encode_payload(uint64_t{0})};
  }
  if (!reply) return {};
  const int descriptor = reply->descriptor.get();
  return send_message(socket_->get(), message.header.request, kReplyFlag, reply->payload,
                      std::span(&descriptor, reply->descriptor.is_open() ? 1 : 0));
}

FrontEndConnection::Outcome FrontEndConnection::execute_message(Message& message) {
  const auto make_reply = [](uint64_t value) { return Reply{encode_payload(value)}; };
  switch (message.header.request) {
    case kGetFeatures:
      return make_reply(get_block_features(handlers_.get_disk()) | kLogAllFeature |
                        kProtocolFeaturesFeature);
    case kGetProtocolFeatures:
      return make_reply(kProtocolFeatures);
    case kGetQueueCount:
      return make_reply(kMaxQueueCount);
    case kGetConfig:
      return read_config(message.payload);
    case kGetInflightFile:
      return create_inflight_file(message.payload);
    case kSetLogBase:
      RETURN_IF_ERROR(setup_->apply_setting(message));
      return make_reply(0);
    case kSetRingBase:
      RETURN_IF_ERROR(setup_->apply_setting(message));
      // The guest comes from another front end, and has not seen the size that this one has read.
      if (!has_stopped_queue_ && decode_payload<RingState>(message.payload)->value != 0)
        reported_size_bytes_ = 0;
      return std::nullopt;
    case kGetRingBase:
      has_stopped_queue_ = true;
      RETURN_IF_ERROR(begin_draining(message.payload));
      return std::nullopt;
    default:
      RETURN_IF_ERROR(setup_->apply_setting(message));
      return std::nullopt;
  }
}

FrontEndConnection::Outcome FrontEndConnection::read_config(ByteSpan payload) {
  const Result<ConfigHeader> header = decode_payload<ConfigHeader>(payload);
  if (!header) return tl::unexpected(header.error());
  if (header->offset_bytes > kMaxConfigBytes ||
      header->size_bytes > kMaxConfigBytes - header->offset_bytes) {
    return make_error(ErrorCode::kOutOfRange, "offset_bytes={} size_bytes={} exceeds {} bytes",
                      header->offset_bytes, header->size_bytes, kMaxConfigBytes);
  }
  const DiskProperties& disk = handlers_.get_disk();
  const virtio_blk_config config = make_block_config(disk);
  std::array<std::byte, kMaxConfigBytes> space{};
  copy_bytes(std::as_bytes(std::span(&config, 1)), space.data());
  Reply reply{encode_payload(*header)};
  const auto selected = std::span(space).subspan(header->offset_bytes, header->size_bytes);
  reply.payload.insert(reply.payload.end(), selected.begin(), selected.end());
  if (header->offset_bytes == 0) reported_size_bytes_ = disk.size_bytes;
  return reply;
}

// The front end returns the file with kSetInflightFile.
FrontEndConnection::Outcome FrontEndConnection::create_inflight_file(ByteSpan payload) {
  Result<InflightDescription> description = decode_payload<InflightDescription>(payload);
  RETURN_IF_ERROR(description);
  Result<FileDescriptor> file = InflightRegion::create_file(*description);
  RETURN_IF_ERROR(file);
  return Reply{encode_payload(*description), std::move(*file)};
}

Result<> FrontEndConnection::begin_draining(ByteSpan payload) {
  return decode_payload<RingState>(payload)
      .and_then([this](RingState state) { return setup_->get_queue(state.index); })
      .map([this](Virtqueue* queue) {
        queue->begin_draining();
        draining_queue_ = queue;
      });
}

void FrontEndConnection::handle_progress() {
  if (socket_ == nullptr) {
    if (device_ == nullptr || device_->is_idle()) finish_timer_->start(Duration::zero());
    return;
  }
  if (memory_.has_faulted()) {
    return close({ErrorCode::kOutOfRange, "a shared file has been truncated, or lacks a page"});
  }
  if (draining_queue_ != nullptr && !draining_queue_->has_inflight_requests()) {
    Virtqueue& queue = *std::exchange(draining_queue_, nullptr);
    device_->notify_guest();
    queue.stop();
    const Result<> result =
        send_message(socket_->get(), kGetRingBase, kReplyFlag,
                     encode_struct(RingState{queue.get_index(), queue.get_base()}));
    if (!result) return close(result.error());
    last_message_time_ = context_.runtime.get_time();
    receive_timer_->start(Duration::zero());
  }
  if (!is_stopping_) return;
  if (device_ != nullptr) {
    bool has_inflight_requests = false;
    for (auto& [index, queue] : device_->get_queues()) {
      queue.begin_draining();
      has_inflight_requests |= queue.has_inflight_requests();
    }
    if (has_inflight_requests && device_->has_open_export()) return;
  }
  const Duration delay = last_message_time_ + kExchangeTimeout - context_.runtime.get_time();
  if (delay > Duration::zero()) return progress_timer_->start(delay);
  close({ErrorCode::kConnectionClosed, "the gateway stops"});
}

void FrontEndConnection::close(const Error& reason) {
  const bool is_expected = reason.code == ErrorCode::kConnectionClosed;
  log_event(is_expected ? LogLevel::kInfo : LogLevel::kWarning, "vhost_user_closed",
            "volume={} client={:?} reason={:?}", handlers_.get_disk().volume_name,
            peer_.description, reason.message);
  guest_.reset();
  socket_.reset();
  draining_queue_ = nullptr;
  if (device_ != nullptr) device_->stop();
  setup_.reset();
  memory_.unmap_files();
  progress_timer_->start(Duration::zero());
}

}  // namespace buddy::vhost_user
