#include "bench/vhost_user_volume.h"

#include <fcntl.h>
#include <poll.h>

#include <deque>

#include "bench/gateway_volume.h"
#include "common/check.h"
#include "frontend/gateway.h"
#include "frontend/vhost_user/guest_driver.h"

namespace buddy {
namespace {

using vhost_user::GuestDriver;

constexpr int kHandshakeTimeoutMilliseconds = 10'000;

bool await_input(int descriptor) {
  pollfd event{.fd = descriptor, .events = POLLIN};
  return poll(&event, 1, kHandshakeTimeoutMilliseconds) > 0;
}

class VhostUserVolume final : public GatewayVolume {
 public:
  VhostUserVolume(EventLoop& loop, const std::string& path, VolumeId volume,
                  Callback<void> on_opened)
      : GatewayVolume(loop, volume),
        kick_timer_(loop.create_timer([this] { driver_->notify_device(0); })) {
    for (uint16_t slot = GuestDriver::kQueueSize; slot > 0; --slot) free_slots_.push_back(slot - 1);
    state_ = connect(loop, path);
    complete_later(std::move(on_opened), state_);
  }

  void read(uint64_t offset_bytes, uint64_t length_bytes, Callback<Buffer> callback) override {
    submit({VIRTIO_BLK_T_IN, offset_bytes, length_bytes, {}, std::move(callback)});
  }

  void write(uint64_t offset_bytes, Buffer data, Callback<void> callback) override {
    submit({VIRTIO_BLK_T_OUT, offset_bytes, data.size(), data, discard_data(std::move(callback))});
  }

  void detach(Callback<void> callback) override { complete_later(std::move(callback), {}); }

 private:
  struct Request {
    uint32_t type = 0;
    uint64_t offset_bytes = 0;
    uint64_t length_bytes = 0;
    Buffer data;
    Callback<Buffer> callback;
  };

  // Only the pages that requests have used take memory.
  Result<> connect(EventLoop& loop, const std::string& path) {
    auto driver = GuestDriver::create(1, GuestDriver::kQueueSize * kMaxPayloadBytes, await_input);
    RETURN_IF_ERROR(driver);
    driver_ = std::move(*driver);
    RETURN_IF_ERROR(driver_->connect(path));
    RETURN_IF_ERROR(driver_->read_config().map([this](const virtio_blk_config& config) {
      info_.size_bytes = config.capacity * vhost_user::kSectorBytes;
    }));
    RETURN_IF_ERROR(driver_->start_queues());
    call_ = loop.adopt_descriptor(FileDescriptor(fcntl(driver_->get_call(0), F_DUPFD_CLOEXEC, 0)));
    call_->watch_input([this] { take_completions(); });
    socket_ =
        loop.adopt_descriptor(FileDescriptor(fcntl(driver_->get_socket(), F_DUPFD_CLOEXEC, 0)));
    socket_->watch_input([this] { handle_close(); });
    return {};
  }

  std::span<std::byte> get_data(uint16_t slot, const Request& request) const {
    return driver_->get_memory().subspan(driver_->get_data_address() + slot * kMaxPayloadBytes,
                                         request.length_bytes);
  }

  void submit(Request request) {
    if (!state_) return complete_later(std::move(request.callback), tl::unexpected(state_.error()));
    if (request.length_bytes > kMaxPayloadBytes ||
        request.offset_bytes % vhost_user::kSectorBytes != 0) {
      return complete_later(
          std::move(request.callback),
          make_error(ErrorCode::kInvalidArgument,
                     "offset_bytes={} length_bytes={} is unaligned or too long for vhost-user",
                     request.offset_bytes, request.length_bytes));
    }
    waiting_requests_.push_back(std::move(request));
    start_waiting_requests();
  }

  void start_waiting_requests() {
    while (!waiting_requests_.empty() && !free_slots_.empty()) {
      const uint16_t slot = free_slots_.back();
      free_slots_.pop_back();
      Request& request = requests_[slot] = std::move(waiting_requests_.front());
      waiting_requests_.pop_front();
      const std::span<std::byte> data = get_data(slot, request);
      copy_bytes(std::exchange(request.data, {}).span(), data.data());
      driver_->prepare_request(0, slot, request.type, request.offset_bytes,
                               {driver_->get_address(data.data()), data.size()});
      driver_->publish_head(0, slot);
      if (!kick_timer_->is_started()) kick_timer_->start(Duration::zero());
    }
  }

  void take_completions() {
    while (const auto completion = driver_->take_completion(0)) {
      Request& request = requests_[completion->slot];
      CHECK(request.callback != nullptr);
      Result<Buffer> result;
      if (completion->status != VIRTIO_BLK_S_OK) {
        result = make_error(ErrorCode::kIoError, "virtio status {}", completion->status);
      } else if (request.type == VIRTIO_BLK_T_IN) {
        result = Buffer::copy_from(get_data(completion->slot, request));
      }
      complete_later(std::exchange(request.callback, nullptr), std::move(result));
      free_slots_.push_back(completion->slot);
    }
    start_waiting_requests();
  }

  // The gateway sends nothing unasked.
  void handle_close() {
    state_ = make_error(ErrorCode::kConnectionClosed, "the gateway has closed the connection");
    info_.is_closed = true;
    call_.reset();
    socket_.reset();
    std::ranges::move(requests_, std::back_inserter(waiting_requests_));
    for (Request& request : std::exchange(waiting_requests_, {})) {
      if (request.callback) submit(std::move(request));
    }
  }

  Result<> state_;
  std::unique_ptr<GuestDriver> driver_;
  std::unique_ptr<AsyncDescriptor> call_;
  std::unique_ptr<AsyncDescriptor> socket_;
  std::array<Request, GuestDriver::kQueueSize> requests_;  // By slot.
  std::vector<uint16_t> free_slots_;
  std::deque<Request> waiting_requests_;
  const std::unique_ptr<Timer> kick_timer_;
};

}  // namespace

std::shared_ptr<AttachedVolume> open_vhost_user_volume(EventLoop& loop, const std::string& path,
                                                       VolumeId volume,
                                                       Client::Callback<void> on_opened) {
  return std::make_shared<VhostUserVolume>(loop, path, volume, std::move(on_opened));
}

}  // namespace buddy
