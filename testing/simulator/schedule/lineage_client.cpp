#include "simulator/schedule/lineage_client.h"

#include <ranges>

#include "checkers/violation.h"
#include "rpc/lineage.h"

namespace buddy {
namespace {

constexpr Duration kRetryDelay = 500ms;
constexpr auto kPermitTimeout = 10s;

bool is_contention(const Error& error) {
  return error.code == ErrorCode::kFenced || error.code == ErrorCode::kAttachedElsewhere;
}

}  // namespace

LineageClient::LineageClient(SimulatedCluster& cluster)
    : SimulatedProcess(cluster.get_world(), cluster.add_cell_prefix("lineage-client")),
      cluster_(cluster) {
  start();
}

void LineageClient::create_program() {
  ClientOptions options = cluster_.get_client_options();
  options.io_timeout = 30min;
  for (auto& client : native_clients_) client = create_client(host_, options);
  snapshot_client_ = create_snapshot_client(host_, options);
  GuestOptions guest = cluster_.make_guest_options();
  guest.is_local = world_.get_random().generate_bool(0.5);
  if (!guest.gateway_hosts.empty()) guest_ = create_nbd_guest(host_, std::move(guest));
}

void LineageClient::count_event(std::string_view name) const {
  ++cluster_.get_observations().counters[fmt::format("lineage.{}", name)];
}

void LineageClient::record_result(std::string_view subject, const Result<>& result) const {
  if (result) return;
  cluster_.get_observations().record_result(
      make_violation("snapshots: {}: {}", subject, result.error().message));
}

LineageSession::LineageSession(LineageClient& client, std::string name, VolumeId volume)
    : client_(client),
      world_(client.get_cluster().get_world()),
      name_(std::move(name)),
      volume_(volume) {
  client.get_sessions().push_back(this);
}

LineageSession::~LineageSession() {
  std::erase(client_.get_sessions(), this);
  client_.get_cluster().get_observations().lineage_waits.erase(name_);
}

uint64_t LineageSession::get_size_bytes() const {
  return handle_ ? handle_->get_info().size_bytes : 0;
}

void LineageSession::open_handle(bool may_use_gateway) {
  if (handle_ || is_opening_ || is_backing_off_) return;
  is_opening_ = true;
  is_guest_ =
      may_use_gateway && client_.find_guest() != nullptr && world_.get_random().generate_bool(0.6);
  has_competitor_ |= is_guest_;
  const Client::Callback<std::shared_ptr<AttachedVolume>> on_opened =
      lifetime_.guard([this](Result<std::shared_ptr<AttachedVolume>> handle) {
        finish_opening(std::move(handle));
      });
  if (is_guest_) return client_.find_guest()->attach_volume(name_, false, on_opened);
  if (is_snapshot_path(name_)) return client_.get_snapshot_client().open_snapshot(name_, on_opened);
  client_.get_native_client(client_index_).attach_volume(name_, has_competitor_, on_opened);
}

void LineageSession::finish_opening(Result<std::shared_ptr<AttachedVolume>> handle) {
  is_opening_ = false;
  log_event(LogLevel::kInfo, "lineage_opened", "name={} is_guest={} error={}", name_, is_guest_,
            handle ? "" : handle.error().message);
  if (!handle) {
    check_attachment_error(handle.error());
    return advance_later();
  }
  handle_ = std::move(*handle);
  advance();
}

void LineageSession::close_handle(Continuation on_closed) {
  on_closed_ = std::move(on_closed);
  advance();
}

void LineageSession::advance_handover() {
  if (!handle_ || is_guest_ || is_opening_ || is_closing()) return;
  if (standby_) {
    if (!requests_.empty()) return;
    handle_ = std::move(standby_);
    client_index_ = 1 - client_index_;
    is_takeover_pending_ = true;
    return client_.count_event("handover");
  }
  // The volume has one successor at most.
  if (is_takeover_pending_) return;
  is_opening_ = has_competitor_ = true;
  const auto on_attached = lifetime_.guard([this](Result<std::shared_ptr<AttachedVolume>> handle) {
    is_opening_ = false;
    if (!handle) check_attachment_error(handle.error());
    if (handle && handle_) standby_ = std::move(*handle);
    advance();
  });
  Client& other = client_.get_native_client(1 - client_index_);
  other.change_attachments(
      name_, make_permit(kPermitTimeout),
      lifetime_.guard([=, this, &other](const Result<proto::AttachmentResult>& status) {
        const Client::Callback<std::shared_ptr<AttachedVolume>> callback = on_attached;
        // A silent writer may have become a candidate or lost its attachment.
        if (!status && status.error().code == ErrorCode::kFailedPrecondition)
          return callback(make_error(ErrorCode::kAttachedElsewhere, "{}", status.error().message));
        if (!status) return callback(tl::unexpected(status.error()));
        other.attach_volume(name_, /*is_forced=*/false, callback);
      }));
}

void LineageSession::advance() {
  if (!is_backing_off_ && !is_detaching_ && (!requests_.empty() || is_closing())) {
    // An attach that has timed out may hold the volume, so even a close first attaches.
    open_handle(/*may_use_gateway=*/false);
    if (handle_) send_requests();
    if (handle_ && requests_.empty() && !is_opening_) detach_handle();
  }
  report_wait();
}

void LineageSession::advance_later() {
  report_wait();
  if (std::exchange(is_backing_off_, true)) return;
  world_.schedule(kRetryDelay, lifetime_.guard([this] {
    is_backing_off_ = false;
    advance();
  }));
}

void LineageSession::send_requests() {
  for (auto& [number, request] : requests_) {
    if (request.send_time) continue;
    const bool uses_standby =
        standby_ && request.access == Access::kRead && world_.get_random().generate_bool(0.5);
    AttachedVolume& handle = uses_standby ? *standby_ : *handle_;
    // This handle may learn of a resize later than the one for which the request was made.
    if (request.range.get_end_sector() * kSectorBytes > handle.get_info().size_bytes)
      return advance_later();
    request.send_time = world_.get_time();
    request.send(handle);
  }
}

void LineageSession::detach_handle() {
  is_detaching_ = true;
  standby_.reset();
  handle_->detach([this](const Result<>& result) {
    if (!result) check_attachment_error(result.error());
    is_detaching_ = false;
    const Continuation on_closed = std::exchange(on_closed_, nullptr);
    drop_handles();
    on_closed();
  });
}

void LineageSession::drop_handles() {
  for (auto& [number, request] : requests_) request.send_time.reset();
  standby_.reset();
  handle_.reset();
  is_takeover_pending_ = false;
}

void LineageSession::finish_request(uint64_t number) {
  client_.count_event(is_guest_ ? "guest_request" : "native_request");
  if (requests_.at(number).access != Access::kRead) is_takeover_pending_ = false;
  record_shared_progress(requests_.at(number).send_time.value_or(Duration::max()));
  end_attempt(number);
  requests_.erase(number);
  advance();
}

void LineageSession::fail_request(uint64_t number, const Error& error) {
  check_request_error(error);
  end_attempt(number);
  if (is_contention(error)) drop_handles();
  advance_later();
}

void LineageSession::end_attempt(uint64_t number) {
  std::optional<Duration>& send_time = requests_.at(number).send_time;
  if (send_time == find_oldest_send_time()) progress_time_ = world_.get_time();
  send_time.reset();
}

// The native handles of one volume's snapshots have one queue. While it exceeds the volume's share,
// the success of its oldest request is progress for all of them.
void LineageSession::record_shared_progress(Duration send_time) {
  constexpr uint64_t kMaxSectorsWithinShare = 128 * kSectorsPerBlock;
  const auto uses_queue = [this](const LineageSession* session) {
    return session->volume_ == volume_ && !session->is_guest_ && is_snapshot_path(session->name_);
  };
  if (!uses_queue(this)) return;
  auto sessions = std::views::filter(client_.get_sessions(), uses_queue);
  uint64_t sector_count = 0;
  for (const LineageSession* session : sessions) {
    for (const auto& [number, request] : session->requests_) {
      if (!request.send_time) continue;
      if (*request.send_time < send_time) return;
      sector_count += request.range.get_end_sector() - request.range.first_sector;
    }
  }
  if (sector_count <= kMaxSectorsWithinShare) return;
  for (LineageSession* session : sessions) {
    session->progress_time_ = world_.get_time();
    session->report_wait();
  }
}

// An attach has a short timeout, and an earlier guest or standby may still hold the volume.
void LineageSession::check_attachment_error(const Error& error) const {
  if (is_retryable(error.code) || (has_competitor_ && is_contention(error))) return;
  check_request_error(error);
}

// A disk may be full, or the only intact copy of a block absent. Neither may last.
void LineageSession::check_request_error(const Error& error) const {
  // A guest gets EIO for a deleted snapshot.
  const bool is_missing =
      error.code == ErrorCode::kNotFound || (is_guest_ && error.code == ErrorCode::kDamaged);
  if ((is_deletion_pending_ && is_missing) || error.message.ends_with(kUncertainGuestSuffix) ||
      client_.get_cluster().get_observations().expected_errors.contains(error.code)) {
    return;
  }
  client_.record_result(name_, tl::unexpected(error));
}

std::optional<Duration> LineageSession::find_oldest_send_time() const {
  std::optional<Duration> oldest;
  for (const auto& [number, request] : requests_) {
    if (request.send_time && (!oldest || request.send_time < oldest)) oldest = request.send_time;
  }
  return oldest;
}

void LineageSession::report_wait() {
  auto& waits = client_.get_cluster().get_observations().lineage_waits;
  waits.erase(name_);
  if (const auto send_time = find_oldest_send_time()) {
    waits[name_] = {.client = &client_,
                    .volume = volume_,
                    .start_time = std::max(*send_time, progress_time_),
                    .guest_handle = is_guest_ ? handle_.get() : nullptr};
    for (const auto& [number, request] : requests_) {
      waits[name_].blocks.add(
          SequenceRange{request.range.first_sector / kSectorsPerBlock,
                        divide_rounding_up(request.range.get_end_sector(), kSectorsPerBlock)});
    }
  }
}

}  // namespace buddy
