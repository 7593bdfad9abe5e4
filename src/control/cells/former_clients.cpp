#include "control/cells/former_clients.h"

#include "attachment/attachment_rules.h"
#include "common/seeded_bug.h"

namespace buddy {
namespace {

// An empty table erases an entry.
using TablesByName = std::map<std::string, std::string>;

bool is_in_page(const proto::HeldNames& page, const std::string& name) {
  return name > page.after() && (!page.has_through() || name <= page.through());
}

void set_former_clients(auto& message, const std::string& name, const std::string& table) {
  message.set_name(name);
  message.set_inherited_table(table);
}

}  // namespace

void FormerClientsFollower::fill_report(proto::CellReport& report) {
  const auto& tables = context_.state.former_clients;
  for (auto entry = tables.upper_bound(report.page().after());
       report.has_page() && entry != tables.end() && is_in_page(report.page(), entry->first);
       ++entry) {
    set_former_clients(*report.add_former_clients(), entry->first, entry->second);
  }
  for (const std::string& name : report.released_names()) {
    inherited_names_.erase(name);
    if (const auto entry = tables.find(name); entry != tables.end())
      set_former_clients(*report.add_former_clients(), name, entry->second);
  }
  std::erase_if(inherited_names_, [&](const std::string& name) {
    const auto entry = context_.state.volume_ids.find(name);
    const bool has_started = entry != context_.state.volume_ids.end() &&
                             context_.state.volumes.find(entry->second)->has_started();
    if (has_started) report.add_inherited_names(name);
    return has_started;
  });
}

bool FormerClientsFollower::handle_answer(const proto::CellReport&,
                                          const proto::CellAnswer& answer) {
  const ClusterState& state = context_.state;
  TablesByName changes;
  for (const std::string& name : answer.obsolete_former_names()) changes[name] = "";
  std::set<std::string_view> refused_names;
  for (const proto::NameReferral& refusal : answer.refused_names())
    refused_names.insert(refusal.name());
  for (const proto::FormerClients& former : answer.former_clients()) {
    const std::string& name = former.name();
    if (!answer.undecided_reason().empty() || refused_names.contains(name) ||
        state.volume_ids.contains(name) || is_bug_seeded("former_clients_stay_in_their_cell")) {
      continue;
    }
    const auto own = state.former_clients.find(name);
    std::string& table =
        changes.try_emplace(name, own != state.former_clients.end() ? own->second : "")
            .first->second;
    table = merge_inherited_tables(table, former.inherited_table());
    inherited_names_.insert(name);
  }
  for (const auto& [name, table] : changes) {
    proto::LogEntry entry;
    set_former_clients(*entry.mutable_put_former_clients(), name, table);
    context_.queue.add_entry(std::move(entry));
  }
  return !changes.empty();
}

bool FormerClientsMirror::handle_report(const proto::CellReport& report,
                                        proto::CellAnswer& answer) {
  const CellDirectory& directory = context_.state.directory;
  const CellId cell{report.cell()};
  std::map<CellDirectory::NameKey, std::string> changes;
  for (const auto& [key, table] : directory.former_clients) {
    if (!report.has_page()) break;
    if (key.second == cell && is_in_page(report.page(), key.first)) changes[key] = "";
  }
  for (const std::string& name : report.released_names()) changes[{name, cell}] = "";
  for (const proto::FormerClients& former : report.former_clients())
    changes[{former.name(), cell}] = former.inherited_table();

  for (const std::string& name : report.inherited_names()) {
    // Otherwise another cell may have had a later volume of that name.
    if (!directory.names.contains({name, cell})) continue;
    for (const CellId other : directory.list_other_former_cells(name, cell)) {
      if (directory.cells.at(other).is_removed) {
        changes[{name, other}] = "";
      } else {
        obsolete_names_[other].push_back(name);
      }
    }
  }
  for (std::string& name : std::exchange(obsolete_names_[cell], {}))
    answer.add_obsolete_former_names(std::move(name));
  for (const std::string& name : report.requested_names()) {
    for (const CellId other : directory.list_other_former_cells(name, cell))
      set_former_clients(*answer.add_former_clients(), name,
                         directory.former_clients.at({name, other}));
  }

  std::erase_if(changes, [&](const auto& change) {
    const auto entry = directory.former_clients.find(change.first);
    return change.second == (entry != directory.former_clients.end() ? entry->second : "");
  });
  for (const auto& [key, table] : changes) {
    proto::LogEntry entry;
    *entry.mutable_mirror_former_clients() = encode_former_clients(key, table);
    context_.queue.add_entry(std::move(entry));
  }
  return !changes.empty();
}

}  // namespace buddy
