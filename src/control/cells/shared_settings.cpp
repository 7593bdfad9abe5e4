#include "control/cells/shared_settings.h"

#include "common/log.h"
#include "common/seeded_bug.h"
#include "control/membership/cluster_version.h"

namespace buddy {
namespace {

// Queues what the state lacks, and returns whether it has queued anything.
bool adopt_revocations_and_version(LeaderContext& context, const proto::KeyRecords& revocations,
                                   ClusterVersion version) {
  // A leader that does not support the version keeps its own.
  bool has_queued =
      version > context.state.cluster_version && adopt_cluster_version(context, version);
  if (!context.state.keys.has_revocations(revocations)) {
    proto::LogEntry entry;
    *entry.mutable_merge_keys() = context.state.keys.find_missing_revocations(revocations);
    context.queue.add_entry(std::move(entry));
    has_queued = true;
  }
  return has_queued;
}

}  // namespace

bool has_settings(const proto::ClusterSettings& copy, const proto::ClusterSettings& settings) {
  proto::ClusterSettings known = copy;
  known.DiscardUnknownFields();
  proto::ClusterSettings merged = known;
  merged.MergeFrom(settings);
  merged.DiscardUnknownFields();
  return merged.SerializeAsString() == known.SerializeAsString();
}

proto::KeyRecords find_unreported_revocations(const proto::CellReport& report,
                                              const proto::KeyRecords& revocations) {
  KeyTable reported;
  reported.merge(report.revocations());
  return reported.find_missing_revocations(revocations);
}

void SettingsFollower::fill_report(proto::CellReport& report) {
  *report.mutable_settings() = context_.state.settings;
  *report.mutable_revocations() = context_.state.keys.encode_revocations();
  report.set_cluster_version(context_.state.cluster_version);
  describe_cell_(report);
}

bool SettingsFollower::handle_answer(const proto::CellReport&, const proto::CellAnswer& answer) {
  // An answer to the root itself would undo a change that was queued meanwhile.
  if (context_.state.get_cell() == kRootCell) return false;
  const bool has_queued =
      adopt_revocations_and_version(context_, answer.revocations(), answer.cluster_version());
  if (has_settings(context_.state.settings, answer.settings())) return has_queued;
  log_event(LogLevel::kInfo, "settings_adopted", "settings=\"{}\"",
            answer.settings().ShortDebugString());
  proto::LogEntry entry;
  *entry.mutable_change_settings() = answer.settings();
  context_.queue.add_entry(std::move(entry));
  return true;
}

bool SettingsPublisher::handle_report(const proto::CellReport& report, proto::CellAnswer& answer) {
  const ClusterState& state = context_.state;
  *answer.mutable_settings() = state.settings;
  *answer.mutable_revocations() =
      find_unreported_revocations(report, state.keys.encode_revocations());
  answer.set_cluster_version(state.cluster_version);
  return !is_bug_seeded("restored_root_forgets_revocations") &&
         adopt_revocations_and_version(context_, report.revocations(), report.cluster_version());
}

}  // namespace buddy
