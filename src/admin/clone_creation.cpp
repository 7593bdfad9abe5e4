#include "admin/clone_creation.h"

#include <deque>

#include <fmt/ranges.h>

#include "admin/volume_creation.h"
#include "control/lineage/lineage_queries.h"
#include "rpc/lineage.h"

namespace buddy {
namespace {

// The steps, in the order of their methods. The callbacks of its calls keep it alive.
class CloneCreation : public std::enable_shared_from_this<CloneCreation> {
 public:
  CloneCreation(CellCalls& cells, proto::AdminRequest request, CellId parent_cell,
                std::optional<CellId> selected_cell, const CallTimeouts& timeouts,
                AdminCallback callback)
      : cells_(cells),
        request_(std::move(request)),
        parent_cell_(parent_cell),
        selected_cell_(selected_cell),
        timeouts_(timeouts),
        callback_(std::move(callback)) {}

  void describe_parent() {
    proto::AdminRequest query;
    query.mutable_describe_template()->set_path(request_.create_volumes().volumes(0).parent());
    query.mutable_describe_template()->set_clone_count(
        selected_cell_ ? 0 : request_.create_volumes().volumes_size());
    call_cell(parent_cell_, query, timeouts_, &CloneCreation::list_cells);
  }

 private:
  using Reply = Result<proto::AdminReply>;

  void call_cell(CellId cell, const proto::AdminRequest& request, const CallTimeouts& timeouts,
                 void (CloneCreation::*step)(Reply)) {
    cells_.call_cell(cell, request, timeouts, std::bind_front(step, shared_from_this()));
  }

  void list_cells(Reply reply) {
    if (!reply) return callback_(std::move(reply));
    template_ = reply->clone_template();
    const Result<> identity =
        check_snapshot_id(template_.snapshot().path(), format_snapshot_id(template_.snapshot()),
                          request_.create_volumes().volumes(0).source_snapshot_id());
    if (!identity) return callback_(tl::unexpected(identity.error()));
    if (selected_cell_) {
      candidates_ = {*selected_cell_};
      return try_next_cell();
    }
    proto::AdminRequest query;
    query.mutable_list_cells();
    call_cell(kRootCell, query, timeouts_, &CloneCreation::order_cells);
  }

  // The cell that a new volume would get, then the parent's, and the others only if that is full.
  void order_cells(Reply reply) {
    if (!reply) return callback_(std::move(reply));
    const auto drawn =
        divide_among_cells(reply->cell_list(), 1, cells_.get_runtime().generate_random());
    if (template_.has_many_clones() && !drawn.empty()) add_candidate(drawn.begin()->first);
    add_candidate(parent_cell_);
    for (const proto::CellSummary& cell : reply->cell_list().cells()) {
      if (cell.is_reporting()) add_candidate(CellId{cell.cell()});
    }
    try_next_cell();
  }

  void add_candidate(CellId cell) {
    if (std::ranges::count(candidates_, cell) == 0) candidates_.push_back(cell);
  }

  void try_next_cell() {
    cell_ = candidates_.front();
    candidates_.pop_front();
    if (cell_ == parent_cell_)
      return call_cell(cell_, request_, timeouts_, &CloneCreation::finish_attempt);
    proto::AdminRequest request;
    *request.mutable_import_snapshot() = template_.snapshot();
    call_cell(cell_, request, limit_to_survey(timeouts_), &CloneCreation::clone_import);
  }

  void clone_import(Reply reply) {
    if (!reply) return skip_cell(reply.error());
    const std::string& parent = reply->import_status().parent();
    if (parent.empty()) {
      importing_cells_.push_back(cell_);
      return skip_cell(
          {ErrorCode::kUnavailable, fmt::format("{} in cell {}", kUnfinishedImportPrefix, cell_)});
    }
    proto::AdminRequest request = request_;
    for (proto::VolumeSpecification& volume : *request.mutable_create_volumes()->mutable_volumes())
      volume.set_parent(parent);
    call_cell(cell_, request, timeouts_, &CloneCreation::finish_attempt);
  }

  // After any other error, the creation may still take effect, or would fail everywhere.
  void finish_attempt(Reply reply) {
    const bool is_refused =
        !reply && (reply.error().code == ErrorCode::kNoSpace ||
                   (reply.error().code == ErrorCode::kNotFound && cell_ != parent_cell_));
    is_refused ? skip_cell(reply.error()) : callback_(std::move(reply));
  }

  void skip_cell(Error error) {
    if (cell_ == selected_cell_.value_or(parent_cell_)) refusal_ = std::move(error);
    if (!candidates_.empty()) return try_next_cell();
    if (!selected_cell_ && !importing_cells_.empty()) {
      refusal_.message += fmt::format("; repeat the command once cell {} has imported the snapshot",
                                      fmt::join(importing_cells_, " or "));
    }
    callback_(tl::unexpected(refusal_));
  }

  CellCalls& cells_;
  const proto::AdminRequest request_;
  const CellId parent_cell_;
  const std::optional<CellId> selected_cell_;
  const CallTimeouts timeouts_;
  const AdminCallback callback_;
  proto::Template template_;
  std::deque<CellId> candidates_;
  CellId cell_{};  // Of the current attempt.
  std::vector<CellId> importing_cells_;
  Error refusal_;
};

}  // namespace

bool has_one_parent(const proto::AdminRequest& request) {
  const auto& volumes = request.create_volumes().volumes();
  return !volumes.empty() && is_snapshot_path(volumes[0].parent()) &&
         std::ranges::all_of(volumes, [&](const proto::VolumeSpecification& volume) {
           return volume.parent() == volumes[0].parent();
         });
}

void create_clones(CellCalls& cells, const proto::AdminRequest& request, CellId parent_cell,
                   std::optional<CellId> selected_cell, const CallTimeouts& timeouts,
                   AdminCallback callback) {
  std::make_shared<CloneCreation>(cells, request, parent_cell, selected_cell, timeouts,
                                  std::move(callback))
      ->describe_parent();
}

}  // namespace buddy
