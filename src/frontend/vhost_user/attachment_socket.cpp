#include "frontend/vhost_user/attachment_socket.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <algorithm>

#include "common/checksum.h"
#include "common/log.h"
#include "frontend/vhost_user/socket_file.h"

namespace buddy::vhost_user {
namespace {

// Further front ends wait in the listener's backlog.
constexpr size_t kMaxConnectionCount = 4;
// For an attachment that has ended while the command could not reach this gateway.
constexpr Duration kCheckInterval = 60s;

// The endpoint's text, a space and the socket's path follow it. If the socket has connections, a
// zero byte, as many StoredProcess as fit, and one byte with the number of connections come last.
struct RecordHeader {
  uint64_t size_bytes = 0;
  uint64_t is_read_only = 0;
};
struct StoredProcess {
  uint32_t boot_hash = 0;
  uint32_t pid_namespace = 0;
  uint32_t pid = 0;
  uint32_t is_refused = 0;
  uint64_t start_ticks = 0;
};
constexpr size_t kRecordTrailerBytes = 2;

std::filesystem::path get_socket_path(const GatewayOptions& options, const Endpoint& endpoint) {
  const uint64_t hash = compute_checksum(std::as_bytes(std::span(endpoint.token)));
  return std::filesystem::path(options.socket_directory) / fmt::format("vhost-{:016x}", hash);
}

Result<> check_secrecy(const GatewayOptions& options, const std::filesystem::path& path) {
  if (!options.has_group_access || !is_listable_by_others(path.parent_path())) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "other users can list the gateway's socket directory {}, so with "
                    "socket_group_access they could use any socket: remove their read permission, "
                    "or give the gateway's first Unix socket a directory of its own",
                    path.parent_path().string());
}

}  // namespace

AttachmentSocket::AttachmentSocket(Context context, Endpoint endpoint)
    : context_(std::move(context)),
      endpoint_(std::move(endpoint)),
      path_(get_socket_path(context_.gateway.options, endpoint_)),
      disk_{.volume_name = endpoint_.volume_name},
      check_timer_(context_.gateway.runtime.create_timer([this] { handle_check_timer(); })) {}

std::unique_ptr<AttachmentSocket> AttachmentSocket::decode_record(const Context& context,
                                                                  const std::string& record) {
  ByteSpan bytes = std::as_bytes(std::span(record));
  RecordHeader header;
  const size_t separator = record.find(' ', sizeof(header));
  if (!consume_struct(bytes, header) || separator == std::string::npos) return nullptr;
  std::optional<Endpoint> endpoint =
      parse_endpoint(record.substr(sizeof(header), separator - sizeof(header)));
  if (!endpoint) return nullptr;
  auto socket = std::make_unique<AttachmentSocket>(context, std::move(*endpoint));
  socket->state_ = State::kInherited;
  const size_t trailer = std::min(record.find('\0', separator), record.size());
  socket->path_ = record.substr(separator + 1, trailer - separator - 1);
  if (trailer < record.size()) {
    socket->awaited_connection_count_ = static_cast<uint8_t>(record.back());
    bytes = std::as_bytes(std::span(record)).subspan(trailer + 1);
    for (StoredProcess stored; consume_struct(bytes, stored);) {
      const ProcessId process{stored.boot_hash, stored.pid_namespace, stored.pid,
                              stored.start_ticks};
      socket->awaited_processes_[process] = stored.is_refused != 0;
    }
  }
  socket->stored_record_ = record;
  socket->disk_.size_bytes = socket->min_size_bytes_ = header.size_bytes;
  socket->disk_.is_read_only = header.is_read_only != 0;
  return socket;
}

void AttachmentSocket::restore(std::optional<size_t> slot) {
  state_ = State::kStored;
  slot_ = slot ? *slot : context_.file.allocate_slot();
  if (!slot) stored_record_.clear();
  update_files();
  // After a failure, each check tries again.
  std::ignore = start_listening();
  add_check({});
}

void AttachmentSocket::check_attachment(Client::Callback<void> callback) {
  add_check({std::move(callback), /*trusts_absence=*/true});
}

void AttachmentSocket::handle_tick() {
  if (volume_ != nullptr && volume_->get_info().is_closed) handle_deletion();
  refresh_disk();
  if (has_waiting_connections_) accept_connections();
  for (const auto& connection : connections_) connection->handle_tick();
}

void AttachmentSocket::handle_deletion() {
  end({ErrorCode::kNotFound, fmt::format("volume '{}' has been deleted", disk_.volume_name)});
}

void AttachmentSocket::shut_down() {
  // A front end that has connected must get its handshake.
  if (listener_ != nullptr) unlink(path_.c_str());
  accept_connections();
  listener_.reset();
  is_released_ = true;
  stop_checks({ErrorCode::kUnavailable, "the gateway stops"});
  for (const auto& connection : connections_) connection->shut_down();
}

ReplacementRecord AttachmentSocket::hand_over() {
  ReplacementRecord record;
  record.message.set_vhost_user_socket(encode_record());
  FileDescriptor copy(listener_ != nullptr ? fcntl(listener_->get(), F_DUPFD_CLOEXEC, 0) : -1);
  if (copy.is_open()) record.descriptors.push_back(std::move(copy));
  listener_.reset();
  is_released_ = true;
  stop_checks({ErrorCode::kUnavailable, "the gateway is being replaced"});
  return record;
}

void AttachmentSocket::take_over(ReplacementRecord record) {
  if (!record.descriptors.empty()) watch_listener(std::move(record.descriptors.front()));
}

void AttachmentSocket::list_connections_outside_groups(
    std::vector<TransferableConnection*>& list) const {
  for (const auto& connection : connections_) {
    if (connection->is_outside_group()) list.push_back(connection.get());
  }
}

void AttachmentSocket::adopt_connection(const std::shared_ptr<ConnectionGroup>& group,
                                        ReplacementRecord record) {
  FrontEndConnection& connection = add_connection(std::move(record.descriptors.at(0)));
  connection.continue_transferred(group, std::move(record));
  update_files();
}

void AttachmentSocket::add_check(Check check) {
  if (is_released_ || state_ == State::kEnded || state_ == State::kInherited) return;
  checks_.push_back(std::move(check));
  if (checks_.size() == 1) start_check();
}

void AttachmentSocket::start_check() {
  if (volume_ != nullptr) return inspect_token();
  context_.gateway.client.reopen_volume(
      endpoint_.volume_name, endpoint_.volume,
      lifetime_.guard([this](const Result<std::shared_ptr<OpenVolume>>& volume) {
        if (!volume) return fail_check(volume.error());
        if ((*volume)->get_info().id != endpoint_.volume) {
          return fail_check({ErrorCode::kNotFound,
                             fmt::format("volume '{}' has been replaced", disk_.volume_name)});
        }
        volume_ = *volume;
        inspect_token();
      }));
}

void AttachmentSocket::inspect_token() {
  proto::AttachmentChange change;
  change.mutable_inspect()->set_token(endpoint_.token);
  volume_->change_attachments(
      change, lifetime_.guard(std::bind_front(&AttachmentSocket::handle_inspection, this)));
}

void AttachmentSocket::handle_inspection(const Result<proto::AttachmentResult>& result) {
  if (is_released_ || state_ == State::kEnded) return;
  // A key without self-attach loses its right to a volume with its last attachment there.
  if (!result && result.error().code != ErrorCode::kUnauthenticated)
    return fail_check(result.error());
  if (!result || !result->has_attachment()) {
    return end({ErrorCode::kFenced,
                fmt::format("the attachment of volume '{}' has ended", disk_.volume_name)});
  }
  if (result->size_bytes() != 0) min_size_bytes_ = result->size_bytes();
  if (state_ == State::kUnconfirmed) {
    if (encode_record().size() + kRecordTrailerBytes > SlotFile::kMaxRecordBytes) {
      return end({ErrorCode::kInvalidArgument,
                  fmt::format("the gateway's socket directory {} has too long a path",
                              path_.parent_path().string())});
    }
    if (const Result<> secrecy = check_secrecy(context_.gateway.options, path_); !secrecy)
      return end(secrecy.error());
    state_ = State::kStored;
    slot_ = context_.file.allocate_slot();
    disk_.size_bytes = volume_->get_info().size_bytes;
    disk_.is_read_only = result->attachment().is_read_only();
    update_files();
  }
  const Result<> listening = start_listening();
  if (!listening || !checks_.front().callback) return finish_check(listening);
  context_.file.verify_file();
  context_.file.call_when_durable(
      lifetime_.guard(std::bind_front(&AttachmentSocket::finish_check, this)));
}

void AttachmentSocket::fail_check(const Error& error) {
  if (is_released_ || state_ == State::kEnded) return;
  const bool is_absent =
      error.code == ErrorCode::kNotFound || error.code == ErrorCode::kUnauthenticated;
  if (state_ == State::kUnconfirmed || (is_absent && checks_.front().trusts_absence &&
                                        connections_.empty() && awaited_processes_.empty())) {
    return end(error);
  }
  if (is_absent) {
    context_.gateway.client.check_deletion(endpoint_.volume,
                                           lifetime_.guard([this] { handle_deletion(); }));
  }
  finish_check(tl::unexpected(error));
}

void AttachmentSocket::finish_check(const Result<>& result) {
  if (is_released_ || state_ == State::kEnded) return;
  const Check check = std::move(checks_.front());
  checks_.pop_front();
  check_timer_->start(add_jitter(context_.gateway.runtime, kCheckInterval));
  if (!checks_.empty()) start_check();
  if (check.callback) check.callback(result);
}

void AttachmentSocket::end(const Error& reason) {
  if (is_released_ || state_ == State::kEnded) return;
  if (std::exchange(state_, State::kEnded) == State::kStored)
    log_event(LogLevel::kInfo, "vhost_user_socket_removed", "reason={:?}", reason.message);
  end_reason_ = reason;
  check_timer_->start(kCheckInterval);
  for (const auto& connection : connections_) connection->refuse_requests(reason);
  update_files();
  stop_checks(reason);
  context_.on_changed();
}

void AttachmentSocket::handle_check_timer() {
  awaited_connection_count_ = 0;
  std::erase_if(awaited_processes_, [this](const auto& entry) {
    return context_.gateway.runtime.get_process_state(entry.first) != ProcessState::kRunning;
  });
  if (state_ == State::kEnded && awaits_front_end()) check_timer_->start(kCheckInterval);
  update_files();
  add_check({.trusts_absence = true});
}

void AttachmentSocket::update_files() {
  if (connections_.size() >= awaited_connection_count_) awaited_connection_count_ = 0;
  for (const auto& connection : connections_) {
    if (const auto& process = connection->get_process()) awaited_processes_.erase(*process);
  }
  if (is_released_ || !slot_) return;
  if (state_ == State::kEnded && !awaits_front_end()) {
    if (connections_.empty()) return remove_files();
    remove_listener();
  }
  const std::string record = encode_record();
  if (std::exchange(stored_record_, record) != record) context_.file.store_record(*slot_, record);
}

void AttachmentSocket::remove_files() {
  if (!slot_) return;
  remove_listener();
  context_.file.free_slot(*slot_);
  slot_.reset();
  context_.on_changed();
}

void AttachmentSocket::remove_listener() {
  unlink(path_.c_str());
  listener_.reset();
}

void AttachmentSocket::stop_checks(const Error& reason) {
  for (const Check& check : std::exchange(checks_, {})) {
    if (check.callback) check.callback(tl::unexpected(reason));
  }
}

const DiskProperties& AttachmentSocket::refresh_disk() {
  if (volume_ == nullptr || state_ != State::kStored || is_released_) return disk_;
  const uint64_t size_bytes = std::max(volume_->get_info().size_bytes, min_size_bytes_);
  if (std::exchange(disk_.size_bytes, size_bytes) != size_bytes) update_files();
  return disk_;
}

std::string AttachmentSocket::encode_record() const {
  const RecordHeader header{disk_.size_bytes, disk_.is_read_only ? 1U : 0U};
  std::string record = std::string(reinterpret_cast<const char*>(&header), sizeof(header)) +
                       format_endpoint(endpoint_) + ' ' + path_.string();
  const size_t count =
      std::max({connections_.size(), awaited_connection_count_, awaited_processes_.size()});
  // An earlier release may have stored a record that leaves no room.
  if (count == 0 || record.size() + kRecordTrailerBytes > SlotFile::kMaxRecordBytes) return record;
  std::map<ProcessId, bool> processes = awaited_processes_;
  for (const auto& connection : connections_) {
    if (const auto& process = connection->get_process())
      processes.emplace(*process, true).first->second &= connection->is_refused();
  }
  record += '\0';
  for (const auto& [process, is_refused] : processes) {
    const StoredProcess stored{process.boot_hash, process.pid_namespace, process.pid,
                               is_refused ? 1U : 0U, process.start_ticks};
    if (record.size() + sizeof(stored) >= SlotFile::kMaxRecordBytes) break;
    record.append(reinterpret_cast<const char*>(&stored), sizeof(stored));
  }
  return record + static_cast<char>(count);
}

Result<> AttachmentSocket::start_listening() {
  const Result<> secrecy = check_secrecy(context_.gateway.options, path_);
  if (!secrecy) {
    log_event(LogLevel::kError, "vhost_user_group_access_withheld", "volume={} reason={:?}",
              disk_.volume_name, secrecy.error().message);
  }
  const mode_t mode = get_socket_mode(context_.gateway.options.has_group_access && secrecy);
  // An inherited listener has the mode of the previous process's settings.
  if (listener_ != nullptr && chmod(path_.c_str(), mode) == 0) return {};
  Result<FileDescriptor> listener =
      listen_at_path(path_, mode, context_.gateway.runtime.generate_random());
  if (!listener) {
    log_event(LogLevel::kError, "vhost_user_listen_failed", "volume={} error={:?}",
              disk_.volume_name, listener.error().message);
    return tl::unexpected(listener.error());
  }
  watch_listener(std::move(*listener));
  return {};
}

void AttachmentSocket::watch_listener(FileDescriptor listener) {
  listener_ = context_.loop.adopt_descriptor(std::move(listener));
  listener_->watch_input([this] { accept_connections(); });
}

void AttachmentSocket::accept_connections() {
  has_waiting_connections_ = listener_ != nullptr;
  while (has_waiting_connections_ && connections_.size() < kMaxConnectionCount) {
    FileDescriptor socket(accept4(listener_->get(), nullptr, nullptr, SOCK_CLOEXEC));
    if (!socket.is_open()) {
      has_waiting_connections_ = errno != EAGAIN;
      break;
    }
    add_connection(std::move(socket));
  }
  update_files();
}

FrontEndConnection& AttachmentSocket::add_connection(FileDescriptor socket) {
  const auto entry = connections_.emplace(connections_.end());
  *entry = std::make_unique<FrontEndConnection>(
      context_.gateway, context_.loop, std::move(socket), format_endpoint(endpoint_),
      FrontEndConnection::Handlers{
          .get_disk = [this]() -> const DiskProperties& { return refresh_disk(); },
          .encode_socket_record = [this] { return encode_record(); },
          .on_identified = [this, entry] { admit_connection(**entry); },
          .on_finished = [this, entry] { remove_connection(entry); }});
  if (state_ == State::kEnded) (*entry)->refuse_requests(end_reason_);
  return **entry;
}

bool AttachmentSocket::has_other_front_end(const FrontEndConnection& connection) const {
  const std::optional<ProcessId>& process = connection.get_process();
  const auto is_connected_other = [&](const auto& other) {
    return other.get() != &connection && other->is_admitted() &&
           (!process || other->get_process() != process);
  };
  const auto is_awaited_other = [&](const auto& entry) {
    const auto& [other, is_refused] = entry;
    return !is_refused && other != process &&
           context_.gateway.runtime.get_process_state(other) == ProcessState::kRunning;
  };
  return std::ranges::any_of(connections_, is_connected_other) ||
         std::ranges::any_of(awaited_processes_, is_awaited_other);
}

void AttachmentSocket::admit_connection(FrontEndConnection& connection) {
  if (has_other_front_end(connection)) {
    connection.refuse_requests(
        {ErrorCode::kAttachedElsewhere, "another VM that still runs uses this socket"});
  }
  update_files();
}

void AttachmentSocket::remove_connection(ConnectionList::iterator connection) {
  connections_.erase(connection);
  // A migration's source loses its attachment without a command.
  if (checks_.empty()) add_check({});
  accept_connections();
  context_.on_changed();
}

}  // namespace buddy::vhost_user
