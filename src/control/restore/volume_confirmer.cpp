#include "control/restore/volume_confirmer.h"

#include "common/log.h"
#include "control/admin/volume_health.h"

namespace buddy {
namespace {

template <typename Reports>
bool is_promised_by_both(const Reports& reports, DiskId primary, DiskId buddy, uint64_t epoch) {
  return std::ranges::all_of(std::array{primary, buddy}, [&](DiskId member) {
    return reports.contains(member) && reports.at(member).promise() == epoch;
  });
}

// Adds what a view of the volume's epoch knows about fills and growth since the backup.
void merge_view(const proto::VolumeView& view, Volume& volume) {
  if (Epoch{view.epoch()} != volume.epoch) return;
  volume.size_bytes = std::max(volume.size_bytes, view.size_bytes());
  for (Copy& copy : volume.copies) {
    if ((copy.disk == volume.primary && view.is_primary_complete()) ||
        (copy.disk == volume.buddy && view.is_buddy_complete())) {
      copy.coverage = SequenceRanges::make_complete();
      copy.is_reserved = true;
    }
  }
}

}  // namespace

void VolumeConfirmer::handle_copy_report(const Disk& sender, const proto::CopyReport& report) {
  const ClusterState& state = context_.state;
  if (state.restored_term == 0) return;
  const VolumeId id{report.volume()};
  const Volume* restored = state.volumes.find(id);
  const bool needs_confirmation = restored != nullptr
                                      ? restored->is_unconfirmed
                                      : state.unrecorded_volume_ids.contains(report.volume());
  if (!needs_confirmation || context_.has_pending_change(id)) return;
  Reports& reports = reports_[id];
  reports[sender.id] = report;

  std::optional<Volume> volume = confirm_backup(restored, reports);
  if (!volume) volume = confirm_view(restored, reports);
  if (!volume) return;
  for (const auto& [disk, other_report] : reports) merge_view(other_report.view(), *volume);
  if (!is_history_covered(*volume, [](const Copy&) { return true; })) return;
  volume->is_unconfirmed = false;
  log_event(LogLevel::kInfo, "volume_confirmed", "volume={} epoch={}", volume->name, volume->epoch);
  proto::LogEntry entry;
  *entry.mutable_put_volume() = encode_volume(state, *volume);
  context_.add_volume_entry(id, std::move(entry));
  reports_.erase(id);
}

std::optional<Volume> VolumeConfirmer::confirm_backup(const Volume* restored,
                                                      const Reports& reports) const {
  if (restored == nullptr || !is_promised_by_both(reports, restored->primary, restored->buddy,
                                                  to_integer(restored->epoch))) {
    return std::nullopt;
  }
  Volume volume = *restored;
  // A release since the backup has left a higher promise, or no copy.
  const auto is_released = [&](const Copy& copy) {
    return !reports.contains(copy.disk) || Epoch{reports.at(copy.disk).promise()} > volume.epoch;
  };
  auto& copies = volume.copies;
  copies.erase(std::remove_if(copies.begin(), copies.end(), is_released), copies.end());
  return volume;
}

std::optional<Volume> VolumeConfirmer::confirm_view(const Volume* restored,
                                                    const Reports& reports) const {
  for (const auto& [disk, report] : reports) {
    const proto::VolumeView& view = report.view();
    const DiskId primary{view.primary()};
    const DiskId buddy{view.buddy()};
    if (view.epoch() == 0 || !is_promised_by_both(reports, primary, buddy, view.epoch())) continue;
    Volume volume = restored != nullptr ? *restored : Volume{.id = VolumeId{report.volume()}};
    if (restored == nullptr) {
      volume.name = fmt::format("recovered-{}", volume.id);
      if (context_.state.volume_ids.contains(volume.name)) return std::nullopt;
    }
    volume.epoch = Epoch{view.epoch()};
    volume.primary = primary;
    volume.buddy = buddy;
    // Both logs reach this sequence, which is at least the true start_sequence.
    volume.start_sequence =
        std::min(reports.at(primary).last_sequence(), reports.at(buddy).last_sequence());
    const SequenceRanges coverage{{volume.start_sequence, kMaxSequence}};
    volume.copies = {{primary, coverage}, {buddy, coverage}};
    return volume;
  }
  return std::nullopt;
}

}  // namespace buddy
