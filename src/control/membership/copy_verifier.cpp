#include "control/membership/copy_verifier.h"

#include "common/log.h"
#include "common/seeded_bug.h"

namespace buddy {

proto::LogEntry make_watermark_limit_entry(VolumeId volume, const Disk& disk,
                                           std::optional<Sequence> limit) {
  proto::LogEntry entry;
  proto::WatermarkLimitEntry& change = *entry.mutable_set_watermark_limit();
  change.set_volume(to_integer(volume));
  change.set_disk(disk.index);
  if (limit) change.set_limit(*limit);
  return entry;
}

void CopyVerifier::handle_session_change(const Disk& disk) {
  for (const auto& [volume, limit] : disk.watermark_limits) query_copy(disk, volume);
}

// The view ends the copy's role, so the watermark in the answer is final.
void CopyVerifier::query_copy(const Disk& disk, VolumeId volume) {
  if (!disk.watermark_limits.contains(volume) || !sessions_.has_session(disk)) return;
  const Volume* record = context_.state.volumes.find(volume);
  if (record != nullptr && record->is_member(disk.id)) return;
  sessions_.send_view(disk, volume, record);
  sessions_.get_outbox(disk).add_copy_queries(to_integer(volume));
}

void CopyVerifier::handle_message(const Disk& sender, const proto::ServerMessage& message) {
  for (const proto::CopyReport& report : message.queried_copies()) {
    const VolumeId id{report.volume()};
    const auto limit = sender.watermark_limits.find(id);
    if (limit == sender.watermark_limits.end()) continue;
    const Volume* volume = context_.state.volumes.find(id);
    if (volume != nullptr && volume->is_member(sender.id)) continue;
    const bool has_diverged = !report.is_missing() && report.watermark() > limit->second &&
                              !is_bug_seeded("diverged_copy_is_kept");
    // An unacknowledged write is a lesser fault than the loss of the last copy.
    const auto is_other = [&](const Copy& copy) { return copy.disk != sender.id; };
    if (has_diverged && volume != nullptr && is_history_covered(*volume, is_other)) {
      log_event(LogLevel::kWarning, "copy_diverged", "volume={} server={} watermark={} limit={}",
                id, sender.server->name, report.watermark(), limit->second);
      discard_copy(sender, id);
    } else {
      context_.queue.add_entry(make_watermark_limit_entry(id, sender, std::nullopt));
    }
  }
}

// The limit stays until the server reports the copy as missing, so it cannot join as an empty
// buddy.
void CopyVerifier::discard_copy(const Disk& disk, VolumeId volume) {
  proto::LogEntry entry;
  entry.mutable_release_copy()->set_volume(to_integer(volume));
  entry.mutable_release_copy()->set_disk(disk.index);
  context_.add_volume_entry(volume, std::move(entry));
  context_.queue.call_when_applied([this, &disk, volume] {
    if (!sessions_.has_session(disk)) return;
    proto::Release& release = *sessions_.get_outbox_after_orders(disk).add_releases();
    release.set_volume(to_integer(volume));
    release.set_number(to_integer(context_.allocate_epoch()));
    query_copy(disk, volume);
  });
}

}  // namespace buddy
