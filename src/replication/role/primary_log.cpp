#include "replication/role/primary_log.h"

#include "common/check.h"
#include "common/seeded_bug.h"
#include "replication/copy_record.h"
#include "replication/wire_codec.h"
#include "rpc/lineage.h"
#include "rpc/timing.h"

namespace buddy {
namespace {

// Shorter than kServerHoldTimeout, so that a write is withdrawn before it is reported as failed.
constexpr Duration kFullBuddyTimeout = 1s;
// Longer than a server takes to report a hung disk, and shorter than kStallBound.
constexpr Duration kStalledBuddyTimeout = 3s;

}  // namespace

PrimaryLog::PrimaryLog(ReplicaHost& host, VolumeId volume, const VolumeView& view,
                       std::shared_ptr<PeerLink> link, uint64_t joined_session,
                       std::function<void()> on_writable)
    : host_(host),
      runtime_(host.get_runtime()),
      volume_(volume),
      view_(view),
      epoch_(view.epoch),
      link_(std::move(link)),
      unreserved_flow_(link_->get_unreserved_window(), on_writable),
      log_(host, volume, std::move(on_writable)),
      joined_session_(joined_session),
      join_request_session_(joined_session),
      buddy_durable_sequence_(log_.get_durable_sequence()),
      sent_watermark_(get_copy().watermark) {
  CHECK_EQ(get_copy().promise, epoch_);
  commit_entries();
}

void PrimaryLog::check_acknowledgement(Sequence sequence) const {
  CHECK_EQ(get_copy().promise, epoch_);
  CHECK_LE(sequence, get_copy().watermark);
  CHECK_LE(sequence, log_.get_durable_sequence());
  CHECK_LE(sequence, buddy_durable_sequence_);
}

const LogEntry* PrimaryLog::find_blocking_entry() const {
  const CopyState& copy = get_copy();
  if (runtime_.get_time() < unblocked_time_ + kFullBuddyTimeout || !is_tail_unacknowledged() ||
      buddy_durable_sequence_ != copy.watermark || copy.tail.empty()) {
    return nullptr;
  }
  const LogEntry& entry = copy.tail.front();
  return entry.kind == EntryKind::kWrite || entry.kind == EntryKind::kZero ? &entry : nullptr;
}

bool PrimaryLog::is_buddy_stalled() const {
  return stall_duration_ >= kStalledBuddyTimeout;
}

void PrimaryLog::update_stall_duration() {
  const MonotonicTime now = runtime_.get_time();
  // A pause of this process is no evidence against the buddy.
  const Duration elapsed = std::min(now - std::exchange(poll_time_, now), kHeartbeatInterval);
  const uint64_t progress_count = link_->get_block_progress_count();
  if (std::exchange(polled_progress_count_, progress_count) != progress_count ||
      buddy_durable_sequence_ >= get_copy().get_last_sequence()) {
    stall_duration_ = {};
  } else if (link_->get_health() == Health::kHealthy && !link_->is_lagging()) {
    stall_duration_ += elapsed;
  }
}

bool PrimaryLog::can_append(EntryKind kind, uint64_t block_count) {
  if (kind == EntryKind::kWrite && (is_buddy_full() || is_buddy_limited() || is_primary_limited()))
    return false;
  const uint64_t data_bytes = kind == EntryKind::kWrite ? block_count * kBlockBytes : 0;
  const CopyState& copy = get_copy();
  return copy.tail.size() < kMaxTailEntries && copy.tail_bytes + data_bytes <= kMaxTailBytes &&
         (data_bytes == 0 || view_.is_reserved(link_->get_peer()) ||
          unreserved_flow_.check_turn(data_bytes)) &&
         log_.check_writable(kind, block_count);
}

Sequence PrimaryLog::append(LogEntry entry) {
  const Sequence sequence = get_copy().get_last_sequence() + 1;
  entry.sequence = sequence;
  // No poll has renewed it while the replica was settled.
  if (get_copy().tail.empty()) unblocked_time_ = runtime_.get_time();
  link_wait_.set_active(true);
  if (is_joined()) send_entry(entry);
  log_.append(std::move(entry));
  update_unreserved_flow();
  return sequence;
}

void PrimaryLog::handle_join_reply(const JoinReply& reply) {
  if (is_joined()) return;
  joined_session_ = link_->get_session();
  sent_watermark_ = 0;
  record_buddy_progress(reply.durable_sequence);
  for (const LogEntry& entry : get_copy().tail) {
    if (entry.sequence > reply.received_sequence) send_entry(entry);
  }
}

void PrimaryLog::handle_append_reply(const AppendReply& reply) {
  // The two clocks' rates differ.
  buddy_load_ = {std::max(runtime_.get_time() - reply.echo_time, Duration::zero()), reply.advice};
  if (reply.durable_sequence == get_copy().get_last_sequence())
    link_->record_reply(last_send_time_, buddy_load_.round_trip);
  record_buddy_progress(reply.durable_sequence);
}

void PrimaryLog::handle_store_progress() {
  if (is_bug_seeded("primary_commits_without_buddy")) buddy_durable_sequence_ = kMaxSequence;
  if (log_.update_durable_sequence()) commit_entries();
}

void PrimaryLog::poll() {
  commit_entries();
  update_stall_duration();
  const bool has_progressed =
      std::exchange(polled_buddy_sequence_, buddy_durable_sequence_) != buddy_durable_sequence_;
  if (has_progressed || get_copy().tail.empty() || !is_buddy_full() || !link_->is_reachable())
    unblocked_time_ = runtime_.get_time();
  const uint64_t session = link_->get_session();
  if (session != 0 && session != join_request_session_) {
    join_request_session_ = session;
    link_->send_urgent(Join{volume_, epoch_});
  }
  if (is_joined() && sent_watermark_ < get_copy().watermark) {
    sent_watermark_ = get_copy().watermark;
    link_->queue_watermark({volume_, epoch_, sent_watermark_});
  }
  forward_unreplicated_view();
}

void PrimaryLog::forward_view() {
  const std::string view = load_view(get_copy());
  link_->send(ForwardedView{volume_}, Buffer::copy_from(std::as_bytes(std::span(view))));
}

// A buddy that reaches the control leader reports within the first delay.
void PrimaryLog::forward_unreplicated_view() {
  if (!has_unreplicated_change(view_.get_lineage())) return next_forward_time_.reset();
  const MonotonicTime now = runtime_.get_time();
  if (!next_forward_time_) next_forward_time_ = now + kReportRepeatInterval;
  if (now < *next_forward_time_ || !is_joined() || !link_->is_reachable()) return;
  next_forward_time_ = now + kReportWindow;
  forward_view();
}

void PrimaryLog::send_entry(const LogEntry& entry) {
  const std::pair state(joined_session_, view_.size_bytes);
  if (std::exchange(forwarded_state_, state) != state && !is_bug_seeded("view_is_not_forwarded")) {
    forward_view();
  }
  sent_watermark_ = get_copy().watermark;
  last_send_time_ = runtime_.get_time();
  const Append append{volume_, epoch_, sent_watermark_, encode_entry_header(entry),
                      last_send_time_};
  const std::vector<WriteRecord>& records = entry.attachment.write_records;
  if (records.empty()) return link_->send(append, encode_entry_payload(entry));
  link_->send(RecordedAppend{append, records.front()}, encode_entry_payload(entry));
}

void PrimaryLog::record_buddy_progress(Sequence durable_sequence) {
  const CopyState& copy = get_copy();
  while (buddy_durable_sequence_ < std::min(durable_sequence, copy.get_last_sequence())) {
    const Sequence sequence = ++buddy_durable_sequence_;
    stall_duration_ = {};
    if (sequence > copy.watermark && changes_blocks(copy.tail[sequence - copy.watermark - 1].kind))
      link_->record_block_progress();
  }
  link_wait_.set_active(buddy_durable_sequence_ < copy.get_last_sequence());
  commit_entries();
}

// While the primary has a gap, the tail stays uncommitted. Further configurations then have the
// same start_sequence, so a replaced complete member can rejoin without a fill.
void PrimaryLog::commit_entries() {
  if (view_.is_primary_complete) log_.commit_through(buddy_durable_sequence_);
  update_unreserved_flow();
}

void PrimaryLog::update_unreserved_flow() {
  const bool is_in_flight = buddy_durable_sequence_ < get_copy().get_last_sequence() &&
                            !view_.is_reserved(link_->get_peer());
  unreserved_flow_.set_bytes_in_flight(is_in_flight ? get_copy().tail_bytes : 0);
}

}  // namespace buddy
