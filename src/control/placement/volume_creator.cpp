#include "control/placement/volume_creator.h"

#include "common/log.h"
#include "common/quantities.h"
#include "common/seeded_bug.h"
#include "control/cells/name_claims.h"
#include "control/lineage/lineage_queries.h"
#include "control/restore/reported_volume.h"
#include "control/restore/substitute_names.h"
#include "control/state/snapshot.h"
#include "rpc/lineage.h"
#include "rpc/validation.h"

namespace buddy {
namespace {

constexpr int kMaxVolumesPerRequest = 10'000;
constexpr Duration kStartTimeout = 60s;
constexpr Duration kCheckInterval = 1s;
constexpr Duration kAbsenceTimeout = 3s;
constexpr size_t kScannedVolumesPerCheck = 100'000;
constexpr size_t kMovedVolumesPerCheck = 5000;

}  // namespace

VolumeCreator::VolumeCreator(LeaderContext& context, Placement& placement, NameClaims* claims)
    : context_(context),
      placement_(placement),
      claims_(claims),
      reconnect_deadline_(context.runtime.get_time() + kReconnectTimeout),
      finish_timer_(context.runtime.create_timer([this] { finish_creations(); })),
      check_timer_(context.runtime.create_timer([this] {
        find_unstarted_volumes();
        relocate_unstartable_volumes();
        finish_creations();
        check_timer_->start(kCheckInterval);
      })) {
  check_timer_->start(2 * kCheckInterval);
}

bool VolumeCreator::is_awaiting_disks() const {
  return context_.runtime.get_time() < reconnect_deadline_ &&
         std::ranges::any_of(context_.state.disks_by_index, [this](const Disk* disk) {
           return !disk->is_lost && !context_.monitor.get_status(*disk).is_reachable;
         });
}

bool VolumeCreator::has_changing_parent(const proto::CreateVolumes& request) const {
  return std::ranges::any_of(request.volumes(), [this](const proto::VolumeSpecification& volume) {
    if (volume.parent().empty()) return false;
    const auto parent = resolve_snapshot(context_.state, volume.parent());
    return parent && context_.has_pending_change(VolumeId{parent->volume()});
  });
}

bool VolumeCreator::awaits_names(uint64_t request_id, const proto::CreateVolumes& request) {
  if (claims_ == nullptr) return false;
  if (claims_->has_claim(request_id)) return claims_->is_pending(request_id);
  const Result<std::vector<PlannedVolume>> volumes = check_request(request_id, request);
  if (!volumes || volumes->empty()) return false;
  std::vector<std::string> names;
  for (const PlannedVolume& volume : *volumes) names.push_back(volume.specification.name());
  claims_->begin_claim(request_id, std::move(names));
  return true;
}

void VolumeCreator::end_claim(uint64_t request_id) {
  if (claims_ != nullptr) claims_->end_claim(request_id);
}

void VolumeCreator::call_when_names_reported(std::function<void()> callback) {
  claims_ != nullptr ? claims_->call_when_reported(std::move(callback)) : callback();
}

Result<> VolumeCreator::create_volumes(const proto::RecordedRequest& record,
                                       const proto::CreateVolumes& request) {
  Result<std::vector<PlannedVolume>> volumes = check_request(record.id(), request);
  RETURN_IF_ERROR(volumes);
  for (const PlannedVolume& volume : *volumes) {
    if (claims_ != nullptr)
      RETURN_IF_ERROR(claims_->check_granted(record.id(), volume.specification.name()));
  }
  RETURN_IF_ERROR(place_volumes(*volumes));
  for (const PlannedVolume& volume : *volumes) {
    const VolumeId id = allocate_volume_id();
    proto::LogEntry entry;
    proto::VolumeEntry& volume_entry = *entry.mutable_put_volume();
    volume_entry.set_id(to_integer(id));
    *volume_entry.mutable_specification() = volume.specification;
    volume_entry.set_creation_request_id(record.id());
    if (volume.parent) *volume_entry.mutable_lineage()->mutable_parent() = *volume.parent;
    const auto& former_clients = context_.state.former_clients;
    if (const auto former = former_clients.find(volume.specification.name());
        former != former_clients.end()) {
      volume_entry.mutable_lineage()->set_inherited_table(former->second);
    }
    if (volume_entry.has_lineage()) {
      set_revision(*volume_entry.mutable_lineage(), context_.allocate_epoch());
    }
    if (&volume == &volumes->back() && !is_bug_seeded("creation_is_repeated_after_deletion"))
      *entry.mutable_request() = record;
    record_volume(std::move(entry), volume.pair);
    // The snapshot's deletion must see the clone.
    if (volume.parent) context_.copy_pending_change(id, VolumeId{volume.parent->volume()});
    reserved_names_.insert(volume.specification.name());
  }
  return {};
}

Result<> VolumeCreator::create_import(proto::Lineage lineage) {
  if (context_.state.is_restore_unconfirmed || is_awaiting_disks()) {
    return make_error(ErrorCode::kUnavailable,
                      "cell {} awaits its servers, or the confirmation of a restore",
                      context_.state.get_cell());
  }
  const VolumeId id = allocate_volume_id();
  std::vector<PlannedVolume> volumes(1);
  proto::VolumeSpecification& specification = volumes.front().specification;
  specification.set_name(make_import_name(id));
  specification.set_size_bytes(lineage.import().reference().size_bytes());
  RETURN_IF_ERROR(validate_volume(specification));
  // Only a volume from before the cluster had cells can have such a name.
  if (context_.state.volume_ids.contains(specification.name()))
    return make_error(ErrorCode::kUnavailable, "volume '{}' already exists", specification.name());
  RETURN_IF_ERROR(place_volumes(volumes));
  set_revision(lineage, context_.allocate_epoch());
  proto::LogEntry entry;
  entry.mutable_put_volume()->set_id(to_integer(id));
  *entry.mutable_put_volume()->mutable_specification() = specification;
  *entry.mutable_put_volume()->mutable_lineage() = std::move(lineage);
  record_volume(std::move(entry), volumes.front().pair);
  return {};
}

VolumeId VolumeCreator::allocate_volume_id() {
  last_volume_id_ = std::max(last_volume_id_, context_.state.last_volume_id);
  return last_volume_id_ = VolumeId{to_integer(last_volume_id_) + 1};
}

void VolumeCreator::call_when_started(const proto::CreateVolumes& request, Callback callback) {
  Creation creation{.deadline = context_.runtime.get_time() + kStartTimeout,
                    .callback = std::move(callback)};
  const auto& volume_ids = context_.state.volume_ids;
  for (const proto::VolumeSpecification& specification : request.volumes()) {
    const auto entry = volume_ids.find(specification.name());
    if (entry != volume_ids.end()) creation.unstarted_volumes.push_back(entry->second);
  }
  creations_.push_back(std::move(creation));
  finish_timer_->start(0s);
}

Result<VolumeCreator::PlannedVolume> VolumeCreator::plan_volume(
    const proto::VolumeSpecification& specification) const {
  PlannedVolume volume{specification};
  volume.specification.clear_source_snapshot_id();
  if (!specification.parent().empty()) {
    const auto parent = resolve_parent(context_.state, specification.parent());
    RETURN_IF_ERROR(parent);
    volume.parent = *parent;
    const std::string snapshot_id = get_snapshot_id(context_.state, *parent);
    RETURN_IF_ERROR(
        check_snapshot_id(specification.parent(), snapshot_id, specification.source_snapshot_id()));
    volume.specification.set_source_snapshot_id(snapshot_id);
    volume.specification.clear_parent();
    if (specification.size_bytes() == 0) volume.specification.set_size_bytes(parent->size_bytes());
    if (volume.specification.size_bytes() < parent->size_bytes()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "a clone of '{}' needs at least its {} bytes, not {}",
                        specification.parent(), parent->size_bytes(), specification.size_bytes());
    }
  }
  RETURN_IF_ERROR(validate_volume(volume.specification));
  return volume;
}

Result<std::vector<VolumeCreator::PlannedVolume>> VolumeCreator::check_request(
    uint64_t request_id, const proto::CreateVolumes& request) const {
  const ClusterState& state = context_.state;
  if (request.volumes().empty() || request.volumes_size() > kMaxVolumesPerRequest) {
    return make_error(ErrorCode::kInvalidArgument, "the request has {} volumes, expected 1 to {}",
                      request.volumes_size(), kMaxVolumesPerRequest);
  }
  if (state.is_restore_unconfirmed) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "after the restore, an absent server may have a volume named {}; {}",
                      quote_text(request.volumes(0).name()), kRestoreRemedy);
  }
  std::vector<PlannedVolume> volumes;
  std::set<std::string_view> names;
  for (const proto::VolumeSpecification& specification : request.volumes()) {
    Result<PlannedVolume> planned = plan_volume(specification);
    RETURN_IF_ERROR(planned);
    const std::string& name = specification.name();
    const std::string& zone = specification.preferred_zone();
    if (!zone.empty() && std::ranges::find(state.zone_names, zone) == state.zone_names.end()) {
      return make_error(ErrorCode::kNotFound, "zone {} has no server", quote_text(zone));
    }
    if (claims_ != nullptr && parse_substitute_name(name)) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "the name '{}' is reserved for restores and imports in a cluster of several cells", name);
    }
    const auto entry = state.volume_ids.find(name);
    const bool exists = entry != state.volume_ids.end();
    if (!names.insert(name).second || reserved_names_.contains(name) ||
        (exists && state.volumes.find(entry->second)->creation_request_id != request_id)) {
      return make_error(ErrorCode::kAlreadyExists, "volume '{}' already exists", name);
    }
    if (!exists) volumes.push_back(std::move(*planned));
  }
  if (state.volumes.size() + reserved_names_.size() + volumes.size() > kMaxVolumeCount) {
    return make_error(ErrorCode::kOutOfRange, "a cluster holds at most {} volumes",
                      kMaxVolumeCount);
  }
  return volumes;
}

Result<> VolumeCreator::place_volumes(std::vector<PlannedVolume>& volumes) {
  for (PlannedVolume& volume : volumes) {
    const proto::VolumeSpecification& specification = volume.specification;
    const CopyDemand demand = context_.space.get_new_demand(
        specification.size_bytes(), volume.parent ? &*volume.parent : nullptr);
    if (const auto pair = placement_.reserve_pair(demand, specification.preferred_zone())) {
      volume.pair = *pair;
      continue;
    }
    for (const PlannedVolume& placed : std::span(volumes.data(), &volume)) {
      placement_.release_pair(placed.pair);
    }
    if (context_.monitor.get_reachable_count() < 2) {
      return make_error(ErrorCode::kUnavailable, "volume '{}' needs 2 servers, but {} is reachable",
                        specification.name(), context_.monitor.get_reachable_count());
    }
    return make_error(ErrorCode::kNoSpace,
                      "no space for volume '{}': no two active servers have {} free above "
                      "their floor and reserve and are on different hosts",
                      specification.name(), format_size(specification.size_bytes()));
  }
  return {};
}

void VolumeCreator::record_volume(proto::LogEntry entry, const Placement::Pair& pair) {
  proto::VolumeEntry& volume_entry = *entry.mutable_put_volume();
  const VolumeId id{volume_entry.id()};
  const std::string name = volume_entry.specification().name();
  volume_entry.set_primary(pair.primary->index);
  volume_entry.set_buddy(pair.buddy->index);
  context_.add_volume_entry(id, std::move(entry));
  context_.queue.call_when_applied([this, pair, name] {
    placement_.release_pair(pair);
    reserved_names_.erase(name);
  });
}

void VolumeCreator::handle_volume_change(VolumeId id, const Volume* volume) {
  if (volume != nullptr && !volume->has_started()) {
    unstarted_volumes_.insert(id);
    return;
  }
  unstarted_volumes_.erase(id);
  if (!creations_.empty() && !finish_timer_->is_started()) finish_timer_->start(0s);
}

void VolumeCreator::finish_creations() {
  creations_.remove_if([this](Creation& creation) {
    std::vector<VolumeId>& ids = creation.unstarted_volumes;
    for (; !ids.empty(); ids.pop_back()) {
      const Volume* volume = context_.state.volumes.find(ids.back());
      if (volume == nullptr || volume->has_started()) continue;
      if (context_.runtime.get_time() < creation.deadline) return false;
      creation.callback(make_error(ErrorCode::kTimeout,
                                   "volume '{}' was created, but has not started within {} s",
                                   volume->name, kStartTimeout / 1s));
      return true;
    }
    creation.callback({});
    return true;
  });
}

void VolumeCreator::find_unstarted_volumes() {
  const auto& volumes = context_.state.volumes;
  auto entry = volumes.upper_bound(scan_cursor_);
  for (size_t count = 0; count < kScannedVolumesPerCheck && entry != volumes.end();
       ++count, ++entry) {
    scan_cursor_ = entry->first;
    if (!entry->second.has_started()) unstarted_volumes_.insert(scan_cursor_);
  }
}

// A live primary replaces a dead buddy by itself, so only the primary matters here.
void VolumeCreator::relocate_unstartable_volumes() {
  size_t moved_count = 0;
  for (const VolumeId id : unstarted_volumes_) {
    const Volume& volume = *context_.state.volumes.find(id);
    const Disk& primary = context_.get_disk(volume.primary);
    const DiskStatus& status = context_.monitor.get_status(primary);
    const bool is_primary_unusable =
        status.is_reachable ? status.condition == proto::CONDITION_FAILED_DISK ||
                                  status.condition == proto::CONDITION_FULL_DISK
                            : context_.runtime.get_time() - status.change_time >= kAbsenceTimeout;
    if (!is_primary_unusable && !context_.grants.has_failed_start(id)) continue;
    if (volume.is_unconfirmed || context_.has_pending_change(id)) continue;
    auto pair =
        placement_.reserve_pair({.reserved_bytes = volume.size_bytes}, volume.preferred_zone);
    if (!pair) return;
    // Placement does not know that this disk reaches no buddy.
    if (pair->primary == &primary) placement_.swap_roles(*pair);
    log_event(LogLevel::kInfo, "unstarted_volume_moved", "volume={} primary={}", volume.name,
              pair->primary->server->name);
    context_.grants.erase_volume(id);
    proto::LogEntry entry;
    *entry.mutable_put_volume() = encode_volume(context_.state, volume);
    entry.mutable_put_volume()->clear_copies();
    entry.mutable_put_volume()->clear_has_no_copies();
    record_volume(std::move(entry), *pair);
    if (++moved_count == kMovedVolumesPerCheck) return;
  }
}

}  // namespace buddy
