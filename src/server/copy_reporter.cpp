#include "server/copy_reporter.h"

#include "common/seeded_bug.h"
#include "replication/copy_record.h"
#include "replication/lineage/reservation.h"
#include "replication/lineage/snapshot_list.h"
#include "rpc/range_codec.h"
#include "rpc/timing.h"

namespace buddy {

void CopyReporter::update_session() {
  if (session_ == host_.get_control_session()) return;
  session_ = host_.get_control_session();
  Runtime& runtime = host_.get_runtime();
  next_report_time_ = next_full_report_time_ =
      runtime.get_time() + add_jitter(runtime, kFirstReportDelay);
  sweep_.emplace(runtime, [this](VolumeId first) { return report_slice(first); });
  const Store& store = host_.get_store();
  filled_position_ = store.get_position();
  filled_ranges_.clear();
  for (const VolumeId volume : store.list_copies()) {
    SequenceRanges ranges = list_filled_ranges(*store.find_copy(volume));
    if (!ranges.empty()) filled_ranges_.emplace(volume, std::move(ranges));
  }
}

void CopyReporter::encode_copy(VolumeId volume, proto::CopyReport& report) const {
  const CopyState* copy = host_.get_store().find_copy(volume);
  report.set_volume(to_integer(volume));
  report.set_is_missing(copy == nullptr || !copy->exists);
  if (copy == nullptr) return;
  report.set_stored_bytes(copy->stored_bytes);
  report.set_promise(to_integer(copy->promise));
  report.set_last_sequence(copy->get_last_sequence());
  report.set_watermark(copy->watermark);
  report.set_has_later_fill(copy->fill_fence > copy->promise);
  report.set_stored_view(load_view(*copy));
  report.set_has_parent_blocks(has_parent_blocks(*copy));
  report.set_last_snapshot_sequence(find_last_snapshot(*copy));
  encode_running_rollback(*copy, report);
  report.set_proposed_epoch(to_integer(copy->proposed_epoch));
  report.set_proposed_candidate(to_integer(copy->proposed_candidate));
  encode_ranges(list_missing_ranges(*copy), *report.mutable_missing_ranges());
  if (filled_ranges_.contains(volume) &&
      host_.get_store().get_durable_position() >= filled_position_) {
    encode_ranges(filled_ranges_.at(volume), *report.mutable_filled_ranges());
  }
  const auto replica = replicas_.get_replicas().find(volume);
  report.set_is_restarted(replica == replicas_.get_replicas().end() ||
                          replica->second.is_restarted());
}

void CopyReporter::send_reports_if_due() {
  update_session();
  const MonotonicTime now = host_.get_runtime().get_time();
  if (session_ == 0 || now < next_report_time_ || sweep_->is_running() ||
      is_bug_seeded("orphan_copies_are_not_reported")) {
    return;
  }
  next_report_time_ = now + kReportInterval;
  is_report_full_ = now >= next_full_report_time_;
  if (is_report_full_) next_full_report_time_ = now + kFullReportInterval;
  sweep_->start_paced_sweep();
}

std::optional<VolumeId> CopyReporter::report_slice(VolumeId first) {
  // The next session starts with a full report.
  if (session_ != host_.get_control_session()) return std::nullopt;
  const Store& store = host_.get_store();
  auto reported = reported_bytes_.lower_bound(first);
  std::optional<VolumeId> volume = store.find_next_copy(first);
  for (size_t count = 0;; ++count) {
    // Forgets the released copies.
    reported = reported_bytes_.erase(
        reported, volume ? reported_bytes_.lower_bound(*volume) : reported_bytes_.end());
    if (!volume || count == VolumeSweep::kSliceCount) break;
    const uint64_t stored_bytes = store.find_copy(*volume)->stored_bytes;
    const bool is_reported = reported != reported_bytes_.end() && reported->first == *volume &&
                             reported->second == stored_bytes;
    if (is_report_full_ || !is_reported)
      encode_copy(*volume, *host_.get_control_batch().add_copy_reports());
    reported = std::next(reported_bytes_.insert_or_assign(reported, *volume, stored_bytes));
    volume = store.find_next_copy(VolumeId{to_integer(*volume) + 1});
  }
  if (!volume && is_report_full_) host_.get_control_batch().set_has_all_copy_reports(true);
  return volume;
}

void CopyReporter::answer_query(VolumeId volume) {
  update_session();
  encode_copy(volume, *host_.get_control_batch().add_queried_copies());
}

}  // namespace buddy
