#pragma once

#include <poll.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <filesystem>

#include "attachment/endpoint.h"
#include "frontend/gateway.h"
#include "frontend/testing/memory_client.h"
#include "frontend/vhost_user/guest_driver.h"
#include "simulator/simulated_world.h"

namespace buddy::test {

// Serves real descriptors whenever the test asks.
class ManualDescriptorLoop final : public DescriptorLoop {
 public:
  std::unique_ptr<AsyncDescriptor> adopt_descriptor(FileDescriptor descriptor) override {
    return std::make_unique<Entry>(epoll_.get(), std::move(descriptor));
  }

  // One at a time, because a handler may destroy other descriptors.
  void deliver_input() const {
    for (epoll_event event{}; epoll_wait(epoll_.get(), &event, 1, 0) == 1;) {
      std::function (*static_cast<std::function<void()>*>(event.data.ptr))();
    }
  }

 private:
  class Entry final : public AsyncDescriptor {
   public:
    Entry(int epoll, FileDescriptor descriptor)
        : epoll_(epoll), descriptor_(std::move(descriptor)) {}
    ~Entry() override { epoll_ctl(epoll_, EPOLL_CTL_DEL, get(), nullptr); }

    int get() const override { return descriptor_.get(); }
    void watch_input(std::function<void()> on_input) override {
      on_input_ = std::move(on_input);
      epoll_event event{.events = EPOLLIN | EPOLLRDHUP | EPOLLET, .data = {.ptr = &on_input_}};
      CHECK_EQ(epoll_ctl(epoll_, EPOLL_CTL_ADD, get(), &event), 0);
    }
    void signal_event() override { eventfd_write(get(), 1); }

   private:
    const int epoll_;
    const FileDescriptor descriptor_;
    std::function<void()> on_input_;
  };

  const FileDescriptor epoll_{epoll_create1(EPOLL_CLOEXEC)};
};

// A gateway in virtual time with the volume "disk" in memory, a real socket for its attachment
// "vm", and a guest with two queues.
class VhostUserWorld {
 public:
  static constexpr uint64_t kVolumeBytes = kMiB;
  static constexpr uint64_t kDataBytes = kMiB;

  VhostUserWorld() {
    std::string pattern = std::filesystem::temp_directory_path() / "buddy-vhost-XXXXXX";
    CHECK(mkdtemp(pattern.data()) != nullptr);
    options.socket_directory = pattern;
    restart_gateway();
    proto::AttachmentChange change;
    change.mutable_attach()->set_name("vm");
    change.mutable_attach()->set_gateway("a");
    MemoryCluster::Volume& volume = *cluster.get_volume("disk");
    const std::string token = cluster.apply_change(volume, change).value().attachment().token();
    gateway->update_sockets(
        format_endpoint({"disk", volume.id, token}),
        [this](const Result<std::string>& path) { socket_path = path.value(); });
    CHECK(run_until([this] { return !socket_path.empty(); }));
  }
  VhostUserWorld(const VhostUserWorld&) = delete;
  VhostUserWorld& operator=(const VhostUserWorld&) = delete;

  ~VhostUserWorld() {
    std::error_code error;
    std::filesystem::remove_all(options.socket_directory, error);
  }

  // The previous gateway crashes.
  void restart_gateway() {
    gateway.reset();
    gateway = start_gateway(host, options, std::make_unique<MemoryClient>(host, cluster)).value();
    run_for(100ms);
  }

  // The steps grow, so that a long wait costs few system calls.
  bool run_until(const std::function<bool()>& condition, Duration timeout = 5s) {
    for (Duration elapsed{}; !condition();) {
      if (elapsed >= timeout) return false;
      descriptors.deliver_input();
      const Duration step = 5us + elapsed / 4;
      world.run_for(step);
      elapsed += step;
    }
    return true;
  }

  void run_for(Duration duration) {
    run_until([] { return false; }, duration);
  }

  static bool has_input(int descriptor) {
    pollfd event{.fd = descriptor, .events = POLLIN};
    return poll(&event, 1, 0) > 0;
  }

  double get_metric(const std::string& name) const {
    MetricList metrics;
    gateway->collect_metrics(metrics);
    return std::ranges::find(metrics, "buddy_gateway_" + name, &Metric::name)->value;
  }

  SimulatedWorld world;
  SimulatedHost& host = world.add_host("gateway");
  ManualDescriptorLoop descriptors;
  MemoryCluster cluster{.data = std::vector<std::byte>(kVolumeBytes)};
  GatewayOptions options{.client = {.gateway_name = "a"},
                         .listen_addresses = {"0.0.0.0:1"},
                         .descriptor_loop = &descriptors};
  std::unique_ptr<Gateway> gateway;
  std::string socket_path;
  const std::unique_ptr<vhost_user::GuestDriver> driver =
      vhost_user::GuestDriver::create(2, kDataBytes, [this](int descriptor) {
        return run_until([descriptor] { return has_input(descriptor); });
      }).value();
};

}  // namespace buddy::test
