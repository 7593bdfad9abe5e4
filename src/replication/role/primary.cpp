#include "replication/role/primary.h"

#include <algorithm>

#include "common/check.h"
#include "common/log.h"
#include "common/seeded_bug.h"
#include "health/stall_bound.h"
#include "replication/block_range.h"
#include "replication/lineage/snapshot_list.h"
#include "replication/spare_space.h"
#include "rpc/rights.h"

namespace buddy {
namespace {

// Twice the client's limit, because abandoned attempts may still be queued.
constexpr size_t kMaxQueuedRequests = 2 * kMaxRequestsInFlight;
constexpr ptrdiff_t kMaxControlRequestsPerKey = 32;
// Lets the store find replaced blocks. It ends before a client complains, because the members
// would then swap their roles, and the wait would start again.
constexpr Duration kSnapshotSpaceTimeout = 1s;

bool is_control_operation(Operation operation) {
  return operation >= Operation::kChangeAttachments && operation <= Operation::kHoldWrites;
}

bool has_gateway(const proto::AttachmentTable& table) {
  return std::ranges::any_of(table.attachments(), [](const proto::Attachment& attachment) {
    return !attachment.gateway().empty();
  });
}

bool is_well_formed(const PendingRequest& request) {
  const ClientRequest& header = request.header;
  if (header.snapshots.selected != 0 && !is_query(header.operation)) return false;
  if (header.operation == Operation::kChangeAttachments)
    return request.data.size() <= kMaxEncodedTableBytes;
  if (request.data.size() != (header.operation == Operation::kWrite ? header.length_bytes : 0))
    return false;
  if (is_control_operation(header.operation)) return true;
  if (header.length_bytes == 0 || header.length_bytes > kMaxVolumeBytes ||
      header.offset_bytes > kMaxVolumeBytes - header.length_bytes) {
    return false;
  }
  switch (header.operation) {
    case Operation::kRead:
    case Operation::kWrite:
      return header.length_bytes <= kMaxRequestBytes;
    case Operation::kZero:
    case Operation::kBlockStatus:
      return (header.offset_bytes | header.length_bytes) % kBlockBytes == 0;
    default:
      return false;
  }
}

Buffer encode_status_runs(const std::vector<AllocationRun>& runs) {
  std::vector<StatusRun> encoded;
  encoded.reserve(runs.size());
  for (const AllocationRun& run : runs) {
    encoded.push_back({run.block_count * kBlockBytes, run.is_zero ? 1U : 0U});
  }
  return Buffer::copy_from(std::as_bytes(std::span(encoded)));
}

auto take_front(auto& queue) {
  auto front = std::move(queue.front());
  queue.pop_front();
  return front;
}

}  // namespace

Primary::Primary(ReplicaHost& host, VolumeId volume, const VolumeView& view,
                 std::shared_ptr<PeerLink> link, uint64_t joined_session)
    : host_(host),
      view_(view),
      log_(host, volume, view, std::move(link), joined_session, [this] { advance_queues(); }),
      attachments_(log_, view.get_lineage().inherited_table()),
      reservation_(host.get_runtime(), attachments_),
      gate_(host.get_runtime(), host.get_clients(), attachments_, reservation_),
      loss_detector_(host, log_, attachments_),
      barrier_(host.get_runtime()),
      notifier_(host.get_runtime(), host.get_clients(),
                /*was_opened=*/log_.get_copy().get_last_sequence() != 0),
      reader_(host, volume, view),
      merge_cache_(reader_, log_.get_copy(), [this] { advance_queues(); }),
      hold_(host.get_runtime(), [this] { advance_queues(); }),
      lineage_(host, view, log_, attachments_, reservation_, reader_, hold_) {}

void Primary::handle_request(PendingRequest request) {
  barrier_.record_arrival();
  if (const ReplyStatus status = validate_request(request); status != ReplyStatus::kOk) {
    return send_refusal(request, status);
  }
  if (request.header.delivered.end_number != 0 && request.header.generation != 0 &&
      gate_.check_access(request) == ReplyStatus::kOk) {
    record_delivery(request.header);
  }
  if (is_control_operation(request.header.operation))
    return handle_control_request(std::move(request));
  unconfirmed_writes_.record_request(request.header);
  if ((request.header.flags & kPollingFlag) != 0) log_.start_polling();
  // A snapshot never changes, so even a deposed primary has its content right.
  if (request.header.snapshots.selected != 0) return start_query({std::move(request)});
  if (barrier_.must_hold_request(request.header, barrier_.get_hold_count()))
    return held_requests_.push_back({std::move(request), barrier_.get_hold_count()});
  admit_request(std::move(request));
  admit_held_requests();
}

void Primary::admit_request(PendingRequest request) {
  if (is_query(request.header.operation)) return admit_query(std::move(request));
  merge_cache_.acquire(request.header);
  if (append_queue_.empty() && try_append(request)) return;
  const bool is_zeroing = request.header.operation == Operation::kZero;
  append_queue_.push_back(std::move(request));
  if (is_zeroing) append_zeroings();
}

void Primary::handle_join_reply(const JoinReply& reply) {
  log_.handle_join_reply(reply);
  advance_queues();
}

void Primary::handle_append_reply(const AppendReply& reply) {
  log_.handle_append_reply(reply);
  advance_queues();
}

void Primary::handle_store_progress() {
  log_.handle_store_progress();
  advance_queues();
}

size_t Primary::count_requests() const {
  return append_queue_.size() + held_requests_.size() + commit_queue_.size() +
         waiting_queries_.size() + queries_.size() + unconfirmed_replies_.size();
}

void Primary::poll() {
  log_.poll();
  lineage_.poll();
  loss_detector_.poll();
  if (view_.is_primary_complete) gate_.expire_permit();
  if (!has_requests()) return;
  advance_queues();
  const MonotonicTime now = host_.get_runtime().get_time();
  while (!append_queue_.empty() && is_limited_by_snapshots(append_queue_.front())) {
    const PendingRequest& request = append_queue_.front();
    if (now < request.arrival_time + kSnapshotSpaceTimeout || must_defer_write(request)) break;
    send_refusal(request, ReplyStatus::kNoSpace);
    merge_cache_.release(request.header);
    append_queue_.pop_front();
  }
  refuse_requests(now - kServerHoldTimeout, ReplyStatus::kUnavailable);
}

bool Primary::has_backlog() const {
  return !commit_queue_.empty() &&
         host_.get_runtime().get_time() >=
             commit_queue_.front().request.arrival_time + kMaxDetectionTime;
}

void Primary::refuse_all_requests() {
  // A full buddy admits zeroings until they endanger its reserves, so a retry would block again.
  const LogEntry* entry = log_.find_blocking_entry();
  if (entry != nullptr && entry->kind == EntryKind::kZero) {
    std::erase_if(commit_queue_, [this](const CommitWaiter& waiter) {
      if (waiter.request.header.operation != Operation::kZero) return false;
      send_refusal(waiter.request, ReplyStatus::kNoSpace);
      return true;
    });
  }
  refuse_requests(MonotonicTime::max(), ReplyStatus::kNotPrimary);
  for (const auto& [number, query] : std::exchange(queries_, {}))
    send_refusal(query.request, ReplyStatus::kNotPrimary);
}

ReplyStatus Primary::validate_request(const PendingRequest& request) {
  const ClientRequest& header = request.header;
  if (!is_well_formed(request)) return ReplyStatus::kInvalidRequest;
  if (is_bug_seeded("primary_accepts_older_epoch") ? header.epoch > get_epoch()
                                                   : header.epoch != get_epoch()) {
    return ReplyStatus::kWrongEpoch;
  }

  if ((!view_.is_primary_complete && !is_bug_seeded("incomplete_primary_serves")) ||
      count_requests() >= kMaxQueuedRequests || !loss_detector_.check_request(request)) {
    return ReplyStatus::kUnavailable;
  }
  if (const ReplyStatus status = gate_.check_key(request); status != ReplyStatus::kOk)
    return status;
  if (is_control_operation(header.operation))
    return has_too_many_control_requests(*request.peer) ? ReplyStatus::kUnavailable
                                                        : ReplyStatus::kOk;
  // The client may have learned of a resize first. A block status covers a partial last block
  // whole.
  const uint64_t limit_bytes =
      is_bug_seeded("block_status_past_size_is_refused")
          ? view_.size_bytes
          : divide_rounding_up(view_.size_bytes, kBlockBytes) * kBlockBytes;
  if (header.offset_bytes + header.length_bytes > limit_bytes) {
    return ReplyStatus::kUnavailable;
  }
  const Sequence snapshot = header.snapshots.selected;
  return snapshot != 0 ? check_snapshot(snapshot) : gate_.check_request(request);
}

// Even a refusal waits for the buddy's confirmation, in the queues that writes need.
bool Primary::has_too_many_control_requests(const Principal& peer) const {
  if (has_right(peer, Right::kUseAnyVolume)) return false;
  const auto is_of_peer = [&](const Waiter& waiter) {
    return is_control_operation(waiter.request.header.operation) &&
           waiter.request.peer->name == peer.name;
  };
  return std::ranges::count_if(unconfirmed_replies_, is_of_peer) +
             std::ranges::count_if(commit_queue_, is_of_peer) >=
         kMaxControlRequestsPerKey;
}

ReplyStatus Primary::check_snapshot(Sequence snapshot) const {
  if (has_applied_snapshot(log_.get_copy(), snapshot)) return ReplyStatus::kOk;
  return snapshot <= log_.get_copy().watermark ? ReplyStatus::kSnapshotDeleted
                                               : ReplyStatus::kUnavailable;
}

Answer Primary::decide_control_request(const PendingRequest& request) {
  switch (request.header.operation) {
    case Operation::kChangeAttachments:
      return gate_.change_attachments(request, view_.size_bytes, log_);
    case Operation::kHoldWrites:
      return hold_writes(request);
    case Operation::kReserve:
      hold_.end_hold();  // It would not stop the writes of a rollback.
      return gate_.reserve_volume(request, view_.get_lineage().decided_reservation() + 1);
    case Operation::kRequestReconnect:
      if (const ReplyStatus status = gate_.record_reconnect(request); status != ReplyStatus::kOk)
        return {status};
      return {notifier_.request_reconnect(request, attachments_.get_table())};
    default:
      // An empty log tells later primaries that the volume has had no reader.
      if (log_.get_copy().get_last_sequence() == 0) {
        if (!attachments_.can_append()) return {ReplyStatus::kUnavailable};
        attachments_.append_table(attachments_.get_table());
      }
      notifier_.record_reader(
          request, std::min(attachments_.get_table().reconnect_size_bytes(), view_.size_bytes));
      return {};
  }
}

Answer Primary::hold_writes(const PendingRequest& request) {
  if (reservation_.is_in_force()) return {ReplyStatus::kRollingBack};
  hold_.begin_hold((append_queue_.empty() ? request : append_queue_.front()).arrival_time);
  const uint64_t id = hold_.get_id();
  return {ReplyStatus::kOk, Buffer::copy_from(std::as_bytes(std::span(&id, 1)))};
}

// An answer rests on the newest table. A final one therefore waits for that table's commit. If the
// request has appended nothing, it also needs a confirmation, because this primary may be deposed.
void Primary::handle_control_request(PendingRequest request) {
  // It may repeat an attach that the end of the previous epoch has committed without a report.
  if (request.header.operation == Operation::kChangeAttachments &&
      !std::exchange(has_received_change_, true) && has_gateway(attachments_.get_table())) {
    reported_sequence_.reset();
  }
  const Sequence previous_sequence = attachments_.get_sequence();
  Answer answer = decide_control_request(request);
  if (answer.status == ReplyStatus::kWaitingForClient)
    report_contested_volume(request.header.volume);
  if (answer.is_provisional ||
      (answer.status != ReplyStatus::kOk && answer.status < ReplyStatus::kAttachedElsewhere)) {
    return host_.send_reply(request, make_reply(request, answer.status), std::move(answer.payload));
  }
  const bool has_entry = attachments_.get_sequence() != previous_sequence;
  Waiter waiter{std::move(request), has_entry ? 0 : log_.request_confirmation()};
  if (attachments_.is_committed() || is_bug_seeded("change_is_answered_before_commit"))
    return send_when_confirmed(std::move(waiter), answer.status, std::move(answer.payload));
  wait_for_commit({std::move(waiter), attachments_.get_sequence(), std::move(answer)});
}

void Primary::report_contested_volume(VolumeId volume) {
  const MonotonicTime now = host_.get_runtime().get_time();
  if (now < next_contest_report_time_) return;
  next_contest_report_time_ = now + kClientPresenceTimeout / 3;
  host_.get_control_batch().add_contested_volumes(to_integer(volume));
}

void Primary::admit_query(PendingRequest request) {
  barrier_.record_request(request.header, attachments_.get_writable_generations());
  const LogEntry* entry =
      find_last_overlapping_entry(log_.get_copy(), get_block_range(request.header));
  Waiter waiter{std::move(request), log_.request_confirmation()};
  if (entry == nullptr || is_bug_seeded("read_ignores_uncommitted_entries"))
    return start_query(std::move(waiter));
  wait_for_commit({std::move(waiter), entry->sequence, std::nullopt});
}

void Primary::admit_held_requests() {
  for (auto held = held_requests_.begin(); held != held_requests_.end();) {
    if (barrier_.must_hold_request(held->request.header, held->hold_count)) {
      ++held;
      continue;
    }
    const bool may_end_hold = is_modification(held->request.header.operation);
    admit_request(std::move(held->request));
    held = held_requests_.erase(held);
    if (may_end_hold) held = held_requests_.begin();
  }
}

void Primary::advance_queues() {
  send_confirmed_replies();
  while (!commit_queue_.empty() && commit_queue_.front().sequence <= log_.get_copy().watermark) {
    finish_request(std::move(commit_queue_.front()));
    commit_queue_.pop_front();
  }
  while (!append_queue_.empty() && try_append(append_queue_.front())) append_queue_.pop_front();
  append_zeroings();
  if (attachments_.is_committed() &&
      std::exchange(reported_sequence_, attachments_.get_sequence()) !=
          attachments_.get_sequence()) {
    report_gateways(host_, log_.get_volume(), attachments_.get_table());
  }
  lineage_.advance();
  admit_held_requests();
}

// Zeroings overtake a write that lacks space. A client sends no overlapping requests at once, and
// the gate refuses an attempt that it has abandoned.
void Primary::append_zeroings() {
  if (append_queue_.empty() || !lacks_space(append_queue_.front())) return;
  for (auto request = append_queue_.begin(); request != append_queue_.end();) {
    const bool is_finished = request->header.operation == Operation::kZero && try_append(*request);
    request = is_finished ? append_queue_.erase(request) : std::next(request);
  }
}

bool Primary::try_append(PendingRequest& request) {
  if (hold_.get_id() != 0 && !is_bug_seeded("hold_admits_writes")) return false;
  const ClientRequest& header = request.header;
  std::optional<ReplyStatus> status = gate_.check_request(request);
  if (status == ReplyStatus::kOk && try_answer_repetition(request)) return true;
  if (status == ReplyStatus::kOk) status = merge_cache_.get_status(header);
  if (!status) return false;
  if (status == ReplyStatus::kOk && !barrier_.check_write(header))
    status = ReplyStatus::kReadCountOutdated;
  if (status != ReplyStatus::kOk) {
    merge_cache_.release(header);
    send_refusal(request, *status);
    return true;
  }

  const BlockRange range = get_block_range(header);
  const EntryKind kind =
      header.operation == Operation::kWrite ? EntryKind::kWrite : EntryKind::kZero;
  if (must_defer_write(request)) {
    defer_write(request);
    return true;
  }
  if (is_limited_by_snapshots(request) || !gate_.try_promote_writer(request) ||
      !attachments_.try_log_epoch_start(header.generation) ||
      !log_.can_append(kind, range.block_count)) {
    return false;
  }
  LogEntry entry{.kind = kind,
                 .first_block = range.first_block,
                 .block_count = range.block_count,
                 .data = merge_cache_.merge(header, std::move(request.data))};
  merge_cache_.release(header);
  merge_cache_.apply_entry(entry);
  const proto::Attachment& writer = get_writer(header);
  if (const auto record = make_write_record(writer, header);
      record && can_store_write_records(host_.get_store())) {
    entry.attachment.write_records.push_back(*record);
  }
  barrier_.end_hold(header);
  if (!is_bug_seeded("write_ignores_later_write"))
    barrier_.record_request(header, attachments_.get_writable_generations());
  const Sequence sequence = log_.append(std::move(entry));
  if (writer.role() == proto::Attachment::WRITER) unconfirmed_writes_.add_write(header, sequence);
  commit_queue_.push_back({{std::move(request)}, sequence});
  return true;
}

bool Primary::try_answer_repetition(PendingRequest& request) {
  const ClientRequest& header = request.header;
  if (header.identity.is_repeated == 0 && header.identity.digest == 0) return false;
  const CopyState& copy = log_.get_copy();
  std::optional<AppliedRange> applied = unconfirmed_writes_.find_attempt(header);
  if (!applied) applied = find_applied_range(copy, header);
  if (!applied && !(can_store_write_records(host_.get_store()) &&
                    ambiguity_detector_.is_write_ambiguous(get_writer(header), header)))
    return false;
  merge_cache_.release(header);
  barrier_.end_hold(header);
  if (!applied) {
    log_event(LogLevel::kWarning, "ambiguous_write_refused",
              "volume={} attachment={} offset_bytes={} length_bytes={}", header.volume,
              get_writer(header).name(), header.offset_bytes, header.length_bytes);
    send_refusal(request, ReplyStatus::kAmbiguousWrite);
    return true;
  }
  Answer answer;
  if (applied->range.length_bytes < header.length_bytes)
    answer = {ReplyStatus::kPartlyApplied, Buffer::copy_from(encode_struct(applied->range))};
  CommitWaiter waiter{{std::move(request)}, applied->sequence, std::move(answer)};
  if (waiter.sequence <= copy.watermark) {
    finish_request(std::move(waiter));
  } else {
    wait_for_commit(std::move(waiter));
  }
  return true;
}

// Only a seeded bug admits a write without an attachment.
const proto::Attachment& Primary::get_writer(const ClientRequest& write) const {
  const proto::Attachment* writer = find_by_generation(attachments_.get_table(), write.generation);
  return writer != nullptr ? *writer : proto::Attachment::default_instance();
}

void Primary::wait_for_commit(CommitWaiter waiter) {
  const auto position =
      std::ranges::upper_bound(commit_queue_, waiter.sequence, {}, &CommitWaiter::sequence);
  commit_queue_.insert(position, std::move(waiter));
}

// The buddy stored the entry before it left this epoch, so every later epoch contains it.
void Primary::finish_request(CommitWaiter waiter) {
  log_.check_acknowledgement(waiter.sequence);
  CHECK_EQ(view_.epoch, get_epoch());
  if (!waiter.answer) return start_query(std::move(waiter));
  Answer answer = std::move(*waiter.answer);
  if (waiter.confirmation_number != 0)
    return send_when_confirmed(std::move(waiter), answer.status, std::move(answer.payload));
  host_.send_reply(waiter.request, make_reply(waiter.request, answer.status),
                   std::move(answer.payload));
}

void Primary::start_query(Waiter waiter) {
  waiting_queries_.push_back(std::move(waiter));
  start_waiting_queries();
}

void Primary::start_waiting_queries() {
  while (!waiting_queries_.empty() && !is_awaiting_read_turn_) {
    const ClientRequest& header = waiting_queries_.front().request.header;
    const uint64_t block_count = get_block_range(header).block_count;
    const uint64_t size_bytes = header.operation == Operation::kRead
                                    ? block_count * kBlockBytes
                                    : DiskScheduler::estimate_index_bytes(block_count);
    is_awaiting_read_turn_ =
        !reader_.get_queue().check_turn(size_bytes, [this] { handle_read_turn(); });
    if (!is_awaiting_read_turn_) run_query(take_front(waiting_queries_));
  }
}

// The turn belongs to the volume, so it goes to the oldest query that still has a client.
void Primary::handle_read_turn() {
  is_awaiting_read_turn_ = false;
  while (!waiting_queries_.empty()) {
    Waiter waiter = take_front(waiting_queries_);
    const PendingRequest& request = waiter.request;
    const ReplyStatus status =
        request.header.snapshots.selected != 0 ? ReplyStatus::kOk : gate_.check_request(request);
    if (status == ReplyStatus::kOk) {
      run_query(std::move(waiter));
      return start_waiting_queries();
    }
    send_refusal(request, status);
  }
}

void Primary::run_query(Waiter waiter) {
  const ClientRequest header = waiter.request.header;
  const BlockRange range = get_block_range(header);
  const uint64_t number = ++query_count_;
  queries_.emplace_hint(queries_.end(), number, std::move(waiter));
  const SnapshotSelection& snapshots = header.snapshots;
  const Sequence as_of = snapshots.selected != 0 ? snapshots.selected : kMaxSequence;
  if (header.operation == Operation::kBlockStatus) {
    const auto on_runs = [this, number](ReplyStatus status,
                                        const std::vector<AllocationRun>& runs) {
      finish_query(number, status, encode_status_runs(runs));
    };
    return snapshots.earlier != 0 ? reader_.get_changes(range, snapshots.earlier, as_of, on_runs)
                                  : reader_.get_allocation(range, as_of, on_runs);
  }
  reader_.read_blocks(range, as_of,
                      [this, number, offset = header.offset_bytes % kBlockBytes,
                       length = header.length_bytes](ReplyStatus status, const Buffer& data) {
                        finish_query(number, status,
                                     data.empty() ? data : data.slice(offset, length));
                      });
}

void Primary::finish_query(uint64_t query_number, ReplyStatus status, Buffer payload) {
  auto query = queries_.extract(query_number);
  if (query.empty()) return;
  const PendingRequest& request = query.mapped().request;
  if (const Sequence snapshot = request.header.snapshots.selected; snapshot != 0) {
    // A deletion during the query leaves its result unspecified.
    const ReplyStatus validity = check_snapshot(snapshot);
    if (validity != ReplyStatus::kOk) return send_refusal(request, validity);
    return host_.send_reply(request, make_reply(request, status), std::move(payload));
  }
  // The result may include the writes of a client that has fenced this one meanwhile.
  if (const ReplyStatus access = gate_.check_access(request);
      access != ReplyStatus::kOk && !is_bug_seeded("read_is_checked_only_on_arrival"))
    return send_refusal(request, access);
  const std::optional<Sequence> sequence = log_foreign_read(request.header);
  if (!sequence) return send_refusal(request, ReplyStatus::kUnavailable);
  if (*sequence > log_.get_copy().watermark)
    return wait_for_commit(
        {std::move(query.mapped()), *sequence, Answer{status, std::move(payload)}});
  send_when_confirmed(std::move(query.mapped()), status, std::move(payload));
}

// A writer may declare the loss of its unconfirmed writes harmless (see writer_evidence.h), which
// is wrong once another client has read one. That loss then includes this attach entry.
std::optional<Sequence> Primary::log_foreign_read(const ClientRequest& query) {
  const Sequence write = unconfirmed_writes_.find_last_overlap(query, log_.get_copy().watermark);
  if (write == 0 || is_bug_seeded("foreign_read_is_not_logged")) return 0;
  if (write > attachments_.get_sequence()) {
    if (!attachments_.can_append()) return std::nullopt;
    append_unchanged_table({});
  }
  return attachments_.get_sequence();
}

void Primary::append_unchanged_table(std::vector<WriteRecord> records) {
  const bool is_reported = reported_sequence_ == attachments_.get_sequence();
  attachments_.append_records(std::move(records));
  if (is_reported) reported_sequence_ = attachments_.get_sequence();
}

// A write takes its client's deliveries into the log. An idle client sends a notice instead.
void Primary::record_delivery(const ClientRequest& request) {
  const WriteRecord delivery = make_delivery_record(get_writer_number(get_writer(request)),
                                                    request.generation, request.delivered);
  ambiguity_detector_.record_delivery(delivery);
  if (request.operation != Operation::kAnnounceReader) return;
  const auto is_obsolete = [&](const WriteRecord& record) {
    return is_delivered(record, delivery);
  };
  if (std::ranges::any_of(log_.get_copy().attachment.write_records, is_obsolete) &&
      attachments_.can_append()) {
    append_unchanged_table({delivery});
  }
}

void Primary::send_when_confirmed(Waiter waiter, ReplyStatus status, Buffer payload) {
  const auto position = std::ranges::upper_bound(unconfirmed_replies_, waiter.confirmation_number,
                                                 {}, &Waiter::confirmation_number);
  const ClientReply reply = make_reply(waiter.request, status);
  unconfirmed_replies_.insert(position, {std::move(waiter), reply, std::move(payload)});
  send_confirmed_replies();
}

void Primary::send_confirmed_replies() {
  while (!unconfirmed_replies_.empty()) {
    UnconfirmedReply& waiter = unconfirmed_replies_.front();
    if (!log_.is_confirmed(waiter.confirmation_number) && !is_bug_seeded("read_is_not_confirmed")) {
      return;
    }
    CHECK_EQ(view_.epoch, get_epoch());
    host_.send_reply(waiter.request, waiter.reply, std::move(waiter.payload));
    unconfirmed_replies_.pop_front();
  }
}

void Primary::send_refusal(const PendingRequest& request, ReplyStatus status) {
  // Only a view ends a reservation. With this status, the client asks the buddy to take over.
  if (status == ReplyStatus::kRollingBack && host_.get_control_session() == 0 &&
      reservation_.get_rollback_snapshot() == 0) {
    status = ReplyStatus::kUnavailable;
  }
  const bool is_fenced = status == ReplyStatus::kFenced;
  host_.send_reply(request, make_reply(request, status),
                   is_fenced ? loss_detector_.describe_fence(request.header.generation) : Buffer());
}

ClientReply Primary::make_reply(const PendingRequest& request, ReplyStatus status) const {
  ClientReply reply{
      .status = status, .epoch = get_epoch(), .read_count = barrier_.get_read_count()};
  const MonotonicTime now = host_.get_runtime().get_time();
  if ((status == ReplyStatus::kOk || status == ReplyStatus::kPartlyApplied) &&
      request.header.generation != 0 && !is_control_operation(request.header.operation)) {
    reply.committed_sequence = log_.get_copy().watermark;
  }
  reply.server_time = now - request.arrival_time;
  reply.advice = host_.get_advice(request.header.volume, now);
  if (!is_query(request.header.operation)) {
    reply.buddy_round_trip = log_.get_buddy_load().round_trip;
    reply.advice.merge(log_.get_buddy_load().advice);
  }
  return reply;
}

bool Primary::has_deferred_write() const {
  return deferral_expiry_ != MonotonicTime::min() &&
         host_.get_runtime().get_time() < deferral_expiry_;
}

bool Primary::awaits_spare_space() const {
  return (has_deferred_write() || reservation_.get_rollback_snapshot() != 0) &&
         log_.is_buddy_limited();
}

SpaceShortage Primary::get_space_shortage() const {
  return std::max(host_.get_space_shortage(), get_link().get_space_shortage());
}

bool Primary::is_limited_by_snapshots(const PendingRequest& request) const {
  return request.header.operation == Operation::kWrite &&
         get_space_shortage() >= SpaceShortage::kTemporary &&
         exceeds_snapshot_headroom(log_.get_copy(), view_,
                                   get_block_range(request.header).block_count * kBlockBytes);
}

bool Primary::must_defer_write(const PendingRequest& request) const {
  const SpaceShortage shortage = get_space_shortage();
  if (request.header.operation != Operation::kWrite || shortage == SpaceShortage::kNone)
    return false;
  const auto is_temporarily_full = [](const auto& member) {
    return member.get_condition() == proto::CONDITION_FULL_DISK &&
           member.get_space_shortage() == SpaceShortage::kTemporary;
  };
  return log_.is_buddy_limited() || log_.is_primary_limited() || is_temporarily_full(host_) ||
         is_temporarily_full(get_link()) ||
         (shortage == SpaceShortage::kTemporary && is_limited_by_snapshots(request));
}

void Primary::defer_write(const PendingRequest& request) {
  merge_cache_.release(request.header);
  deferral_expiry_ = host_.get_runtime().get_time() + kServerHoldTimeout;
  // Only a buddy is replaced. After kUnavailable, the client asks the members to swap their roles.
  const bool needs_swap =
      log_.is_primary_limited() && view_.is_buddy_complete && !log_.is_buddy_limited();
  send_refusal(request, needs_swap ? ReplyStatus::kUnavailable : ReplyStatus::kWaitingForSpace);
}

bool Primary::lacks_space(const PendingRequest& request) const {
  const bool is_full = host_.get_condition() == proto::CONDITION_FULL_DISK;
  if (request.header.operation == Operation::kZero)
    return is_full && !host_.get_store().can_write(0);
  return request.header.operation == Operation::kWrite &&
         (is_full || log_.is_buddy_full() || is_limited_by_snapshots(request));
}

void Primary::refuse_requests(MonotonicTime arrived_before, ReplyStatus status) {
  const auto try_refuse = [&](const PendingRequest& request) {
    if (request.arrival_time >= arrived_before) return false;
    const bool needs_space =
        status == ReplyStatus::kUnavailable && lacks_space(request) && !must_defer_write(request);
    send_refusal(request, needs_space ? ReplyStatus::kNoSpace : status);
    return true;
  };
  while (!append_queue_.empty() && try_refuse(append_queue_.front())) {
    merge_cache_.release(append_queue_.front().header);
    append_queue_.pop_front();
  }
  std::erase_if(held_requests_, [&](const auto& held) { return try_refuse(held.request); });
  std::erase_if(commit_queue_, [&](const auto& waiter) { return try_refuse(waiter.request); });
  std::erase_if(waiting_queries_, [&](const auto& waiter) { return try_refuse(waiter.request); });
  std::erase_if(unconfirmed_replies_,
                [&](const auto& waiter) { return try_refuse(waiter.request); });
}

}  // namespace buddy
