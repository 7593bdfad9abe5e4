#include "bench/gateway_client.h"

#include <utility>

#include "bench/gateway_volume.h"
#include "bench/vhost_user_volume.h"
#include "frontend/nbd/nbd_client_connection.h"

namespace buddy {
namespace {

class NbdVolume final : public GatewayVolume {
 public:
  NbdVolume(Runtime& runtime, const std::string& address, const Endpoint& endpoint,
            Callback<void> on_opened)
      : GatewayVolume(runtime, endpoint.volume),
        on_opened_(std::move(on_opened)),
        connection_(std::make_unique<NbdClientConnection>(
            runtime.connect(address), format_endpoint(endpoint),
            NbdClientConnection::Handlers{
                .on_opened = std::bind_front(&NbdVolume::handle_open, this),
                .get_data_bytes = std::bind_front(&NbdVolume::get_reply_bytes, this),
                .on_reply = std::bind_front(&NbdVolume::handle_reply, this),
                .on_closed = std::bind_front(&NbdVolume::handle_close, this)})) {}

  void read(uint64_t offset_bytes, uint64_t length_bytes, Callback<Buffer> callback) override {
    send_request(
        {.command = nbd::kRead, .offset_bytes = offset_bytes, .length_bytes = length_bytes}, {},
        {.reply_bytes = length_bytes, .callback = std::move(callback)});
  }

  void write(uint64_t offset_bytes, Buffer data, Callback<void> callback) override {
    const nbd::RequestHeader header{
        .command = nbd::kWrite, .offset_bytes = offset_bytes, .length_bytes = data.size()};
    send_request(header, std::move(data), {.callback = discard_data(std::move(callback))});
  }

  // The command has no reply, so the gateway's close completes it.
  void detach(Callback<void> callback) override {
    send_request(
        {.command = nbd::kDisconnect}, {},
        {.callback = [callback = std::move(callback)](const Result<Buffer>&) { callback({}); }});
  }

 private:
  struct Request {
    uint64_t reply_bytes = 0;
    Callback<Buffer> callback;
  };

  void send_request(nbd::RequestHeader header, Buffer data, Request request) {
    if (!connection_) return complete_later(std::move(request.callback), tl::unexpected(error_));
    header.cookie = ++last_cookie_;
    requests_.emplace(last_cookie_, std::move(request));
    connection_->send_command(header, std::move(data));
  }

  void handle_open(const nbd::ExportDescription& description) {
    info_.size_bytes = description.size_bytes;
    complete_later(std::exchange(on_opened_, nullptr), {});
  }

  uint64_t get_reply_bytes(uint64_t cookie) const { return requests_.at(cookie).reply_bytes; }

  void handle_reply(const nbd::SimpleReply& reply, ByteSpan data) {
    Callback<Buffer> callback = std::move(requests_.at(reply.cookie).callback);
    requests_.erase(reply.cookie);
    if (reply.error == nbd::kSuccess) {
      return complete_later(std::move(callback), Buffer::copy_from(data));
    }
    complete_later(std::move(callback),
                   make_error(ErrorCode::kIoError, "NBD error {}", reply.error.value()));
  }

  void handle_close(const Error& error) {
    error_ = error;
    info_.is_closed = true;
    if (on_opened_) complete_later(std::exchange(on_opened_, nullptr), tl::unexpected(error_));
    for (auto& [cookie, request] : std::exchange(requests_, {})) {
      complete_later(std::move(request.callback), tl::unexpected(error_));
    }
    connection_.reset();
  }

  Callback<void> on_opened_;
  std::map<uint64_t, Request> requests_;  // By cookie.
  uint64_t last_cookie_ = 0;
  // Null once it has closed with `error_`.
  std::unique_ptr<NbdClientConnection> connection_;
  Error error_{};
};

}  // namespace

void GatewayClient::open_volume(const std::string& name, Callback callback) {
  const auto on_opened = [this, name, callback = std::move(callback)](const Result<>& outcome) {
    const auto volume = std::move(opening_volumes_.extract(name).mapped());
    callback(outcome.map([&] { return std::shared_ptr(volume); }));
  };
  const Endpoint& endpoint = target_.endpoints.at(name);
  const auto socket = target_.sockets.find(name);
  opening_volumes_[name] =
      socket == target_.sockets.end()
          ? std::make_shared<NbdVolume>(loop_, target_.address, endpoint, on_opened)
          : open_vhost_user_volume(loop_, socket->second, endpoint.volume, on_opened);
}

}  // namespace buddy
