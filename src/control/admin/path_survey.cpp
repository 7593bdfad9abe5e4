#include "control/admin/path_survey.h"

namespace buddy {
namespace {

constexpr Duration kQueryInterval = 500ms;
// Above the time for which a server probes.
constexpr Duration kAnswerTimeout = 2500ms;
constexpr Duration kReportLifetime = 3s;
constexpr Duration kSilenceTimeout = 3 * kAnswerTimeout;

}  // namespace

bool PathSurvey::can_report(const Disk& disk) {
  return disk.server->newest_cluster_version >= kVersion8;
}

void PathSurvey::request_report(const Disk& disk, const std::vector<DiskId>& further_peers) {
  const MonotonicTime now = context_.runtime.get_time();
  Entry& entry = entries_[disk.id];
  if (now > std::exchange(entry.request_time, now) + kSilenceTimeout) entry.wait_start_time = now;
  const bool is_answered = entry.report && entry.report->query_time == entry.query_time;
  if (now < entry.query_time + (is_answered ? kQueryInterval : kAnswerTimeout) ||
      !sessions_.has_session(disk)) {
    return;
  }
  if (is_answered) entry.wait_start_time = now;
  entry.number = context_.runtime.generate_random();  // An earlier term's query may be unanswered.
  entry.query_time = now;
  entry.has_further_peers = !further_peers.empty();
  proto::PathQuery query;
  query.set_number(entry.number);
  for (const DiskId peer : further_peers) {
    sessions_.add_address(disk, peer);
    query.add_further_peers(to_integer(peer));
  }
  *sessions_.get_outbox(disk).mutable_path_query() = query;
}

void PathSurvey::handle_report(const Disk& sender, const proto::PathReport& report) {
  const auto found = entries_.find(sender.id);
  if (found == entries_.end() || found->second.number != report.number()) return;
  Entry& entry = found->second;
  entry.wait_start_time = context_.runtime.get_time();
  Report& stored = entry.report.emplace(
      Report{entry.query_time, context_.runtime.get_time(), entry.has_further_peers});
  for (const uint64_t peer : report.reached_peers()) stored.reached_peers.insert(DiskId{peer});
  for (const auto& unreached : report.unreached_clients())
    stored.unreached_clients[VolumeId{unreached.volume()}].insert(ClientId{unreached.client()});
}

const PathSurvey::Report* PathSurvey::find_report(const Disk& disk) const {
  const auto entry = entries_.find(disk.id);
  if (entry == entries_.end()) return nullptr;
  const std::optional<Report>& report = entry->second.report;
  return report && context_.runtime.get_time() < report->arrival_time + kReportLifetime ? &*report
                                                                                        : nullptr;
}

bool PathSurvey::is_silent(const Disk& disk) const {
  const auto entry = entries_.find(disk.id);
  if (entry == entries_.end()) return false;
  const MonotonicTime start_time = context_.runtime.get_time() - kSilenceTimeout;
  return entry->second.wait_start_time < start_time && entry->second.request_time >= start_time;
}

}  // namespace buddy
