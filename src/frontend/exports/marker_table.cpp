#include "frontend/exports/marker_table.h"

#include "attachment/reader_records.h"
#include "common/check.h"
#include "common/seeded_bug.h"
#include "frontend/exports/export_name.h"
#include "frontend/exports/former_claim.h"
#include "frontend/exports/peer.h"

namespace buddy {
namespace {

using State = MarkerTable::Marker::State;

constexpr Duration kVerifyInterval = 10s;

bool is_snapshot_name(const std::string& export_name) {
  return export_name.find('@') != std::string::npos;
}

bool is_obsolete(const MarkerRecord& record, const ExportIdentity& identity) {
  return record.is_revoked || record.identity != identity;
}

// Only the marker of a volume that is not converted knows its cluster.
bool is_of_other_volume(const MarkerRecord& record, const ExportIdentity& volume) {
  return record.identity.volume != volume.volume ||
         (!is_snapshot_name(record.export_name) && record.identity.random_id != 0 &&
          record.identity.random_id != volume.random_id);
}

// An unidentified peer may be any client, and any peer may have been unidentified before.
bool may_be_client(const MarkerRecord& record, const std::optional<ProcessId>& process) {
  if (is_bug_seeded("marker_is_ignored")) return false;
  if (is_bug_seeded("process_marker_is_ignored")) return !record.process;
  if (is_bug_seeded("marker_refuses_all_processes")) return true;
  if (is_bug_seeded("marker_needs_same_identity")) return record.process == process;
  return !record.process || !process ||
         may_be_same_process(encode_process(*record.process), encode_process(*process));
}

std::string_view describe_change(const MarkerRecord& record, const ExportIdentity& identity) {
  if (record.is_revoked) return "taken from it";
  return record.identity.random_id == 0 && record.identity.volume == identity.volume
             ? "upgraded from 0.3.0 with no proof that it is the same"
             : "rolled back, or deleted and created again";
}

bool has_later_unlock(const MarkerRecord& record, const UnlockState& current) {
  const ExportIdentity& checked = record.last_check.identity;
  // Every `unlock` follows the sessions of a converted marker, which does not know its cluster.
  const bool is_same_cluster =
      checked.random_id == 0 || checked.random_id == current.identity.random_id;
  if (checked.volume == VolumeId{} || !is_same_cluster) return false;
  if (checked.volume != current.identity.volume) {
    return checked.volume < current.identity.volume && current.unlock_count != 0;
  }
  return current.unlock_count > record.last_check.unlock_count;
}

// Whether that `unlock` provably came after the name had lost the marker's meaning. Until then, the
// operator had no reason to stop a process or a reader.
bool was_obsolete_at_unlock(const MarkerRecord& record, const UnlockState& current,
                            uint64_t rollback_count_at_unlock) {
  return record.is_revoked || record.was_obsolete ||
         record.last_check.identity.volume != current.identity.volume ||
         (!is_snapshot_name(record.export_name) &&
          record.identity.version < rollback_count_at_unlock);
}

}  // namespace

MarkerTable::MarkerTable(Runtime& runtime, Client& client, std::string gateway_name)
    : runtime_(runtime),
      client_(client),
      gateway_name_(std::move(gateway_name)),
      verify_timer_(runtime.create_timer([this] {
        verify_timer_->start(kVerifyInterval);
        verify_file();
      })) {}

Result<> MarkerTable::open_file(const std::string& path) {
  auto file = SlotFile::open(runtime_, path, [this](const Result<SlotFile::RecordMap>& records) {
    load_result_ = load_markers(records);
    continued_markers_.clear();
    if (*load_result_) return verify_timer_->start(kVerifyInterval);
    std::string& message = load_result_->error().message;
    message += "; stop this gateway's clients that have no token, delete the file and restart it";
    log_event(LogLevel::kError, "marker_file_unreadable", "error={:?}", message);
  });
  if (!file) {
    return make_error(file.error().code,
                      "cannot keep the markers: {}; gateway.state_directory must be writable, and "
                      "gateways that share it need different values of gateway.name",
                      file.error().message);
  }
  file_ = std::move(*file);
  return {};
}

void MarkerTable::close_file(const std::function<void()>& on_closed) {
  verify_file();
  for (const auto& [key, marker] : std::exchange(markers_, {})) {
    *marker = {.state = State::kRemoved};
  }
  load_result_ = make_error(ErrorCode::kUnavailable, "the gateway has been replaced");
  file_->call_when_durable([this, on_closed](const Result<>&) {
    file_.reset();
    on_closed();
  });
}

Result<> MarkerTable::load_markers(const Result<SlotFile::RecordMap>& records) {
  RETURN_IF_ERROR(records);
  if (is_bug_seeded("restart_forgets_markers")) return {};
  for (const auto& [slot, encoded] : *records) {
    const std::optional<MarkerRecord> record = decode_marker(encoded);
    if (!record) return make_error(ErrorCode::kDamaged, "marker {} is incomplete", slot);
    std::shared_ptr<Marker>& marker = markers_[{record->export_name, record->process}];
    // An upgrade has added several, or a power loss has undone a deletion. Each must still refuse.
    if (marker != nullptr) {
      marker->record.is_revoked |=
          record->is_revoked || record->identity != marker->record.identity;
      if (record->last_check != marker->record.last_check) marker->record.last_check = {};
      marker->record.are_readers_recorded &= record->are_readers_recorded;
      file_->store_record(marker->slot, encode_marker(marker->record));
      file_->call_when_durable([this, slot = slot](const Result<>& result) {
        if (result) file_->free_slot(slot);
      });
      continue;
    }
    if (auto continued = continued_markers_.extract({record->export_name, record->process})) {
      marker = std::move(continued.mapped());
      marker->record = *record;
      marker->slot = slot;
      marker->state = State::kInUse;
      continue;
    }
    marker = std::make_shared<Marker>(
        Marker{.record = *record, .slot = slot, .may_client_return = true});
    if (record->former_owner != 0) {
      marker->former_claim = std::make_unique<RetriedChange>(
          runtime_, std::bind_front(&MarkerTable::send_former_claim, this, *record), [] {});
    }
    await_exit(*marker);
  }
  for (const auto& [key, marker] : markers_) {
    const MarkerRecord& record = marker->record;
    if (!record.process && !record.are_readers_recorded && !is_tag_marker(record))
      record_reader_later(*marker);
  }
  return {};
}

Result<> MarkerTable::check_peer(const std::string& name, const std::optional<ProcessId>& process,
                                 const ExportIdentity& identity) const {
  // A process that has opened the name in its current meaning is no client of an earlier one.
  const auto own = process ? markers_.find({name, process}) : markers_.end();
  if (own != markers_.end() && !is_obsolete(own->second->record, identity)) return {};
  for (const auto& marker : list_markers(name)) {
    const MarkerRecord& record = marker->record;
    if (!is_obsolete(record, identity) || !may_be_client(record, process)) continue;
    if (record.process != process && has_exited(*marker)) continue;
    const std::string volume_name = get_volume_name(name);
    return make_error(
        ErrorCode::kFenced,
        "{} opened {:?} before it was {}, and must not continue with other data; {}, or stop that "
        "client and run `buddy volume unlock {} --force`",
        process && record.process ? "this process" : "this client may be one that", name,
        describe_change(record, identity),
        name.starts_with(volume_name + '@')
            ? "open VOLUME@NAME+SNAPSHOT_ID"
            : fmt::format("open the URI of `buddy volume attach {} --name NAME`", volume_name),
        volume_name);
  }
  return {};
}

std::optional<proto::AttachmentChange> MarkerTable::find_former_claim(
    const std::string& name, const proto::AttachmentTable& table) const {
  for (const auto& marker : list_markers(name)) {
    if (auto claim = make_former_claim(marker->record, table, gateway_name_)) return claim;
  }
  return std::nullopt;
}

void MarkerTable::prove_markers(const std::string& name, const ExportIdentity& identity,
                                const proto::AttachmentTable& table) {
  for (const auto& marker : list_markers(name)) {
    MarkerRecord& record = marker->record;
    if (record.identity.random_id != 0 || record.identity.volume != identity.volume ||
        !is_marker_proven(record, table)) {
      continue;
    }
    if (!record.process && is_tag_marker(record)) {
      remove_marker(*marker);
      continue;
    }
    record.identity.random_id = identity.random_id;
    record.former_owner = 0;
    record.is_former_reader = false;
    file_->store_record(marker->slot, encode_marker(record));
  }
}

void MarkerTable::apply_unlocks(const std::string& name, const ExportIdentity& identity,
                                const UnlockState& current, const proto::AttachmentTable& table) {
  for (const auto& marker : list_markers(name)) {
    MarkerRecord& record = marker->record;
    // An unlock keeps a current ReaderRecord. Without its marker, the next DISC would remove that.
    const bool may_have_readers =
        !record.are_readers_recorded || has_reader(table, make_reader_record(name, identity));
    if (has_later_unlock(record, current) &&
        (is_obsolete(record, identity)
             ? was_obsolete_at_unlock(record, current, table.rollback_count_at_unlock())
             : !record.process && !may_have_readers)) {
      marker->may_client_return = false;
      if (marker->state != State::kInUse || is_obsolete(record, identity)) {
        remove_marker(*marker);
        continue;
      }
    }
    record.was_obsolete = is_obsolete(record, identity);
    record_check(*marker, current);
  }
}

Result<> MarkerTable::check_tag_user(const std::string& name,
                                     const std::optional<ProcessId>& process) const {
  for (const auto& marker : list_markers(name)) {
    const MarkerRecord& record = marker->record;
    if (record.is_revoked || !record.process || record.process == process ||
        runtime_.get_process_state(*record.process) != ProcessState::kRunning) {
      continue;
    }
    return make_error(
        ErrorCode::kAttachedElsewhere,
        "process {0} has used this tag since before the upgrade, and still runs; read the volume "
        "as {1}+ro, or run `buddy volume attach {1} --name NAME` with --replace or --migrate-from",
        record.process->pid, get_volume_name(name));
  }
  return {};
}

VolumeId MarkerTable::find_volume(const std::string& name, const ProcessId& process) const {
  const auto entry = markers_.find({name, process});
  return entry == markers_.end() ? VolumeId{} : entry->second->record.identity.volume;
}

bool MarkerTable::has_exited(const std::string& name, const ProcessId& process) const {
  if (is_bug_seeded("exit_needs_no_proof")) return true;
  const ProcessState state = runtime_.get_process_state(process);
  return state == ProcessState::kEnded ||
         (state == ProcessState::kOtherBoot && markers_.contains({name, process}));
}

proto::ReaderRecord MarkerTable::make_reader_record(const std::string& name,
                                                    const ExportIdentity& identity) const {
  proto::ReaderRecord reader;
  reader.set_export_hash(hash_reader_name(name));
  reader.set_gateway_hash(hash_reader_name(gateway_name_));
  if (is_snapshot_name(name)) {
    reader.set_snapshot_sequence(identity.version);
  } else {
    reader.set_rollback_count(identity.version);
  }
  return reader;
}

std::shared_ptr<MarkerTable::Marker> MarkerTable::begin_use(const MarkerRecord& record) {
  std::shared_ptr<Marker>& marker = markers_[{record.export_name, record.process}];
  const bool are_readers_recorded = marker == nullptr || marker->record.are_readers_recorded;
  if (marker == nullptr) marker = std::make_shared<Marker>(Marker{.slot = file_->allocate_slot()});
  marker->record = record;
  marker->record.are_readers_recorded = are_readers_recorded;
  marker->may_have_reader_record |=
      !record.process && reader_removals_.erase(record.export_name) != 0;
  marker->state = State::kInUse;
  ++marker->use_count;
  marker->exit_watch.reset();
  marker->exit_report.reset();
  file_->store_record(marker->slot, encode_marker(marker->record));
  return marker;
}

std::shared_ptr<MarkerTable::Marker> MarkerTable::continue_use(
    const std::string& name, const std::optional<ProcessId>& process, bool may_client_return) {
  CHECK(is_loading());
  std::shared_ptr<Marker>& marker = continued_markers_[{name, process}];
  if (marker == nullptr) marker = std::make_shared<Marker>(Marker{.state = State::kRemoved});
  marker->may_client_return = may_client_return;
  marker->may_have_reader_record = !process;
  ++marker->use_count;
  return marker;
}

void MarkerTable::end_use(const std::shared_ptr<Marker>& marker, bool may_client_return) {
  if (marker->state == State::kRemoved) return;
  CHECK(marker->state == State::kInUse);
  marker->may_client_return |= may_client_return;
  if (--marker->use_count > 0) return;
  if (marker->may_client_return) return await_exit(*marker);
  remove_marker(*marker);
  if (marker->may_have_reader_record) remove_reader_record(marker->record);
}

void MarkerTable::record_check(Marker& marker, const UnlockState& current) {
  if (marker.state == State::kRemoved) return;
  marker.record.last_check = current;
  file_->store_record(marker.slot, encode_marker(marker.record));
}

void MarkerTable::call_when_durable(SlotFile::Callback callback) {
  if (!is_usable()) return callback({});
  file_->call_when_durable(std::move(callback));
}

void MarkerTable::verify_file() {
  if (!markers_.empty()) file_->verify_file();
}

std::vector<std::shared_ptr<MarkerTable::Marker>> MarkerTable::list_markers(
    const std::string& name) const {
  std::vector<std::shared_ptr<Marker>> markers;
  for (auto entry = markers_.lower_bound({name, std::nullopt});
       entry != markers_.end() && entry->first.first == name; ++entry) {
    markers.push_back(entry->second);
  }
  return markers;
}

bool MarkerTable::has_exited(const Marker& marker) const {
  return marker.record.process && has_exited(marker.record.export_name, *marker.record.process);
}

void MarkerTable::await_exit(Marker& marker) {
  CHECK_EQ(marker.use_count, 0U);
  marker.state = State::kDisconnected;
  marker.exit_watch.reset();
  const MarkerRecord& record = marker.record;
  if (!record.process) return;
  if (!has_exited(marker)) {
    marker.exit_watch =
        runtime_.watch_process(*record.process, [this, &marker] { await_exit(marker); });
    return;
  }
  const std::string volume_name = get_volume_name(record.export_name);
  if (record.export_name != volume_name &&
      record.export_name != get_token_marker_name(volume_name)) {
    // A tag outlasts its process, and must still be claimed.
    if (record.former_owner != 0 && is_tag_marker(record)) return;
    return remove_marker(marker);  // A reader without an attachment.
  }
  marker.state = State::kExited;
  marker.exit_report = std::make_unique<RetriedChange>(
      runtime_, std::bind_front(&MarkerTable::report_exit, this, record),
      [this, &marker] { remove_marker(marker); });
}

void MarkerTable::report_exit(const MarkerRecord& record, const RetriedChange::Callback& callback) {
  proto::AttachmentChange change;
  *change.mutable_report_exit()->mutable_process() = encode_process(record.process.value());
  send_change(record, change, callback);
}

void MarkerTable::record_reader_later(Marker& marker) {
  if (marker.state == State::kRemoved) return;
  const auto store_flag = [this, &marker](bool are_readers_recorded) {
    marker.record.are_readers_recorded = are_readers_recorded;
    file_->store_record(marker.slot, encode_marker(marker.record));
  };
  if (marker.record.are_readers_recorded) store_flag(false);
  marker.may_have_reader_record = true;
  // An error that ends the attempts leaves the record to the gateway's next start.
  const auto is_recorded = std::make_shared<bool>(false);
  marker.reader_addition = std::make_unique<RetriedChange>(
      runtime_,
      [this, record = marker.record, is_recorded](const RetriedChange::Callback& callback) {
        add_reader_record(record, [=](const Result<proto::AttachmentResult>& result) {
          *is_recorded = result.has_value();
          callback(result);
        });
      },
      [=] { store_flag(*is_recorded); });
}

void MarkerTable::add_reader_record(const MarkerRecord& record,
                                    const RetriedChange::Callback& callback) {
  client_.open_volume(get_volume_name(record.export_name), [=, this](const auto& volume) {
    if (!volume) return callback(tl::unexpected(volume.error()));
    proto::AttachmentChange inspection;
    inspection.set_accepts_provisional_result(true);
    inspection.mutable_inspect();
    send_to_volume(*volume, inspection, [=, this](const Result<proto::AttachmentResult>& state) {
      if (!state || state->is_provisional()) return callback(state);
      const proto::AttachmentTable& table = state->table();
      const UnlockState current{get_export_identity((*volume)->get_info(), table),
                                table.unlock_count()};
      // If the readers have gone meanwhile, the removal of their record precedes this change.
      if (!markers_.contains({record.export_name, std::nullopt}) ||
          (has_later_unlock(record, current) &&
           was_obsolete_at_unlock(record, current, table.rollback_count_at_unlock()))) {
        return callback(state);
      }
      proto::ReaderRecord reader = make_reader_record(record.export_name, record.identity);
      if (is_of_other_volume(record, current.identity)) reader.clear_meaning();
      proto::AttachmentChange change = inspection;
      *change.mutable_inspect()->mutable_added_reader() = reader;
      send_to_volume(*volume, change, [=](const Result<proto::AttachmentResult>& result) {
        // An outdated record can go straight into the filter. Only release 0.4.0 sends no size.
        if (!result || has_reader(result->table(), reader) || result->size_bytes() != 0)
          return callback(result);
        callback(make_error(ErrorCode::kUnavailable,
                            "the primary of {:?} runs a release that records no reader",
                            record.export_name));
      });
    });
  });
}

// If this is lost, the record stays until it is outdated and an `unlock` follows.
void MarkerTable::remove_reader_record(const MarkerRecord& record) {
  reader_removals_[record.export_name] = std::make_unique<RetriedChange>(
      runtime_, std::bind_front(&MarkerTable::send_reader_removal, this, record),
      [this, name = record.export_name] { reader_removals_.erase(name); });
}

void MarkerTable::send_reader_removal(const MarkerRecord& record,
                                      const RetriedChange::Callback& callback) {
  const std::string volume_name = get_volume_name(record.export_name);
  client_.open_volume(volume_name, [=, this](Result<std::shared_ptr<OpenVolume>> volume) {
    // Further readers may have come during the lookup.
    if (markers_.contains({record.export_name, std::nullopt}) || !is_usable())
      return callback(proto::AttachmentResult());
    // A key without self-attach cannot look up a volume after its last attachment there.
    if (!volume && volume.error().code == ErrorCode::kUnauthenticated) {
      if (auto cached = client_.open_cached_route(volume_name, record.identity.volume))
        volume = std::move(cached);
    }
    if (!volume) return callback(tl::unexpected(volume.error()));
    proto::AttachmentChange change;
    change.set_accepts_provisional_result(true);
    *change.mutable_release()->mutable_removed_reader() =
        make_reader_record(record.export_name, record.identity);
    send_to_volume(*volume, change, callback);
  });
}

void MarkerTable::send_former_claim(const MarkerRecord& record,
                                    const RetriedChange::Callback& callback) {
  proto::AttachmentChange inspection;
  inspection.mutable_inspect();
  send_change(record, inspection, [=, this](const Result<proto::AttachmentResult>& result) {
    const auto claim =
        result ? make_former_claim(record, result->table(), gateway_name_) : std::nullopt;
    claim ? send_change(record, *claim, callback) : callback(result);
  });
}

// If the name means another volume by now, that one knows neither the process nor the owner.
void MarkerTable::send_change(const MarkerRecord& record, const proto::AttachmentChange& change,
                              const RetriedChange::Callback& callback) {
  client_.open_volume(get_volume_name(record.export_name), [=, this](const auto& volume) {
    if (!volume) return callback(tl::unexpected(volume.error()));
    send_to_volume(*volume, change, callback);
  });
}

void MarkerTable::send_to_volume(const std::shared_ptr<OpenVolume>& volume,
                                 const proto::AttachmentChange& change,
                                 const RetriedChange::Callback& callback) {
  const auto entry = reporting_volumes_.insert(reporting_volumes_.end(), volume);
  volume->change_attachments(change, [=, this](const auto& result) {
    callback(result);
    reporting_volumes_.erase(entry);
  });
}

void MarkerTable::remove_marker(Marker& marker) {
  CHECK(marker.state != State::kRemoved);
  marker.state = State::kRemoved;
  marker.exit_watch.reset();
  marker.exit_report.reset();
  marker.former_claim.reset();
  marker.reader_addition.reset();
  file_->free_slot(marker.slot);
  markers_.erase({marker.record.export_name, marker.record.process});
}

}  // namespace buddy
