#pragma once

#include <ctime>
#include <map>

#include "compressed_disk.h"
#include "runtime/runtime.h"

namespace buddy::storage {

// One core and one SSD, without a network. Unlike in the simulator, the clock also advances by the
// CPU time of the callbacks, less that of the model.
class ModelledHost final : public Runtime {
 public:
  void run_until(const std::function<bool()>& condition) {
    charged_cpu_time_ = read_cpu_time();
    while (!condition()) {
      CHECK(!events_.empty());
      const auto event = events_.extract(events_.begin());
      time_ = std::max(time_, event.key());
      event.mapped()();
      const Duration cpu_time = read_cpu_time();
      time_ += cpu_time - std::exchange(charged_cpu_time_, cpu_time);
    }
  }

  CompressedDisk& get_disk() { return disk_; }

  MonotonicTime get_time() override { return time_; }
  WallTime get_wall_time() override { return {}; }
  uint64_t generate_random() override { return 1; }
  void generate_secret(std::span<std::byte> destination) override {
    std::ranges::fill(destination, std::byte{1});
  }
  std::unique_ptr<Timer> create_timer(std::function<void()> callback) override {
    return std::make_unique<EventTimer>(*this, std::move(callback));
  }
  Result<std::unique_ptr<File>> open_file(const std::string& /*path*/) override {
    return std::make_unique<DeviceFile>(*this);
  }
  Result<> rename_file(const std::string& /*old_path*/, const std::string& /*new_path*/) override {
    fail_check(__FILE__, __LINE__, "rename_file is not modelled");
  }
  Result<std::unique_ptr<Listener>> listen(const std::string& /*address*/,
                                           AcceptHandler /*on_accept*/) override {
    fail_check(__FILE__, __LINE__, "listen is not modelled");
  }
  std::unique_ptr<Stream> connect(const std::string& /*address*/) override {
    fail_check(__FILE__, __LINE__, "connect is not modelled");
  }

 private:
  static constexpr Duration kDeviceLatency = 80us;
  static constexpr double kDeviceBytesPerSecond = 2e9;
  static constexpr double kDeviceOperationsPerSecond = 500'000;

  using Events = std::multimap<MonotonicTime, std::function<void()>>;

  class EventTimer final : public Timer {
   public:
    EventTimer(ModelledHost& host, std::function<void()> callback)
        : host_(host), callback_(std::move(callback)) {}
    ~EventTimer() override { stop(); }

    void start(Duration delay) override {
      stop();
      event_ = host_.events_.emplace(host_.time_ + delay, [this] {
        event_.reset();
        callback_();
      });
    }
    void stop() override {
      if (event_) host_.events_.erase(*event_);
      event_.reset();
    }
    bool is_started() const override { return event_.has_value(); }

   private:
    ModelledHost& host_;
    std::function<void()> callback_;
    std::optional<Events::iterator> event_;
  };

  // Operations take effect at submission, and complete in order.
  class DeviceFile final : public File {
   public:
    explicit DeviceFile(ModelledHost& host) : host_(host) {}

    // The model never loses a superblock, which is when the store asks.
    uint64_t get_initial_size_bytes() const override { return 0; }
    void read(uint64_t offset_bytes, Buffer destination, Callback callback) override {
      host_.run_uncharged(
          [&] { host_.disk_.read_blocks(offset_bytes / kBlockBytes, destination); });
      queue_operation(destination.size(), std::move(callback));
    }
    void write(uint64_t offset_bytes, std::vector<Buffer> buffers, bool /*is_durable*/,
               Callback callback) override {
      host_.run_uncharged([&] { host_.disk_.write_blocks(offset_bytes / kBlockBytes, buffers); });
      uint64_t size_bytes = 0;
      for (const Buffer& buffer : buffers) size_bytes += buffer.size();
      queue_operation(size_bytes, std::move(callback));
    }
    void sync(Callback callback) override { queue_operation(0, std::move(callback)); }
    void allocate(uint64_t /*offset_bytes*/, uint64_t /*size_bytes*/, Callback callback) override {
      queue_operation(0, std::move(callback));
    }
    void deallocate(uint64_t offset_bytes, uint64_t size_bytes, Callback callback) override {
      host_.run_uncharged(
          [&] { host_.disk_.erase_blocks(offset_bytes / kBlockBytes, size_bytes / kBlockBytes); });
      queue_operation(0, std::move(callback));
    }

   private:
    void queue_operation(uint64_t size_bytes, Callback callback) {
      host_.device_idle_time_ = std::max(host_.device_idle_time_, host_.time_) +
                                from_seconds(std::max(1 / kDeviceOperationsPerSecond,
                                                      size_bytes / kDeviceBytesPerSecond));
      host_.events_.emplace(host_.device_idle_time_ + kDeviceLatency,
                            [lifetime = std::weak_ptr(lifetime_), callback = std::move(callback)] {
                              if (!lifetime.expired()) callback({});
                            });
    }

    ModelledHost& host_;
    std::shared_ptr<int> lifetime_ = std::make_shared<int>();
  };

  static Duration read_cpu_time() {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
  }

  void run_uncharged(const std::function<void()>& function) {
    const Duration start_time = read_cpu_time();
    function();
    charged_cpu_time_ += read_cpu_time() - start_time;
  }

  Events events_;
  MonotonicTime time_{1h};
  // The thread's CPU time up to which time_ has been advanced.
  Duration charged_cpu_time_{};
  MonotonicTime device_idle_time_;
  CompressedDisk disk_;
};

}  // namespace buddy::storage
