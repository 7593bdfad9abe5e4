#pragma once

// The next volume of a name must fence the clients of the deleted one, in whichever cell it is
// created. So an entry of ClusterState::former_clients moves with its name:
//
// 1. The root has a copy of each cell's entries, no later than the release of their names.
// 2. A grant comes with the other cells' entries, which the cell logs before it uses the name.
// 3. Once the volume has started, its servers have them too, so that no restore loses them. The
// cell
//    reports that, and the root tells the others to erase theirs.
//
// A fault can lose step 3. The name's volume after the next then inherits the entry again.

#include <map>
#include <set>
#include <string>
#include <vector>

#include "control/cells/cell_link.h"
#include "control/leader_context.h"

namespace buddy {

// It extends the names that NameClaims has put into a report.
class FormerClientsFollower final : public ReportSource {
 public:
  explicit FormerClientsFollower(LeaderContext& context) : context_(context) {}

  void fill_report(proto::CellReport& report) override;
  bool handle_answer(const proto::CellReport& report, const proto::CellAnswer& answer) override;

 private:
  LeaderContext& context_;
  std::set<std::string> inherited_names_;
};

// It precedes NameDirectory, whose entries may be in a later record.
class FormerClientsMirror final : public ReportHandler {
 public:
  explicit FormerClientsMirror(LeaderContext& context) : context_(context) {}

  bool handle_report(const proto::CellReport& report, proto::CellAnswer& answer) override;

 private:
  LeaderContext& context_;
  // For each cell's next answer.
  std::map<CellId, std::vector<std::string>> obsolete_names_;
};

}  // namespace buddy
