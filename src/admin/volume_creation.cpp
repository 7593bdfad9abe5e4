#include "admin/volume_creation.h"

#include <algorithm>
#include <cmath>

#include "common/name_list.h"

namespace buddy {
namespace {

using Volumes = google::protobuf::RepeatedPtrField<proto::VolumeSpecification>;

constexpr size_t kMaxListedNameCount = 5;

// The steps, in the order of their methods. The callbacks of its calls keep it alive.
class VolumeCreation : public std::enable_shared_from_this<VolumeCreation> {
 public:
  VolumeCreation(CellCalls& cells, Volumes volumes, const CallTimeouts& timeouts,
                 AdminCallback callback)
      : cells_(cells),
        timeouts_(timeouts),
        callback_(std::move(callback)),
        unplaced_volumes_(std::move(volumes)) {}

  void locate_names() {
    proto::AdminRequest query;
    for (const auto& volume : unplaced_volumes_)
      query.mutable_locate_volumes()->add_names(volume.name());
    cells_.call_cell(kRootCell, query, timeouts_,
                     continue_with(&VolumeCreation::create_held_names));
  }

 private:
  template <typename Value>
  std::function<void(Value)> continue_with(void (VolumeCreation::*step)(Value)) {
    return std::bind_front(step, shared_from_this());
  }

  // These come first, so that a name that exists fails the request before it has created others.
  void create_held_names(Result<proto::AdminReply> reply) {
    if (!reply) return fail(reply.error());
    std::map<std::string, CellId> holders;
    for (const proto::NameReferral& referral : reply->referrals().referrals()) {
      if (referral.has_cell()) holders.emplace(referral.name(), CellId{referral.cell()});
    }
    for (proto::VolumeSpecification& volume : std::exchange(unplaced_volumes_, {})) {
      const auto holder = holders.find(volume.name());
      (holder == holders.end() ? unplaced_volumes_ : get_part(holder->second))
          .Add(std::move(volume));
    }
    if (parts_.empty()) return list_candidates({});
    cells_.call_cells(parts_, timeouts_, continue_with(&VolumeCreation::list_candidates));
  }

  void list_candidates(CellReplies replies) {
    if (const Result<> result = record_results(replies); !result) return fail(result.error());
    if (unplaced_volumes_.empty()) return callback_(proto::AdminReply());
    proto::AdminRequest query;
    query.mutable_list_cells();
    cells_.call_cell(kRootCell, query, timeouts_, continue_with(&VolumeCreation::start_placement));
  }

  void start_placement(Result<proto::AdminReply> reply) {
    if (!reply) return fail(reply.error());
    candidates_ = reply->cell_list();
    // The root's own file may not have the further cells yet.
    if (candidates_.cells().empty()) candidates_.add_cells()->set_is_reporting(true);
    probe_cells();
  }

  // A creation that has been sent may still take effect, and then cannot go elsewhere.
  void probe_cells() {
    const auto counts = divide_among_cells(candidates_, unplaced_volumes_.size(),
                                           cells_.get_runtime().generate_random());
    if (counts.empty()) return fail(last_refusal_);
    CellRequests probes;
    auto volume = unplaced_volumes_.begin();
    for (const auto& [cell, count] : counts) {
      probes[cell].mutable_get_budget();
      for (size_t index = 0; index < count; ++index) get_part(cell).Add(std::move(*volume++));
    }
    unplaced_volumes_.Clear();
    cells_.call_cells(probes, limit_to_survey(timeouts_),
                      continue_with(&VolumeCreation::send_parts));
  }

  void send_parts(CellReplies probes) {
    for (const auto& [cell, reply] : probes) {
      if (!reply) withdraw_part(cell, reply.error());
    }
    if (parts_.empty()) return probe_cells();
    cells_.call_cells(parts_, timeouts_, continue_with(&VolumeCreation::finish_round));
  }

  void finish_round(CellReplies replies) {
    std::erase_if(replies, [this](const auto& entry) {
      const auto& [cell, reply] = entry;
      if (reply || reply.error().code != ErrorCode::kNoSpace) return false;
      withdraw_part(cell,
                    {ErrorCode::kNoSpace, fmt::format("cell {}: {}", cell, reply.error().message)});
      return true;
    });
    if (const Result<> result = record_results(replies); !result) return fail(result.error());
    unplaced_volumes_.empty() ? callback_(proto::AdminReply()) : probe_cells();
  }

  Volumes& get_part(CellId cell) {
    return *parts_[cell].mutable_create_volumes()->mutable_volumes();
  }

  void withdraw_part(CellId cell, Error error) {
    unplaced_volumes_.MergeFrom(get_part(cell));
    parts_.erase(cell);
    for (proto::CellSummary& candidate : *candidates_.mutable_cells()) {
      if (CellId{candidate.cell()} == cell) candidate.set_is_reporting(false);
    }
    last_refusal_ = std::move(error);
  }

  Result<> record_results(const CellReplies& replies) {
    Result<> result;
    for (const auto& [cell, reply] : replies) {
      if (reply) {
        for (const auto& volume : get_part(cell)) created_names_.push_back(volume.name());
      } else if (result) {
        result = tl::unexpected(reply.error());
      }
    }
    parts_.clear();
    return result;
  }

  void fail(Error error) {
    if (!created_names_.empty()) {
      error.message += fmt::format(" (other cells have created {})",
                                   format_names(created_names_, kMaxListedNameCount));
    }
    callback_(tl::unexpected(std::move(error)));
  }

  CellCalls& cells_;
  const CallTimeouts timeouts_;
  const AdminCallback callback_;
  Volumes unplaced_volumes_;
  CellRequests parts_;  // Of the current round.
  proto::CellList candidates_;
  std::vector<std::string> created_names_;
  Error last_refusal_{ErrorCode::kUnavailable, "no cell reports to the leader of cell 0"};
};

}  // namespace

std::map<CellId, size_t> divide_among_cells(const proto::CellList& cells, size_t volume_count,
                                            uint64_t random) {
  const bool has_unloaded_cell = std::ranges::any_of(cells.cells(), [](const auto& cell) {
    return cell.is_reporting() && !cell.load().is_overloaded();
  });
  std::map<CellId, double> weights;
  double total_weight = 0;
  for (const proto::CellSummary& cell : cells.cells()) {
    if (!cell.is_reporting() || (has_unloaded_cell && cell.load().is_overloaded())) continue;
    // A full cell is still asked last, because only it can word the refusal.
    total_weight += weights[CellId{cell.cell()}] =
        static_cast<double>(cell.load().free_bytes()) + 1;
  }
  // Systematic sampling: each count is its expected value, rounded up or down.
  const double offset = std::ldexp(static_cast<double>(random >> 32), -32);
  std::map<CellId, size_t> counts;
  double weight_sum = 0;
  size_t placed_count = 0;
  for (const auto& [cell, weight] : weights) {
    weight_sum += weight;
    const auto end =
        static_cast<size_t>(weight_sum / total_weight * static_cast<double>(volume_count) + offset);
    if (end > placed_count) counts[cell] = end - placed_count;
    placed_count = end;
  }
  return counts;
}

void create_volumes(CellCalls& cells, const proto::CreateVolumes& request,
                    const CallTimeouts& timeouts, AdminCallback callback) {
  if (request.volumes().empty())
    return cells.fail_call({ErrorCode::kInvalidArgument, "no volume is given"},
                           std::move(callback));
  std::make_shared<VolumeCreation>(cells, request.volumes(), timeouts, std::move(callback))
      ->locate_names();
}

}  // namespace buddy
