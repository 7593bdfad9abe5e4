#include "control/state/cell_directory.h"

#include <algorithm>

namespace buddy {

std::vector<CellId> CellDirectory::list_unlisted_cells() const {
  std::vector<CellId> unlisted_cells;
  for (const auto& [cell, record] : cells) {
    if (!record.has_listed_names && !record.is_removed) unlisted_cells.push_back(cell);
  }
  // The root may have had volumes before it had other cells.
  for (uint32_t number = 0; number < std::max(restored_cell_count, 1u); ++number) {
    if (!cells.contains(CellId{number})) unlisted_cells.push_back(CellId{number});
  }
  std::ranges::sort(unlisted_cells);
  return unlisted_cells;
}

boost::container::small_vector<NameHolder, 2> CellDirectory::list_holders(
    const std::string& name) const {
  boost::container::small_vector<NameHolder, 2> holders;
  for (auto entry = names.lower_bound({name, CellId{}});
       entry != names.end() && entry->first.first == name; ++entry) {
    holders.push_back({entry->first.second, entry->second});
  }
  return holders;
}

std::vector<CellId> CellDirectory::list_other_former_cells(const std::string& name,
                                                           CellId cell) const {
  std::vector<CellId> other_cells;
  for (auto entry = former_clients.lower_bound({name, CellId{}});
       entry != former_clients.end() && entry->first.first == name; ++entry) {
    if (entry->first.second != cell) other_cells.push_back(entry->first.second);
  }
  return other_cells;
}

void CellDirectory::put_former_clients(const proto::FormerClientsEntry& entry) {
  const NameKey key{entry.name(), CellId{entry.cell()}};
  former_clients.erase(key);
  if (!entry.inherited_table().empty()) former_clients.emplace(key, entry.inherited_table());
}

void CellDirectory::put_cell(const proto::CellEntry& entry) {
  const CellId cell{entry.cell()};
  cells[cell] = {entry.cluster_id(), entry.has_listed_names(), entry.is_removed()};
  if (!entry.is_removed()) return;
  for (const auto& [key, status] : names) {
    if (key.second == cell) former_clients[key] = entry.inherited_table();
  }
  absl::erase_if(names, [cell](const auto& name) { return name.first.second == cell; });
  std::erase_if(contested_names,
                [this](const std::string& name) { return list_holders(name).size() < 2; });
}

void CellDirectory::change_names(const proto::NameChanges& changes) {
  const CellId cell{changes.cell()};
  for (const std::string& name : changes.unused_names())
    set_name_status(name, cell, NameStatus::kUnused);
  for (const std::string& name : changes.tentative_names())
    set_name_status(name, cell, NameStatus::kTentative);
  for (const std::string& name : changes.held_names())
    set_name_status(name, cell, NameStatus::kHeld);
}

void CellDirectory::set_name_status(const std::string& name, CellId cell, NameStatus status) {
  if (status == NameStatus::kUnused) {
    names.erase({name, cell});
  } else {
    names[{name, cell}] = status;
  }
  if (list_holders(name).size() > 1) {
    contested_names.insert(name);
  } else {
    contested_names.erase(name);
  }
}

void CellDirectory::begin_rebuild(uint32_t cell_count) {
  restored_cell_count = cell_count;
  charges.clear();
  names.clear();
  contested_names.clear();
  for (auto& [cell, record] : cells) record.has_listed_names = false;
}

proto::CellEntry encode_cell(CellId cell, const CellRecord& record) {
  proto::CellEntry entry;
  entry.set_cell(to_integer(cell));
  entry.set_cluster_id(record.cluster_id);
  entry.set_has_listed_names(record.has_listed_names);
  entry.set_is_removed(record.is_removed);
  return entry;
}

proto::FormerClientsEntry encode_former_clients(const CellDirectory::NameKey& key,
                                                const std::string& table) {
  proto::FormerClientsEntry entry;
  entry.set_name(key.first);
  entry.set_cell(to_integer(key.second));
  entry.set_inherited_table(table);
  return entry;
}

void add_name_change(proto::NameChanges& changes, const std::string& name, NameStatus status) {
  switch (status) {
    case NameStatus::kUnused:
      return changes.add_unused_names(name);
    case NameStatus::kTentative:
      return changes.add_tentative_names(name);
    case NameStatus::kHeld:
      return changes.add_held_names(name);
  }
}

}  // namespace buddy
