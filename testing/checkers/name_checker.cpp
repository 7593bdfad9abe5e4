#include "checkers/name_checker.h"

#include "checkers/violation.h"
#include "control/restore/restore_guards.h"
#include "control/restore/substitute_names.h"

namespace buddy {
namespace {

// No controller serves a lost log, or a sole survivor's before its restore.
bool has_served_log(Deployment& cell) {
  return cell.get_state().cluster_id != 0 && !cell.get_log().get_state().head.is_truncated;
}

}  // namespace

void NameChecker::add_cell(Deployment& cell) {
  cells_.push_back(&cell);
  cell.add_record_observer([this, &cell] { cell.get_observations().record_result(check_names()); });
}

Result<> NameChecker::check_names() const {
  const CellDirectory& directory = cells_.front()->get_state().directory;
  std::map<std::string_view, CellId> users;
  for (Deployment* cell : cells_) {
    if (!has_served_log(*cell)) continue;
    const ClusterState& state = cell->get_state();
    const CellId id = cell->get_options().cell;
    const auto record = directory.cells.find(id);
    if (record != directory.cells.end() && record->second.is_removed) continue;
    const bool is_listed = has_served_log(*cells_.front()) && record != directory.cells.end() &&
                           record->second.has_listed_names;
    for (const auto& [name, volume] : state.volume_ids) {
      if (get_cell(volume) != id)
        return make_violation("one name: {} of cell {} has the identifier {}", name, id, volume);
      if (!is_name_confirmed(state, name) || parse_substitute_name(name)) continue;
      if (const auto [user, is_new] = users.emplace(name, id); !is_new)
        return make_violation("one name: cells {} and {} both use {}", user->second, id, name);
      if (is_listed && !directory.names.contains({name, id}))
        return make_violation("one name: the directory lacks {} of cell {}", name, id);
    }
  }
  return {};
}

Result<> NameChecker::check_directory_is_exact() const {
  const CellDirectory& directory = cells_.front()->get_state().directory;
  if (directory.cells.size() != cells_.size() || !directory.is_complete())
    return make_violation("convergence: a cell has not listed its names");
  for (const auto& [key, status] : directory.names) {
    const auto& [name, cell] = key;
    const ClusterState& state = cells_.at(to_integer(cell))->get_state();
    if (!state.volume_ids.contains(name) && !parse_substitute_name(name) &&
        std::ranges::count(state.rack_names, name) == 0) {
      return make_violation("convergence: the directory keeps {} for cell {}", name, cell);
    }
  }
  for (Deployment* cell : cells_) {
    for (const auto& [name, table] : cell->get_state().former_clients) {
      if (!directory.former_clients.contains({name, cell->get_options().cell}) &&
          !cell->get_state().volume_ids.contains(name)) {
        return make_violation("convergence: the root lacks the former clients of {}", name);
      }
    }
    for (const auto& [name, volume] : cell->get_state().volume_ids) {
      if (!is_name_confirmed(cell->get_state(), name))
        return make_violation("convergence: the name {} stays unconfirmed", name);
    }
  }
  return check_names();
}

}  // namespace buddy
