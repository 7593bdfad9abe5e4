#include <algorithm>
#include <atomic>
#include <utility>

#include "admin/snapshot_requests.h"
#include "buddy/client.h"
#include "client/volume_throttle.h"
#include "config/client_config.h"
#include "libbuddy/client_thread.h"

namespace buddy::api {
namespace {

constexpr std::chrono::milliseconds kMaxIoTimeout = std::chrono::days(365);
constexpr std::chrono::hours kMaxHandoverTimeout = 24h;

// Shared, because a callback may destroy its volume.
using CallbackCount = std::shared_ptr<std::atomic<uint64_t>>;

// `pending_count` includes the callback until it has returned.
AttachedVolume::Callback<void> adapt_callback(Volume::Callback callback,
                                              const CallbackCount& pending_count) {
  if (!callback) throw Error(ErrorCode::kInvalidArgument, "callback is empty, expected a function");
  ++*pending_count;
  return [callback = std::move(callback), pending_count](const Result<>& result) {
    callback(result ? std::nullopt : std::optional(convert_error(result.error())));
    --*pending_count;
  };
}

// The detach keeps `volume` and `thread_owner` alive until it has finished.
std::future<void> post_detach(const ClientThread& thread, std::shared_ptr<AttachedVolume> volume,
                              std::shared_ptr<ClientThread> thread_owner = nullptr) {
  const auto finished = std::make_shared<std::promise<void>>();
  std::future<void> future = finished->get_future();
  thread.post([volume = std::move(volume), finished, thread_owner = std::move(thread_owner)] {
    volume->detach([volume, finished, thread_owner](const Result<>&) { finished->set_value(); });
  });
  return future;
}

ClientOptions load_options(const std::string& config_path, std::chrono::milliseconds io_timeout) {
  if (io_timeout <= 0ms || io_timeout > kMaxIoTimeout) {
    throw Error(ErrorCode::kInvalidArgument,
                fmt::format("io_timeout={} ms must be positive and at most {} ms",
                            io_timeout.count(), kMaxIoTimeout.count()));
  }
  ClientOptions options = get_value_or_throw(load_client_options(config_path));
  options.io_timeout = io_timeout;
  options.shared_rate_limits = std::make_shared<SharedRateLimits>();
  return options;
}

// Protobuf cannot carry a name that is not UTF-8. The controller checks the rest.
std::string check_name(const std::string& name) {
  if (std::ranges::all_of(name, [](char letter) { return letter >= ' ' && letter <= '~'; })) {
    return name;
  }
  throw Error(ErrorCode::kInvalidArgument,
              fmt::format("invalid name {:?}: expected printable ASCII characters", name));
}

}  // namespace

// Posted functions use `volume` through a raw pointer: the destructor posts its release after them.
struct Volume::State {
  std::shared_ptr<ClientThread> thread;
  std::shared_ptr<AttachedVolume> volume;
  CallbackCount pending_count = std::make_shared<CallbackCount::element_type>();
  // Of the calls of detach() that share the pending detach. Only the client's thread uses this.
  std::vector<AttachedVolume::Callback<void>> detach_callbacks;
};

Volume::Volume(std::unique_ptr<State> state) : state_(std::move(state)) {}

Volume::Volume(Volume&&) noexcept = default;

Volume::~Volume() {
  if (state_ == nullptr) return;
  if (ClientThread::is_in_callback()) {
    post_detach(*state_->thread, std::move(state_->volume), state_->thread);
    return;
  }
  // A callback may call this volume's methods, and so start further requests.
  while (*state_->pending_count > 0) post_detach(*state_->thread, state_->volume).wait();
  post_detach(*state_->thread, std::move(state_->volume)).wait();
}

uint64_t Volume::get_size_bytes() const {
  const AttachedVolume* volume = state_->volume.get();
  if (state_->thread->is_current_thread()) return volume->get_info().size_bytes;
  return state_->thread->call_and_wait<uint64_t>(
      [volume](auto callback) { callback(volume->get_info().size_bytes); });
}

void Volume::read(uint64_t offset_bytes, std::span<std::byte> destination) {
  const Buffer data = state_->thread->call_and_wait<Buffer>([=, this](auto callback) {
    state_->volume->read(offset_bytes, destination.size(), std::move(callback));
  });
  std::ranges::copy(data.span(), destination.begin());
}

void Volume::write(uint64_t offset_bytes, std::span<const std::byte> data) {
  // After a timeout the buffer may still be in a send queue, so it cannot be the caller's.
  state_->thread->call_and_wait<void>([=, this, copy = Buffer::copy_from(data)](auto callback) {
    state_->volume->write(offset_bytes, copy, std::move(callback));
  });
}

void Volume::write_zeroes(uint64_t offset_bytes, uint64_t length_bytes) {
  state_->thread->call_and_wait<void>([=, this](auto callback) {
    state_->volume->write_zeroes(offset_bytes, length_bytes, std::move(callback));
  });
}

std::vector<BlockStatus> Volume::get_block_status(uint64_t offset_bytes, uint64_t length_bytes) {
  const auto runs =
      state_->thread->call_and_wait<std::vector<buddy::BlockStatus>>([=, this](auto callback) {
        state_->volume->get_block_status(offset_bytes, length_bytes, std::move(callback));
      });
  std::vector<BlockStatus> statuses;
  statuses.reserve(runs.size());
  for (const buddy::BlockStatus& run : runs) statuses.push_back({run.length_bytes, run.is_zero});
  return statuses;
}

std::vector<ChangedRange> Volume::get_changes(const std::string& earlier_name,
                                              uint64_t offset_bytes, uint64_t length_bytes) {
  auto* snapshot = dynamic_cast<OpenSnapshot*>(state_->volume.get());
  if (snapshot == nullptr) throw Error(ErrorCode::kInvalidArgument, "only a snapshot has changes");
  const auto& sequences = snapshot->get_snapshot_info().earlier_snapshots;
  if (!sequences.contains(earlier_name)) {
    throw Error(ErrorCode::kNotFound,
                fmt::format("there is no earlier snapshot {}", quote_text(earlier_name)));
  }
  const auto runs =
      state_->thread->call_and_wait<std::vector<buddy::BlockStatus>>([&](auto callback) {
        snapshot->get_changes(sequences.at(earlier_name), offset_bytes, length_bytes,
                              std::move(callback));
      });
  std::vector<ChangedRange> ranges;
  ranges.reserve(runs.size());
  for (const buddy::BlockStatus& run : runs) ranges.push_back({run.length_bytes, !run.is_zero});
  return ranges;
}

void Volume::detach() {
  state_->thread->call_and_wait<void>([state = state_.get()](auto callback) {
    state->detach_callbacks.emplace_back(std::move(callback));
    if (state->detach_callbacks.size() > 1) return;
    state->volume->detach([state](const Result<>& result) {
      for (const auto& waiting_callback : std::exchange(state->detach_callbacks, {}))
        waiting_callback(result);
    });
  });
}

void Volume::read_async(uint64_t offset_bytes, std::span<std::byte> destination,
                        Callback callback) {
  auto store_data = [destination,
                     callback = adapt_callback(std::move(callback), state_->pending_count)](
                        const Result<Buffer>& data) {
    if (!data) return callback(tl::unexpected(data.error()));
    std::ranges::copy(data->span(), destination.begin());
    callback({});
  };
  state_->thread->post([=, volume = state_->volume.get(), store = std::move(store_data)]() mutable {
    volume->read(offset_bytes, destination.size(), std::move(store));
  });
}

void Volume::write_async(uint64_t offset_bytes, std::span<const std::byte> data,
                         Callback callback) {
  state_->thread->post(
      [offset_bytes, volume = state_->volume.get(), copy = Buffer::copy_from(data),
       callback = adapt_callback(std::move(callback), state_->pending_count)]() mutable {
        volume->write(offset_bytes, std::move(copy), std::move(callback));
      });
}

void Volume::write_zeroes_async(uint64_t offset_bytes, uint64_t length_bytes, Callback callback) {
  state_->thread->post(
      [offset_bytes, length_bytes, volume = state_->volume.get(),
       callback = adapt_callback(std::move(callback), state_->pending_count)]() mutable {
        volume->write_zeroes(offset_bytes, length_bytes, std::move(callback));
      });
}

Client::Client(const std::string& config_path, std::chrono::milliseconds io_timeout)
    : thread_(std::make_shared<ClientThread>(std::filesystem::absolute(config_path),
                                             load_options(config_path, io_timeout))) {}

Volume Client::attach_volume(const std::string& name, AttachMode mode) {
  auto volume = thread_->call_and_wait<std::shared_ptr<AttachedVolume>>([&](auto callback) {
    thread_->get_client().attach_volume(name, mode == AttachMode::kForced, std::move(callback));
  });
  return Volume(std::make_unique<Volume::State>(Volume::State{thread_, std::move(volume)}));
}

Volume Client::open_snapshot(const std::string& path) {
  auto snapshot = thread_->call_and_wait<std::shared_ptr<AttachedVolume>>([&](auto callback) {
    thread_->get_snapshot_client().open_snapshot(path, std::move(callback));
  });
  return Volume(std::make_unique<Volume::State>(Volume::State{thread_, std::move(snapshot)}));
}

uint64_t Client::look_up_size_bytes(const std::string& name) {
  const auto look_up = [&](auto callback) {
    thread_->get_client().look_up_volume(name, std::move(callback));
  };
  return thread_->call_and_wait<VolumeInfo>(look_up).size_bytes;
}

std::vector<std::string> Client::list_volumes() {
  return thread_->call_and_wait<std::vector<std::string>>(
      [&](auto callback) { thread_->get_client().list_volumes(std::move(callback)); });
}

void Client::allow_handover(const std::string& name, std::chrono::seconds timeout) {
  if (timeout < 1s || timeout > kMaxHandoverTimeout) {
    throw Error(ErrorCode::kInvalidArgument,
                fmt::format("the handover timeout is {} s, expected 1 s to {} h", timeout.count(),
                            kMaxHandoverTimeout.count()));
  }
  proto::AttachmentChange change;
  change.mutable_allow_handover()->set_timeout_seconds(timeout.count());
  thread_->call_and_wait<proto::AttachmentResult>([&](auto callback) {
    thread_->get_client().change_attachments(name, change, std::move(callback));
  });
}

void Client::create_volume(const std::string& name, uint64_t size_bytes) {
  proto::AdminRequest request;
  proto::VolumeSpecification& volume = *request.mutable_create_volumes()->add_volumes();
  volume.set_name(check_name(name));
  volume.set_size_bytes(size_bytes);
  volume.set_preferred_zone(thread_->get_options().zone);
  get_value_or_throw(thread_->connect_admin_client()->call(request));
}

void Client::resize_volume(const std::string& name, uint64_t size_bytes) {
  proto::AdminRequest request;
  request.mutable_resize_volume()->set_name(check_name(name));
  request.mutable_resize_volume()->set_size_bytes(size_bytes);
  get_value_or_throw(thread_->connect_admin_client()->call(request));
  // The answer's route raises the size of this client's attachment, which a push does only later.
  look_up_size_bytes(name);
}

void Client::delete_volume(const std::string& name, DeleteMode mode) {
  get_value_or_throw(thread_->connect_admin_client()->delete_volume(check_name(name),
                                                                    mode == DeleteMode::kForced));
}

void Client::create_snapshot(const std::string& path) {
  get_value_or_throw(thread_->connect_admin_client()->call(
      get_value_or_throw(make_create_snapshot_request(path))));
}

std::vector<Snapshot> Client::list_snapshots(const std::string& volume_name) {
  proto::AdminRequest request;
  request.mutable_show_volume()->set_name(check_name(volume_name));
  const proto::AdminReply reply =
      get_value_or_throw(thread_->connect_admin_client()->call(request));
  get_value_or_throw(check_snapshots_known(reply.volume()));
  std::vector<Snapshot> snapshots;
  for (const proto::SnapshotDescription& snapshot : reply.volume().snapshots()) {
    if (snapshot.is_pending()) continue;
    snapshots.push_back({snapshot.name(), snapshot.size_bytes(),
                         std::chrono::system_clock::from_time_t(snapshot.creation_time())});
  }
  return snapshots;
}

void Client::delete_snapshot(const std::string& path) {
  get_value_or_throw(thread_->connect_admin_client()->call(
      get_value_or_throw(make_delete_snapshot_request(path))));
}

void Client::clone_snapshot(const std::string& path, const std::string& new_name) {
  proto::AdminRequest request = get_value_or_throw(make_clone_request(path, new_name));
  request.mutable_create_volumes()->mutable_volumes(0)->set_preferred_zone(
      thread_->get_options().zone);
  get_value_or_throw(thread_->connect_admin_client()->call(request));
}

void Client::roll_back_volume(const std::string& path) {
  get_value_or_throw(thread_->connect_admin_client()->roll_back_volume(path, /*is_forced=*/false));
}

}  // namespace buddy::api
