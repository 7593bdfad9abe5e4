#include "client/cell_routes.h"

#include <algorithm>
#include <set>

#include "client/client_timing.h"
#include "common/log.h"
#include "rpc/duplicate_name.h"

namespace buddy {
namespace {

// How long a lookup waits for the root before it asks every cell.
constexpr Duration kRootTimeout = 1s;
// Until it asks the cells in use, which needs no connection. A guest's reconnect may be such a
// lookup.
constexpr Duration kUsedCellDelay = 100ms;
// A cell without a subscription is closed this long after its last request, which has ended by
// then.
constexpr Duration kIdleTimeout = 1min;
static_assert(kIdleTimeout > kMaxSetupTimeout);

// A cell that has not answered may have the name, and one that denies it may only hide it.
int get_precedence(const Error& error) {
  if (error.code == ErrorCode::kNotFound) return 0;
  return error.code == ErrorCode::kUnauthenticated ? 1 : 2;
}

}  // namespace

struct CellRoutes::Listing {
  ListCallback callback;  // Empty once it has run.
  std::set<CellId> asked_cells;
  size_t answer_count = 0;
  std::vector<std::string> names;
};

CellRoutes::CellRoutes(Runtime& runtime, const ClientOptions& options, Handlers handlers)
    : runtime_(runtime),
      options_(options),
      handlers_(std::move(handlers)),
      close_timer_(runtime.create_timer([this] { close_unused_cells(); })) {
  cells_[kRootCell].directory = std::make_unique<RouteDirectory>(runtime, options, handlers_);
}

Result<RouteDirectory*> CellRoutes::use_cell(CellId cell) {
  if (!cells_.contains(cell)) {
    if (!options_.cells.contains(cell) && options_.reload_cells) {
      Result<CellAddresses> current_cells = options_.reload_cells();
      if (!current_cells) {
        return make_error(ErrorCode::kFailedPrecondition,
                          "cannot read the addresses of cell {}: {}", cell,
                          current_cells.error().message);
      }
      options_.cells.merge(*current_cells);
    }
    const auto addresses = find_controllers(options_.cells, cell);
    if (!addresses) return tl::unexpected(addresses.error());
    ClientOptions options = options_;
    options.controller_addresses = *addresses;
    cells_[cell].directory = std::make_unique<RouteDirectory>(runtime_, options, handlers_, cell);
    if (!close_timer_->is_started()) close_timer_->start(kIdleTimeout);
  }
  Cell& entry = cells_.at(cell);
  entry.last_use_time = runtime_.get_time();
  return entry.directory.get();
}

RouteDirectory* CellRoutes::find_directory(VolumeId volume) {
  const Result<RouteDirectory*> directory =
      use_cell(options_.cells.empty() ? kRootCell : get_cell(volume));
  if (directory) return *directory;
  log_event(LogLevel::kWarning, "cell_unknown", "volume={} error={:?}", volume,
            directory.error().message);
  return nullptr;
}

std::vector<CellId> CellRoutes::list_cells() const {
  if (options_.cells.empty()) return {kRootCell};
  return list_cluster_cells(options_.cells, cells_.at(kRootCell).directory->get_cell_count());
}

void CellRoutes::close_unused_cells() {
  std::erase_if(cells_, [&](const auto& entry) {
    const auto& [id, cell] = entry;
    return id != kRootCell && !cell.directory->has_subscriptions() &&
           runtime_.get_time() - cell.last_use_time >= kIdleTimeout;
  });
  if (cells_.size() > 1) close_timer_->start(kIdleTimeout / 4);
}

Error CellRoutes::add_cell_to_error(CellId cell, Error error) const {
  if (has_several_cells() && is_retryable(error.code))
    error.message = fmt::format("cell {}: {}", cell, error.message);
  return error;
}

void CellRoutes::look_up(const std::string& name, CellId expected_cell, RouteCallback callback) {
  const uint64_t number = ++last_lookup_number_;
  Lookup& lookup = lookups_[number] = {.name = name, .callback = std::move(callback)};
  lookup.deciding_cell = use_cell(expected_cell) ? expected_cell : kRootCell;
  ask_cell(number, lookup, *lookup.deciding_cell);
}

void CellRoutes::ask_cell(uint64_t number, Lookup& lookup, CellId cell) {
  const auto [error, is_new] = lookup.errors.try_emplace(cell);
  if (!is_new) return;
  const Result<RouteDirectory*> directory = use_cell(cell);
  if (!directory) {
    error->second = directory.error();
    return;
  }
  (*directory)
      ->look_up(lookup.name, std::bind_front(&CellRoutes::handle_answer, this, number, cell));
  if (cell != kRootCell || !has_several_cells()) return;
  lookup.used_cell_timer = runtime_.create_timer([this, number, &lookup] {
    for (const auto& [id, used_cell] : cells_) {
      if (used_cell.directory->has_session()) ask_cell(number, lookup, id);
    }
  });
  lookup.used_cell_timer->start(kUsedCellDelay);
  lookup.root_timer = runtime_.create_timer([this, number, &lookup] {
    lookup.deciding_cell.reset();
    continue_lookup(number, lookup);
  });
  const Duration timeout = std::min(kRootTimeout, options_.io_timeout / 2);
  lookup.root_timer->start(timeout - std::min(timeout, (*directory)->get_absence_duration()));
}

void CellRoutes::handle_answer(uint64_t number, CellId cell,
                               Result<RouteDirectory::Answer> answer) {
  const auto entry = lookups_.find(number);
  if (entry == lookups_.end()) return;
  Lookup& lookup = entry->second;
  if (auto* route = answer ? std::get_if<proto::Route>(&*answer) : nullptr) {
    if (route->has_duplicate_name() && lookup.deciding_cell != cell)
      return finish_lookup(number, tl::unexpected(make_duplicate_name_error(cell, lookup.name)));
    return finish_lookup(number, std::move(*route));
  }
  // Several cells have the name, so none of their answers counts.
  if (!answer && answer.error().code == ErrorCode::kAlreadyExists)
    return finish_lookup(number,
                         make_error(ErrorCode::kFailedPrecondition, "{}", answer.error().message));
  const Error error =
      answer ? make_unknown_volume_error(lookup.name) : add_cell_to_error(cell, answer.error());
  lookup.errors[cell] = error;
  const bool is_unknown = error.code == ErrorCode::kNotFound;
  if (cell != kRootCell) {
    // The expected cell's volume has been deleted, and the name may have another one elsewhere.
    if (is_unknown && !lookup.errors.contains(kRootCell)) lookup.deciding_cell = kRootCell;
  } else if (!options_.cells.empty()) {
    lookup.root_timer.reset();
    lookup.used_cell_timer.reset();
    lookup.deciding_cell = answer       ? std::get<RouteDirectory::Referral>(*answer).cell
                           : is_unknown ? std::optional(kRootCell)
                                        : std::nullopt;
  }
  continue_lookup(number, lookup);
}

void CellRoutes::continue_lookup(uint64_t number, Lookup& lookup) {
  const std::vector<CellId> cells =
      lookup.deciding_cell ? std::vector{*lookup.deciding_cell} : list_cells();
  for (const CellId cell : cells) ask_cell(number, lookup, cell);
  std::vector<Error> errors;
  for (const CellId cell : cells) {
    const std::optional<Error>& error = lookup.errors.at(cell);
    if (!error) return;
    errors.push_back(*error);
  }
  finish_lookup(number, tl::unexpected(*std::ranges::max_element(errors, {}, get_precedence)));
}

void CellRoutes::finish_lookup(uint64_t number, Result<proto::Route> result) {
  const RouteCallback callback = std::move(lookups_.extract(number).mapped().callback);
  callback(std::move(result));
}

void CellRoutes::list_names(ListCallback callback) {
  // A cell that has been removed since would fail every listing.
  if (has_several_cells() && options_.reload_cells) {
    for (const auto& [cell, addresses] : options_.reload_cells().value_or(CellAddresses())) {
      if (addresses.empty()) options_.cells[cell].clear();
    }
  }
  continue_listing(std::make_shared<Listing>(Listing{std::move(callback)}));
}

// Only the root's answer shows that list_cells() is complete, so the other cells follow it.
void CellRoutes::continue_listing(const std::shared_ptr<Listing>& listing) {
  for (const CellId cell : listing->asked_cells.empty() ? std::vector{kRootCell} : list_cells()) {
    if (!listing->asked_cells.insert(cell).second) continue;
    const Result<RouteDirectory*> directory = use_cell(cell);
    if (!directory) return std::exchange(listing->callback, {})(tl::unexpected(directory.error()));
    (*directory)->list_names([this, listing, cell](Result<std::vector<std::string>> names) {
      if (!listing->callback) return;
      if (!names) {
        return std::exchange(listing->callback,
                             {})(tl::unexpected(add_cell_to_error(cell, names.error())));
      }
      ++listing->answer_count;
      std::ranges::move(*names, std::back_inserter(listing->names));
      continue_listing(listing);
    });
  }
  if (listing->answer_count < listing->asked_cells.size()) return;
  std::ranges::sort(listing->names);
  // A name that has moved meanwhile can be in two answers.
  listing->names.erase(std::ranges::unique(listing->names).begin(), listing->names.end());
  std::exchange(listing->callback, {})(std::move(listing->names));
}

void CellRoutes::subscribe(VolumeId volume) {
  if (RouteDirectory* directory = find_directory(volume)) directory->subscribe(volume);
}

void CellRoutes::unsubscribe(VolumeId volume) {
  if (RouteDirectory* directory = find_directory(volume)) directory->unsubscribe(volume);
}

void CellRoutes::report_contested_volume(VolumeId volume) {
  if (RouteDirectory* directory = find_directory(volume))
    directory->report_contested_volume(volume);
}

void CellRoutes::report_stalled_volume(VolumeId volume) {
  if (RouteDirectory* directory = find_directory(volume)) directory->report_stalled_volume(volume);
}

void CellRoutes::collect_metrics(MetricList& metrics) const {
  add_metric(metrics, "buddy_client_controller_connected",
             "1 while every used cell has a leader that is reachable.",
             std::ranges::all_of(
                 cells_, [](const auto& entry) { return entry.second.directory->has_session(); }));
  add_metric(metrics, "buddy_client_used_cells", "Cells whose controllers this client uses.",
             cells_.size());
}

}  // namespace buddy
