#include "control/placement/volume_mover.h"

#include "common/log.h"
#include "common/quantities.h"
#include "control/admin/query_service.h"
#include "rpc/validation.h"

namespace buddy {
namespace {

// A cell does not know the servers of the others.
Result<const ServerRecord*> find_server_of_cell(const LeaderContext& context, const Volume& volume,
                                                const std::string& name) {
  Result<const ServerRecord*> server = find_server(context.state, name);
  if (server || count_cells(context.state, context.log.get_options().cell_count) == 1)
    return server;
  return make_error(ErrorCode::kNotFound,
                    "volume '{}' can move only within its cell {}, which has no server {}",
                    volume.name, context.state.get_cell(), quote_text(name));
}

}  // namespace

Result<> VolumeMover::move_volume(const Volume& volume, const proto::MoveVolume& request,
                                  proto::LogEntry entry) {
  if (request.is_cancellation()) {
    queue_leaving_disk(volume, DiskId{}, std::move(entry));
    return {};
  }
  const Result<const ServerRecord*> server =
      find_server_of_cell(context_, volume, request.from_server());
  RETURN_IF_ERROR(server);
  RETURN_IF_ERROR(check_movable(volume));
  const Disk* source = &context_.get_disk(volume.primary);
  const Disk* remaining_member = &context_.get_disk(volume.buddy);
  if (source->server != *server) std::swap(source, remaining_member);
  if (source->server != *server) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "volume '{}' has its copies on {} and {}, not on {}", volume.name,
                      remaining_member->server->name, source->server->name, (*server)->name);
  }
  const Result<const Disk*> target =
      request.to_server().empty()
          ? choose_target(volume, *remaining_member)
          : choose_disk_of_server(volume, *remaining_member, request.to_server());
  RETURN_IF_ERROR(target);
  return start_move(volume, *source, **target, std::move(entry));
}

Result<> VolumeMover::move_for_growth(const Volume& volume, const Disk& disk,
                                      uint64_t growth_bytes) {
  RETURN_IF_ERROR(check_movable(volume));
  Volume grown_volume = volume;
  grown_volume.size_bytes += growth_bytes;
  const Disk& other_member = context_.get_disk(volume.get_other_member(disk.id));
  const Result<const Disk*> target = choose_target(grown_volume, other_member);
  RETURN_IF_ERROR(target);
  if (!context_.space.can_grow(volume, other_member, growth_bytes))
    RETURN_IF_ERROR(choose_target(grown_volume, **target));
  return start_move(volume, disk, **target, {});
}

Result<> VolumeMover::check_movable(const Volume& volume) const {
  if (volume.leaving_disk != DiskId{}) {
    return make_error(ErrorCode::kFailedPrecondition, "volume '{}' is already moving off {}",
                      volume.name, context_.get_disk(volume.leaving_disk).server->name);
  }
  const auto is_reachable = [this](const Copy& copy) {
    return context_.monitor.is_alive(context_.get_disk(copy.disk));
  };
  if (!volume.has_started() || volume.is_unconfirmed || !volume.has_only_complete_members() ||
      !std::ranges::all_of(volume.copies, is_reachable)) {
    return make_error(ErrorCode::kFailedPrecondition, "volume '{}' can move once it is healthy",
                      volume.name);
  }
  return {};
}

Result<const Disk*> VolumeMover::choose_target(const Volume& volume, const Disk& remaining_member) {
  if (const Disk* target = placement_.choose_copy_target(volume, remaining_member, {}))
    return target;
  return make_error(ErrorCode::kNoSpace,
                    "no other active server outside the host of {} has {} free for volume '{}'",
                    remaining_member.server->name, format_size(volume.get_reserved_bytes()),
                    volume.name);
}

Result<const Disk*> VolumeMover::choose_disk_of_server(const Volume& volume,
                                                       const Disk& remaining_member,
                                                       const std::string& server_name) const {
  const Result<const ServerRecord*> server = find_server_of_cell(context_, volume, server_name);
  RETURN_IF_ERROR(server);
  const Disk* target = nullptr;
  uint64_t target_bytes = 0;
  for (const DiskId id : (*server)->disks) {
    const Disk& disk = context_.get_disk(id);
    if (volume.is_member(id)) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "server {} already has a copy of volume '{}'", server_name, volume.name);
    }
    if (!placement_.takes_whole_copies(disk) || disk.is_unverified(volume)) continue;
    const uint64_t free_bytes = context_.space.get_reservable_bytes(disk, &volume);
    if (target == nullptr || free_bytes > target_bytes)
      std::tie(target, target_bytes) = std::pair(&disk, free_bytes);
  }
  if (target == nullptr) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "server {} takes no copy until it is active, reachable and healthy",
                      server_name);
  }
  if (!are_independent(*target, remaining_member)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "server {} is on the host of {}, which has the other copy of volume '{}'",
                      server_name, remaining_member.server->name, volume.name);
  }
  if (target_bytes < volume.get_reserved_bytes()) {
    return make_error(ErrorCode::kNoSpace, "server {} has no space for volume '{}', which needs {}",
                      server_name, volume.name, format_size(volume.get_reserved_bytes()));
  }
  return target;
}

Result<> VolumeMover::start_move(const Volume& volume, const Disk& source, const Disk& target,
                                 proto::LogEntry entry) {
  if (!copies_.reserve_copy(volume.id, target.id)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "volume '{}' is changing its configuration: repeat the command", volume.name);
  }
  log_event(LogLevel::kInfo, "volume_move_started", "volume={} from={} to={}", volume.name,
            source.server->name, target.server->name);
  queue_leaving_disk(volume, source.id, std::move(entry));
  return {};
}

void VolumeMover::queue_leaving_disk(const Volume& volume, DiskId disk, proto::LogEntry entry) {
  entry.mutable_change_volume()->set_volume(to_integer(volume.id));
  entry.mutable_change_volume()->set_leaving_disk(to_integer(disk));
  context_.add_volume_entry(volume.id, std::move(entry));
}

}  // namespace buddy
