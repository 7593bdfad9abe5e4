#pragma once

#include <functional>

#include "control/log/durable_log.h"
#include "simulator/simulated_world.h"

namespace buddy::fleet {

struct ProcessorUse {
  Duration total{};
  Duration longest_callback{};
  // Each delivery counts as one, and so does all that one callback sends on one stream.
  uint64_t packet_count = 0;
};

// The cores of a control host. Work takes the one that is free first.
class SharedCores {
 public:
  // With a `core_count` of 0, no work waits.
  explicit SharedCores(uint32_t core_count) : free_times_(core_count) {}

  // Returns how long the work waits for its core.
  Duration add_work(Duration now, Duration duration);

 private:
  std::vector<Duration> free_times_;
};

// A controller's runtime, which measures the processor time of its callbacks. That includes the
// simulated network's sends in place of system calls.
class MeteredRuntime final : public Runtime {
 public:
  MeteredRuntime(SimulatedWorld& world, SimulatedHost& host, SharedCores& cores)
      : world_(world), host_(host), cores_(cores) {}

  // With `is_time_charged`, the host is busy for the time that it has used. It is always
  // busy for `packet_time` per packet.
  void set_costs(bool is_time_charged, Duration packet_time) {
    is_time_charged_ = is_time_charged;
    packet_time_ = packet_time;
  }

  SimulatedHost& get_host() { return host_; }
  ProcessorUse& get_use() { return use_; }
  std::unique_ptr<DurableLog> wrap_log(std::unique_ptr<DurableLog> log);

  MonotonicTime get_time() override { return host_.get_time(); }
  WallTime get_wall_time() override { return host_.get_wall_time(); }
  Duration get_busy_time() override { return host_.get_busy_time(); }
  uint64_t generate_random() override { return host_.generate_random(); }
  void generate_secret(std::span<std::byte> secret) override { host_.generate_secret(secret); }
  std::unique_ptr<Timer> create_timer(std::function<void()> callback) override;
  Result<std::unique_ptr<Listener>> listen(const std::string& address,
                                           AcceptHandler on_accept) override;
  std::unique_ptr<Stream> connect(const std::string& address) override;
  Result<std::unique_ptr<File>> open_file(const std::string& path) override {
    return host_.open_file(path);
  }
  Result<> rename_file(const std::string& old_path, const std::string& new_path) override {
    return host_.rename_file(old_path, new_path);
  }

 private:
  class MeteredLog;
  class MeteredStream;

  template <typename... Arguments>
  std::function<void(Arguments...)> wrap_callback(std::function<void(Arguments...)> callback);
  void record_callback(std::chrono::steady_clock::time_point start_time);
  void record_packet();
  void record_log_call();

  SimulatedWorld& world_;
  SimulatedHost& host_;
  SharedCores& cores_;
  bool is_time_charged_ = false;
  Duration packet_time_{};
  uint64_t callback_count_ = 0;
  ProcessorUse use_;
  Duration uncharged_time_{};
  // When the thread's processor time was last read, and its value.
  std::chrono::steady_clock::time_point sample_time_;
  Duration sampled_thread_time_{};
};

}  // namespace buddy::fleet
