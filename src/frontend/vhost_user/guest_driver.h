#pragma once

#include <functional>

#include "frontend/vhost_user/guest_memory.h"
#include "frontend/vhost_user/message_socket.h"
#include "frontend/vhost_user/virtio_definitions.h"

namespace buddy::vhost_user {

// A front end and its guest's driver without a virtual machine, for the load generator and tests.
// Guest addresses, front-end addresses and offsets in the memory file are equal. A request's head
// is its slot, and refers to an indirect table.
class GuestDriver {
 public:
  static constexpr uint16_t kQueueSize = 256;
  static constexpr uint64_t kFeatures = 1ULL << VIRTIO_F_VERSION_1 | kProtocolFeaturesFeature |
                                        1ULL << VIRTIO_RING_F_INDIRECT_DESC |
                                        1ULL << VIRTIO_RING_F_EVENT_IDX;

  struct Slot {
    std::array<vring_desc, 3> descriptors;
    virtio_blk_outhdr header;
    uint8_t status;
  };

  // The queues lie at the start of the memory.
  struct alignas(kLogPageBytes) QueueMemory {
    std::array<vring_desc, kQueueSize> descriptors;
    uint16_t available_flags;
    uint16_t available_index;
    std::array<uint16_t, kQueueSize> available_heads;
    uint16_t used_event;
    alignas(kLogPageBytes) uint16_t used_flags;
    uint16_t used_index;
    std::array<vring_used_elem, kQueueSize> used_elements;
    uint16_t available_event;
    alignas(kLogPageBytes) std::array<Slot, kQueueSize> slots;
  };

  struct Completion {
    uint16_t slot = 0;
    uint8_t status = 0;
    uint32_t written_bytes = 0;
  };

  // `await_input` returns whether the descriptor has become readable in time.
  static Result<std::unique_ptr<GuestDriver>> create(uint32_t queue_count, uint64_t data_bytes,
                                                     std::function<bool(int)> await_input);

  // Replaces the connection, and keeps the memory and the inflight region.
  Result<> connect(const std::string& path);
  void disconnect() { socket_ = FileDescriptor(); }
  // As at the destination of a migration.
  void discard_inflight_region() { inflight_file_ = FileDescriptor(); }
  Result<> start_queues(uint64_t features = kFeatures);
  Result<> set_ring_addresses(uint32_t queue, uint32_t flags);
  Result<virtio_blk_config> read_config();
  Result<> send(Request request, ByteSpan payload = {}, std::span<const int> descriptors = {});
  Result<Message> receive();
  Result<Message> call(Request request, ByteSpan payload = {},
                       std::span<const int> descriptors = {});

  // `data` may be empty. The request is visible to the device after `publish_head`.
  void prepare_request(uint32_t queue, uint16_t slot, uint32_t type, uint64_t offset_bytes,
                       Segment data);
  void publish_head(uint32_t queue, uint16_t head);
  // Kicks if the device awaits one of the heads that were published since the last call.
  void notify_device(uint32_t queue);
  // If there is none, the device signals the next.
  std::optional<Completion> take_completion(uint32_t queue);

  std::span<std::byte> get_memory() const { return memory_->get_bytes(); }
  uint64_t get_address(const void* pointer) const {
    return static_cast<const std::byte*>(pointer) - get_memory().data();
  }
  uint64_t get_data_address() const { return queues_.size() * sizeof(QueueMemory); }
  QueueMemory& get_queue_memory(uint32_t queue) const {
    return reinterpret_cast<QueueMemory*>(get_memory().data())[queue];
  }
  int get_socket() const { return socket_.get(); }
  int get_memory_file() const { return memory_->get_file(); }
  int get_inflight_file() const { return inflight_file_.get(); }
  int get_kick(uint32_t queue) const { return queues_[queue].kick.get(); }
  int get_call(uint32_t queue) const { return queues_[queue].call.get(); }

 private:
  struct Queue {
    FileDescriptor kick;
    FileDescriptor call;
    uint16_t available_index = 0;
    uint16_t notified_index = 0;
    uint16_t used_index = 0;
  };

  Result<> share_inflight_region();
  Result<> start_queue(uint32_t queue);

  std::function<bool(int)> await_input_;
  std::atomic<bool> has_faulted_ = false;
  std::unique_ptr<SharedMapping> memory_;
  std::vector<Queue> queues_;
  std::vector<std::byte> inflight_description_;
  FileDescriptor inflight_file_;
  FileDescriptor socket_;
};

}  // namespace buddy::vhost_user
