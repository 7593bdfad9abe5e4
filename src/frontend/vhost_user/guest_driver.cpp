#include "frontend/vhost_user/guest_driver.h"

#include <sys/eventfd.h>
#include <sys/mman.h>

#include "runtime/file_system.h"
#include "runtime/socket_address.h"

namespace buddy::vhost_user {

Result<std::unique_ptr<GuestDriver>> GuestDriver::create(uint32_t queue_count, uint64_t data_bytes,
                                                         std::function<bool(int)> await_input) {
  auto driver = std::make_unique<GuestDriver>();
  driver->await_input_ = std::move(await_input);
  while (driver->queues_.size() < queue_count) {
    Queue queue{FileDescriptor(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)),
                FileDescriptor(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC))};
    if (!queue.kick.is_open() || !queue.call.is_open())
      return make_file_error("open", "an eventfd");
    driver->queues_.push_back(std::move(queue));
  }
  const uint64_t size_bytes = driver->get_data_address() + data_bytes;
  FileDescriptor file(memfd_create("guest", MFD_CLOEXEC));
  if (ftruncate(file.get(), static_cast<off_t>(size_bytes)) != 0) {
    return make_file_error("create", "the guest's memory");
  }
  auto memory = SharedMapping::map_file(std::move(file), {size_bytes}, driver->has_faulted_);
  RETURN_IF_ERROR(memory);
  driver->memory_ = std::move(*memory);
  return driver;
}

Result<> GuestDriver::connect(const std::string& path) {
  Resolution address = resolve_address("unix:" + path);
  RETURN_IF_ERROR(address);
  socket_ = FileDescriptor(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (::connect(socket_.get(), address->front().get(), address->front().size) != 0) {
    return make_file_error("connect to", path);
  }
  RETURN_IF_ERROR(call(kGetFeatures));
  RETURN_IF_ERROR(send(
      kSetProtocolFeatures,
      encode_struct(uint64_t{kMultipleQueues | kSharedLog | kConfig | kSharedInflightRegion})));
  return send(kSetOwner);
}

Result<> GuestDriver::start_queues(uint64_t features) {
  RETURN_IF_ERROR(send(kSetFeatures, encode_struct(features)));
  RETURN_IF_ERROR(share_inflight_region());
  const struct {
    MemoryTableHeader header;
    MemoryRegion region;
  } table{{.region_count = 1}, {.size_bytes = get_memory().size()}};
  RETURN_IF_ERROR(send(kSetMemoryTable, encode_struct(table), std::array{get_memory_file()}));
  for (uint32_t queue = 0; queue < queues_.size(); ++queue) RETURN_IF_ERROR(start_queue(queue));
  return {};
}

Result<> GuestDriver::share_inflight_region() {
  if (!inflight_file_.is_open()) {
    const InflightDescription request{.queue_count = static_cast<uint16_t>(queues_.size()),
                                      .queue_size = kQueueSize};
    Result<Message> reply = call(kGetInflightFile, encode_struct(request));
    RETURN_IF_ERROR(reply);
    if (reply->descriptors.empty()) {
      return make_error(ErrorCode::kProtocolViolation, "the back end has no inflight region");
    }
    inflight_description_ = reply->payload;
    inflight_file_ = std::move(reply->descriptors.front());
  }
  return send(kSetInflightFile, inflight_description_, std::array{inflight_file_.get()});
}

// Like QEMU after a disconnect, it passes the used index as the base.
Result<> GuestDriver::start_queue(uint32_t queue) {
  const uint16_t base = load_shared(get_queue_memory(queue).used_index);
  RETURN_IF_ERROR(send(kSetRingSize, encode_struct(RingState{queue, kQueueSize})));
  RETURN_IF_ERROR(send(kSetRingBase, encode_struct(RingState{queue, base})));
  RETURN_IF_ERROR(set_ring_addresses(queue, 0));
  RETURN_IF_ERROR(send(kSetRingCall, encode_struct(uint64_t{queue}), std::array{get_call(queue)}));
  RETURN_IF_ERROR(send(kSetRingKick, encode_struct(uint64_t{queue}), std::array{get_kick(queue)}));
  RETURN_IF_ERROR(send(kSetRingEnabled, encode_struct(RingState{queue, 1})));
  RETURN_IF_ERROR(call(kGetFeatures));
  return {};
}

Result<> GuestDriver::set_ring_addresses(uint32_t queue, uint32_t flags) {
  const QueueMemory& memory = get_queue_memory(queue);
  const RingAddresses addresses{.index = queue,
                                .flags = flags,
                                .descriptor_table = get_address(&memory.descriptors),
                                .used_ring = get_address(&memory.used_flags),
                                .available_ring = get_address(&memory.available_flags),
                                .log_address = get_address(&memory.used_flags)};
  return send(kSetRingAddresses, encode_struct(addresses));
}

Result<virtio_blk_config> GuestDriver::read_config() {
  virtio_blk_config config{};
  std::vector<std::byte> request(sizeof(ConfigHeader) + sizeof(config));
  copy_bytes(encode_struct(ConfigHeader{.size_bytes = sizeof(config)}), request.data());
  Result<Message> reply = call(kGetConfig, request);
  RETURN_IF_ERROR(reply);
  if (reply->payload.size() != request.size()) {
    return make_error(ErrorCode::kProtocolViolation, "the back end has no configuration");
  }
  std::memcpy(&config, &reply->payload[sizeof(ConfigHeader)], sizeof(config));
  return config;
}

Result<> GuestDriver::send(Request request, ByteSpan payload, std::span<const int> descriptors) {
  return send_message(socket_.get(), request, 0, payload, descriptors);
}

Result<Message> GuestDriver::receive() {
  for (MessageReader reader; await_input_(socket_.get());) {
    Result<std::optional<Message>> received = reader.receive_message(socket_.get());
    RETURN_IF_ERROR(received);
    if (std::optional<Message>& message = *received) return std::move(*message);
  }
  return make_error(ErrorCode::kTimeout, "the back end does not answer");
}

Result<Message> GuestDriver::call(Request request, ByteSpan payload,
                                  std::span<const int> descriptors) {
  RETURN_IF_ERROR(send(request, payload, descriptors));
  return receive();
}

void GuestDriver::prepare_request(uint32_t queue, uint16_t slot, uint32_t type,
                                  uint64_t offset_bytes, Segment data) {
  QueueMemory& memory = get_queue_memory(queue);
  Slot& request = memory.slots[slot];
  const bool is_output = type == VIRTIO_BLK_T_IN || type == VIRTIO_BLK_T_GET_ID;
  const uint16_t data_flags = VRING_DESC_F_NEXT | (is_output ? VRING_DESC_F_WRITE : 0);
  request = {
      .descriptors = {{{get_address(&request.header), sizeof(request.header), VRING_DESC_F_NEXT, 1},
                       {data.address, static_cast<uint32_t>(data.size_bytes), data_flags, 2},
                       {get_address(&request.status), 1, VRING_DESC_F_WRITE, 0}}},
      .header = {.type = type, .sector = offset_bytes / kSectorBytes},
      .status = UINT8_MAX};
  memory.descriptors[slot] = {get_address(&request.descriptors), sizeof(request.descriptors),
                              VRING_DESC_F_INDIRECT, 0};
}

void GuestDriver::publish_head(uint32_t queue, uint16_t head) {
  QueueMemory& memory = get_queue_memory(queue);
  uint16_t& index = queues_[queue].available_index;
  memory.available_heads[index % kQueueSize] = head;
  store_shared(memory.available_index, ++index);
}

void GuestDriver::notify_device(uint32_t queue) {
  Queue& state = queues_[queue];
  std::atomic_thread_fence(std::memory_order_seq_cst);
  if (vring_need_event(load_shared(get_queue_memory(queue).available_event), state.available_index,
                       std::exchange(state.notified_index, state.available_index)) != 0) {
    eventfd_write(state.kick.get(), 1);
  }
}

std::optional<GuestDriver::Completion> GuestDriver::take_completion(uint32_t queue) {
  QueueMemory& memory = get_queue_memory(queue);
  uint16_t& index = queues_[queue].used_index;
  if (index == load_shared(memory.used_index)) {
    store_shared(memory.used_event, index);
    std::atomic_thread_fence(std::memory_order_seq_cst);
    if (index == load_shared(memory.used_index)) return std::nullopt;
  }
  const vring_used_elem element = memory.used_elements[index++ % kQueueSize];
  const auto slot = static_cast<uint16_t>(element.id % kQueueSize);
  return Completion{slot, memory.slots[slot].status, element.len};
}

}  // namespace buddy::vhost_user
