#include "simulator/cluster/nbd_guest.h"

#include <algorithm>
#include <list>

#include "attachment/endpoint.h"
#include "checkers/sector_content.h"
#include "client/completion_queue.h"
#include "common/check.h"
#include "common/lifetime.h"
#include "common/log.h"
#include "frontend/nbd/nbd_client_connection.h"
#include "rpc/lineage.h"
#include "simulator/cluster/simulated_administrator.h"

namespace buddy {
namespace {

constexpr Duration kReconnectDelay = 1s;
constexpr Duration kPathOutageDuration = 6s;
constexpr Duration kSilenceTimeout = 4s;
constexpr Duration kOpenTimeout = 30s;
constexpr int kMaxRefusalCount = 8;
// A restore of the control plane can bring back a missing volume, so the guest retries for longer.
constexpr int kMaxNotFoundCount = 32;
constexpr uint64_t kMaxCommandBytes = UINT32_MAX;
constexpr auto kReadOnlyMessage = "read-only";
constexpr uint64_t kKeepaliveCookie = 0;
constexpr auto kIdentityRefusalText = "cannot be told from";

[[noreturn]] void fail_unsupported() {
  fail_check(__FILE__, __LINE__, "NBD does not have this operation");
}

std::vector<BlockStatus> find_zero_sectors(const Buffer& data) {
  std::vector<BlockStatus> runs;
  for (uint64_t offset = 0; offset < data.size(); offset += kSectorBytes) {
    runs.push_back(
        {kSectorBytes, std::ranges::all_of(data.span().subspan(offset, kSectorBytes),
                                           [](std::byte byte) { return byte == std::byte{0}; })});
  }
  return runs;
}

class GuestVolume final : public AttachedVolume {
 public:
  GuestVolume(SimulatedHost& host, const GuestOptions& options, const std::string& name,
              bool is_forced, Callback<void> on_opened)
      : host_(host),
        gateway_host_(
            *options.gateway_hosts[host.generate_random() % options.gateway_hosts.size()]),
        address_(fmt::format("{}:{}", gateway_host_.get_name(), kNbdPort)),
        get_operator_(options.get_operator),
        name_(name),
        is_reader_(options.is_reader || is_snapshot_path(name)),
        is_direct_(options.is_local && !(options.has_proxy && host.generate_random() % 2 == 0)),
        may_lose_path_(!is_direct_ && !options.is_path_reliable),
        process_{
            .boot_hash = 1, .pid_namespace = 1, .pid = 1, .start_ticks = host.generate_random()},
        identity_{host.get_name()},
        export_name_(name),
        on_opened_(std::move(on_opened)),
        callbacks_(host, [](std::function<void()>& callback) { callback(); }),
        reconnect_timer_(host.create_timer([this] { connect(); })),
        silence_timer_(host.create_timer([this] { handle_silence(); })) {
    if (is_direct_) {
      identity_.process = process_;
      identity_.arguments = {"qemu-system-x86_64", options.is_incoming ? "-incoming" : "-S"};
      gateway_host_.set_process_state(process_, ProcessState::kRunning);
    } else if (options.is_local) {
      identity_.process = ProcessId{.boot_hash = 1, .pid_namespace = 1, .pid = 2};
      identity_.arguments = {"socat"};
    }
    const bool has_suffix = options.may_use_token && !is_snapshot_path(name) &&
                            name.find('+') == std::string::npos && host.generate_random() % 2 == 0;
    if (has_suffix && !is_reader_) {
      create_token(is_forced && options.may_force);
      return;
    }
    if (has_suffix) export_name_ += "+ro";
    connect();
  }

  ~GuestVolume() override {
    gateway_host_.set_process_state(process_, ProcessState::kEnded);
    if (token_name_.empty()) return;
    get_operator_().change_attachments(name_, make_detach(token_name_), [](const auto&) {});
  }

  VolumeInfo get_info() const override { return {.size_bytes = size_bytes_, .is_closed = !state_}; }
  GuestConnection describe_connection() const {
    return {address_, connection_ == nullptr, is_refused_};
  }

  void read(uint64_t offset_bytes, uint64_t length_bytes, Callback<Buffer> callback) override {
    submit({.command = nbd::kRead, .offset_bytes = offset_bytes, .length_bytes = length_bytes}, {},
           std::move(callback));
  }

  void write(uint64_t offset_bytes, Buffer data, Callback<void> callback) override {
    submit({.command = nbd::kWrite, .offset_bytes = offset_bytes, .length_bytes = data.size()},
           data, ignore_data(std::move(callback)));
  }

  void write_zeroes(uint64_t offset_bytes, uint64_t length_bytes,
                    Callback<void> callback) override {
    if (length_bytes > kMaxCommandBytes) {
      // Both halves are submitted at once, so that later requests follow them.
      const auto first_result = std::make_shared<std::optional<Result<>>>();
      const auto finish_half = [first_result, callback](const Result<>& result) {
        if (*first_result) return callback(result ? **first_result : result);
        *first_result = result;
      };
      const uint64_t half_bytes = length_bytes / 2 / kBlockBytes * kBlockBytes;
      write_zeroes(offset_bytes, half_bytes, finish_half);
      return write_zeroes(offset_bytes + half_bytes, length_bytes - half_bytes, finish_half);
    }
    const bool is_provisioned = length_bytes <= kMiB && host_.generate_random() % 2 == 0;
    submit({.flags = is_provisioned ? nbd::kNoHole : 0,
            .command = nbd::kWriteZeroes,
            .offset_bytes = offset_bytes,
            .length_bytes = length_bytes},
           {}, ignore_data(std::move(callback)));
  }

  void get_block_status(uint64_t offset_bytes, uint64_t length_bytes,
                        Callback<std::vector<BlockStatus>> callback) override {
    read(offset_bytes, length_bytes,
         [callback](const Result<Buffer>& data) { callback(data.map(find_zero_sectors)); });
  }

  void detach(Callback<void> callback) override {
    submit({.command = nbd::kDisconnect}, {}, ignore_data(std::move(callback)));
  }

  void provision_zeroes(uint64_t, uint64_t, Callback<void>) override { fail_unsupported(); }

 private:
  struct Request {
    // A guest does not overlap requests whose order matters.
    bool must_follow(const Request& earlier) const {
      const nbd::RequestHeader& other = earlier.header;
      return header.command == nbd::kDisconnect ||
             ((header.command != nbd::kRead || other.command != nbd::kRead) &&
              header.offset_bytes < other.offset_bytes + other.length_bytes &&
              other.offset_bytes < header.offset_bytes + header.length_bytes);
    }

    nbd::RequestHeader header;
    Buffer data;
    Callback<Buffer> callback;
    bool is_sent = false;
  };

  static Callback<Buffer> ignore_data(Callback<void> callback) {
    return [callback = std::move(callback)](const Result<Buffer>& result) {
      callback(result.map([](const Buffer&) {}));
    };
  }

  // Runs `handler` on the guest's host, which may be paused while the operator's is not.
  void send_change(const proto::AttachmentChange& change,
                   const std::function<void(const proto::AttachmentResult&)>& handler) {
    get_operator_().change_attachments(
        name_, change, lifetime_.guard([=, this](const Result<proto::AttachmentResult>& result) {
          callbacks_.push([=, this] {
            if (result) return handler(*result);
            // The writer that was to be replaced may have ended.
            const bool is_outdated = !change.attach().replaced_name().empty() &&
                                     result.error().code == ErrorCode::kNotFound;
            handle_close({is_outdated ? ErrorCode::kUnavailable : result.error().code,
                          result.error().message});
          });
        }));
  }

  void create_token(bool replaces_writer) {
    token_name_ = fmt::format("guest-{:x}", process_.start_ticks);
    get_operator_().look_up_volume(
        name_, lifetime_.guard([=, this](const Result<VolumeInfo>& info) {
          if (!info) return callbacks_.push([=, this] { handle_close(info.error()); });
          send_change(make_inspection(), [=, this](const proto::AttachmentResult& inspected) {
            const auto* writer = find_by_role(inspected.table(), proto::Attachment::WRITER);
            proto::AttachmentChange change = make_attach(
                token_name_, writer != nullptr && replaces_writer ? writer->name() : "");
            change.mutable_attach()->set_gateway(gateway_host_.get_name());
            send_change(change, [=, this](const proto::AttachmentResult& attached) {
              export_name_ = format_endpoint({name_, info->id, attached.attachment().token()});
              connect();
            });
          });
        }));
  }

  bool has_token() const { return !token_name_.empty() || parse_endpoint(name_).has_value(); }

  // Marks the refusals that another client of the name can justify, without being a writer.
  Error classify_refusal(const Error& error) const {
    const bool is_by_marker = error.message.find("may be one that opened") != std::string::npos;
    CHECK(!(is_by_marker && has_token()));
    const bool is_uncertain = !is_direct_ && !has_token();
    if (error.code != ErrorCode::kAttachedElsewhere || !(is_by_marker || is_uncertain))
      return error;
    const bool is_locked = error.message.find("locked name") != std::string::npos;
    return {error.code,
            fmt::format("{} another client of export '{}': {}{}", kIdentityRefusalText, name_,
                        error.message, is_locked && has_sent_write_ ? kUncertainGuestSuffix : "")};
  }

  void submit(nbd::RequestHeader header, Buffer data, Callback<Buffer> callback) {
    header.cookie = ++last_cookie_;
    requests_.push_back({header, std::move(data), std::move(callback)});
    if (!state_) return close(state_.error());
    // As QEMU does, it reconnects only for a request.
    if (connection_ == nullptr && !reconnect_timer_->is_started()) connect();
    send_ready_requests();
  }

  void connect() {
    host_.set_identity(identity_);
    connection_ = std::make_unique<NbdClientConnection>(
        host_.connect(address_), export_name_,
        NbdClientConnection::Handlers{
            .on_opened = [this](const nbd::ExportDescription& info) { handle_open(info); },
            .get_data_bytes = [this](uint64_t cookie) { return get_data_bytes(cookie); },
            .on_reply = [this](const auto& reply, ByteSpan data) { handle_reply(reply, data); },
            .on_closed = [this](const Error& error) { handle_close(error); }});
    silence_timer_->start(kOpenTimeout);
  }

  void handle_open(const nbd::ExportDescription& description) {
    log_event(LogLevel::kInfo, "guest_connected", "address={} export={} is_reconnect={}", address_,
              export_name_, on_opened_ == nullptr);
    silence_timer_->start(kSilenceTimeout);
    if ((description.flags & nbd::kReadOnly) != 0 && !is_reader_) {
      // QEMU rejects such a reconnect with a disconnect command, and then retries.
      if (!on_opened_) connection_->send_command({.command = nbd::kDisconnect});
      return callbacks_.push([this] {
        handle_close({ErrorCode::kAttachedElsewhere, kReadOnlyMessage});
      });
    }
    is_refused_ = false;
    not_found_count_ = 0;
    if (on_opened_) {
      size_bytes_ = description.size_bytes;
      callbacks_.push([callback = std::exchange(on_opened_, nullptr)] { callback({}); });
    }
    send_ready_requests();
  }

  void send_ready_requests() {
    if (connection_ == nullptr || !connection_->is_open() || is_path_lost_) return;
    for (auto request = requests_.begin(); request != requests_.end(); ++request) {
      const auto blocks = [&](const Request& earlier) { return request->must_follow(earlier); };
      if (request->is_sent || std::any_of(requests_.begin(), request, blocks)) continue;
      request->is_sent = true;
      has_sent_write_ |= request->header.command != nbd::kRead;
      connection_->send_command(request->header, request->data);
    }
  }

  std::list<Request>::iterator find_request(uint64_t cookie) {
    const auto request = std::ranges::find_if(
        requests_, [&](const Request& candidate) { return candidate.header.cookie == cookie; });
    CHECK(request != requests_.end() && request->is_sent);
    return request;
  }

  uint64_t get_data_bytes(uint64_t cookie) {
    if (cookie == kKeepaliveCookie) return 0;
    const nbd::RequestHeader& header = find_request(cookie)->header;
    return header.command == nbd::kRead ? header.length_bytes.value() : 0;
  }

  void handle_reply(const nbd::SimpleReply& reply, ByteSpan data) {
    if (reply.cookie == kKeepaliveCookie || is_path_lost_) return;
    if (may_lose_path_ && requests_.size() == 1 && host_.generate_random() % 20 == 0) {
      is_path_lost_ = true;
      callbacks_.push([this] { lose_path(); });
      if (host_.generate_random() % 2 == 0) return;  // The reply stays unread.
    }
    silence_timer_->start(kSilenceTimeout);
    Result<Buffer> result = Buffer::copy_from(data);
    const auto request = find_request(reply.cookie);
    if (reply.error != nbd::kSuccess) {
      result = make_error(reply.error == nbd::kNoSpace        ? ErrorCode::kNoSpace
                          : reply.error == nbd::kNotPermitted ? ErrorCode::kFenced
                          : reply.error == nbd::kIoError      ? ErrorCode::kDamaged
                                                              : ErrorCode::kProtocolViolation,
                          "NBD error {}", reply.error.value());
    }
    finish_request(request, result);
    send_ready_requests();
  }

  // The gateway sees an orderly close with every reply delivered.
  void lose_path() {
    is_path_lost_ = false;
    connection_.reset();
    for (Request& request : requests_) request.is_sent = false;
    reconnect_timer_->start(add_jitter(host_, kPathOutageDuration));
  }

  void handle_silence() {
    silence_timer_->start(kSilenceTimeout);
    if (connection_ == nullptr || (connection_->is_open() && requests_.empty())) return;
    // The connections of an identified process are concurrent, so it must not abandon one.
    if (!is_direct_ || !connection_->is_open()) {
      return handle_close({ErrorCode::kTimeout, "the gateway does not answer"});
    }
    // Stands for the close that a local process gets when its gateway's host loses power.
    connection_->send_command({.command = nbd::kFlush, .cookie = kKeepaliveCookie});
  }

  void handle_close(const Error& cause) {
    const Error error = classify_refusal(cause);
    connection_.reset();
    if (on_opened_) {
      return callbacks_.push([callback = std::exchange(on_opened_, nullptr), error] {
        callback(tl::unexpected(error));
      });
    }
    if (error.code == ErrorCode::kAttachedElsewhere && ++refusal_count_ == kMaxRefusalCount) {
      return close({ErrorCode::kFenced, error.message});
    }
    if (error.code == ErrorCode::kUnavailable && error.message.ends_with("does not exist") &&
        ++not_found_count_ == kMaxNotFoundCount) {
      return close({ErrorCode::kNotFound, error.message});
    }
    is_refused_ = error.code == ErrorCode::kAttachedElsewhere || error.code == ErrorCode::kNotFound;
    if (requests_.empty()) return;
    if (requests_.front().header.command == nbd::kDisconnect) return close(error);
    for (Request& request : requests_) request.is_sent = false;
    reconnect_timer_->start(add_jitter(host_, kReconnectDelay));
  }

  void close(const Error& error) {
    state_ = tl::unexpected(Error(error));
    while (!requests_.empty()) finish_request(requests_.begin(), tl::unexpected(state_.error()));
  }

  void finish_request(std::list<Request>::iterator request, const Result<Buffer>& result) {
    callbacks_.push([callback = std::move(request->callback), result] { callback(result); });
    requests_.erase(request);
  }

  SimulatedHost& host_;
  SimulatedHost& gateway_host_;
  const std::string address_;
  const std::function<Client&()> get_operator_;
  const std::string name_;
  const bool is_reader_;
  const bool is_direct_;
  const bool may_lose_path_;
  const ProcessId process_;
  PeerIdentity identity_;
  std::string token_name_;  // Empty unless the operator creates a token for this guest.
  std::string export_name_;
  Callback<void> on_opened_;  // Null once the first handshake has ended.
  uint64_t size_bytes_ = 0;
  Result<> state_;
  std::list<Request> requests_;
  uint64_t last_cookie_ = 0;
  int refusal_count_ = 0;
  int not_found_count_ = 0;
  bool is_refused_ = false;
  bool is_path_lost_ = false;
  bool has_sent_write_ = false;
  CompletionQueue<std::function<void()>> callbacks_;
  std::unique_ptr<NbdClientConnection> connection_;
  std::unique_ptr<Timer> reconnect_timer_;
  std::unique_ptr<Timer> silence_timer_;
  Lifetime lifetime_;
};

class NbdGuest final : public Client {
 public:
  NbdGuest(SimulatedHost& host, GuestOptions options) : host_(host), options_(std::move(options)) {}

  void attach_volume(const std::string& name, bool is_forced,
                     Callback<std::shared_ptr<AttachedVolume>> callback) override {
    const auto entry = opening_volumes_.emplace(opening_volumes_.end());
    *entry = std::make_shared<GuestVolume>(
        host_, options_, name, is_forced,
        [this, entry, callback = std::move(callback)](const Result<>& result) {
          std::shared_ptr<AttachedVolume> volume = std::move(*entry);
          opening_volumes_.erase(entry);
          callback(result.map([&] { return volume; }));
        });
  }

  void open_volume(const std::string&, Callback<std::shared_ptr<OpenVolume>>) override {
    fail_unsupported();
  }
  void change_attachments(const std::string&, proto::AttachmentChange,
                          Callback<proto::AttachmentResult>) override {
    fail_unsupported();
  }
  void reserve_volume(const std::string&, VolumeId, bool, Callback<VolumeReservation>) override {
    fail_unsupported();
  }
  void request_reconnect(const std::string&, VolumeId, Callback<void>) override {
    fail_unsupported();
  }
  void look_up_volume(const std::string&, Callback<VolumeInfo>) override { fail_unsupported(); }
  void list_volumes(Callback<std::vector<std::string>>) override { fail_unsupported(); }
  void collect_metrics(MetricList&) const override {}

 private:
  SimulatedHost& host_;
  const GuestOptions options_;
  std::list<std::shared_ptr<GuestVolume>> opening_volumes_;
};

}  // namespace

bool is_identity_refusal(const Error& error) {
  return error.message.find(kIdentityRefusalText) != std::string::npos;
}

std::unique_ptr<Client> create_nbd_guest(SimulatedHost& host, GuestOptions options) {
  return std::make_unique<NbdGuest>(host, std::move(options));
}

GuestConnection describe_guest_connection(const AttachedVolume& volume) {
  return dynamic_cast<const GuestVolume&>(volume).describe_connection();
}

}  // namespace buddy
