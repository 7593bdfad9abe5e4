#pragma once

#include "frontend/vhost_user/block_device.h"
#include "frontend/vhost_user/message_socket.h"

namespace buddy::vhost_user {

// Checks and applies the messages with which a front end sets up a device.
class DeviceSetup {
 public:
  // A message whose descriptors still belong to the device.
  struct Setting {
    Request request;
    std::vector<std::byte> payload;
    std::vector<int> descriptors;
  };

  // Of all settings together: the regions, the log, the inflight region, the back-end channel, and
  // each queue's two events.
  static constexpr size_t kMaxDescriptorCount = kMaxRegionCount + 3 + 2 * kMaxQueueCount;

  DeviceSetup(DescriptorLoop& loop, GuestMemory& memory, BlockDevice& device)
      : loop_(loop), memory_(memory), device_(device) {}

  // After a failure, the device must be stopped.
  Result<> apply_setting(Message& message);
  // The messages that give another device this one's state, with the requests in flight.
  std::vector<Setting> list_settings() const;

  Result<Virtqueue*> get_queue(uint32_t index);
  bool has_started_queue() const;
  std::vector<UsedRing*> list_used_rings() const;  // Of the started queues.
  // Asks the front end to read the configuration again, if it has a back-end channel.
  void announce_config_change();

 private:
  Result<> set_features(uint64_t features);
  Result<> set_memory_table(Message& message);
  Result<> set_log(Message& message);
  Result<> set_inflight_file(Message& message);
  Result<> set_ring_value(const Message& message);
  Result<> set_ring_addresses(const Message& message);
  Result<> set_ring_event(Message& message);
  Result<> start_queue(Virtqueue& queue);
  void handle_logging_change();

  DescriptorLoop& loop_;
  GuestMemory& memory_;
  BlockDevice& device_;
  uint64_t features_ = 0;
  FileDescriptor back_end_channel_;
  InflightRegion inflight_region_;
};

}  // namespace buddy::vhost_user
