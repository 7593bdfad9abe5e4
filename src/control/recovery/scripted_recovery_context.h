#pragma once

// For tests: a RecoveryContext whose state is written by hand, and whose servers do only what the
// test tells them to.

#include <map>
#include <set>
#include <utility>

#include "control/recovery/recovery_planner.h"
#include "control/state/settings.h"
#include "simulator/simulated_world.h"

namespace buddy {

class ScriptedRecoveryContext : public RecoveryContext {
 public:
  static constexpr uint64_t kVolumeBytes = 10 * kGiB;

  struct SentDirective {
    DiskId proposer{};
    DiskId candidate{};

    bool operator==(const SentDirective&) const = default;
  };

  // Disk i is alone on the server "server-i" and in its rack, in zone i % 3.
  explicit ScriptedRecoveryContext(uint64_t disk_count) {
    state.settings = make_default_settings();
    state.zone_names = {"0", "1", "2"};
    for (uint32_t index = 0; index < disk_count; ++index) {
      const DiskId id{index + 1};
      const std::string name = fmt::format("server-{}", id);
      const uint32_t zone = (index + 1) % 3;
      state.rack_names.push_back(name);
      state.servers[name] = {.name = name,
                             .zone = state.zone_names[zone],
                             .rack = name,
                             .disks = {id},
                             .index = index,
                             .zone_index = zone,
                             .rack_index = index,
                             .host_index = index};
      state.disks[id] = {
          .id = id, .index = index, .server = &state.servers[name], .capacity_bytes = 100 * kTiB};
      state.disks_by_index.push_back(&state.disks[id]);
      statuses[id] = {.is_reachable = true, .change_time = host.get_time()};
      all_disks.push_back(id);
    }
    start_term();
  }

  void start_term() {
    fills.clear();
    directives.clear();
    planner = create_recovery_planner(*this);
  }

  Volume& add_volume(DiskId primary, DiskId buddy) {
    const VolumeId id{state.volumes.size() + 1};
    Volume& volume = state.volumes[id] = {.id = id,
                                          .epoch = Epoch{++last_number},
                                          .primary = primary,
                                          .buddy = buddy,
                                          .size_bytes = kVolumeBytes};
    ++state.disks[primary].primary_count;
    for (const DiskId disk : {primary, buddy}) {
      Copy& copy = add_copy(volume, disk);
      copy.coverage = SequenceRanges::make_complete();
      copy.is_reserved = true;
    }
    return volume;
  }

  void set_reachable(DiskId disk, bool is_reachable) {
    DiskStatus& status = statuses[disk];
    status.is_reachable = is_reachable;
    status.change_time = host.get_time();
    if (!is_reachable) status.loss_times.push_back(status.change_time);
    planner->on_disk_changed(disk);
  }

  void set_mode(DiskId disk, proto::ServerMode mode) {
    state.servers[state.disks[disk].server->name].mode = mode;
    planner->on_disk_changed(disk);
  }

  void lose_disk(DiskId disk) {
    state.disks[disk].is_lost = true;
    set_reachable(disk, false);
    while (!state.disks[disk].volumes.empty()) erase_copy(*state.disks[disk].volumes.begin(), disk);
  }

  // Commits a configuration.
  void reconfigure(Volume& volume, DiskId primary, DiskId buddy, Sequence start_sequence) {
    const DiskId replaced = volume.get_other_member(primary);
    if (replaced != buddy && volume.find_copy(replaced) != nullptr) {
      Copy& copy = add_copy(volume, replaced);
      copy.coverage = copy.coverage.intersect({{0, start_sequence}});
    }
    add_copy(volume, buddy).coverage.add({start_sequence, kMaxSequence});
    volume.epoch = Epoch{++last_number};
    --state.disks[volume.primary].primary_count;
    ++state.disks[primary].primary_count;
    volume.primary = primary;
    volume.buddy = buddy;
    volume.start_sequence = start_sequence;
    directives.erase(volume.id);
    planner->on_volume_changed(volume.id);
  }

  void end_fill(Volume& volume, FillOutcome outcome) {
    const auto [number, plan] = fills.extract(volume.id).mapped();
    if (outcome == FillOutcome::kRecorded) add_copy(volume, plan.target).coverage.add(plan.ranges);
    planner->on_fill_ended(volume.id, number, outcome);
  }

  void report_copy(const Volume& volume, DiskId disk, uint64_t stored_bytes) {
    proto::CopyReport report;
    report.set_volume(to_integer(volume.id));
    report.set_stored_bytes(stored_bytes);
    planner->on_copy_report(disk, report);
  }

  Runtime& get_runtime() override { return host; }
  const ClusterState& get_state() const override { return state; }
  const DiskStatus& get_disk_status(DiskId disk) const override { return statuses.at(disk); }
  bool is_mass_failover() const override { return false; }
  bool has_session(const Disk& disk) const override { return statuses.at(disk.id).is_reachable; }
  std::string_view get_preferred_zone(const Volume& volume) const override {
    return volume.preferred_zone;
  }
  double get_request_rate(VolumeId volume) const override {
    return request_rates.contains(volume) ? request_rates.at(volume) : 0;
  }
  double get_busiest_volume_rate(DiskId /*disk*/) const override { return busiest_volume_rate; }
  LoadLevel get_load_level(VolumeId /*volume*/) const override { return LoadLevel::kBusy; }
  bool is_volume_busy(VolumeId /*volume*/) const override { return false; }
  LoadLevel get_disk_load_level(const Disk& /*disk*/) const override { return disk_load_level; }
  VolumeUsage get_usage(const Volume& volume) const override {
    return usages.contains(volume.id) ? usages.at(volume.id) : VolumeUsage{};
  }
  SpaceLedger get_ledger(const Disk& disk) const override {
    return {state.settings, disk, statuses.at(disk.id)};
  }
  uint64_t get_reservable_bytes(DiskId disk, const Volume* /*volume*/) const override {
    return full_disks.contains(disk) ? 0 : kTiB;
  }
  const std::vector<DiskId>& get_partners(DiskId /*disk*/) const override { return all_disks; }

  DiskId choose_copy_target_except(const Volume& volume, DiskId /*remaining_member*/,
                                   std::span<const DiskId> excluded_disks) override {
    const auto disk = std::ranges::find_if(all_disks, [&](DiskId candidate) {
      return volume.find_copy(candidate) == nullptr && statuses[candidate].is_reachable &&
             !full_disks.contains(candidate) && std::ranges::count(excluded_disks, candidate) == 0;
    });
    return disk == all_disks.end() ? DiskId{} : *disk;
  }

  bool reserve_copy(VolumeId volume, DiskId disk) override {
    if (full_disks.contains(disk)) return false;
    add_copy(state.volumes[volume], disk).is_reserved = true;
    return true;
  }

  bool release_copy(VolumeId volume, DiskId disk) override {
    if (!get_intact_copies().is_releasable(state.volumes[volume], disk)) return false;
    erase_copy(volume, disk);
    return true;
  }

  Epoch start_fill(const FillPlan& plan) override {
    return (fills[plan.volume] = {Epoch{++last_number}, plan}).first;
  }
  void cancel_fill(VolumeId volume, Epoch /*number*/) override { fills.erase(volume); }

  bool send_directive(VolumeId volume, DiskId proposer, DiskId candidate) override {
    directives[volume] = {proposer, candidate};
    return true;
  }

  Epoch send_rate_lease(DiskId source, proto::RateLease lease) override {
    leases[source] = std::move(lease);
    return Epoch{statuses[source].rate_lease_number = ++last_number};
  }
  uint64_t record_rate_ceiling(const proto::RateCeilingEntry& /*ceiling*/) override { return 0; }
  void record_absence(DiskId disk, std::chrono::seconds absence) override {
    state.absence_seconds[disk] = static_cast<uint64_t>(absence.count());
  }

  SimulatedWorld world;
  SimulatedHost& host = world.add_host("controller");
  ClusterState state;
  std::map<DiskId, DiskStatus> statuses;
  std::vector<DiskId> all_disks;
  std::set<DiskId> full_disks;
  std::map<VolumeId, std::pair<Epoch, FillPlan>> fills;
  std::map<VolumeId, SentDirective> directives;
  std::map<DiskId, proto::RateLease> leases;
  std::map<VolumeId, double> request_rates;
  std::map<VolumeId, VolumeUsage> usages;
  LoadLevel disk_load_level = LoadLevel::kBusy;
  double busiest_volume_rate = 0;
  uint64_t last_number = 0;
  std::unique_ptr<RecoveryPlanner> planner;

 private:
  Copy& add_copy(Volume& volume, DiskId disk) {
    planner->on_volume_changed(volume.id);
    state.disks[disk].volumes.insert(volume.id);
    const auto copy = std::ranges::find(volume.copies, disk, &Copy::disk);
    return copy != volume.copies.end() ? *copy : volume.copies.emplace_back(Copy{.disk = disk});
  }

  void erase_copy(VolumeId volume, DiskId disk) {
    auto& copies = state.volumes[volume].copies;
    copies.erase(std::ranges::find(copies, disk, &Copy::disk));
    state.disks[disk].volumes.erase(volume);
    planner->on_volume_changed(volume);
  }
};

}  // namespace buddy
