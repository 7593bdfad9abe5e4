#pragma once

// Detaches everything that is attached at one gateway, in all cells. It never asks that gateway.
//
// Each cell has rounds. A round gets the volumes that may be attached from the leader's
// GatewaySurvey, and asks the primary of each. The cell is fenced once one round has had a complete
// list and every answer. If that list may lack candidates, the round also asks every other volume.

#include <deque>
#include <list>
#include <set>

#include "admin/cell_calls.h"

namespace buddy {

struct UnfencedVolume {
  std::string name;
  bool is_known_attached = false;  // Otherwise it may be attached.
  std::string reason;
};

struct FenceReport {
  std::set<std::string> fenced_volumes;  // By this call.
  std::vector<UnfencedVolume> remaining_volumes;
  bool is_gateway_named = false;  // See names_gateway.
  // The cells that may have further volumes, with the reason.
  std::map<CellId, Error> incomplete_cells;

  // Fails, and names the rest, unless nothing remains.
  Result<> check_complete(const std::string& gateway) const;
};

// No callback runs inside the constructor, or may destroy this object. Before `callback`, it can
// only be destroyed together with `cells`.
class GatewayFence {
 public:
  // Sends no detach while `is_cancelled` returns true.
  GatewayFence(
      CellCalls& cells, std::string gateway, std::function<void(FenceReport)> callback,
      std::function<bool()> is_cancelled = [] { return false; });

 private:
  struct CellFence {
    CellId cell{};
    std::unique_ptr<Client> client;
    std::unique_ptr<Timer> timer;
    // Of the current round.
    std::deque<UnfencedVolume> queue;
    size_t running_count = 0;
    std::vector<UnfencedVolume> failures;
    Result<> completeness;
  };

  void start_round(CellFence& fence);
  Result<> queue_volumes(CellFence& fence, const proto::GatewayVolumes& list);
  // Queues the cell's other volumes whose names follow `after_name`, and then advances the round.
  void queue_other_volumes(CellFence& fence, const std::string& after_name);
  void advance_round(CellFence& fence);
  void fence_volume(CellFence& fence, const UnfencedVolume& volume);
  void end_volume(CellFence& fence, UnfencedVolume volume, const Result<>& result);
  void end_round(CellFence& fence);

  CellCalls& cells_;
  const std::string gateway_;
  const std::function<bool()> is_cancelled_;
  const std::function<void(FenceReport)> callback_;
  const MonotonicTime start_time_;
  std::list<CellFence> fences_;
  size_t finished_cell_count_ = 0;
  FenceReport report_;
};

}  // namespace buddy
