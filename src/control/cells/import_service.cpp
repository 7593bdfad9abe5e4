#include "control/cells/import_service.h"

#include "common/log.h"
#include "common/seeded_bug.h"
#include "control/lineage/lineage_queries.h"
#include "control/lineage/lineage_service.h"
#include "control/restore/restore_guards.h"
#include "control/restore/substitute_names.h"
#include "rpc/validation.h"

namespace buddy {
namespace {

// An import costs as much re-copy as one clone, and keeps its space, in each cell.
constexpr uint64_t kMinCloneCountForImport = 16;
constexpr size_t kMaxCountedTemplateCount = 100'000;
constexpr size_t kMaxImportCount = 64;
constexpr Duration kReviewInterval = 500ms;
constexpr Duration kCheckTimeout = 3s;
// Between the lookups of a source, while it is being copied and afterwards.
constexpr Duration kCopyCheckInterval = 10s;
constexpr Duration kIdleCheckInterval = 1min;
constexpr Duration kUnusedTimeout = 24h;
constexpr Duration kFailureLifetime = 1min;

std::pair<uint64_t, Sequence> get_key(const proto::ImportedSnapshot& source) {
  return {source.reference().volume(), source.reference().sequence()};
}

bool is_same_snapshot(const proto::ImportedSnapshot& first, const proto::ImportedSnapshot& second) {
  return get_key(first) == get_key(second) && first.request_id() == second.request_id() &&
         first.reference().size_bytes() == second.reference().size_bytes();
}

// Null if it was refused for a lack of space, or a restore has dropped it.
const proto::VolumeSnapshot* find_own_snapshot(const Volume& volume) {
  return find_snapshot(volume.get_lineage(), kImportSnapshotName, &proto::VolumeSnapshot::name);
}

CellId get_source_cell(const proto::ImportedSnapshot& source) {
  return get_cell(VolumeId{source.reference().volume()});
}

}  // namespace

ImportService::ImportService(LeaderContext& context, ServerSessions& sessions,
                             VolumeCreator& creator, RecoveryPlanner& planner)
    : context_(context),
      sessions_(sessions),
      creator_(creator),
      planner_(planner),
      timer_(context.runtime.create_timer([this] { review_imports(); })) {
  timer_->start(kReviewInterval);
}

Result<proto::Template> ImportService::describe_template(const proto::DescribeTemplate& request) {
  const Result<proto::SnapshotReference> reference =
      resolve_visible_snapshot(context_.state, request.path());
  RETURN_IF_ERROR(reference);
  const Volume& volume = *context_.state.volumes.find(VolumeId{reference->volume()});
  RETURN_IF_ERROR(check_name_confirmed(context_.state, volume.name));
  proto::Template description;
  proto::ImportedSnapshot& source = *description.mutable_snapshot();
  source.set_path(request.path());
  *source.mutable_reference() = *reference;
  source.set_request_id(find_snapshot(volume.get_lineage(),
                                      split_snapshot_path(request.path())->snapshot,
                                      &proto::VolumeSnapshot::name)
                            ->request_id());
  if (clone_counts_.size() >= kMaxCountedTemplateCount) clone_counts_.clear();
  description.set_has_many_clones((clone_counts_[get_key(source)] += request.clone_count()) >=
                                  kMinCloneCountForImport);
  return description;
}

Result<proto::ImportStatus> ImportService::import_snapshot(const proto::ImportedSnapshot& source) {
  const ClusterState& state = context_.state;
  const MonotonicTime now = context_.runtime.get_time();
  std::erase_if(recent_replies_, [now](const auto& entry) { return now >= entry.second.first; });
  if (const auto recent = recent_replies_.find(get_key(source)); recent != recent_replies_.end())
    return recent->second.second;
  proto::ImportStatus status;
  const std::vector<const Volume*> imports = list_imports();
  for (const Volume* volume : imports) {
    if (!is_same_snapshot(volume->get_lineage().import(), source)) continue;
    get_import(volume->id).use_time = now;
    if (volume->get_lineage().import().is_verified() && volume->has_started() &&
        !volume->is_unconfirmed)
      status.set_parent(fmt::format("{}@{}", volume->name, kImportSnapshotName));
    return status;
  }

  if (source.path().size() > 2 * kMaxNameBytes + 1 || get_source_cell(source) == state.get_cell() ||
      !find_controllers(context_.log.get_options().cells, get_source_cell(source))) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "the leader of cell {} cannot import {} from cell {}: restart its controllers "
        "if their files lack that cell",
        state.get_cell(), quote_text(source.path()), get_source_cell(source));
  }
  if (imports.size() + recent_replies_.size() >= kMaxImportCount) {
    return make_error(ErrorCode::kNoSpace, "cell {} has the maximum of {} imported snapshots",
                      state.get_cell(), kMaxImportCount);
  }
  proto::Lineage lineage;
  *lineage.mutable_import() = source;
  lineage.mutable_import()->clear_is_verified();
  lineage.mutable_import()->mutable_reference()->clear_earlier_snapshots();
  proto::VolumeSnapshot& snapshot = *lineage.add_snapshots();
  snapshot.set_name(std::string(kImportSnapshotName));
  snapshot.set_size_bytes(source.reference().size_bytes());
  snapshot.set_request_id(context_.runtime.generate_random() | 1);
  RETURN_IF_ERROR(creator_.create_import(std::move(lineage)));
  log_event(LogLevel::kInfo, "import_started", "source={} cell={}", quote_text(source.path()),
            get_source_cell(source));
  recent_replies_[get_key(source)] = {MonotonicTime::max(), status};
  context_.queue.call_when_applied([this, key = get_key(source)] { recent_replies_.erase(key); });
  return status;
}

std::vector<const Volume*> ImportService::list_imports() const {
  const ClusterState& state = context_.state;
  std::vector<const Volume*> volumes;
  for (auto entry = state.volume_ids.lower_bound(kImportPrefix);
       entry != state.volume_ids.end() && entry->first.starts_with(kImportPrefix); ++entry) {
    const Volume* volume = state.volumes.find(entry->second);
    if (volume->get_lineage().has_import()) volumes.push_back(volume);
  }
  return volumes;
}

ImportService::Import& ImportService::get_import(VolumeId volume) {
  const MonotonicTime now = context_.runtime.get_time();
  return imports_.try_emplace(volume, Import{now, now}).first->second;
}

void ImportService::review_imports() {
  timer_->start(kReviewInterval);
  if (context_.work.is_mass_failover()) return;
  // After a restore, an absent server may have a clone.
  if (context_.state.is_restore_unconfirmed) {
    for (const Volume* volume : list_imports()) get_import(volume->id).is_restored = true;
    return;
  }
  const MonotonicTime now = context_.runtime.get_time();
  if (check_ && now >= check_->deadline) check_.reset();
  std::erase_if(imports_, [this](const auto& entry) {
    return context_.state.volumes.find(entry.first) == nullptr;
  });
  std::vector<const Volume*> uncopied_volumes;
  const Volume* checked_volume = nullptr;
  MonotonicTime earliest_check_time = now;
  for (const Volume* volume : list_imports()) {
    if (discard_if_useless(*volume)) continue;
    const proto::VolumeSnapshot& snapshot = *find_own_snapshot(*volume);
    if (is_pending(snapshot)) uncopied_volumes.push_back(volume);
    const Duration interval = volume->get_lineage().import().is_verified() ? kIdleCheckInterval
                              : is_published(snapshot)                     ? 0s
                                                                           : kCopyCheckInterval;
    if (const MonotonicTime time = get_import(volume->id).check_time + interval;
        time <= earliest_check_time) {
      earliest_check_time = time;
      checked_volume = volume;
    }
  }
  order_copies(uncopied_volumes);
  if (checked_volume != nullptr && !check_) start_check(*checked_volume);
}

bool ImportService::discard_if_useless(const Volume& volume) {
  const ClusterState& state = context_.state;
  const MonotonicTime now = context_.runtime.get_time();
  const proto::ImportedSnapshot& source = volume.get_lineage().import();
  const Import& import = get_import(volume.id);
  const bool has_failed = find_own_snapshot(volume) == nullptr;
  const std::string_view reason =
      volume.is_unconfirmed      ? "it is unconfirmed after a restore"
      : has_failed               ? "its snapshot had no space, or a restore has interrupted it"
      : import.is_source_deleted ? "its source has been deleted"
      : !find_controllers(context_.log.get_options().cells, get_source_cell(source))
          ? "its source's cell is unknown"
      : now >= import.use_time + kUnusedTimeout ? "it is unused"
                                                : "";
  if (reason.empty()) return false;
  const auto clone = state.clones.lower_bound({volume.id, VolumeId{}});
  const bool has_clone = clone != state.clones.end() && clone->first == volume.id &&
                         !is_bug_seeded("import_is_deleted_under_its_clone");
  if (has_clone || context_.has_pending_change(volume.id)) return true;
  log_event(LogLevel::kInfo, "import_deleted", "volume={} source={} reason=\"{}\"", volume.name,
            quote_text(source.path()), reason);
  if (has_failed && !volume.is_unconfirmed && !import.is_restored) {
    recent_replies_[get_key(source)] = {
        now + kFailureLifetime,
        make_error(ErrorCode::kNoSpace, "the last import of {} into cell {} has failed: {}",
                   quote_text(source.path()), state.get_cell(), reason)};
  }
  proto::LogEntry entry;
  entry.set_delete_volume(to_integer(volume.id));
  context_.add_volume_entry(volume.id, std::move(entry));
  return true;
}

void ImportService::order_copies(const std::vector<const Volume*>& volumes) {
  std::map<DiskId, std::pair<VolumeId, Epoch>> orders;
  for (const Volume* volume : volumes) {
    if (volume->has_started() && volume->has_only_complete_members() &&
        sessions_.has_session(context_.get_disk(volume->primary))) {
      orders.try_emplace(volume->primary, volume->id, volume->epoch);
    }
  }
  // A rate stays on the links for which it was leased, so another pair needs a new demand.
  for (const auto& [primary, order] : orders_) {
    if (const auto next = orders.find(primary); next != orders.end() && next->second == order)
      continue;
    planner_.clear_import_demand(primary);
    orders.erase(primary);
  }
  orders_ = std::move(orders);
  for (const auto& [primary, configuration] : orders_) {
    const Volume& volume = *context_.state.volumes.find(configuration.first);
    planner_.set_import_demand(primary, volume.buddy);
    proto::ImportOrder& order =
        *sessions_.get_outbox(context_.get_disk(primary)).mutable_import_order();
    order.set_volume(to_integer(volume.id));
    order.set_epoch(to_integer(volume.epoch));
    const std::vector<std::string>& addresses =
        context_.log.get_options().cells.at(get_source_cell(volume.get_lineage().import()));
    order.mutable_source_controllers()->Assign(addresses.begin(), addresses.end());
  }
}

void ImportService::start_check(const Volume& volume) {
  const ControllerOptions& options = context_.log.get_options();
  const proto::ImportedSnapshot& source = volume.get_lineage().import();
  const MonotonicTime now = get_import(volume.id).check_time = context_.runtime.get_time();
  const auto send_lookup = [this, path = source.path()] {
    proto::RouteRequest request;
    request.add_names(path);
    check_.value().connection->send_to_leader(FrameType::kRouteRequest, request);
  };
  check_ = {volume.id, is_published(*find_own_snapshot(volume)), now + kCheckTimeout,
            connect_controllers(
                context_.runtime, options.cells.at(get_source_cell(source)), options.credential,
                {.on_session_started = send_lookup,
                 .on_frame = [this](Frame& frame) { handle_lookup_answer(frame); }})};
}

void ImportService::handle_lookup_answer(const Frame& frame) {
  proto::RouteUpdate update;
  if (frame.type != FrameType::kRouteUpdate || !frame.decode_message(update)) return;
  SourceCheck& check = check_.value();
  check.deadline = context_.runtime.get_time();
  const Volume* volume = context_.state.volumes.find(check.volume);
  if (volume == nullptr) return;
  proto::ImportedSnapshot found;
  for (const proto::Route& route : update.routes()) {
    *found.mutable_reference() = route.snapshot();
    // Snapshots of one instant have one sequence.
    for (const proto::VolumeSnapshot& snapshot : route.snapshot().earlier_snapshots()) {
      if (route.name().ends_with("@" + snapshot.name()))
        found.set_request_id(snapshot.request_id());
    }
  }
  proto::Lineage lineage = volume->get_lineage();
  if (!is_same_snapshot(found, lineage.import()) && !is_bug_seeded("import_is_not_verified")) {
    get_import(volume->id).is_source_deleted = true;
  } else if (check.was_copied && !lineage.import().is_verified() && !volume->is_unconfirmed &&
             !context_.has_pending_change(volume->id)) {
    log_event(LogLevel::kInfo, "import_finished", "volume={} source={}", volume->name,
              quote_text(lineage.import().path()));
    lineage.mutable_import()->set_is_verified(true);
    queue_lineage(context_, *volume, std::move(lineage));
  }
}

}  // namespace buddy
