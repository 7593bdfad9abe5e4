#include "control/admin/change_writer.h"

#include "attachment/attachment_rules.h"
#include "common/check.h"
#include "common/log.h"
#include "common/quantities.h"
#include "control/admin/key_service.h"
#include "control/admin/query_service.h"
#include "control/admin/request_ticket.h"
#include "control/admin/retirement_check.h"
#include "control/admin/waiting_disks.h"
#include "control/cells/cell_services.h"
#include "control/lineage/lineage_queries.h"
#include "control/membership/cluster_version.h"
#include "control/restore/restore_guards.h"
#include "control/state/settings.h"
#include "rpc/validation.h"

namespace buddy {
namespace {

using Request = proto::AdminRequest;

proto::LogEntry make_entry(const Request& request) {
  proto::LogEntry entry;
  *entry.mutable_request() = make_request_record(request);
  return entry;
}

Result<> check_not_import(const ClusterState& state, const std::string& name) {
  const auto entry = state.volume_ids.find(name);
  if (entry == state.volume_ids.end()) return {};
  const proto::Lineage& lineage = state.volumes.find(entry->second)->get_lineage();
  if (!lineage.has_import()) return {};
  return make_error(
      ErrorCode::kFailedPrecondition,
      "volume '{}' is a copy of {} for the clones in this cell, and cannot be "
      "changed; it is deleted after that snapshot, or after a day without a new clone",
      name, quote_text(lineage.import().path()));
}

}  // namespace

Result<> ChangeWriter::queue_change(const Request& request) {
  if (request.has_create_volumes()) {
    return creator_.create_volumes(make_request_record(request), request.create_volumes());
  }
  if (request.has_confirm_volume()) return confirm_volume(request);
  if (const std::string* name = get_changed_volume_name(request)) {
    RETURN_IF_ERROR(check_name_confirmed(context_.state, *name));
    RETURN_IF_ERROR(check_not_import(context_.state, *name));
  }
  if (request.has_resize_volume()) return resize_volume(request);
  if (request.has_move_volume()) {
    return find_volume(context_.state, request.move_volume().name())
        .and_then([&](const Volume* volume) {
          return mover_.move_volume(*volume, request.move_volume(), make_entry(request));
        });
  }
  if (request.has_set_volume_limits()) return set_volume_limits(request);
  if (request.has_set_volume_labels()) return set_volume_labels(request);
  if (request.has_delete_volume()) return delete_volume(request);
  if (request.has_create_snapshot() || request.has_delete_snapshot() ||
      request.has_decide_snapshot() || request.has_roll_back_volume()) {
    return change_lineage(request);
  }
  if (request.confirm_restore().has_names()) return confirm_names(request);
  if (request.has_confirm_restore())
    return confirmer_.confirm_restore(request.confirm_restore(), make_entry(request));
  if (request.has_vouch_for_disks()) return vouch_for_disks(request);
  if (request.has_clear_saved_tails()) return clear_saved_tails(request);
  if (request.has_set_server_mode()) return set_server_mode(request);
  if (request.has_change_keys()) return change_keys(request);
  if (request.has_remove_cell()) {
    return find_registry(cells_).and_then([&](CellRegistry* registry) {
      return registry->remove_cell(CellId{request.remove_cell().cell()}, make_entry(request));
    });
  }
  return update_settings(request);
}

Result<> ChangeWriter::change_keys(const Request& request) {
  auto records = plan_key_change(context_, request.change_keys(), request.key_name());
  RETURN_IF_ERROR(records);
  proto::LogEntry entry = make_entry(request);
  *entry.mutable_merge_keys() = std::move(*records);
  context_.queue.add_entry(std::move(entry));
  return {};
}

Result<> ChangeWriter::finalize_upgrade(const Request& request,
                                        const proto::ClusterStatus& status) {
  proto::UpgradeStatus upgrade = describe_upgrade(context_, status);
  if (cells_ != nullptr) RETURN_IF_ERROR(cells_->add_other_cells(upgrade));
  RETURN_IF_ERROR(check_finalization(upgrade, request.finalize_upgrade().is_forced()));
  log_event(LogLevel::kInfo, "upgrade_finalized", "cluster_version={} is_forced={}",
            upgrade.next_cluster_version(), request.finalize_upgrade().is_forced());
  CHECK_LE(upgrade.next_cluster_version(), context_.runtime.get_versions().max);
  proto::LogEntry entry = make_entry(request);
  entry.set_raise_cluster_version(upgrade.next_cluster_version());
  context_.queue.add_entry(std::move(entry));
  return {};
}

Result<> ChangeWriter::resize_volume(const Request& request) {
  const Result<const Volume*> found = find_volume(context_.state, request.resize_volume().name());
  RETURN_IF_ERROR(found);
  const Volume& volume = **found;
  RETURN_IF_ERROR(check_confirmed(volume));
  uint64_t size_bytes = request.resize_volume().size_bytes();
  // The bound prevents an overflow.
  if (request.resize_volume().is_relative() && size_bytes <= kMaxVolumeBytes) {
    size_bytes += volume.size_bytes;
  }
  RETURN_IF_ERROR(validate_volume_size(size_bytes));
  if (size_bytes < volume.size_bytes) {
    return make_error(ErrorCode::kInvalidArgument, "volume '{}' cannot shrink from {} to {} bytes",
                      volume.name, volume.size_bytes, size_bytes);
  }
  const uint64_t growth_bytes = size_bytes - volume.size_bytes;
  if (const Disk* disk = context_.space.find_limiting_disk(volume, growth_bytes)) {
    const Result<> move = mover_.move_for_growth(volume, *disk, growth_bytes);
    return make_error(
        ErrorCode::kNoSpace, "no space to grow volume '{}' by {}: server {} has {} free, and {}",
        volume.name, format_size(growth_bytes), disk->server->name,
        format_size(context_.space.get_reservable_bytes(*disk)),
        move ? "that copy has begun to move: repeat the request afterwards" : move.error().message);
  }
  proto::LogEntry entry = make_entry(request);
  entry.mutable_change_volume()->set_volume(to_integer(volume.id));
  entry.mutable_change_volume()->set_size_bytes(size_bytes);
  context_.add_volume_entry(volume.id, std::move(entry));
  context_.space.hold_growth(volume, growth_bytes);
  return {};
}

Result<> ChangeWriter::set_volume_limits(const Request& request) {
  const proto::SetVolumeLimits& limits = request.set_volume_limits();
  const Result<const Volume*> volume = find_volume(context_.state, limits.name());
  RETURN_IF_ERROR(volume);
  RETURN_IF_ERROR(
      validate_volume_limits(limits.max_operations_per_second(), limits.max_bytes_per_second()));
  proto::LogEntry entry = make_entry(request);
  proto::VolumeChange& change = *entry.mutable_change_volume();
  change.set_volume(to_integer((*volume)->id));
  if (limits.has_max_operations_per_second()) {
    change.set_max_operations_per_second(limits.max_operations_per_second());
  }
  if (limits.has_max_bytes_per_second()) {
    change.set_max_bytes_per_second(limits.max_bytes_per_second());
  }
  context_.add_volume_entry((*volume)->id, std::move(entry));
  return {};
}

Result<> ChangeWriter::set_volume_labels(const Request& request) {
  const proto::SetVolumeLabels& change = request.set_volume_labels();
  const Result<const Volume*> volume = find_volume(context_.state, change.name());
  RETURN_IF_ERROR(volume);
  RETURN_IF_ERROR(validate_labels(change.labels()));
  proto::LogEntry entry = make_entry(request);
  entry.mutable_change_volume()->set_volume(to_integer((*volume)->id));
  *entry.mutable_change_volume()->mutable_labels()->mutable_labels() = change.labels();
  context_.add_volume_entry((*volume)->id, std::move(entry));
  return {};
}

Result<> ChangeWriter::delete_volume(const Request& request) {
  return find_volume(context_.state, request.delete_volume().name())
      .and_then([&](const Volume* volume) -> Result<> {
        const proto::DeleteVolume& deletion = request.delete_volume();
        RETURN_IF_ERROR(lineages_.check_deletable(*volume).or_else(
            [&](const Error&) { lineages_.cancel_reservation(*volume, deletion.reservation()); }));
        if (deletion.has_reservation()) {
          RETURN_IF_ERROR(check_reservation(*volume, deletion.reservation()));
        }
        RETURN_IF_ERROR(record_former_clients(*volume, deletion.reservation()));
        log_event(LogLevel::kInfo, "volume_deleted", "volume={} id={}", volume->name, volume->id);
        proto::LogEntry entry = make_entry(request);
        entry.set_delete_volume(to_integer(volume->id));
        context_.add_volume_entry(volume->id, std::move(entry));
        return {};
      });
}

Result<> ChangeWriter::record_former_clients(const Volume& volume,
                                             const proto::VolumeReservation& reservation) {
  std::string table = reservation.inherited_table();
  if (!volume.has_started() && !volume.is_unconfirmed) {
    table = volume.get_lineage().inherited_table();
  } else if (reservation.number() == 0) {
    table = make_locked_table();
  }
  if (table.empty()) return {};
  if (!is_inherited_table(table)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the reservation of volume '{}' has an invalid attachment table",
                      volume.name);
  }
  proto::LogEntry entry;
  entry.mutable_put_former_clients()->set_name(volume.name);
  entry.mutable_put_former_clients()->set_inherited_table(std::move(table));
  context_.add_volume_entry(volume.id, std::move(entry));
  return {};
}

Result<> ChangeWriter::change_lineage(const Request& request) {
  const Result<const Volume*> found =
      find_volume(context_.state, *get_changed_volume_name(request));
  RETURN_IF_ERROR(found);
  const Volume& volume = **found;
  if (request.has_create_snapshot()) {
    return lineages_.create_snapshot(volume, request.create_snapshot(), make_entry(request));
  }
  if (request.has_delete_snapshot()) {
    return lineages_.delete_snapshot(volume, request.delete_snapshot().name(), make_entry(request));
  }
  if (request.has_decide_snapshot())
    return decide_snapshot(context_, volume, request.decide_snapshot(), make_entry(request));
  const proto::RollBackVolume& rollback = request.roll_back_volume();
  Result<> result = lineages_.start_rollback(volume, rollback, make_entry(request));
  if (!result) lineages_.cancel_reservation(volume, rollback.reservation());
  return result;
}

Result<> ChangeWriter::confirm_volume(const Request& request) {
  const Result<const Volume*> found = find_volume(context_.state, request.confirm_volume().name());
  RETURN_IF_ERROR(found);
  const Volume& volume = **found;
  if (volume.is_unconfirmed || !context_.state.diverged_volumes.contains(volume.id)) {
    return confirmer_.confirm_volume(volume, request.confirm_volume().is_forced());
  }
  if (!request.ticket().has_diverged_copy()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "a copy of volume '{}' was found diverged after the request began",
                      volume.name);
  }
  // One suffices, because the diverged copy's server may be the only one that can restore the pair.
  const auto is_complete_and_alive = [&](DiskId disk) {
    return volume.is_complete(disk) && context_.monitor.is_alive(context_.get_disk(disk));
  };
  if (!is_complete_and_alive(volume.primary) && !is_complete_and_alive(volume.buddy)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "volume '{}' keeps its diverged copy until a complete member is reachable",
                      volume.name);
  }
  if (!request.confirm_volume().is_forced()) {
    std::vector<std::string> server_names;
    for (const Disk* disk : context_.state.disks_by_index) {
      if (!disk->is_lost && disk->has_diverged_copy(volume.id))
        server_names.push_back(disk->server->name);
    }
    if (!server_names.empty()) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "the diverged copy of volume '{}' on {} is the last copy of its lost "
                        "writes; --force deletes it, so first save that store if they are needed",
                        volume.name, fmt::join(server_names, ", "));
    }
  }
  proto::LogEntry entry = make_entry(request);
  entry.set_clear_divergence(to_integer(volume.id));
  context_.add_volume_entry(volume.id, std::move(entry));
  return {};
}

Result<> ChangeWriter::confirm_names(const Request& request) {
  const proto::NameSelection& names = request.confirm_restore().names();
  proto::LogEntry entry = make_entry(request);
  RETURN_IF_ERROR(encode_name_confirmation(context_.state, names, entry));
  if (!context_.state.is_restore_unconfirmed && context_.state.tentative_name_ids.empty())
    return {};
  RETURN_IF_ERROR(confirmer_.check_reports_recorded());
  log_event(LogLevel::kInfo, "names_confirmed", "count={} is_all={}", names.names_size(),
            names.is_all());
  context_.queue.add_entry(std::move(entry));
  return {};
}

Result<> ChangeWriter::clear_saved_tails(const Request& request) {
  proto::LogEntry entry = make_entry(request);
  entry.mutable_clear_saved_tails();
  context_.queue.add_entry(std::move(entry));
  return {};
}

Result<> ChangeWriter::vouch_for_disks(const Request& request) {
  Result<proto::VouchEntry> vouch = make_vouch_entry(context_, request.vouch_for_disks());
  RETURN_IF_ERROR(vouch);
  for (const uint32_t index : vouch->disks()) {
    const Disk& disk = *context_.state.disks_by_index[index];
    log_event(LogLevel::kInfo, "disk_vouched", "server={} loop={} incarnation={:016x} forced={}",
              disk.server->name, disk.loop_index, disk.incarnation, vouch->is_forced());
  }
  proto::LogEntry entry = make_entry(request);
  *entry.mutable_vouch() = std::move(*vouch);
  context_.queue.add_entry(std::move(entry));
  return {};
}

Result<> ChangeWriter::set_server_mode(const Request& request) {
  const proto::SetServerMode& change = request.set_server_mode();
  const Result<const ServerRecord*> found = find_server(context_.state, change.name());
  RETURN_IF_ERROR(found);
  const ServerRecord& server = **found;
  if (!proto::ServerMode_IsValid(change.mode())) {
    return make_error(ErrorCode::kInvalidArgument, "server mode {} is unknown",
                      static_cast<int>(change.mode()));
  }
  if (server.mode == proto::MODE_REMOVED && change.mode() != proto::MODE_ACTIVE &&
      change.mode() != proto::MODE_REMOVED) {
    return make_error(ErrorCode::kFailedPrecondition, "server {} has been removed", server.name);
  }
  if (change.mode() == proto::MODE_REMOVED && !change.is_forced()) {
    RETURN_IF_ERROR(check_removal(context_, confirmer_, server));
  }
  log_event(LogLevel::kInfo, "server_mode_changed", "server={} mode={} is_forced={}", server.name,
            proto::ServerMode_Name(change.mode()), change.is_forced());
  registrar_.set_server_mode(server, change.mode(), make_entry(request));
  return {};
}

Result<> ChangeWriter::update_settings(const Request& request) {
  const auto settings = merge_settings(context_.state.settings, request.update_settings());
  RETURN_IF_ERROR(settings);
  log_event(LogLevel::kInfo, "settings_changed", "changes=\"{}\"",
            request.update_settings().ShortDebugString());
  proto::LogEntry entry = make_entry(request);
  *entry.mutable_change_settings() = *settings;
  context_.queue.add_entry(std::move(entry));
  return {};
}

}  // namespace buddy
