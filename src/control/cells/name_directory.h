#pragma once

// The root's decisions on names. models/cell_names.pml checks them together with NameClaims.
//
// If a cell would answer a lookup of a name, or can still append a volume with it, then the
// directory has that cell as the name's holder, or lists the cell as unlisted. An entry ends only
// through a report of its cell, or that cell's removal. No timeout frees a name.

#include <optional>

#include "control/cells/cell_link.h"
#include "control/leader_context.h"

namespace buddy {

// Fails with the cells that have not listed their names.
Result<> check_directory_complete(const CellDirectory& directory);

// The only cell that can have a volume named `name`, or nullopt if every cell must be asked. Fails
// with kNotFound if no cell has it, and with kFailedPrecondition if several have equal claims.
Result<std::optional<CellId>> locate_name(const CellDirectory& directory, const std::string& name);

void set_referral(proto::NameReferral& referral, const std::string& name,
                  std::optional<CellId> cell);

class NameDirectory final : public ReportHandler {
 public:
  explicit NameDirectory(LeaderContext& context) : context_(context) {}

  bool handle_report(const proto::CellReport& report, proto::CellAnswer& answer) override;

 private:
  LeaderContext& context_;
};

}  // namespace buddy
