#include "control/membership/damage_recorder.h"

#include "common/log.h"
#include "common/seeded_bug.h"
#include "control/state/damage_entries.h"

namespace buddy {

void DamageRecorder::handle_message(const Disk& sender, const proto::ServerMessage& message) {
  if (message.has_damage_report()) record_report(sender, message.damage_report());
  for (const uint64_t volume : message.volumes_with_lost_writes())
    record_lost_writes(sender, VolumeId{volume});
  // Statistics arrive once a second, which paces the repetition.
  if (!message.has_statistics() || is_bug_seeded("retained_tail_is_no_repair_source")) return;
  for (const proto::CopyDamage& damage : sender.damage.copies()) {
    const Volume* volume = context_.state.volumes.find(VolumeId{damage.volume()});
    if (volume != nullptr && !volume->is_unconfirmed) send_kept_logs(sender, *volume);
  }
}

void DamageRecorder::record_report(const Disk& sender, const proto::DamageReport& report) {
  const bool is_pending = context_.has_pending_damage(sender);
  if (!is_pending && report.SerializeAsString() == sender.damage.SerializeAsString()) return;
  for (proto::LogEntry& entry : encode_damage_entries(sender.index, report)) {
    context_.set_pending_damage(sender, context_.queue.add_entry(std::move(entry)));
  }
}

// It shares the finding of a saved tail, and the command that clears that.
void DamageRecorder::record_lost_writes(const Disk& sender, VolumeId id) {
  const Volume* volume = context_.state.volumes.find(id);
  if (volume == nullptr || volume->find_copy(sender.id) == nullptr) return;
  log_event(LogLevel::kError, "writes_lost", "volume={} volume_id={} server={}", volume->name, id,
            sender.server->name);
  proto::LogEntry entry;
  entry.set_record_saved_tail(to_integer(id));
  context_.queue.add_entry(std::move(entry));
}

void DamageRecorder::send_kept_logs(const Disk& damaged_disk, const Volume& volume) {
  for (const Copy& copy : volume.copies) {
    const Disk& source = context_.get_disk(copy.disk);
    if (copy.keep_through == 0 || !sessions_.has_session(source) ||
        !context_.state.awaits_repair(volume, damaged_disk.id, source.id)) {
      continue;
    }
    proto::KeptLog& log = *sessions_.get_outbox(source).add_kept_logs();
    log.set_volume(to_integer(volume.id));
    log.set_keep_through(copy.keep_through);
  }
}

}  // namespace buddy
