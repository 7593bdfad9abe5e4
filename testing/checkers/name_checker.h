#pragma once

#include <vector>

#include "simulator/cluster/deployment.h"

namespace buddy {

// After every record of any cell, checks that no two cells use one name, and that the root's
// directory would refer a lookup to the cell that uses it.
class NameChecker {
 public:
  // In ascending order of the cells.
  void add_cell(Deployment& cell);
  // Without faults and commands, the directory must lack no name and keep no unused one.
  Result<> check_directory_is_exact() const;

 private:
  Result<> check_names() const;

  std::vector<Deployment*> cells_;
};

}  // namespace buddy
