#include "control/cells/cell_registry.h"

#include "attachment/attachment_rules.h"
#include "common/log.h"
#include "common/name_list.h"
#include "common/seeded_bug.h"
#include "control/admin/verdict.h"
#include "control/cells/budget_shares.h"
#include "control/cells/name_directory.h"
#include "control/cells/shared_settings.h"

namespace buddy {
namespace {

// Covers a takeover in the cell, and the wait of a report behind a mass failover.
constexpr Duration kReportLifetime = 5s;
constexpr size_t kMaxListedNameCount = 5;

}  // namespace

void send_report_refusal(ConnectionTable& connections, ConnectionId connection,
                         const proto::CellReport& report, const std::string& reason,
                         bool is_removed) {
  proto::CellAnswer answer;
  answer.set_epoch(report.epoch());
  answer.set_error_message(reason);
  answer.set_is_removed(is_removed);
  connections.send_message(connection, FrameType::kCellAnswer, answer);
}

CellRegistry::CellRegistry(LeaderContext& context, uint32_t cell_count,
                           const LogVerifier& log_verifier, std::vector<ReportHandler*> handlers)
    : context_(context),
      cell_count_(cell_count),
      log_verifier_(log_verifier),
      handlers_(std::move(handlers)),
      start_time_(context.runtime.get_time()) {}

void CellRegistry::handle_report(ConnectionId connection, proto::CellReport report) {
  if (report.cell() >= kMaxCellCount) return;
  if (report.root_term() != context_.state.term && !is_bug_seeded("report_outlives_its_root_term"))
    return;
  const CellId id{report.cell()};
  Cell& cell = cells_[id];
  // Its sender has abandoned the earlier of the two, or is a deposed or misconfigured leader.
  if (cell.waiting_report && cell.connection != connection) {
    send_report_refusal(context_.connections, cell.connection, *cell.waiting_report,
                        fmt::format("another controller also reports as cell {}", id));
  }
  if (!cell.waiting_report) waiting_cells_.push_back(id);
  cell.waiting_report = std::move(report);
  cell.connection = connection;
  schedule_next_report();
}

void CellRegistry::schedule_next_report() {
  if (is_task_scheduled_ || pending_change_count_ > 0 || waiting_cells_.empty()) return;
  is_task_scheduled_ = true;
  context_.work.push_task(WorkClass::kBackground, [this] {
    size_t name_count = 0;
    if (pending_change_count_ == 0) {
      name_count = process_report(cells_[waiting_cells_.front()]);
      waiting_cells_.pop_front();
    }
    is_task_scheduled_ = false;
    schedule_next_report();
    return name_count;
  });
}

size_t CellRegistry::process_report(Cell& cell) {
  proto::CellReport report = std::exchange(cell.waiting_report, {}).value();
  if (const Result<> result = check_report(report, cell); !result) {
    cell.refusal = result.error().message;
    const auto& records = context_.state.directory.cells;
    const auto record = records.find(CellId{report.cell()});
    const bool is_removed = record != records.end() && record->second.is_removed &&
                            report.root_cluster_id() == context_.state.cluster_id;
    send_report_refusal(context_.connections, cell.connection, report, cell.refusal, is_removed);
    return 0;
  }
  proto::CellAnswer answer;
  answer.set_epoch(report.epoch());
  answer.set_root_cluster_id(context_.state.cluster_id);
  const CellId id{report.cell()};
  bool has_queued = !context_.state.directory.cells.contains(id);
  if (has_queued) {
    log_event(LogLevel::kInfo, "cell_admitted", "cell={} cluster_id={:016x}", id,
              report.cluster_id());
    proto::LogEntry entry;
    *entry.mutable_put_cell() = encode_cell(id, {.cluster_id = report.cluster_id()});
    context_.queue.add_entry(std::move(entry));
  }
  for (ReportHandler* handler : handlers_) has_queued |= handler->handle_report(report, answer);

  auto send_answer = [this, connection = cell.connection, answer = std::move(answer)] {
    context_.connections.send_message(connection, FrameType::kCellAnswer, answer);
  };
  if (has_queued || has_names(report)) {
    context_.queue.call_when_applied(std::move(send_answer));
  } else {
    context_.queue.call_after_next_append(std::move(send_answer));
  }
  if (has_queued) finish_change_when_applied();

  const size_t name_count = count_names(report);
  report.clear_page();
  report.clear_released_names();
  report.clear_confirmed_names();
  report.clear_tentative_names();
  report.clear_requested_names();
  report.clear_former_clients();
  report.clear_inherited_names();
  // A copy, because clearing keeps the memory of the names.
  cell.last_report = proto::CellReport(report);
  cell.report_time = context_.runtime.get_time();
  cell.refusal.clear();
  return name_count;
}

Result<> CellRegistry::check_report(const proto::CellReport& report, const Cell& cell) const {
  const ClusterState& state = context_.state;
  RETURN_IF_ERROR(log_verifier_.check_log());
  if (report.root_cluster_id() != 0 && report.root_cluster_id() != state.cluster_id) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "cell {} belongs to cluster {:016x}, but this is cluster {:016x}",
                      report.cell(), report.root_cluster_id(), state.cluster_id);
  }
  if (report.cell() >= cell_count_) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "cell {} is unknown, because the leader of cell 0 has a file with {} cells: "
                      "restart the controllers of cell 0 with the files of `buddy init`",
                      report.cell(), cell_count_);
  }
  const auto record = state.directory.cells.find(CellId{report.cell()});
  if (record != state.directory.cells.end() && record->second.is_removed) {
    return make_error(ErrorCode::kFailedPrecondition, "cell {} has been removed", report.cell());
  }
  if (record != state.directory.cells.end() && record->second.cluster_id != report.cluster_id() &&
      !is_bug_seeded("empty_log_passes_for_a_cell")) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the control log of cell {} has the identifier {:016x}, expected {:016x}: "
                      "restore that cell's backup",
                      report.cell(), report.cluster_id(), record->second.cluster_id);
  }
  // A server accepts only a log that its store belongs to, and a new one first claims its rack.
  if (record == state.directory.cells.end() && report.cell() != to_integer(kRootCell) &&
      report.cell() < state.directory.restored_cell_count && report.root_cluster_id() == 0 &&
      report.load().server_count() == 0 && report.requested_names().empty()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the backup of cell 0 lacks cell {}, and no server has joined that cell's "
                      "control log: start its servers, or restore its backup if its log was lost",
                      report.cell());
  }
  if (report.epoch() <= cell.last_report.epoch() && !is_bug_seeded("overtaken_report_is_handled")) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "a leader of term {} has reported for cell {}",
                      get_term(Epoch{cell.last_report.epoch()}), report.cell());
  }
  return {};
}

Result<> CellRegistry::remove_cell(CellId cell, proto::LogEntry entry) {
  if (cell == kRootCell || to_integer(cell) >= cell_count_) {
    return make_error(ErrorCode::kInvalidArgument, "cell {} cannot be removed, expected 1 to {}",
                      cell, cell_count_ - 1);
  }
  if (find_report(cell) != nullptr || context_.runtime.get_time() < start_time_ + kReportLifetime) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "cell {} may have reported in the last {} s: stop its controllers and servers "
        "first",
        cell, kReportLifetime / 1s);
  }
  log_event(LogLevel::kWarning, "cell_removed", "cell={}", cell);
  *entry.mutable_put_cell() = encode_cell(cell, {.is_removed = true});
  // The guests of its volumes may still run.
  entry.mutable_put_cell()->set_inherited_table(make_locked_table());
  context_.queue.add_entry(std::move(entry));
  finish_change_when_applied();
  return {};
}

void CellRegistry::finish_change_when_applied() {
  ++pending_change_count_;
  context_.queue.call_when_applied([this] {
    --pending_change_count_;
    schedule_next_report();
  });
}

const proto::CellReport* CellRegistry::find_report(CellId cell) const {
  const auto entry = cells_.find(cell);
  const bool is_recent = entry != cells_.end() && entry->second.last_report.epoch() != 0 &&
                         context_.runtime.get_time() < entry->second.report_time + kReportLifetime;
  return is_recent ? &entry->second.last_report : nullptr;
}

proto::CellList CellRegistry::list_cells() const {
  const ClusterState& state = context_.state;
  const proto::KeyRecords revocations = state.keys.encode_revocations();
  proto::CellList list;
  for (uint32_t number = 0; number < cell_count_; ++number) {
    proto::CellSummary& summary = *list.add_cells();
    summary.set_cell(number);
    const auto record = state.directory.cells.find(CellId{number});
    summary.set_is_removed(record != state.directory.cells.end() && record->second.is_removed);
    const proto::CellReport* report = find_report(CellId{number});
    if (const auto cell = cells_.find(CellId{number}); cell != cells_.end())
      *summary.mutable_load() = cell->second.last_report.load();
    if (report == nullptr) continue;
    const bool is_root = CellId{number} == kRootCell;
    summary.set_is_reporting(true);
    summary.set_has_settings(is_root || has_settings(report->settings(), state.settings));
    summary.set_has_revocations(
        is_root || find_unreported_revocations(*report, revocations).ByteSizeLong() == 0);
    summary.set_cluster_version(is_root ? state.cluster_version : report->cluster_version());
  }
  return list;
}

void CellRegistry::add_findings(proto::ClusterStatus& status) const {
  const CellDirectory& directory = context_.state.directory;
  const bool is_starting = context_.runtime.get_time() < start_time_ + kReportLifetime;
  const proto::Verdict severity = is_starting ? proto::VERDICT_STARTING : proto::VERDICT_WARNING;
  const proto::CellList list = list_cells();
  for (const proto::CellSummary& summary : list.cells()) {
    if (summary.is_reporting() || summary.is_removed()) continue;
    const auto cell = cells_.find(CellId{summary.cell()});
    const bool is_refused = cell != cells_.end() && !cell->second.refusal.empty();
    add_finding(
        status, severity, "cell_silent",
        is_refused
            ? fmt::format("the reports of cell {} are refused: {}", summary.cell(),
                          cell->second.refusal)
            : fmt::format(
                  "cell {} does not report to cell 0, and keeps up to {:.3g}% of the zone budget",
                  summary.cell(),
                  100.0 * get_charge(context_.state, CellId{summary.cell()}).value_or(0) /
                      kWholeShare));
  }
  if (const Result<> result = check_directory_complete(directory); !result)
    add_finding(status, severity, "name_directory_incomplete", result.error().message);
  std::vector<std::string> duplicates;
  for (const std::string& name : directory.contested_names) {
    std::vector<CellId> cells;
    for (const NameHolder& holder : directory.list_holders(name)) {
      if (holder.status == NameStatus::kHeld) cells.push_back(holder.cell);
    }
    if (cells.size() > 1)
      duplicates.push_back(fmt::format("'{}' in cells {}", name, fmt::join(cells, " and ")));
  }
  if (duplicates.empty()) return;
  add_finding(
      status, proto::VERDICT_CRITICAL, "duplicate_name",
      fmt::format(
          "several cells have a volume or a rack of one name: {}; run `buddy volume delete NAME "
          "--cell N` for the earlier volume, or remove the rack's servers from one cell",
          format_names(duplicates, kMaxListedNameCount)));
}

}  // namespace buddy
