#include "control/cells/name_directory.h"

#include <fmt/ranges.h>

#include "common/seeded_bug.h"
#include "control/restore/substitute_names.h"
#include "rpc/validation.h"

namespace buddy {
namespace {

// Keeps an entry far below kMaxLogRecordBytes.
constexpr size_t kNamesPerEntry = 500;
// The controllers of a cell repeat these in each report to each other.
constexpr int kMaxDuplicateNames = 256;

// The changes that one report makes to its cell's entries.
class NameTransaction {
 public:
  NameTransaction(const CellDirectory& directory, CellId cell)
      : directory_(directory), cell_(cell) {}

  NameStatus get_status(const std::string& name) const {
    const auto change = changes_.find(name);
    return change != changes_.end() ? change->second : get_recorded_status(name);
  }

  void set_status(const std::string& name, NameStatus status) {
    if (status == get_recorded_status(name)) {
      changes_.erase(name);
    } else {
      changes_[name] = status;
    }
  }

  // The other cell with the strongest claim, or one with the status kUnused.
  NameHolder find_rival(const std::string& name) const {
    NameHolder rival;
    for (const NameHolder& holder : directory_.list_holders(name)) {
      if (holder.cell != cell_ && holder.status > rival.status) rival = holder;
    }
    return rival;
  }

  // Another cell's former clients may be those of a later volume, which this one would not fence.
  NameHolder find_rival_of_restored_name(const std::string& name) const {
    const NameHolder rival = find_rival(name);
    const std::vector<CellId> cells = directory_.list_other_former_cells(name, cell_);
    if (rival.status != NameStatus::kUnused || cells.empty()) return rival;
    // Unless the directory was rebuilt, a missing entry proves that this volume was deleted.
    const auto record = directory_.cells.find(cell_);
    const bool was_released = record != directory_.cells.end() && record->second.has_listed_names &&
                              get_recorded_status(name) == NameStatus::kUnused;
    return {cells.front(), was_released ? NameStatus::kHeld : NameStatus::kTentative};
  }

  void apply_page(const proto::CellReport& report) {
    const proto::HeldNames& page = report.page();
    std::set<std::string_view> listed_names(page.names().begin(), page.names().end());
    listed_names.insert(report.tentative_names().begin(), report.tentative_names().end());
    for (auto entry = directory_.names.upper_bound({page.after(), CellId{kMaxCellCount}});
         entry != directory_.names.end(); ++entry) {
      const auto& [name, cell] = entry->first;
      if (page.has_through() && name > page.through()) break;
      if (cell == cell_ && !listed_names.contains(name)) set_status(name, NameStatus::kUnused);
    }
    for (const std::string& name : page.names()) set_status(name, NameStatus::kHeld);
  }

  // Returns whether there is any change.
  bool queue_changes(RecordQueue& queue) const {
    for (auto change = changes_.begin(); change != changes_.end();) {
      proto::LogEntry entry;
      entry.mutable_change_names()->set_cell(to_integer(cell_));
      for (size_t count = 0; count < kNamesPerEntry && change != changes_.end(); ++count, ++change)
        add_name_change(*entry.mutable_change_names(), change->first, change->second);
      queue.add_entry(std::move(entry));
    }
    return !changes_.empty();
  }

 private:
  NameStatus get_recorded_status(const std::string& name) const {
    const auto entry = directory_.names.find({name, cell_});
    return entry == directory_.names.end() ? NameStatus::kUnused : entry->second;
  }

  const CellDirectory& directory_;
  const CellId cell_;
  std::map<std::string, NameStatus> changes_;
};

void decide_names(const proto::CellReport& report, NameTransaction& transaction,
                  proto::CellAnswer& answer) {
  for (const std::string& name : report.tentative_names()) {
    const NameHolder rival = transaction.find_rival_of_restored_name(name);
    const NameStatus status = transaction.get_status(name);
    if (rival.status < status || is_bug_seeded("restored_cell_keeps_its_names")) {
      transaction.set_status(name, NameStatus::kHeld);
    } else if (rival.status == status) {
      set_referral(*answer.add_ambiguous_names(), name, rival.cell);
    } else {
      transaction.set_status(name, NameStatus::kUnused);
      set_referral(*answer.add_refused_names(), name, rival.cell);
    }
  }
  for (const std::string& name : report.requested_names()) {
    const NameHolder rival = transaction.find_rival(name);
    if (rival.status == NameStatus::kUnused || is_bug_seeded("name_is_granted_twice")) {
      transaction.set_status(name, NameStatus::kHeld);
    } else {
      set_referral(*answer.add_refused_names(), name, rival.cell);
    }
  }
}

void list_duplicate_names(const CellDirectory& directory, const NameTransaction& transaction,
                          proto::CellAnswer& answer) {
  for (const std::string& name : directory.contested_names) {
    if (transaction.get_status(name) != NameStatus::kHeld ||
        transaction.find_rival(name).status != NameStatus::kHeld) {
      continue;
    }
    if (answer.duplicate_names_size() == kMaxDuplicateNames)
      return answer.set_has_more_duplicate_names(true);
    answer.add_duplicate_names(name);
  }
}

}  // namespace

Result<> check_directory_complete(const CellDirectory& directory) {
  const std::vector<CellId> cells = directory.list_unlisted_cells();
  if (cells.empty()) return {};
  return make_error(
      ErrorCode::kUnavailable,
      "cell 0 grants no name until it has all names of cell {}: start each such cell, "
      "confirm its restore, or remove it if it is permanently lost",
      fmt::join(cells, ", "));
}

Result<std::optional<CellId>> locate_name(const CellDirectory& directory, const std::string& name) {
  if (const std::optional<VolumeId> id = parse_substitute_name(name)) {
    const auto record = directory.cells.find(get_cell(*id));
    if (record != directory.cells.end() && !record->second.is_removed) return get_cell(*id);
  }
  auto holders = directory.list_holders(name);
  std::ranges::sort(holders, std::greater(), &NameHolder::status);
  if (holders.size() > 1 && holders[0].status == holders[1].status) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "cells {} and {} both have a volume named {} since a restore; see `buddy "
                      "status`",
                      holders[0].cell, holders[1].cell, quote_text(name));
  }
  if (!holders.empty() && holders[0].status == NameStatus::kHeld) return holders[0].cell;
  if (!directory.is_complete()) return std::nullopt;
  if (!holders.empty()) return holders[0].cell;
  return make_error(ErrorCode::kNotFound, "volume {} does not exist", quote_text(name));
}

void set_referral(proto::NameReferral& referral, const std::string& name,
                  std::optional<CellId> cell) {
  referral.set_name(name);
  if (cell) referral.set_cell(to_integer(*cell));
}

bool NameDirectory::handle_report(const proto::CellReport& report, proto::CellAnswer& answer) {
  const CellDirectory& directory = context_.state.directory;
  const CellId cell{report.cell()};
  NameTransaction transaction(directory, cell);
  if (report.has_page()) transaction.apply_page(report);
  for (const std::string& name : report.released_names())
    transaction.set_status(name, NameStatus::kUnused);
  for (const std::string& name : report.confirmed_names())
    transaction.set_status(name, NameStatus::kHeld);
  for (const std::string& name : report.tentative_names())
    transaction.set_status(name, std::max(transaction.get_status(name), NameStatus::kTentative));

  const Result<> completeness = check_directory_complete(directory);
  if (completeness || is_bug_seeded("incomplete_directory_grants_names")) {
    decide_names(report, transaction, answer);
  } else {
    answer.set_undecided_reason(completeness.error().message);
  }
  list_duplicate_names(directory, transaction, answer);
  const bool has_queued = transaction.queue_changes(context_.queue);

  const auto record = directory.cells.find(cell);
  if (!report.has_page() || report.page().has_through() ||
      (record != directory.cells.end() && record->second.has_listed_names)) {
    return has_queued;
  }
  proto::LogEntry entry;
  *entry.mutable_put_cell() =
      encode_cell(cell, {.cluster_id = report.cluster_id(), .has_listed_names = true});
  context_.queue.add_entry(std::move(entry));
  return true;
}

}  // namespace buddy
