#pragma once

#include <optional>

#include "common/lifetime.h"
#include "simulator/simulated_cells.h"

namespace buddy {

// Creates and deletes volumes of a few names in random cells, so that the cells compete for them.
class NameWorkload {
 public:
  explicit NameWorkload(SimulatedCells& cells);

  static bool owns_volume(const Volume& volume) { return volume.name.starts_with("shared-"); }

  // `excluded_cell` gets no request.
  void start(std::optional<CellId> excluded_cell = std::nullopt);
  void stop() { step_event_.stop(); }

 private:
  void submit_request();

  SimulatedCells& cells_;
  Random& random_;
  const Duration mean_interval_;
  std::optional<CellId> excluded_cell_;
  EventQueue::Event step_event_;
  Lifetime lifetime_;
};

}  // namespace buddy
