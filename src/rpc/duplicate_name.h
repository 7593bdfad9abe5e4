#pragma once

#include "common/identifiers.h"
#include "common/result.h"

namespace buddy {

// For an answer of `cell` with has_duplicate_name, unless the root has referred to that cell.
inline Error make_duplicate_name_error(CellId cell, const std::string& name) {
  return {ErrorCode::kFailedPrecondition,
          fmt::format("cell {} and another cell both have a volume named {:?} since a restore; see "
                      "`buddy status`",
                      cell, name)};
}

}  // namespace buddy
