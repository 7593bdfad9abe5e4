#include "control/state/snapshot.h"

#include <boost/range/join.hpp>

#include "common/buffer.h"
#include "common/checksum.h"
#include "common/units.h"
#include "control/state/damage_entries.h"
#include "rpc/range_codec.h"

namespace buddy {
namespace {

constexpr int kVolumesPerSlice = 1000;
constexpr int kNamesPerSlice = 5000;
constexpr size_t kSliceBytes = kMiB;

void append_record(std::string& data, const std::string& record) {
  const SnapshotRecordHeader header{.size_bytes = static_cast<uint32_t>(record.size()),
                                    .checksum = compute_checksum(std::as_bytes(std::span(record)))};
  data.append(reinterpret_cast<const char*>(&header), sizeof(header));
  data.append(record);
}

proto::HistoryEntry encode_history(const ClusterState& state) {
  proto::HistoryEntry entry;
  entry.set_log_index(state.log_index);
  entry.set_leader_name(state.leader_name);
  for (const auto& [term, record] : state.recent_terms) {
    proto::TermEntry* term_entry = entry.add_terms();
    term_entry->set_term(term);
    term_entry->set_nonce(record.nonce);
    term_entry->set_first_index(record.first_index);
  }
  for (const auto& request : state.recent_requests) *entry.add_recent_requests() = request;
  entry.set_expired_ticket_number(state.expired_ticket_number);
  return entry;
}

}  // namespace

proto::DiskEntry encode_disk(const Disk& disk) {
  proto::DiskEntry entry;
  entry.set_disk(to_integer(disk.id));
  entry.set_incarnation(disk.incarnation);
  entry.set_position(disk.position);
  entry.set_start_epoch(to_integer(disk.start_epoch));
  entry.set_start_position(disk.start_position);
  entry.set_previous_incarnation(disk.previous_incarnation);
  entry.set_is_placeholder(disk.is_placeholder);
  for (const VolumeId volume : disk.truncated_volumes)
    entry.add_truncated_volumes(to_integer(volume));
  entry.set_restored_position(disk.restored_position);
  entry.set_restored_term(disk.restored_term);
  entry.set_empty_start_term(disk.empty_start_term);
  entry.set_truncation_epoch(to_integer(disk.truncation_epoch));
  proto::ServerDescription& description = *entry.mutable_description();
  description.set_name(disk.server->name);
  description.set_zone(disk.server->zone);
  description.set_rack(disk.server->rack);
  description.set_newest_cluster_version(disk.server->newest_cluster_version);
  description.set_loop_index(disk.loop_index);
  description.set_address(disk.address);
  description.set_fill_address(disk.fill_address);
  description.set_mount_point(disk.mount_point);
  description.set_capacity_bytes(disk.capacity_bytes);
  if (get_physical_host(description) != disk.server->physical_host)
    description.set_physical_host(disk.server->physical_host);
  return entry;
}

proto::VolumeEntry encode_volume(const ClusterState& state, const Volume& volume) {
  proto::VolumeEntry entry;
  entry.set_id(to_integer(volume.id));
  entry.set_creation_request_id(volume.creation_request_id);
  entry.set_epoch(to_integer(volume.epoch));
  entry.set_primary(state.disks.find(volume.primary)->index);
  entry.set_buddy(state.disks.find(volume.buddy)->index);
  entry.set_start_sequence(volume.start_sequence);
  entry.set_has_no_copies(volume.copies.empty());
  entry.set_is_unconfirmed(volume.is_unconfirmed);
  entry.set_confirmed_epoch(to_integer(volume.confirmed_epoch));
  entry.set_leaving_disk(to_integer(volume.leaving_disk));
  if (volume.lineage) *entry.mutable_lineage() = *volume.lineage;
  proto::VolumeSpecification& specification = *entry.mutable_specification();
  specification.set_name(volume.name);
  specification.set_size_bytes(volume.size_bytes);
  specification.set_preferred_zone(volume.preferred_zone);
  specification.mutable_labels()->Assign(volume.labels.begin(), volume.labels.end());
  specification.set_source_snapshot_id(volume.source_snapshot_id);
  specification.mutable_limits()->set_max_operations_per_second(volume.max_operations_per_second);
  specification.mutable_limits()->set_max_bytes_per_second(volume.max_bytes_per_second);

  const auto& copies = volume.copies;
  if (copies.size() == 2 && volume.lost_copies.empty() && copies[0].disk == volume.primary &&
      volume.is_complete(volume.primary) && volume.is_complete(volume.buddy) &&
      std::ranges::all_of(copies, &Copy::is_reserved)) {
    return entry;
  }
  for (const Copy& copy : boost::join(copies, volume.lost_copies)) {
    proto::CopyEntry* copy_entry = entry.add_copies();
    copy_entry->set_disk(state.disks.find(copy.disk)->index);
    encode_ranges(copy.coverage, *copy_entry->mutable_coverage());
    copy_entry->set_keep_through(copy.keep_through);
    copy_entry->set_is_reserved(copy.is_reserved);
    copy_entry->set_precopy_through(copy.precopy_through);
    if (copy.restored_watermark_limit)
      copy_entry->set_watermark_limit(*copy.restored_watermark_limit);
  }
  return entry;
}

proto::ClusterEntry encode_cluster(const ClusterState& state) {
  proto::ClusterEntry entry;
  entry.set_cluster_id(state.cluster_id);
  *entry.mutable_settings() = state.settings;
  entry.set_last_volume_id(to_integer(state.last_volume_id));
  entry.set_restored_term(state.restored_term);
  entry.set_restore_id(state.restore_id);
  entry.set_is_restore_unconfirmed(state.is_restore_unconfirmed);
  encode_ranges(state.confirmed_name_ids, *entry.mutable_confirmed_name_ids());
  encode_ranges(state.unrecorded_volume_ids, *entry.mutable_unrecorded_volume_ids());
  encode_ranges(state.tentative_name_ids, *entry.mutable_tentative_name_ids());
  entry.set_root_cluster_id(state.root_cluster_id);
  if (state.zone_share != kWholeShare) entry.set_zone_share(state.zone_share);
  entry.set_restored_cell_count(state.directory.restored_cell_count);
  return entry;
}

std::vector<proto::LogEntry> encode_fleet(const ClusterState& state) {
  std::vector<proto::LogEntry> entries;
  if (state.cluster_version != 0)
    entries.emplace_back().set_raise_cluster_version(state.cluster_version);
  for (const DiskId disk : state.test_report_disks)
    entries.emplace_back().set_add_test_report(to_integer(disk));
  for (const Disk* disk : state.disks_by_index) {
    *entries.emplace_back().mutable_put_disk() = encode_disk(*disk);
    if (disk->is_lost) entries.emplace_back().set_lose_disk(to_integer(disk->id));
    if (disk->is_vouched) entries.emplace_back().mutable_vouch()->add_disks(disk->index);
    for (const auto& [volume, limit] : disk->watermark_limits) {
      proto::WatermarkLimitEntry& entry = *entries.emplace_back().mutable_set_watermark_limit();
      entry.set_volume(to_integer(volume));
      entry.set_disk(disk->index);
      entry.set_limit(limit);
    }
    for (const VolumeId volume : disk->saved_tail_volumes) {
      if (!state.volumes_with_saved_tail.contains(volume)) continue;
      proto::CopyChange& change = *entries.emplace_back().mutable_record_saved_tail_file();
      change.set_volume(to_integer(volume));
      change.set_disk(disk->index);
    }
    if (disk->damage.copies().empty()) continue;
    std::ranges::move(encode_damage_entries(disk->index, disk->damage),
                      std::back_inserter(entries));
  }
  for (const auto& [name, server] : state.servers) {
    if (server.mode == proto::MODE_ACTIVE) continue;
    proto::ServerModeEntry& entry = *entries.emplace_back().mutable_set_server_mode();
    entry.set_name(name);
    entry.set_mode(server.mode);
    entry.set_is_replaceable(server.is_replaceable);
    entry.set_removal_term(server.removal_term);
  }
  for (const auto& [flow, ceiling] : state.rate_ceilings) {
    *entries.emplace_back().mutable_set_rate_ceiling() = ceiling;
  }
  for (const auto& [disk, seconds] : state.absence_seconds) {
    proto::AbsenceEntry& entry = *entries.emplace_back().mutable_set_absence();
    entry.set_disk(to_integer(disk));
    entry.set_seconds(seconds);
  }
  for (const auto& [name, inherited_table] : state.former_clients) {
    proto::FormerClientsEntry& entry = *entries.emplace_back().mutable_put_former_clients();
    entry.set_name(name);
    entry.set_inherited_table(inherited_table);
  }
  if (proto::KeyRecords keys = state.keys.encode_all(); keys.ByteSizeLong() != 0) {
    *entries.emplace_back().mutable_merge_keys() = std::move(keys);
  }
  for (const auto& [cell, record] : state.directory.cells)
    *entries.emplace_back().mutable_put_cell() = encode_cell(cell, record);
  for (const auto& [key, table] : state.directory.former_clients)
    *entries.emplace_back().mutable_mirror_former_clients() = encode_former_clients(key, table);
  for (const auto& [cell, charge] : state.directory.charges) {
    proto::ChargeEntry& entry = *entries.emplace_back().mutable_set_charge();
    entry.set_cell(to_integer(cell));
    entry.set_charge(charge);
  }
  // These entries precede the volumes, so they erase no copy.
  for (const VolumeId volume : state.diverged_volumes) {
    entries.emplace_back().mutable_record_divergence()->set_volume(to_integer(volume));
  }
  for (const VolumeId volume : state.volumes_with_saved_tail) {
    entries.emplace_back().set_record_saved_tail(to_integer(volume));
  }
  proto::CounterEntry& counters = *entries.emplace_back().mutable_add_counters();
  counters.set_replay_bytes(state.replay_bytes);
  counters.set_full_copy_bytes(state.full_copy_bytes);
  counters.set_repaired_block_count(state.repaired_block_count);
  return entries;
}

SnapshotWriter::SnapshotWriter(const ClusterState& state)
    : state_(state),
      log_index_(state.log_index),
      last_volume_id_(state.last_volume_id),
      unrecorded_ids_(state.unrecorded_volume_ids) {
  *record_.add_entries()->mutable_put_history() = encode_history(state);
  *record_.add_entries()->mutable_put_cluster() = encode_cluster(state);
  // Together, the entries may exceed the largest protobuf message.
  size_t record_bytes = 0;
  for (proto::LogEntry& entry : encode_fleet(state)) {
    record_bytes += entry.ByteSizeLong();
    *record_.add_entries() = std::move(entry);
    if (record_bytes < kSliceBytes) continue;
    flush_record();
    record_bytes = 0;
  }
  flush_record();
}

void SnapshotWriter::preserve_volume(const Volume& volume) {
  if (volume.id <= cursor_ || volume.id > last_volume_id_) return;
  if (!preserved_volumes_.insert(volume.id).second) return;
  add_volume(volume);
}

void SnapshotWriter::add_volume(const Volume& volume) {
  if (unrecorded_ids_.contains(to_integer(volume.id))) return;
  *record_.add_entries()->mutable_put_volume() = encode_volume(state_, volume);
}

std::optional<std::string> SnapshotWriter::write_slice() {
  auto entry = state_.volumes.upper_bound(cursor_);
  const auto is_finished = [&] {
    return entry == state_.volumes.end() || entry->first > last_volume_id_;
  };
  for (int count = 0; count < kVolumesPerSlice && !is_finished(); ++count, ++entry) {
    cursor_ = entry->first;
    if (preserved_volumes_.erase(cursor_) == 0) add_volume(entry->second);
  }
  const bool has_all_names = add_directory_slice();
  flush_record();
  if (!is_finished() || !has_all_names) return std::nullopt;
  append_record(data_, {});
  return std::move(data_);
}

bool SnapshotWriter::add_directory_slice() {
  const auto& names = state_.directory.names;
  std::map<CellId, proto::NameChanges> changes;
  auto entry = names.upper_bound(name_cursor_);
  for (int count = 0; count < kNamesPerSlice && entry != names.end(); ++count, ++entry) {
    name_cursor_ = entry->first;
    add_name_change(changes[name_cursor_.second], name_cursor_.first, entry->second);
  }
  for (auto& [cell, cell_changes] : changes) {
    cell_changes.set_cell(to_integer(cell));
    *record_.add_entries()->mutable_change_names() = std::move(cell_changes);
  }
  return entry == names.end();
}

void SnapshotWriter::flush_record() {
  record_.set_format_version(kLogFormatVersion);
  append_record(data_, record_.SerializeAsString());
  record_.Clear();
}

Result<> SnapshotReader::add_bytes(std::string_view data) {
  received_bytes_ += data.size();
  partial_record_ += data;
  ByteSpan bytes = std::as_bytes(std::span(partial_record_));
  proto::LogRecord record;
  for (SnapshotRecordHeader header; !has_ended_ && consume_struct(bytes, header);) {
    if (header.magic != SnapshotRecordHeader{}.magic) return make_damage_error();
    if (header.size_bytes > bytes.size()) break;
    if (header.checksum != compute_checksum(bytes.first(header.size_bytes)) ||
        !record.ParseFromArray(bytes.data(), static_cast<int>(header.size_bytes))) {
      return make_damage_error();
    }
    has_ended_ = header.size_bytes == 0;
    if (!has_ended_) RETURN_IF_ERROR(machine_.apply_snapshot_record(record));
    bytes = bytes.subspan(header.size_bytes);
    applied_bytes_ += sizeof(header) + header.size_bytes;
  }
  const size_t unapplied_bytes = has_ended_ ? 0 : received_bytes_ - applied_bytes_;
  partial_record_.erase(0, partial_record_.size() - unapplied_bytes);
  return {};
}

Result<StateMachine> SnapshotReader::finish() {
  if (!has_ended_ || machine_.has_partial_entry()) return make_damage_error();
  return std::move(machine_);
}

tl::unexpected<Error> SnapshotReader::make_damage_error() const {
  return make_error(ErrorCode::kDamaged, "the snapshot is damaged or truncated at byte {} of {}",
                    applied_bytes_, total_bytes_);
}

Result<StateMachine> load_snapshot(std::string_view data, ClusterVersion newest_version) {
  SnapshotReader reader(data.size(), newest_version);
  for (size_t offset_bytes = 0; offset_bytes < data.size(); offset_bytes += kSliceBytes)
    RETURN_IF_ERROR(reader.add_bytes(data.substr(offset_bytes, kSliceBytes)));
  return reader.finish();
}

}  // namespace buddy
