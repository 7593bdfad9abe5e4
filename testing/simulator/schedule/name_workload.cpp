#include "simulator/schedule/name_workload.h"

#include <array>

namespace buddy {
namespace {

constexpr std::array<Duration, 3> kMeanIntervals = {20ms, 100ms, 500ms};
constexpr uint64_t kNameCount = 3;
// Its deletions are forced, so each of its volumes inherits a lock.
constexpr std::string_view kForcedName = "shared-0";
constexpr size_t kMaxPendingRequestCount = 4;

}  // namespace

NameWorkload::NameWorkload(SimulatedCells& cells)
    : cells_(cells),
      random_(cells.get_world().get_random()),
      mean_interval_(random_.select_element(kMeanIntervals)),
      step_event_(cells.get_world(), nullptr, [this] { submit_request(); }) {}

void NameWorkload::start(std::optional<CellId> excluded_cell) {
  excluded_cell_ = excluded_cell;
  step_event_.start(0s);
}

void NameWorkload::submit_request() {
  step_event_.start(random_.generate_between(0s, 2 * mean_interval_));
  SimulatedCluster& cell = random_.select_element(cells_.get_cells());
  SimulatedAdministrator& administrator = cell.get_administrator();
  if (cell.get_options().cell == excluded_cell_ ||
      administrator.get_pending_count() >= kMaxPendingRequestCount) {
    return;
  }
  Observations& observations = cell.get_observations();
  const std::string name = fmt::format("shared-{}", random_.generate_below(kNameCount));
  const auto volume = cell.get_state().volume_ids.find(name);
  if (volume == cell.get_state().volume_ids.end()) {
    return administrator.submit_request(
        make_create_request(name, kMiB), [&observations](const Result<proto::AdminReply>& reply) {
          ++observations.counters[reply ? "names.created" : "names.refused"];
        });
  }
  observations.deleted_volumes.emplace(volume->second, name);
  proto::AdminRequest request = make_delete_request(name);
  request.set_expected_volume(to_integer(volume->second));
  if (name == kForcedName) return administrator.submit_request(std::move(request));
  reserve_volume(
      cell.get_control_client(), std::move(request),
      lifetime_.guard([this, &cell](const Result<proto::AdminRequest>& reserved) {
        if (reserved && step_event_.is_started() && cell.get_options().cell != excluded_cell_)
          cell.get_administrator().submit_request(*reserved);
      }));
}

}  // namespace buddy
