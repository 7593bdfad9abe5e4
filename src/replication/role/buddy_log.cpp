#include "replication/role/buddy_log.h"
#include "common/check.h"
#include "common/seeded_bug.h"

namespace buddy {

BuddyLog::BuddyLog(ReplicaHost& host, VolumeId volume, Epoch epoch, std::shared_ptr<PeerLink> link)
    : host_(host),
      volume_(volume),
      epoch_(epoch),
      link_(std::move(link)),
      start_time_(host.get_runtime().get_time()),
      prepare_position_(host.get_store().get_position()),
      log_(host, volume, [this] { store_backlog(); }) {
  CHECK_EQ(log_.get_copy().promise, epoch_);
  host_.notify_when_durable(volume_);
  if (is_bug_seeded("prepare_is_answered_before_durable")) send_prepare_reply();
}

void BuddyLog::handle_repeated_prepare() {
  if (prepare_durable_time_) send_prepare_reply();
}

void BuddyLog::handle_join() {
  if (!prepare_durable_time_) return;
  link_->send_urgent(
      JoinReply{volume_, epoch_, get_received_sequence(), log_.get_durable_sequence()});
}

void BuddyLog::handle_append(const Append& append, LogEntry entry) {
  if (!prepare_durable_time_) return;
  echo_offset_ = append.send_time - host_.get_runtime().get_time();
  log_.commit_through(append.watermark);
  const Sequence sequence = entry.sequence;
  if (sequence != get_received_sequence() + 1 ||
      sequence - log_.get_copy().watermark > kMaxTailEntries) {
    return;
  }
  if (backlog_.empty() && log_.check_writable(entry.kind, entry.block_count)) {
    log_.append(std::move(entry));
    if (is_bug_seeded("buddy_replies_before_durable"))
      link_->send(AppendReply{volume_, epoch_, sequence});
  } else {
    backlog_.push_back(std::move(entry));
  }
}

void BuddyLog::handle_watermark(Sequence watermark) {
  if (prepare_durable_time_) log_.commit_through(watermark);
}

void BuddyLog::handle_store_progress() {
  if (!prepare_durable_time_) {
    if (host_.get_store().get_durable_position() >= prepare_position_) {
      prepare_durable_time_ = host_.get_runtime().get_time();
    }
    handle_repeated_prepare();
    return;
  }
  if (log_.update_durable_sequence()) {
    CHECK_EQ(log_.get_copy().promise, epoch_);
    CHECK_LE(log_.get_durable_sequence(), log_.get_copy().get_last_sequence());
    const MonotonicTime now = host_.get_runtime().get_time();
    link_->send(AppendReply{volume_, epoch_, log_.get_durable_sequence(), now + echo_offset_,
                            host_.get_advice(volume_, now)});
  }
  store_backlog();
}

Sequence BuddyLog::get_received_sequence() const {
  return log_.get_copy().get_last_sequence() + backlog_.size();
}

void BuddyLog::send_prepare_reply() {
  link_->send_urgent(PrepareReply{volume_, epoch_, PrepareOutcome::kAccepted,
                                  host_.get_store().get_durable_position()});
}

void BuddyLog::store_backlog() {
  while (!backlog_.empty() &&
         log_.check_writable(backlog_.front().kind, backlog_.front().block_count)) {
    log_.append(std::move(backlog_.front()));
    backlog_.pop_front();
  }
}

}  // namespace buddy
