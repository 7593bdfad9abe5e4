#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "control/cells/cell_link.h"
#include "control/leader_context.h"
#include "control/membership/log_verifier.h"

namespace buddy {

void send_report_refusal(ConnectionTable& connections, ConnectionId connection,
                         const proto::CellReport& report, const std::string& reason,
                         bool is_removed = false);

// The root's side of cell_link.h. It admits the cells, and keeps the last report of each. Reports
// are background work, so they wait behind the failovers of the root's own volumes.
class CellRegistry {
 public:
  // It admits the cells below `cell_count`.
  CellRegistry(LeaderContext& context, uint32_t cell_count, const LogVerifier& log_verifier,
               std::vector<ReportHandler*> handlers);

  void handle_report(ConnectionId connection, proto::CellReport report);
  // Queues `entry` with the removal. The cell's names become free, and locked.
  Result<> remove_cell(CellId cell, proto::LogEntry entry);

  // The last report without its names, or null if the cell has not reported recently.
  const proto::CellReport* find_report(CellId cell) const;
  proto::CellList list_cells() const;
  void add_findings(proto::ClusterStatus& status) const;

 private:
  struct Cell {
    // The one that awaits its turn.
    std::optional<proto::CellReport> waiting_report;
    ConnectionId connection{};
    proto::CellReport last_report;
    MonotonicTime report_time{};
    std::string refusal;
  };

  void schedule_next_report();
  // Returns the number of names that it has handled.
  size_t process_report(Cell& cell);
  Result<> check_report(const proto::CellReport& report, const Cell& cell) const;
  void finish_change_when_applied();

  LeaderContext& context_;
  const uint32_t cell_count_;
  const LogVerifier& log_verifier_;
  const std::vector<ReportHandler*> handlers_;
  const MonotonicTime start_time_;
  std::map<CellId, Cell> cells_;
  std::deque<CellId> waiting_cells_;
  bool is_task_scheduled_ = false;
  // Reports and removals whose effects are in the log queue.
  size_t pending_change_count_ = 0;
};

}  // namespace buddy
