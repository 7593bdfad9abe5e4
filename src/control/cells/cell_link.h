#pragma once

// Each cell's leader, the root's included, sends CellReports to the root's leader, and gets a
// CellAnswer for each. Four rules make that exchange act like a call between the two logs:
//
// - A cell sends its first report of a session after an append. So its leader had the whole log at
//   an instant in the root's term. The root ignores reports of another of its terms.
// - The root ignores a report with a lower epoch than one that it has handled for that cell.
// - The root answers after an append that began after the report's arrival, and that follows the
//   report's effects.
// - A cell accepts only the answer to its last report, and builds the next one once that answer's
//   effects are applied.
//
// Nothing in an answer expires, and neither side stops leading because of the link.

#include "rpc/cells.pb.h"

namespace buddy {

// One subject of the exchange, in the reporting cell.
class ReportSource {
 public:
  virtual ~ReportSource() = default;

  // Earlier reports will get no answer, and the root may have been restored.
  virtual void handle_new_session() {}
  // A report may remain unanswered, with or without its effects.
  virtual void fill_report(proto::CellReport& report) = 0;
  // Returns whether it has queued log entries.
  virtual bool handle_answer(const proto::CellReport& report, const proto::CellAnswer& answer) = 0;
  // The entries of all sources for the last answer, if any, are applied.
  virtual void handle_applied_answer() {}
};

// One subject of the exchange, in the root.
class ReportHandler {
 public:
  virtual ~ReportHandler() = default;

  // The effects of all earlier reports are applied. Returns whether it has queued log entries.
  virtual bool handle_report(const proto::CellReport& report, proto::CellAnswer& answer) = 0;
};

inline size_t count_names(const proto::CellReport& report) {
  return report.page().names().size() + report.released_names().size() +
         report.confirmed_names().size() + report.tentative_names().size() +
         report.requested_names().size() + report.inherited_names().size();
}

// Whether a command may be waiting for the answer to `report`.
inline bool has_names(const proto::CellReport& report) {
  return report.has_page() || count_names(report) > 0;
}

}  // namespace buddy
