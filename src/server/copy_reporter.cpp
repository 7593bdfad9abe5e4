#include "server/copy_reporter.h"

#include "rpc/timing.h"

namespace buddy {
namespace {

void encode_view(const VolumeView& view, proto::VolumeView& message) {
  message.set_epoch(to_integer(view.epoch));
  message.set_primary(to_integer(view.primary));
  message.set_buddy(to_integer(view.buddy));
  message.set_is_primary_complete(view.is_primary_complete);
  message.set_is_buddy_complete(view.is_buddy_complete);
  message.set_size_bytes(view.size_bytes);
}

}  // namespace

void CopyReporter::maintain() {
  Runtime& runtime = host_.get_runtime();
  const MonotonicTime now = runtime.get_time();
  if (session_ != host_.get_control_session()) {
    session_ = host_.get_control_session();
    next_report_time_ = next_full_report_time_ = now + add_jitter(runtime, kFirstReportDelay);
  }
  if (session_ == 0 || now < next_report_time_) return;
  next_report_time_ = now + kReportInterval;
  if (now >= next_full_report_time_) {
    next_full_report_time_ = now + kFullReportInterval;
    reported_bytes_.clear();
  }

  const Store& store = host_.get_store();
  std::map<VolumeId, uint64_t> current_bytes;
  for (const VolumeId volume : store.list_copies()) {
    const CopyState& copy = *store.find_copy(volume);
    current_bytes.emplace_hint(current_bytes.end(), volume, copy.stored_bytes);
    const auto reported = reported_bytes_.find(volume);
    if (reported != reported_bytes_.end() && reported->second == copy.stored_bytes) continue;
    proto::CopyReport& report = *host_.get_control_batch().add_copy_reports();
    report.set_volume(to_integer(volume));
    report.set_stored_bytes(copy.stored_bytes);
    report.set_promise(to_integer(copy.promise));
    report.set_last_sequence(copy.get_last_sequence());
    const auto replica = replicas_.get_replicas().find(volume);
    if (replica == replicas_.get_replicas().end()) continue;
    encode_view(replica->second.get_view(), *report.mutable_view());
  }
  reported_bytes_ = std::move(current_bytes);
}

}  // namespace buddy
