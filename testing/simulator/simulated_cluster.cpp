#include "simulator/simulated_cluster.h"

#include <algorithm>

#include "checkers/convergence_checker.h"
#include "checkers/durability_checker.h"
#include "checkers/violation.h"
#include "common/check.h"
#include "simulator/schedule/workload.h"
#include "storage/format.h"

namespace buddy {
namespace {

constexpr Duration kConvergencePollInterval = 250ms;
// Watermarks become durable within this time, after which idle members must be equal.
constexpr Duration kWatermarkDelay = 2s;
constexpr uint64_t kSectorsPerRead = 64 * kSectorsPerBlock;

}  // namespace

SimulatedCluster::SimulatedCluster(ClusterOptions options)
    : Deployment(std::move(options)),
      reply_checker_(*this),
      budget_checker_(*this),
      stall_checker_(*this),
      volume_set_checker_(*this),
      host_checker_(*this),
      version_checker_(*this) {
  get_frame_monitor().add_observer([this](const ObservedFrame& frame) { handle_frame(frame); });
  add_state_observer([this] { handle_state_change(); });
  const size_t disk_count = get_options().server_count * get_options().loop_count;
  if (!run_until([&] { return get_state().disks.size() == disk_count; })) {
    get_observations().record_result(make_violation("start: {} of {} disks have registered",
                                                    get_state().disks.size(), disk_count));
  }
  // The leader learns of its append later than the log does.
  run_for(LogConditions{}.maximum_latency);
}

void SimulatedCluster::set_sample_probabilities(double for_acknowledgements, double for_records) {
  reply_checker_.set_sample_probability(for_acknowledgements);
  record_sample_probability_ = for_records;
}

void SimulatedCluster::run_for(Duration duration) {
  static_cast<void>(get_world().run_until([this] { return !get_verdict(); }, duration));
}

bool SimulatedCluster::run_until(const std::function<bool()>& condition, Duration timeout) {
  return get_world().run_until([&] { return !get_verdict() || condition(); }, timeout) &&
         get_verdict();
}

bool SimulatedCluster::run_until_step(ProtocolStep step, Duration timeout) {
  const auto is_sent = std::make_shared<bool>(false);
  add_step_trigger(step, 0s, [is_sent](SimulatedHost&, SimulatedHost&) { *is_sent = true; });
  return run_until([&] { return *is_sent; }, timeout);
}

void SimulatedCluster::add_step_trigger(
    ProtocolStep step, Duration delay,
    std::function<void(SimulatedHost&, SimulatedHost&)> callback) {
  triggers_.push_back({step, delay, std::move(callback)});
}

Result<proto::AttachmentResult> SimulatedCluster::change_attachments(
    VolumeId volume, proto::AttachmentChange change) {
  return wait_for_result<proto::AttachmentResult>([&](auto callback) {
    get_control_client().change_attachments(get_volume(volume).name, std::move(change),
                                            std::move(callback));
  });
}

Result<proto::AdminReply> SimulatedCluster::execute_request(proto::AdminRequest request) {
  return wait_for_result<proto::AdminReply>([&](auto callback) {
    get_administrator().submit_request(std::move(request), std::move(callback));
  });
}

VolumeId SimulatedCluster::create_volume(uint64_t size_bytes) {
  const std::string name = add_cell_prefix(fmt::format("volume-{}", ++created_volume_count_));
  const auto reply = execute_request(make_create_request(name, size_bytes));
  if (reply) return get_state().volume_ids.at(name);
  get_observations().record_result(
      make_violation("start: cannot create {}: {}", name, reply.error().message));
  return {};
}

const Volume& SimulatedCluster::get_volume(VolumeId volume) const {
  const Volume* record = get_state().volumes.find(volume);
  CHECK(record != nullptr);
  return *record;
}

ServerPair SimulatedCluster::get_pair(VolumeId volume) {
  return {get_server(get_volume(volume).primary), get_server(get_volume(volume).buddy)};
}

bool SimulatedCluster::is_synchronized(VolumeId volume) const {
  return buddy::is_synchronized(get_volume(volume));
}

Result<> SimulatedCluster::attach_volume(VolumeId volume, size_t client_index, bool is_forced) {
  SimulatedClient& client = get_clients().at(client_index);
  if (client.get_attachments().contains(volume)) {
    const auto is_attachment_decided = [&] {
      return !client.get_attachments().contains(volume) || client.find_usable_attachment(volume);
    };
    if (!run_until(is_attachment_decided)) {
      return make_error(ErrorCode::kTimeout, "an attach or a detach never finished");
    }
  }
  if (client.find_usable_attachment(volume) != nullptr) return {};
  return wait_for_result<void>([&](auto callback) {
    client.attach_volume(volume, get_volume(volume).name, is_forced, std::move(callback));
  });
}

Result<> SimulatedCluster::execute_io(VolumeId volume, VolumeHistory::Kind kind,
                                      uint64_t first_sector, uint64_t sector_count,
                                      size_t client_index) {
  RETURN_IF_ERROR(attach_volume(volume, client_index));
  return wait_for_result<void>([&](auto callback) {
    get_clients()[client_index].submit_request(volume, kind, first_sector, sector_count,
                                               std::move(callback));
  });
}

Result<> SimulatedCluster::write_blocks(VolumeId volume, uint64_t first_block,
                                        uint64_t block_count) {
  return execute_io(volume, VolumeHistory::Kind::kWrite, first_block * kSectorsPerBlock,
                    block_count * kSectorsPerBlock);
}

Result<> SimulatedCluster::read_written_blocks(VolumeId volume, size_t client_index) {
  const VolumeHistory::SectorMap sectors = get_observations().histories[volume].get_sectors();
  for (auto first = sectors.begin(); first != sectors.end();) {
    const auto end = sectors.lower_bound(first->first + kSectorsPerRead);
    RETURN_IF_ERROR(execute_io(volume, VolumeHistory::Kind::kRead, first->first,
                               std::prev(end)->first + 1 - first->first, client_index));
    first = end;
  }
  return {};
}

void SimulatedCluster::record_fault(std::string_view name, std::string_view target) {
  log_event(LogLevel::kInfo, "FAULT", "name={} target={}", name, target);
  ++get_observations().counters[fmt::format("fault.{}", name)];
  get_observations().last_fault_time = get_world().get_time();
}

void SimulatedCluster::isolate_process(SimulatedProcess& process) {
  record_fault("isolate", process.get_name());
  get_network().isolate_host(process.get_host());
}

void SimulatedCluster::crash_server(SimulatedServer& server) {
  record_fault("power_loss", server.get_name());
  server.lose_power();
}

void SimulatedCluster::wipe_server(SimulatedServer& server) {
  roll_back_server(server, {});
}

void SimulatedCluster::roll_back_server(SimulatedServer& server,
                                        const SimulatedDisk::Snapshot& snapshot) {
  record_fault(snapshot.empty() ? "wipe" : "rollback", server.get_name());
  Observations& observations = get_observations();
  std::map<size_t, DiskId> intact_disks = server.get_latest_disks();
  std::erase_if(intact_disks, [&](const auto& entry) {
    return snapshot.empty() || observations.damaged_disks.contains(entry.second);
  });
  mark_disks_damaged(server);
  for (const auto& [loop, disk] : intact_disks) observations.rolled_back_disks.insert(disk);
  server.lose_power();
  server.get_host().get_disk().restore_snapshot(snapshot);
}

bool SimulatedCluster::corrupt_disk(SimulatedServer& server, size_t block_count,
                                    bool is_client_data_only) {
  record_fault("corrupt", server.get_name());
  mark_disks_damaged(server);
  get_observations().expected_errors.insert(
      {ErrorCode::kDamaged, ErrorCode::kDamagedOnReachableCopies});
  Random& random = get_world().get_random();
  bool has_hit_superblock = false;
  damage_blocks(server, block_count, is_client_data_only, [&](FileContent& file, uint64_t offset) {
    has_hit_superblock |=
        std::ranges::count(storage::kSuperblockLocations, offset / kBlockBytes) > 0;
    // Metadata blocks are mostly padding, so half of the bytes are chosen near the front.
    file.corrupt_byte(offset + random.generate_below(random.generate_bool(0.5) ? 64 : kBlockBytes));
  });
  return has_hit_superblock;
}

void SimulatedCluster::add_bad_sectors(SimulatedServer& server, size_t block_count) {
  record_fault("bad_sectors", server.get_name());
  Observations& observations = get_observations();
  CHECK(observations.bad_sector_server.empty() ||
        observations.bad_sector_server == server.get_name());
  observations.bad_sector_server = server.get_name();
  observations.expected_errors.insert({ErrorCode::kDamaged, ErrorCode::kDamagedOnReachableCopies});
  damage_blocks(server, block_count, /*is_client_data_only=*/true,
                [](FileContent& file, uint64_t offset) { file.add_bad_sector(offset); });
}

std::function<void()> SimulatedCluster::displace_disk(SimulatedServer& server,
                                                      const SimulatedDisk::Snapshot& substitute) {
  record_fault("displace", server.get_name());
  Observations& observations = get_observations();
  // The checkers cannot read the disks until they are back.
  std::vector<DiskId> own_disks;
  for (const DiskId id : get_state().servers.at(server.get_name()).disks) {
    if (observations.damaged_disks.insert(id).second) own_disks.push_back(id);
    observations.displaced_disks.insert(id);
  }
  observations.displaced_server = server.get_name();
  server.lose_power();
  SimulatedDisk& disk = server.get_host().get_disk();
  const SimulatedDisk::Snapshot own_files = disk.take_snapshot();
  disk.restore_snapshot(substitute);
  return [=, this, &server, &disk, &observations] {
    record_fault("return_disk", server.get_name());
    mark_disks_damaged(server);
    for (const DiskId id : own_disks) observations.damaged_disks.erase(id);
    observations.displaced_server.clear();
    server.lose_power();
    disk.restore_snapshot(own_files);
  };
}

SimulatedServer& SimulatedCluster::duplicate_server(const SimulatedServer& original) {
  record_fault("duplicate", original.get_name());
  get_observations().duplicated_server = original.get_server_name();
  get_observations().was_duplicate_admitted = false;
  SimulatedServer& duplicate =
      get_servers().emplace_back(get_world(), original.get_loop_options().front(),
                                 fmt::format("-duplicate-{}", get_servers().size()));
  duplicate.get_host().get_disk().restore_snapshot(original.get_host().get_disk().take_snapshot());
  duplicate.start();
  return duplicate;
}

void SimulatedCluster::damage_blocks(
    SimulatedServer& server, size_t block_count, bool is_client_data_only,
    const std::function<void(FileContent&, uint64_t offset_bytes)>& damage) {
  Random& random = get_world().get_random();
  const std::string& path = random.select_element(server.get_loop_options()).store_path;
  FileContent* file = server.get_host().get_disk().find_file(path);
  if (file == nullptr) return;
  std::vector<uint64_t> offsets = file->find_blocks(
      [&](ByteSpan block) { return !is_client_data_only || is_generated_sector(block); });
  for (; block_count > 0 && !offsets.empty(); --block_count) {
    std::swap(random.select_element(offsets), offsets.back());
    damage(*file, offsets.back());
    offsets.pop_back();
  }
}

void SimulatedCluster::check_all_copies() {
  for (const auto& [id, volume] : get_state().volumes) check_volume(volume);
}

Result<> SimulatedCluster::verify_convergence(Duration timeout) {
  const Duration deadline = get_world().get_time() + timeout;
  while (get_verdict() && get_world().get_time() < deadline && !check_convergence(*this)) {
    run_for(kConvergencePollInterval);
  }
  get_observations().record_result(check_convergence(*this));
  // Another client's attach would compete with the final requests.
  if (!run_until([this] { return !has_unfinished_attach(); })) {
    get_observations().record_result(make_violation("convergence: an attach never finishes"));
  }
  stop_guests();
  for (const auto& [name, volume] : std::map(get_state().volume_ids)) {
    if (!Workload::owns_volume(get_volume(volume))) continue;
    // The client learns only from a request that an earlier attach has fenced it.
    Result<> result = execute_io(volume, VolumeHistory::Kind::kRead, 0, 1);
    if (result || result.error().code == ErrorCode::kFenced) result = read_written_blocks(volume);
    if (result) result = write_blocks(volume, 0);
    if (result) continue;
    get_observations().record_result(
        make_violation("convergence: {} is not served: {}", name, result.error().message));
  }
  run_for(kWatermarkDelay);
  check_all_copies();
  return get_verdict();
}

void SimulatedCluster::stop_guests() {
  const auto is_waiting = [this](const auto& entry) {
    return !entry.second.submission_times.empty() &&
           get_state().volumes.find(entry.first) != nullptr;
  };
  for (SimulatedClient& client : get_clients()) {
    if (!client.is_guest()) continue;
    if (!run_until([&] { return std::ranges::none_of(client.get_attachments(), is_waiting); })) {
      get_observations().record_result(
          make_violation("convergence: a request of {} never finishes", client.get_name()));
    }
    client.kill();
  }
  for (SimulatedGateway& gateway : get_gateways()) gateway.kill();
}

bool SimulatedCluster::has_unfinished_attach() {
  return std::ranges::any_of(get_clients(), [](const SimulatedClient& client) {
    return std::ranges::any_of(client.get_attachments(),
                               [](const auto& entry) { return !entry.second.handle; });
  });
}

void SimulatedCluster::handle_frame(const ObservedFrame& frame) {
  if (is_log_enabled(LogLevel::kDebug)) {
    if (const std::string text = describe_frame(frame); !text.empty()) {
      log_event(LogLevel::kDebug, "frame", "to={} {}", frame.stream.destination.get_name(), text);
    }
  }
  get_observations().record_result(check_sent_markers(*this, frame));
  std::erase_if(triggers_, [&](const StepTrigger& trigger) {
    if (!contains_step(frame, trigger.step)) return false;
    // A later instant, so that the callback does not cut the sender's loop iteration short.
    get_world().schedule(
        trigger.delay + 1ns,
        [callback = trigger.callback, &source = frame.stream.source,
         &destination = frame.stream.destination] { callback(source, destination); });
    return true;
  });
}

void SimulatedCluster::check_disk_record(const Disk& disk) {
  Observations& observations = get_observations();
  std::set<DiskId>& damaged_disks = observations.damaged_disks;
  const DiskId id = disk.id;
  const SimulatedServer& server = get_server(id);
  if (disk.server->name == observations.duplicated_server) {
    // The two stores of an admitted duplicate diverge, and each host may retire the other's disk.
    observations.was_duplicate_admitted |= server.is_duplicate() && !disk.is_lost;
    if (server.is_duplicate() || (observations.was_duplicate_admitted && disk.is_lost)) {
      damaged_disks.insert(id);
      observations.removed_disks.erase(id);
    }
  }
  if (disk.is_lost) {
    if (disk.server->mode == proto::MODE_REMOVED && damaged_disks.insert(id).second) {
      observations.removed_disks.insert(id);
    }
    if (damaged_disks.contains(id) || observations.displaced_disks.contains(id)) return;
    return observations.record_result(
        make_violation("two copies: the intact disk at {} is recorded as lost", disk.address));
  }
  if (observations.removed_disks.erase(id) > 0) damaged_disks.erase(id);
  if (!server.has_incarnation(id, disk.incarnation)) return;
  observations.displaced_disks.erase(id);
  const auto has_rejoined = [&](VolumeId volume_id) {
    const Volume* volume = get_state().volumes.find(volume_id);
    return volume != nullptr && volume->is_member(id) && volume->epoch > disk.start_epoch;
  };
  // A restore can record a released copy again until the store has deleted it.
  const auto has_old_copy = [&](const Store* store) {
    return store->get_disk_id() == id && !std::ranges::all_of(store->list_copies(), has_rejoined);
  };
  // A restore's records cannot show that the copies of an earlier process have rejoined.
  if (observations.rolled_back_disks.contains(id) &&
      get_term(disk.start_epoch) > get_state().restored_term &&
      std::ranges::all_of(disk.volumes, has_rejoined) &&
      std::ranges::none_of(server.list_stores(), has_old_copy)) {
    ++observations.counters["check.rejoined_after_rollback"];
    observations.rolled_back_disks.erase(id);
    damaged_disks.erase(id);
  }
}

void SimulatedCluster::handle_state_change() {
  Observations& observations = get_observations();
  for (const auto& [id, disk] : get_state().disks) check_disk_record(disk);
  for (const auto& [id, volume] : get_state().volumes) {
    if (volume.is_unconfirmed) {
      record_forgotten_copies(volume);
    } else if (volume.has_only_complete_members()) {
      observations.volumes_with_forgotten_copies.erase(id);
    }
    std::string description = describe_volume(get_state(), volume);
    if (volume_descriptions_[id] == description) continue;
    log_event(LogLevel::kInfo, "RECORD", "{}", description);
    ++observations.counters["control.volume_change"];
    volume_descriptions_[id] = std::move(description);
    if (get_world().get_random().generate_bool(record_sample_probability_)) check_volume(volume);
  }
}

void SimulatedCluster::check_volume(const Volume& volume) {
  if (!get_verdict()) return;
  if (const Result<> result = check_copies(*this, volume); !result) {
    get_observations().record_result(
        make_violation("{} ({})", result.error().message, describe_volume(get_state(), volume)));
  }
}

}  // namespace buddy
