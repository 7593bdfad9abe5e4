#include "control/state/state_machine.h"

#include <utility>

#include <boost/algorithm/string/case_conv.hpp>

#include "attachment/attachment_rules.h"
#include "attachment/former_attachment.h"
#include "common/seeded_bug.h"
#include "control/state/damage_entries.h"
#include "control/state/prefetch.h"
#include "control/state/settings.h"
#include "rpc/lineage.h"
#include "rpc/range_codec.h"
#include "runtime/socket_address.h"

namespace buddy {
namespace {

constexpr size_t kMaxRecentTermCount = 1024;
constexpr size_t kMaxRecentRequestCount = 4096;

uint32_t intern_name(std::vector<std::string>& names, const std::string& name) {
  const auto index = static_cast<size_t>(std::ranges::find(names, name) - names.begin());
  if (index == names.size()) names.push_back(name);
  return static_cast<uint32_t>(index);
}

// The keys are hashes, which identify no process, so only the lock refuses their clients. A tag
// needs no record, because a new volume refuses every tag.
proto::FormerClientsEntry convert_deleted_clients(const proto::DeletedVolumeClients& clients) {
  proto::FormerClientsEntry entry;
  entry.set_name(clients.name());
  entry.set_inherited_table(make_locked_table());
  return entry;
}

proto::Lineage convert_lineage(proto::Lineage lineage) {
  if (has_untagged_key(lineage.predecessor_client_keys()))
    lineage.set_inherited_table(make_locked_table());
  lineage.clear_predecessor_client_keys();
  return lineage;
}

void add_recent_request(ClusterState& state, const proto::RecordedRequest& request) {
  auto& requests = state.recent_requests;
  requests.push_back(request);
  if (requests.size() <= kMaxRecentRequestCount) return;
  state.expired_ticket_number =
      std::max(state.expired_ticket_number, requests.front().ticket_number());
  requests.pop_front();
}

void set_absence(ClusterState& state, const proto::AbsenceEntry& entry) {
  state.absence_seconds.erase(DiskId{entry.disk()});
  if (entry.seconds() > 0) state.absence_seconds.emplace(DiskId{entry.disk()}, entry.seconds());
}

void end_membership(Copy& copy, Sequence start_sequence) {
  if (!is_bug_seeded("replaced_member_keeps_coverage")) {
    copy.coverage = copy.coverage.subtract({{start_sequence, kMaxSequence}});
  }
  copy.keep_through = start_sequence;
}

// Call it before volume.start_sequence changes.
void record_unfinished_precopies(Volume& volume) {
  for (Copy& copy : volume.copies) {
    const bool is_precopy = !volume.is_member(copy.disk) && copy.keep_through == 0;
    if (is_precopy && copy.is_reserved && !copy.has_unfinished_precopy())
      copy.precopy_through = volume.start_sequence;
  }
}

auto make_disk_index_error(uint64_t volume) {
  return make_error(ErrorCode::kDamaged, "an entry for volume {} names an unknown disk", volume);
}

void set_leaving_disk(Volume& volume, DiskId disk) {
  volume.leaving_disk = volume.find_copy(disk) != nullptr ? disk : DiskId{};
}

}  // namespace

std::string get_physical_host(const proto::ServerDescription& description) {
  if (is_bug_seeded("servers_of_one_host_are_independent")) return description.name();
  if (!description.physical_host().empty())
    return boost::to_lower_copy(description.physical_host());
  const Result<HostAndPort> address = parse_host_and_port(description.address());
  return boost::to_lower_copy(address ? address->host : description.address());
}

proto::LogPosition get_log_position(const ClusterState& state) {
  proto::LogPosition position;
  position.set_term(state.term);
  position.set_index(state.log_index);
  if (!state.recent_terms.empty())
    position.set_term_nonce(state.recent_terms.rbegin()->second.nonce);
  return position;
}

bool contains_position(const ClusterState& state, const proto::LogPosition& position) {
  if (position.term() <= state.restored_term) return true;
  const auto& terms = state.recent_terms;
  if (terms.size() >= kMaxRecentTermCount && position.term() < terms.begin()->first) return true;
  const auto term = terms.find(position.term());
  if (term == terms.end() || term->second.nonce != position.term_nonce()) return false;
  const auto next_term = std::next(term);
  return position.index() <=
         (next_term == terms.end() ? state.log_index : next_term->second.first_index - 1);
}

Result<StateChanges> StateMachine::apply_record(const proto::LogRecord& record) {
  const bool is_term_valid =
      record.has_takeover() ? record.term() > state_.term : record.term() == state_.term;
  if (!is_term_valid || record.previous_nonce() != get_log_position(state_).term_nonce()) {
    return make_error(ErrorCode::kDamaged, "record {} of term {} does not continue term {}",
                      state_.log_index + 1, record.term(), state_.term);
  }
  ++state_.log_index;
  if (record.has_takeover()) {
    partial_entry_.clear();
    state_.term = record.term();
    state_.leader_name = record.takeover().leader_name();
    auto& terms = state_.recent_terms;
    terms[record.term()] = {record.takeover().nonce(), state_.log_index};
    if (terms.size() > kMaxRecentTermCount) terms.erase(terms.begin());
  }
  RETURN_IF_ERROR(apply_entries(record));
  return std::exchange(changes_, {});
}

Result<> StateMachine::apply_snapshot_record(const proto::LogRecord& record) {
  RETURN_IF_ERROR(apply_entries(record));
  changes_ = {};
  return {};
}

Result<> StateMachine::apply_entries(const proto::LogRecord& record) {
  if (record.format_version() != kLogFormatVersion) {
    return make_error(ErrorCode::kDamaged, "a control record has format version {}, expected {}",
                      record.format_version(), kLogFormatVersion);
  }
  for (const proto::LogEntry& entry : record.entries()) {
    RETURN_IF_ERROR(apply_entry(entry));
    if (entry.request().id() != 0) add_recent_request(state_, entry.request());
  }
  const int position_count = std::min(record.positions_size(), record.position_disks_size());
  for (int index = 0; index < position_count; ++index) {
    Disk* disk = find_disk(record.position_disks(index));
    if (disk != nullptr) disk->position = std::max(disk->position, record.positions(index));
  }
  return {};
}

Result<> StateMachine::apply_entry(const proto::LogEntry& entry) {
  using Entry = proto::LogEntry;
  switch (entry.change_case()) {
    case Entry::kCommit:
      return apply_commits(entry.commit());
    case Entry::kAddFragment:
      return add_fragment(entry.add_fragment());
    case Entry::kAddCoverage:
      return apply_copy_change(entry.change_case(), entry.add_coverage());
    case Entry::kReleaseCopy:
      return apply_copy_change(entry.change_case(), entry.release_copy());
    case Entry::kReserveCopy:
      return apply_copy_change(entry.change_case(), entry.reserve_copy());
    case Entry::kPutVolume:
      return put_volume(entry.put_volume());
    case Entry::kChangeVolume:
      change_volume(entry.change_volume());
      break;
    case Entry::kSetLineage:
      if (Volume* volume = begin_change(VolumeId{entry.set_lineage().volume()}, false)) {
        set_lineage(*volume, entry.set_lineage().lineage());
      }
      break;
    case Entry::kDeleteVolume:
      delete_volume(VolumeId{entry.delete_volume()});
      state_.diverged_volumes.erase(VolumeId{entry.delete_volume()});
      state_.volumes_with_saved_tail.erase(VolumeId{entry.delete_volume()});
      break;
    case Entry::kPutDeletedVolumeClients:
      if (has_untagged_key(entry.put_deleted_volume_clients().client_keys()))
        put_former_clients(convert_deleted_clients(entry.put_deleted_volume_clients()));
      break;
    case Entry::kPutFormerClients:
      put_former_clients(entry.put_former_clients());
      break;
    case Entry::kMirrorFormerClients:
      state_.directory.put_former_clients(entry.mirror_former_clients());
      break;
    case Entry::kPutDisk:
      put_disk(entry.put_disk());
      break;
    case Entry::kLoseDisk:
      lose_disk(DiskId{entry.lose_disk()});
      break;
    case Entry::kPutDamage:
      return put_damage(entry.put_damage());
    case Entry::kSetWatermarkLimit:
      return set_watermark_limit(entry.set_watermark_limit());
    case Entry::kVouch:
      for (const uint32_t index : entry.vouch().disks()) {
        Disk* disk = find_disk(index);
        if (disk == nullptr) continue;
        disk->is_vouched = true;
        if (entry.vouch().is_forced()) disk->truncated_volumes.clear();
      }
      break;
    case Entry::kClearTruncation:
      if (Disk* disk = find_disk(entry.clear_truncation().disk()))
        disk->truncated_volumes.erase(VolumeId{entry.clear_truncation().volume()});
      break;
    case Entry::kRecordDivergence:
      state_.diverged_volumes.insert(VolumeId{entry.record_divergence().volume()});
      return apply_copy_change(Entry::kReleaseCopy, entry.record_divergence());
    case Entry::kClearDivergence:
      clear_divergence(VolumeId{entry.clear_divergence()});
      break;
    case Entry::kRecordSavedTail:
      state_.volumes_with_saved_tail.insert(VolumeId{entry.record_saved_tail()});
      break;
    case Entry::kRecordSavedTailFile: {
      const proto::CopyChange& change = entry.record_saved_tail_file();
      Disk* disk = find_disk(change.disk());
      if (disk == nullptr) return make_disk_index_error(change.volume());
      disk->saved_tail_volumes.insert(VolumeId{change.volume()});
      state_.volumes_with_saved_tail.insert(VolumeId{change.volume()});
      break;
    }
    case Entry::kClearSavedTails:
      state_.volumes_with_saved_tail.clear();
      for (auto& [id, disk] : state_.disks) disk.saved_tail_volumes.clear();
      break;
    case Entry::kConfirmRestore:
      state_.is_restore_unconfirmed = false;
      state_.confirmed_name_ids = {};
      break;
    case Entry::kConfirmNames:
      confirm_names(entry.confirm_names());
      break;
    case Entry::kPutCell:
      state_.directory.put_cell(entry.put_cell());
      break;
    case Entry::kChangeNames:
      state_.directory.change_names(entry.change_names());
      break;
    case Entry::kSetZoneShare:
      state_.zone_share = entry.set_zone_share();
      break;
    case Entry::kSetCharge:
      state_.directory.charges[CellId{entry.set_charge().cell()}] = entry.set_charge().charge();
      break;
    case Entry::kJoinRoot:
      state_.root_cluster_id = entry.join_root();
      break;
    case Entry::kSetRateCeiling: {
      const proto::RateCeilingEntry& ceiling = entry.set_rate_ceiling();
      const std::pair flow{DiskId{ceiling.source()}, DiskId{ceiling.target()}};
      state_.rate_ceilings.erase(flow);
      if (ceiling.bytes_per_second() > 0) state_.rate_ceilings.emplace(flow, ceiling);
      break;
    }
    case Entry::kSetAbsence:
      set_absence(state_, entry.set_absence());
      break;
    case Entry::kMergeKeys:
      state_.keys.merge(entry.merge_keys());
      changes_.are_keys_changed = true;
      break;
    case Entry::kSetServerMode:
      set_server_mode(entry.set_server_mode());
      break;
    case Entry::kChangeSettings:
      state_.settings.MergeFrom(entry.change_settings());
      changes_.are_settings_changed = true;
      break;
    case Entry::kAddCounters:
      state_.replay_bytes += entry.add_counters().replay_bytes();
      state_.full_copy_bytes += entry.add_counters().full_copy_bytes();
      state_.repaired_block_count += entry.add_counters().repaired_block_count();
      break;
    case Entry::kPutCluster:
      put_cluster(entry.put_cluster());
      break;
    case Entry::kRestoreCluster:
      restore_cluster(entry.restore_cluster());
      break;
    case Entry::kRepeatRestore:
      repeat_restore(entry.repeat_restore());
      break;
    case Entry::kPutHistory:
      put_history(entry.put_history());
      break;
    case Entry::kClearCluster:
      clear_cluster();
      break;
    case Entry::kRaiseClusterVersion:
      return raise_cluster_version(entry.raise_cluster_version());
    case Entry::kAddTestReport:
      if (state_.cluster_version >= kTestVersion) {
        state_.test_report_disks.insert(DiskId{entry.add_test_report()});
        break;
      }
      [[fallthrough]];
    case Entry::CHANGE_NOT_SET:
      return make_error(ErrorCode::kDamaged, "record {} has an entry of an unknown kind",
                        state_.log_index);
  }
  return {};
}

Result<> StateMachine::add_fragment(const proto::EntryFragment& fragment) {
  record_version8_entry();
  const bool is_next = fragment.offset_bytes() == partial_entry_.size();
  partial_entry_ += fragment.data();
  if (is_next && partial_entry_.size() < fragment.total_bytes()) return {};
  proto::LogEntry entry;
  if (!is_next || !entry.ParseFromString(std::exchange(partial_entry_, {})) ||
      entry.has_add_fragment()) {
    return make_error(ErrorCode::kDamaged, "record {} has an invalid fragment at offset {} of {}",
                      state_.log_index, fragment.offset_bytes(), fragment.total_bytes());
  }
  RETURN_IF_ERROR(apply_entry(entry));
  if (entry.request().id() != 0) add_recent_request(state_, entry.request());
  return {};
}

void StateMachine::record_version8_entry() {
  if (state_.cluster_version < kVersion8) incompatible_index_ = state_.log_index;
}

Result<> StateMachine::apply_commits(const proto::CommitBatch& batch) {
  const int count = batch.volumes_size();
  if (batch.epoch_counters_size() != count || batch.primaries_size() != count ||
      batch.buddies_size() != count || batch.start_sequences_size() != count) {
    return make_error(ErrorCode::kDamaged, "a batch of {} commits has unequal arrays", count);
  }
  const auto get_id = [&batch, cell = state_.get_cell()](int index) {
    return make_volume_id(cell, batch.volumes(index));
  };
  for (int index = 0; index < count; ++index) {
    prefetch_group(index, count, [&](int next_index) {
      prefetch_object(state_.volumes.find(get_id(next_index)));
    });
    Disk* primary = find_disk(batch.primaries(index));
    Disk* buddy = find_disk(batch.buddies(index));
    if (primary == nullptr || buddy == nullptr) return make_disk_index_error(batch.volumes(index));
    if (Volume* volume = begin_change(get_id(index), true)) {
      commit_configuration(*volume, make_epoch(state_.term, batch.epoch_counters(index)), *primary,
                           *buddy, batch.start_sequences(index));
    }
  }
  return {};
}

void StateMachine::commit_configuration(Volume& volume, Epoch epoch, Disk& primary, Disk& buddy,
                                        Sequence start_sequence) {
  const DiskId replaced = volume.get_other_member(primary.id);
  record_unfinished_precopies(volume);
  erase_lost_copy(volume, buddy.id);
  store_limit(primary, volume.id, std::nullopt);
  store_limit(buddy, volume.id, std::nullopt);
  const auto lost_copy = std::ranges::find(volume.lost_copies, replaced, &Copy::disk);
  if (lost_copy != volume.lost_copies.end() && !is_bug_seeded("lost_member_keeps_its_coverage")) {
    end_membership(*lost_copy, start_sequence);
  }
  if (replaced != buddy.id && volume.find_copy(replaced) != nullptr) {
    changes_.volumes.back().former_disks.push_back(replaced);
    if (volume.has_started()) {
      end_membership(*std::ranges::find(volume.copies, replaced, &Copy::disk), start_sequence);
    } else {
      erase_copy(volume, replaced);
    }
  }
  changes_.volumes.back().is_buddy_empty =
      volume.has_started() && volume.find_copy(buddy.id) == nullptr;
  if (!buddy.is_lost) get_or_add_copy(volume, buddy).keep_through = 0;
  add_coverage(volume, buddy, {{start_sequence, kMaxSequence}});
  set_primary(volume, primary.id);
  volume.buddy = buddy.id;
  volume.epoch = epoch;
  volume.start_sequence = start_sequence;
  erase_unneeded_lost_copies(volume);
}

Result<> StateMachine::apply_copy_change(proto::LogEntry::ChangeCase kind,
                                         const proto::CopyChange& change) {
  Disk* disk = find_disk(change.disk());
  if (disk == nullptr) return make_disk_index_error(change.volume());
  Volume* volume = begin_change(VolumeId{change.volume()}, false);
  if (volume == nullptr || disk->is_lost) return {};
  if (kind == proto::LogEntry::kAddCoverage) {
    add_coverage(*volume, *disk, decode_ranges(change.ranges()));
    erase_unneeded_lost_copies(*volume);
  } else if (kind == proto::LogEntry::kReleaseCopy) {
    erase_copy(*volume, disk->id);
  } else {
    reserve_copy(*volume, get_or_add_copy(*volume, *disk), *disk);
  }
  return {};
}

Result<> StateMachine::put_volume(const proto::VolumeEntry& entry) {
  Disk* primary = find_disk(entry.primary());
  Disk* buddy = find_disk(entry.buddy());
  if (primary == nullptr || buddy == nullptr) return make_disk_index_error(entry.id());
  const VolumeId id{entry.id()};
  if (id == VolumeId{}) return make_error(ErrorCode::kDamaged, "a volume entry has the id 0");
  if (state_.cluster_id != 0 && get_cell(id) != state_.get_cell()) {
    return make_error(ErrorCode::kDamaged, "the log of cell {} has volume {} of cell {}",
                      state_.get_cell(), id, get_cell(id));
  }
  if (state_.volumes.find(id) != nullptr) {
    const auto has_diverged_copy = [id](const Disk* disk) { return disk->has_diverged_copy(id); };
    const bool had_diverged = has_diverged_copy(primary) || has_diverged_copy(buddy);
    delete_volume(id);
    store_limit(*primary, id, std::nullopt);
    store_limit(*buddy, id, std::nullopt);
    // The volume continues from the configuration that a withdrawn confirmation had skipped.
    if (had_diverged && std::ranges::none_of(state_.disks_by_index, has_diverged_copy))
      state_.diverged_volumes.erase(id);
  } else {
    changes_.volumes.push_back({.id = id, .is_route_changed = true});
  }

  const proto::VolumeSpecification& specification = entry.specification();
  Volume& volume = state_.volumes[id];
  volume.id = id;
  volume.epoch = Epoch{entry.epoch()};
  set_primary(volume, primary->id);
  volume.buddy = buddy->id;
  volume.start_sequence = entry.start_sequence();
  volume.size_bytes = specification.size_bytes();
  volume.name = specification.name();
  volume.preferred_zone = specification.preferred_zone();
  volume.labels.assign(specification.labels().begin(), specification.labels().end());
  volume.source_snapshot_id = specification.source_snapshot_id();
  volume.max_operations_per_second = specification.limits().max_operations_per_second();
  volume.max_bytes_per_second = specification.limits().max_bytes_per_second();
  volume.creation_request_id = entry.creation_request_id();
  volume.is_unconfirmed = entry.is_unconfirmed();
  volume.confirmed_epoch = Epoch{entry.confirmed_epoch()};
  if (entry.has_lineage()) set_lineage(volume, entry.lineage());
  state_.volume_ids[volume.name] = id;
  if (const auto former = state_.former_clients.find(volume.name);
      former != state_.former_clients.end() &&
      former->second == volume.get_lineage().inherited_table()) {
    state_.former_clients.erase(former);
  }
  if (state_.tentative_name_ids.contains(entry.id())) changes_.changed_names.push_back(volume.name);
  state_.last_volume_id = std::max(state_.last_volume_id, id);
  if (SequenceRanges& ids = state_.unrecorded_volume_ids; ids.contains(entry.id())) {
    ids = ids.subtract({{entry.id() - 1, entry.id()}});
  }

  if (entry.copies().empty() && !entry.has_no_copies()) {
    for (Disk* disk : {primary, buddy}) {
      if (disk->is_lost) continue;
      add_coverage(volume, *disk, SequenceRanges::make_complete());
      reserve_copy(volume, volume.copies.back(), *disk);
    }
  }
  for (const proto::CopyEntry& copy_entry : entry.copies()) {
    Disk* disk = find_disk(copy_entry.disk());
    if (disk == nullptr) return make_disk_index_error(entry.id());
    const Copy copy{.disk = disk->id,
                    .coverage = decode_ranges(copy_entry.coverage()),
                    .keep_through = copy_entry.keep_through(),
                    .is_reserved = copy_entry.is_reserved(),
                    .precopy_through = copy_entry.precopy_through()};
    if (copy_entry.has_watermark_limit()) store_limit(*disk, id, copy_entry.watermark_limit());
    disk->is_lost ? add_lost_copy(volume, copy) : put_copy(volume, copy);
  }
  set_leaving_disk(volume, DiskId{entry.leaving_disk()});
  if (!volume.is_unconfirmed) erase_unneeded_lost_copies(volume);
  return {};
}

void StateMachine::change_volume(const proto::VolumeChange& change) {
  Volume* volume = begin_change(VolumeId{change.volume()}, true);
  if (volume == nullptr) return;
  const uint64_t size_bytes = std::max(volume->size_bytes, change.size_bytes());
  for (const Copy& copy : volume->copies) {
    if (copy.is_reserved) state_.disks[copy.disk].reserved_bytes += size_bytes - volume->size_bytes;
  }
  volume->size_bytes = size_bytes;
  if (change.has_leaving_disk()) set_leaving_disk(*volume, DiskId{change.leaving_disk()});
  if (change.has_max_operations_per_second()) {
    volume->max_operations_per_second = change.max_operations_per_second();
  }
  if (change.has_max_bytes_per_second()) {
    volume->max_bytes_per_second = change.max_bytes_per_second();
  }
  if (change.has_labels())
    volume->labels.assign(change.labels().labels().begin(), change.labels().labels().end());
}

void StateMachine::delete_volume(VolumeId id) {
  Volume* volume = begin_change(id, true);
  if (volume == nullptr) return;
  while (!volume->copies.empty()) {
    changes_.volumes.back().former_disks.push_back(volume->copies.back().disk);
    erase_copy(*volume, volume->copies.back().disk);
  }
  while (!volume->lost_copies.empty()) erase_lost_copy(*volume, volume->lost_copies.back().disk);
  set_primary(*volume, DiskId{});
  state_.clones.erase({VolumeId{get_pinned_snapshot(volume->get_lineage()).volume()}, id});
  state_.volume_ids.erase(volume->name);
  changes_.changed_names.push_back(volume->name);
  state_.volumes.erase(id);
}

void StateMachine::set_lineage(Volume& volume, const proto::Lineage& lineage) {
  const proto::Lineage& previous = volume.get_lineage();
  for (const Copy& copy : volume.copies) {
    if (!copy.is_reserved) continue;
    Disk& disk = state_.disks[copy.disk];
    disk.reserved_bytes += lineage.snapshot_bytes() - previous.snapshot_bytes();
    disk.snapshot_bytes += lineage.snapshot_bytes() - previous.snapshot_bytes();
  }
  state_.clones.erase({VolumeId{get_pinned_snapshot(previous).volume()}, volume.id});
  const VolumeId parent{get_pinned_snapshot(lineage).volume()};
  if (parent != VolumeId{}) state_.clones.emplace(parent, volume.id);
  volume.lineage = std::make_shared<const proto::Lineage>(convert_lineage(lineage));
}

void StateMachine::put_disk(const proto::DiskEntry& entry) {
  if (entry.is_placeholder() && state_.disks.find(DiskId{entry.disk()}) != nullptr) return;
  const proto::ServerDescription& description = entry.description();
  const auto [server_entry, is_new_server] = state_.servers.try_emplace(description.name());
  ServerRecord& server = server_entry->second;
  if (is_new_server) server.index = static_cast<uint32_t>(state_.servers.size() - 1);
  server.name = description.name();
  server.zone = description.zone();
  server.rack = description.rack();
  server.zone_index = intern_name(state_.zone_names, server.zone);
  server.rack_index = intern_name(state_.rack_names, server.zone + "/" + server.rack);
  server.newest_cluster_version = description.newest_cluster_version();
  server.physical_host = get_physical_host(description);
  server.host_index =
      state_.host_indexes.try_emplace(server.physical_host, state_.host_indexes.size())
          .first->second;

  Disk& disk = state_.disks[DiskId{entry.disk()}];
  if (disk.server == nullptr) {
    disk.id = DiskId{entry.disk()};
    disk.index = static_cast<uint32_t>(state_.disks_by_index.size());
    disk.is_lost = entry.is_placeholder();
    state_.disks_by_index.push_back(&disk);
    if (!disk.is_lost) server.disks.push_back(disk.id);
  } else if (disk.address != description.address() ||
             disk.fill_address != description.fill_address()) {
    changes_.readdressed_disks.push_back(disk.id);
  }
  if (disk.server == nullptr || disk.is_placeholder) disk.server = &server;
  disk.is_placeholder = entry.is_placeholder();
  disk.loop_index = description.loop_index();
  disk.address = description.address();
  disk.fill_address = description.fill_address();
  disk.mount_point = description.mount_point();
  disk.capacity_bytes = description.capacity_bytes();
  disk.incarnation = entry.incarnation();
  disk.is_vouched = disk.is_vouched && is_bug_seeded("vouch_outlasts_its_process");
  disk.position = std::max(disk.position, entry.position());
  disk.start_epoch = Epoch{entry.start_epoch()};
  disk.truncated_volumes.clear();
  for (const uint64_t volume : entry.truncated_volumes())
    disk.truncated_volumes.insert(VolumeId{volume});
  if (entry.restored_term() != 0) {
    disk.restored_position = entry.restored_position();
    disk.restored_term = entry.restored_term();
  }
  disk.empty_start_term = std::max(disk.empty_start_term, entry.empty_start_term());
  disk.truncation_epoch = Epoch{entry.truncation_epoch()};
  disk.start_position = entry.start_position();
  disk.previous_incarnation = entry.previous_incarnation();
  if (entry.is_returning() && disk.is_lost) restore_lost_disk(disk);
  changes_.disks.push_back(disk.id);
}

void StateMachine::lose_disk(DiskId id) {
  Disk* disk = state_.disks.find(id);
  // Retiring a lost disk is a change too, because it voids the registrations in flight.
  if (disk == nullptr) return;
  disk->is_lost = true;
  while (!disk->volumes.empty()) {
    Volume& volume = *begin_change(*disk->volumes.begin(), false);
    add_lost_copy(volume, *volume.find_copy(id));
    erase_copy(volume, id);
    erase_unneeded_lost_copies(volume);
  }
  std::erase(state_.servers[disk->server->name].disks, id);
  changes_.disks.push_back(id);
}

void StateMachine::restore_lost_disk(Disk& disk) {
  disk.is_lost = false;
  state_.servers[disk.server->name].disks.push_back(disk.id);
  while (!disk.lost_volumes.empty()) {
    Volume& volume = *begin_change(*disk.lost_volumes.begin(), false);
    put_copy(volume, *std::ranges::find(volume.lost_copies, disk.id, &Copy::disk));
    erase_lost_copy(volume, disk.id);
    erase_unneeded_lost_copies(volume);
  }
}

Result<> StateMachine::put_damage(const proto::DamageEntry& entry) {
  Disk* disk = find_disk(entry.disk());
  if (disk == nullptr) {
    return make_error(ErrorCode::kDamaged, "a damage entry names the unknown disk {}",
                      entry.disk());
  }
  // The volumes of the previous report and of the new one.
  proto::DamageReport affected = apply_damage_entry(entry, disk->damage);
  affected.MergeFrom(entry.report());
  for (const proto::CopyDamage& damage : affected.copies()) {
    if (Volume* volume = begin_change(VolumeId{damage.volume()}, false)) {
      erase_unneeded_lost_copies(*volume);
    }
  }
  return {};
}

Result<> StateMachine::set_watermark_limit(const proto::WatermarkLimitEntry& entry) {
  Disk* disk = find_disk(entry.disk());
  if (disk == nullptr) return make_disk_index_error(entry.volume());
  const VolumeId volume{entry.volume()};
  store_limit(*disk, volume, entry.has_limit() ? std::optional(entry.limit()) : std::nullopt);
  if (!entry.has_limit()) begin_change(volume, false);
  return {};
}

void StateMachine::store_limit(Disk& disk, VolumeId volume, std::optional<Sequence> limit) {
  if (limit) {
    disk.watermark_limits[volume] = *limit;
    state_.limited_copies.emplace(volume, disk.id);
  } else if (disk.watermark_limits.erase(volume) > 0) {
    state_.limited_copies.erase({volume, disk.id});
  }
}

Result<> StateMachine::raise_cluster_version(ClusterVersion version) {
  if (version > newest_version_) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the cluster version is {}, but this release supports at most {}: a "
                      "finalized upgrade cannot be taken back",
                      version, newest_version_);
  }
  state_.cluster_version = std::max(state_.cluster_version, version);
  changes_.are_settings_changed = true;
  return {};
}

void StateMachine::set_server_mode(const proto::ServerModeEntry& entry) {
  const auto server_entry = state_.servers.find(entry.name());
  if (server_entry == state_.servers.end()) return;
  ServerRecord& server = server_entry->second;
  server.mode = entry.mode();
  server.is_replaceable = entry.is_replaceable();
  server.removal_term = entry.removal_term();
  while (server.mode == proto::MODE_REMOVED && !server.disks.empty())
    lose_disk(server.disks.back());
  changes_.disks.insert(changes_.disks.end(), server.disks.begin(), server.disks.end());
}

void StateMachine::put_cluster(const proto::ClusterEntry& entry) {
  state_.cluster_id = entry.cluster_id();
  state_.settings = make_default_settings();
  state_.settings.MergeFrom(entry.settings());
  state_.last_volume_id = std::max(state_.last_volume_id, VolumeId{entry.last_volume_id()});
  state_.restored_term = entry.restored_term();
  state_.restore_id = entry.restore_id();
  state_.is_restore_unconfirmed = entry.is_restore_unconfirmed();
  state_.confirmed_name_ids = decode_ranges(entry.confirmed_name_ids());
  state_.unrecorded_volume_ids = decode_ranges(entry.unrecorded_volume_ids());
  state_.tentative_name_ids = decode_ranges(entry.tentative_name_ids());
  state_.root_cluster_id = entry.root_cluster_id();
  state_.zone_share = entry.has_zone_share() ? entry.zone_share() : kWholeShare;
  state_.directory.begin_rebuild(entry.restored_cell_count());
  changes_.are_settings_changed = true;
}

void StateMachine::restore_cluster(const proto::ClusterEntry& entry) {
  put_cluster(entry);
  for (auto& [id, disk] : state_.disks) {
    disk.incarnation = 0;
    changes_.disks.push_back(id);
  }
  for (const auto& [id, volume] : state_.volumes) begin_change(id, false)->is_unconfirmed = true;
  // A restore drops pending snapshots, so a duplicate request must not report their success.
  std::erase_if(state_.recent_requests,
                [](const proto::RecordedRequest& request) { return request.ticket_number() != 0; });
}

void StateMachine::repeat_restore(const proto::ClusterEntry& entry) {
  record_version8_entry();
  SequenceRanges ids = std::move(state_.unrecorded_volume_ids);
  ids.add({to_integer(state_.last_volume_id), entry.last_volume_id()});
  restore_cluster(entry);
  state_.unrecorded_volume_ids = std::move(ids);
}

void StateMachine::put_former_clients(const proto::FormerClientsEntry& entry) {
  state_.former_clients.erase(entry.name());
  if (!entry.inherited_table().empty())
    state_.former_clients.emplace(entry.name(), entry.inherited_table());
  changes_.changed_names.push_back(entry.name());
}

void StateMachine::confirm_names(const proto::NameConfirmation& confirmation) {
  const SequenceRanges ids = decode_ranges(confirmation.volume_ids());
  if (state_.is_restore_unconfirmed) state_.confirmed_name_ids.add(ids);
  state_.tentative_name_ids = state_.tentative_name_ids.subtract(ids);
}

void StateMachine::put_history(const proto::HistoryEntry& entry) {
  state_.log_index = entry.log_index();
  state_.leader_name = entry.leader_name();
  for (const proto::TermEntry& term : entry.terms()) {
    state_.recent_terms[term.term()] = {term.nonce(), term.first_index()};
    state_.term = std::max(state_.term, term.term());
  }
  state_.recent_requests.assign(entry.recent_requests().begin(), entry.recent_requests().end());
  state_.expired_ticket_number = entry.expired_ticket_number();
}

void StateMachine::clear_divergence(VolumeId id) {
  state_.diverged_volumes.erase(id);
  if (begin_change(id, false) == nullptr) return;
  for (auto& [disk_id, disk] : state_.disks) {
    if (disk.has_diverged_copy(id)) disk.watermark_limits[id] = kMaxSequence;
  }
}

void StateMachine::clear_cluster() {
  ClusterState cleared;
  cleared.log_index = state_.log_index;
  cleared.term = state_.term;
  cleared.leader_name = state_.leader_name;
  cleared.recent_terms = state_.recent_terms;
  state_ = std::move(cleared);
  changes_ = {.are_keys_changed = true};
}

Volume* StateMachine::begin_change(VolumeId id, bool is_route_changed) {
  Volume* volume = state_.volumes.find(id);
  if (volume == nullptr) return nullptr;
  if (volume_observer_) volume_observer_(*volume);
  changes_.volumes.push_back({.id = id, .is_route_changed = is_route_changed});
  return volume;
}

Disk* StateMachine::find_disk(uint32_t index) {
  if (index >= state_.disks_by_index.size()) return nullptr;
  return state_.disks.find(state_.disks_by_index[index]->id);
}

Copy& StateMachine::get_or_add_copy(Volume& volume, Disk& disk) {
  const auto copy = std::ranges::find(volume.copies, disk.id, &Copy::disk);
  if (copy != volume.copies.end()) return *copy;
  disk.volumes.insert(volume.id);
  return volume.copies.emplace_back(Copy{.disk = disk.id});
}

void StateMachine::reserve_copy(const Volume& volume, Copy& copy, Disk& disk) {
  if (!std::exchange(copy.is_reserved, true)) {
    disk.reserved_bytes += volume.get_reserved_bytes();
    disk.snapshot_bytes += volume.get_lineage().snapshot_bytes();
  }
}

void StateMachine::add_coverage(Volume& volume, Disk& disk, const SequenceRanges& ranges) {
  if (!disk.is_lost) get_or_add_copy(volume, disk).coverage.add(ranges);
}

void StateMachine::put_copy(Volume& volume, const Copy& copy) {
  Disk& disk = state_.disks[copy.disk];
  Copy& record = get_or_add_copy(volume, disk);
  record.coverage = copy.coverage;
  record.keep_through = copy.keep_through;
  record.precopy_through = copy.precopy_through;
  if (copy.is_reserved) reserve_copy(volume, record, disk);
}

void StateMachine::erase_copy(Volume& volume, DiskId disk_id) {
  const auto copy = std::ranges::find(volume.copies, disk_id, &Copy::disk);
  if (copy == volume.copies.end()) return;
  Disk& disk = state_.disks[disk_id];
  if (copy->is_reserved) {
    disk.reserved_bytes -= volume.get_reserved_bytes();
    disk.snapshot_bytes -= volume.get_lineage().snapshot_bytes();
  }
  disk.volumes.erase(volume.id);
  volume.copies.erase(copy);
  if (volume.leaving_disk == disk_id) volume.leaving_disk = {};
}

void StateMachine::add_lost_copy(Volume& volume, const Copy& copy) {
  volume.lost_copies.push_back(copy);
  state_.disks[copy.disk].lost_volumes.insert(volume.id);
}

void StateMachine::erase_lost_copy(Volume& volume, DiskId disk) {
  if (std::erase_if(volume.lost_copies, [disk](const Copy& copy) { return copy.disk == disk; })) {
    state_.disks[disk].lost_volumes.erase(volume.id);
  }
}

void StateMachine::erase_unneeded_lost_copies(Volume& volume) {
  while (!volume.lost_copies.empty() && state_.has_intact_pair(volume)) {
    erase_lost_copy(volume, volume.lost_copies.back().disk);
  }
}

void StateMachine::set_primary(Volume& volume, DiskId primary) {
  if (volume.primary == primary) return;
  if (Disk* disk = state_.disks.find(volume.primary)) --disk->primary_count;
  if (Disk* disk = state_.disks.find(primary)) ++disk->primary_count;
  volume.primary = primary;
}

}  // namespace buddy
