// No message and no content of the shared memory may crash the gateway, reach the volume out of
// range, or leave memory reserved after the connection has closed.

#include <fuzzer/FuzzedDataProvider.h>
#include <sys/socket.h>

#include "frontend/testing/vhost_user_world.h"

namespace buddy::vhost_user {
namespace {

class FuzzedFrontEnd : test::VhostUserWorld {
 public:
  explicit FuzzedFrontEnd(FuzzedDataProvider& input) : input_(input) {}

  void run_steps() {
    connect();
    while (input_.remaining_bytes() > 0) {
      const auto step = input_.PickValueInArray(
          {&FuzzedFrontEnd::submit_request, &FuzzedFrontEnd::change_queue_memory,
           &FuzzedFrontEnd::change_inflight_region, &FuzzedFrontEnd::send_any_message,
           &FuzzedFrontEnd::truncate_memory, &FuzzedFrontEnd::change_cluster,
           &FuzzedFrontEnd::connect, &FuzzedFrontEnd::kick_queue});
      (this->*step)();
      run_for(input_.ConsumeIntegralInRange(0, 3) * 20us);
    }
    driver->disconnect();
    cluster.stalled_name.clear();
    run_for(2s);
    CHECK_EQ(get_metric("vhost_user_connections"), 0);
    CHECK_EQ(get_metric("buffer_bytes"), 0);
  }

 private:
  uint32_t select_queue() { return input_.ConsumeIntegralInRange(0, 1); }

  // Random numbers would rarely be in range.
  uint64_t select_number() {
    const uint64_t small = input_.ConsumeIntegral<uint8_t>();
    switch (input_.ConsumeIntegralInRange(0, 4)) {
      case 0:
        return small;
      case 1:
        return small * kSectorBytes;
      case 2:
        return driver->get_memory().size() - small;
      case 3:
        return ~small;
      default:
        return input_.ConsumeIntegral<uint64_t>();
    }
  }

  void connect() {
    const uint64_t features = GuestDriver::kFeatures ^ input_.ConsumeIntegral<uint32_t>();
    if (input_.ConsumeBool()) driver->discard_inflight_region();
    if (driver->connect(socket_path) && !input_.ConsumeBool()) {
      std::ignore = driver->start_queues(features);
    }
  }

  void submit_request() {
    const uint32_t queue = select_queue();
    const uint16_t slot = input_.ConsumeIntegralInRange(0, 7);
    const uint32_t type = input_.ConsumeIntegralInRange(0, 15);
    const uint64_t offset_bytes = select_number();
    const Segment data{select_number(), select_number()};
    driver->prepare_request(queue, slot, type, offset_bytes, data);
    driver->publish_head(queue, slot);
    if (input_.ConsumeBool()) driver->notify_device(queue);
  }

  void kick_queue() { eventfd_write(driver->get_kick(select_queue()), 1); }

  void change_queue_memory() {
    GuestDriver::QueueMemory& memory = driver->get_queue_memory(select_queue());
    const uint64_t address = driver->get_address(input_.PickValueInArray<const void*>(
        {&memory.descriptors, &memory.available_flags, &memory.used_flags, &memory.slots}));
    change_file(driver->get_memory_file(), address);
  }

  void change_inflight_region() { change_file(driver->get_inflight_file(), 0); }

  void change_file(int file, uint64_t offset_bytes) {
    const uint64_t value = select_number();
    const auto size = input_.PickValueInArray<size_t>({2, 4, 8});
    offset_bytes += input_.ConsumeIntegral<uint8_t>() * size;
    std::ignore = pwrite(file, &value, size, static_cast<off_t>(offset_bytes));
  }

  void truncate_memory() {
    const auto size_bytes = input_.ConsumeIntegralInRange<off_t>(0, kDataBytes);
    CHECK_EQ(ftruncate(driver->get_memory_file(), size_bytes), 0);
  }

  void change_cluster() {
    cluster.stalled_name = input_.ConsumeBool() ? "disk" : "";
    cluster.request_error.reset();
    if (input_.ConsumeBool()) {
      cluster.request_error = {input_.PickValueInArray(
          {ErrorCode::kTimeout, ErrorCode::kFenced, ErrorCode::kNoSpace, ErrorCode::kDamaged})};
    }
    run_for(input_.ConsumeBool() ? 1500ms : 0ms);
  }

  void send_any_message() {
    const auto request = Request(input_.ConsumeIntegralInRange<uint32_t>(0, kSetInflightFile));
    std::vector<uint64_t> words(input_.ConsumeIntegralInRange(0, 9));
    for (uint64_t& word : words) {
      word = select_number();
      if (input_.ConsumeBool()) word = (word & UINT32_MAX) | select_number() << 32;
    }
    std::vector<int> files(input_.ConsumeIntegralInRange(0, 2));
    for (int& file : files) {
      file = input_.PickValueInArray({driver->get_memory_file(), driver->get_inflight_file(),
                                      driver->get_kick(0), driver->get_call(1)});
    }
    const ByteSpan payload = std::as_bytes(std::span(words));
    if (input_.ConsumeIntegral<uint8_t>() < UINT8_MAX) {
      std::ignore = send_message(driver->get_socket(), request, input_.ConsumeIntegral<uint8_t>(),
                                 payload, files);
    } else {
      ::send(driver->get_socket(), payload.data(), payload.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
    }
  }

  FuzzedDataProvider& input_;
};

}  // namespace
}  // namespace buddy::vhost_user

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  buddy::vhost_user::FuzzedFrontEnd(input).run_steps();
  return 0;
}
