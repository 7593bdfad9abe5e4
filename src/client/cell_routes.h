#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "client/route_directory.h"

namespace buddy {

// The routes of all cells, from one RouteDirectory for each cell that is in use. A volume's
// identifier names its cell, so subscriptions never involve another one. The root's directory is
// permanent, because a gateway reports itself there.
//
// A lookup asks the expected cell, then the root, then the cell that the root names. If the root is
// slow or names none, it asks every cell. Any cell's route is the answer, because a name is in one
// cell only. A name is unknown only if the root, the cell that it names, or every cell says so.
class CellRoutes final : public RouteSource {
 public:
  CellRoutes(Runtime& runtime, const ClientOptions& options, Handlers handlers);

  void look_up(const std::string& name, CellId expected_cell, RouteCallback callback) override;
  void list_names(ListCallback callback) override;
  void subscribe(VolumeId volume) override;
  void unsubscribe(VolumeId volume) override;
  void report_contested_volume(VolumeId volume) override;
  void report_stalled_volume(VolumeId volume) override;
  void collect_metrics(MetricList& metrics) const override;

 private:
  struct Cell {
    std::unique_ptr<RouteDirectory> directory;
    MonotonicTime last_use_time;
  };
  struct Lookup {
    std::string name;
    RouteCallback callback;
    // The cells that were asked, with the error of each that has answered.
    std::map<CellId, std::optional<Error>> errors;
    std::unique_ptr<Timer> root_timer;
    std::unique_ptr<Timer> used_cell_timer;
    // The cell whose error is final. Absent if only those of all cells together are.
    std::optional<CellId> deciding_cell;
  };
  struct Listing;

  bool has_several_cells() const { return options_.cells.size() > 1; }
  // Fails if not even the current configuration file has the cell.
  Result<RouteDirectory*> use_cell(CellId cell);
  // Null if the volume's cell is unknown.
  RouteDirectory* find_directory(VolumeId volume);
  // Includes the cells that only the root's leader has announced.
  std::vector<CellId> list_cells() const;
  void close_unused_cells();
  Error add_cell_to_error(CellId cell, Error error) const;

  void ask_cell(uint64_t number, Lookup& lookup, CellId cell);
  void handle_answer(uint64_t number, CellId cell, Result<RouteDirectory::Answer> answer);
  void continue_lookup(uint64_t number, Lookup& lookup);
  void finish_lookup(uint64_t number, Result<proto::Route> result);
  void continue_listing(const std::shared_ptr<Listing>& listing);

  Runtime& runtime_;
  ClientOptions options_;
  const Handlers handlers_;
  std::map<CellId, Cell> cells_;
  std::map<uint64_t, Lookup> lookups_;
  uint64_t last_lookup_number_ = 0;
  std::unique_ptr<Timer> close_timer_;
};

}  // namespace buddy
