#pragma once

// The part of the root's state that concerns all cells. It is empty in other cells, and in a
// cluster of one cell.

#include <map>
#include <set>
#include <string>
#include <vector>

#include <absl/container/btree_map.h>
#include <boost/container/small_vector.hpp>

#include "common/identifiers.h"
#include "control/control_log.pb.h"

namespace buddy {

// Shares and charges are millionths of the zone budget.
inline constexpr uint32_t kWholeShare = 1'000'000;

// A cell that has reported or has been removed. Entries are never erased.
struct CellRecord {
  uint64_t cluster_id = 0;
  // The directory has had all of the cell's names since the root's last restore.
  bool has_listed_names = false;
  bool is_removed = false;
};

enum class NameStatus : uint8_t {
  kUnused,
  // The cell does not use the name until the root has granted it again.
  kTentative,
  kHeld,
};

struct NameHolder {
  CellId cell{};
  NameStatus status = NameStatus::kUnused;
};

struct CellDirectory {
  using NameKey = std::pair<std::string, CellId>;

  std::map<CellId, CellRecord> cells;
  // The cells below this number existed at the root's last restore, also if its backup lacked them.
  uint32_t restored_cell_count = 0;
  // See ShareLedger. A cell has one from its first report since the root's last restore.
  std::map<CellId, uint32_t> charges;
  // Of volumes and racks, without unused ones.
  absl::btree_map<NameKey, NameStatus> names;
  // Derived: those that several cells have. Only restores lead to that.
  std::set<std::string> contested_names;
  // A copy of each cell's ClusterState::former_clients, at least for its unused names.
  std::map<NameKey, std::string> former_clients;

  // The cells that may have names which `names` lacks.
  std::vector<CellId> list_unlisted_cells() const;
  bool is_complete() const { return list_unlisted_cells().empty(); }
  boost::container::small_vector<NameHolder, 2> list_holders(const std::string& name) const;
  // The cells other than `cell` that have former clients of `name`.
  std::vector<CellId> list_other_former_cells(const std::string& name, CellId cell) const;

  void put_cell(const proto::CellEntry& entry);
  void put_former_clients(const proto::FormerClientsEntry& entry);
  void change_names(const proto::NameChanges& changes);
  void set_name_status(const std::string& name, CellId cell, NameStatus status);
  // Discards the names and the charges, which every cell must then report again.
  void begin_rebuild(uint32_t cell_count);
};

proto::CellEntry encode_cell(CellId cell, const CellRecord& record);
proto::FormerClientsEntry encode_former_clients(const CellDirectory::NameKey& key,
                                                const std::string& table);
void add_name_change(proto::NameChanges& changes, const std::string& name, NameStatus status);

}  // namespace buddy
