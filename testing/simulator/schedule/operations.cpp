#include <array>

#include "simulator/schedule/faults.h"

#include "simulator/schedule/workload.h"

namespace buddy {
namespace {

constexpr size_t kMaxVolumeCount = 6;
constexpr size_t kMaxServerCount = 7;
// 0 pauses re-copy.
constexpr std::array<uint64_t, 4> kBudgets = {0, 64 * kKiB, 512 * kKiB, 100 * kMiB};
constexpr std::array<uint32_t, 3> kOvercommitPercents = {100, 200, 1000};

FaultRepair change_mode(const FaultTarget& target, proto::ServerMode mode) {
  SimulatedAdministrator& administrator = target.cluster.get_administrator();
  administrator.submit_request(make_mode_request(target.server.get_server_name(), mode));
  return [&administrator, &server = target.server] {
    if (server.is_destroyed()) return;
    administrator.submit_request(make_mode_request(server.get_server_name(), proto::MODE_ACTIVE));
  };
}

FaultRepair begin_maintenance(const FaultTarget& target) {
  return change_mode(target, proto::MODE_MAINTENANCE);
}

// The server may be running, or cut off and return later.
FaultRepair remove_server(const FaultTarget& target) {
  if (!target.cluster.has_full_redundancy()) return {};
  return change_mode(target, proto::MODE_REMOVED);
}

FaultRepair add_server(const FaultTarget& target) {
  if (target.cluster.get_servers().size() < kMaxServerCount) target.cluster.add_server();
  return {};
}

FaultRepair change_budget(const FaultTarget& target) {
  target.cluster.get_administrator().submit_request(
      make_budget_request(target.random.select_element(kBudgets)));
  return {};
}

// The name of a deleted volume, unless an unfinished request or attach may still refer to that
// name.
std::string select_new_name(const FaultTarget& target) {
  const auto& deleted_volumes = target.cluster.get_observations().deleted_volumes;
  if (!deleted_volumes.empty() && target.cluster.get_administrator().is_idle() &&
      !target.cluster.has_unfinished_attach()) {
    const std::string& name = target.random.select_element(deleted_volumes).second;
    if (!target.cluster.get_state().volume_ids.contains(name)) return name;
  }
  return fmt::format("added-{:x}", target.random.generate());
}

FaultRepair create_volume(const FaultTarget& target) {
  if (target.cluster.get_state().volumes.size() >= kMaxVolumeCount) return {};
  target.cluster.get_administrator().submit_request(
      make_create_request(select_new_name(target), kMiB));
  return {};
}

FaultRepair resize_volume(const FaultTarget& target) {
  if (const Volume* volume = select_volume(target)) {
    const uint64_t added_bytes = target.random.generate_between(1, 64) * kSectorBytes;
    target.cluster.get_administrator().submit_request(
        make_resize_request(volume->name, volume->size_bytes + added_bytes));
  }
  return {};
}

// It may name any server as the target, and may be cancelled at any step.
FaultRepair move_volume(const FaultTarget& target) {
  const Volume* volume = select_volume(target);
  if (volume == nullptr) return {};
  SimulatedCluster& cluster = target.cluster;
  const DiskId source = target.random.generate_bool(0.5) ? volume->primary : volume->buddy;
  proto::AdminRequest request =
      make_move_request(volume->name, cluster.get_state().disks.find(source)->server->name,
                        target.random.generate_bool(0.5) ? target.server.get_server_name() : "");
  cluster.get_administrator().submit_request(request, [&cluster](const auto& reply) {
    if (reply) ++cluster.get_observations().counters["control.move"];
  });
  if (target.random.generate_bool(0.7)) return {};
  request.mutable_move_volume()->set_is_cancellation(true);
  return [&cluster, request] { cluster.get_administrator().submit_request(request); };
}

FaultRepair change_overcommit(const FaultTarget& target) {
  proto::AdminRequest request;
  request.mutable_update_settings()->set_overcommit_percent(
      target.random.select_element(kOvercommitPercents));
  target.cluster.get_administrator().submit_request(request);
  return {};
}

FaultRepair delete_volume(const FaultTarget& target) {
  if (target.cluster.get_state().volumes.size() < 2) return {};
  const Volume* selected = select_volume(target);
  if (selected == nullptr) return {};
  const Volume& volume = *selected;
  target.cluster.get_observations().deleted_volumes.emplace(volume.id, volume.name);
  target.cluster.get_administrator().submit_request(make_delete_request(volume.name));
  return {};
}

FaultRepair recreate_volume(const FaultTarget& target) {
  delete_volume(target);
  return [target] { create_volume(target); };
}

// Lets the next attach be a standby's, and starts one.
FaultRepair migrate_volume(const FaultTarget& target) {
  const Volume* volume = select_volume(target);
  if (volume == nullptr || !volume->has_started()) return {};
  target.cluster.get_observations().handover_volumes.insert(volume->id);
  const std::chrono::seconds timeout(target.random.generate_between(1, 20));
  target.cluster.get_control_client().change_attachments(
      volume->name, make_permit(timeout),
      [&cluster = target.cluster,
       &client = target.random.select_element(target.cluster.get_clients()),
       id = volume->id](const Result<proto::AttachmentResult>& status) {
        const Volume* record = cluster.get_state().volumes.find(id);
        if (!status || record == nullptr || !client.is_responsive() ||
            client.get_attachments().contains(id)) {
          return;
        }
        client.attach_volume(id, record->name, /*is_forced=*/false);
      });
  return {};
}

// A client that is attached detaches; any other competes for the volume.
FaultRepair toggle_attachment(const FaultTarget& target) {
  const Volume* volume = select_volume(target);
  SimulatedClient& client = target.random.select_element(target.cluster.get_clients());
  if (volume == nullptr || !volume->has_started() || !client.is_responsive()) return {};
  if (!client.get_attachments().contains(volume->id)) {
    client.attach_volume(volume->id, volume->name, /*is_forced=*/target.random.generate_bool(0.7));
  } else if (client.find_usable_attachment(volume->id) != nullptr) {
    if (target.random.generate_bool(0.5)) {
      client.detach_volume(volume->id);
    } else {
      client.drop_attachment(volume->id);
    }
  }
  return {};
}

FaultRepair attach_with_token(const FaultTarget& target) {
  const Volume* volume = select_volume(target);
  SimulatedClient& client = target.random.select_element(target.cluster.get_clients());
  if (volume != nullptr && volume->has_started() && client.is_responsive() && !client.is_guest() &&
      !client.get_attachments().contains(volume->id)) {
    client.attach_with_token(volume->id, volume->name,
                             /*is_migration=*/target.random.generate_bool(0.5));
  }
  return {};
}

// The history treats it as an attach that has no client, so every earlier writer must be refused.
FaultRepair detach_writer(const FaultTarget& target) {
  const Volume* volume = select_volume(target);
  if (volume == nullptr || !volume->has_started()) return {};
  Observations& observations = target.cluster.get_observations();
  Client& client = target.cluster.get_control_client();
  const auto detach = [&observations, &client, id = volume->id, name = volume->name,
                       event_count = observations.histories[volume->id].get_attach_event_count()](
                          const auto& result) {
    const proto::Attachment* writer =
        result ? find_by_role(result->table(), proto::Attachment::WRITER) : nullptr;
    if (writer == nullptr) return;
    // The history would take a successor for fenced too, or a client that has just replaced
    // `writer`.
    const bool fences_all =
        find_by_role(result->table(), proto::Attachment::SUCCESSOR) == nullptr &&
        observations.histories[id].get_attach_event_count() == event_count;
    client.change_attachments(
        name, make_detach(writer->name()),
        [&observations, id, fences_all,
         number = observations.histories[id].begin_attach()](const auto& detached) {
          if (!detached || !fences_all) return;
          ++observations.counters["client.detach_command"];
          observations.histories[id].finish_attach(number);
        });
  };
  client.change_attachments(volume->name, make_inspection(), detach);
  return {};
}

FaultRepair start_native_readers(const FaultTarget& target) {
  const Volume* volume = select_volume(target);
  if (volume == nullptr || !volume->has_started()) return {};
  for (SimulatedClient& client : target.cluster.get_clients()) {
    if (!client.is_guest() && client.is_responsive()) client.start_reader(volume->id, volume->name);
  }
  return {};
}

constexpr FaultKind kOperations[] = {
    {"drain", 3, drain_server, false},
    {"maintenance", 1, begin_maintenance, false},
    {"remove_attempt", 1, remove_server},
    {"add_server", 1, add_server, false},
    {"budget_change", 1, change_budget, false},
    {"create", 2, create_volume, false},
    {"resize", 1, resize_volume, false},
    {"move", 3, move_volume, false},
    {"overcommit_change", 1, change_overcommit, false},
    {"recreate", 2, recreate_volume},
    {"migrate", 5, migrate_volume},
    {"delete", 1, delete_volume, false},
    {"attach_or_detach", 8, toggle_attachment, false},
    {"attach_command", 4, attach_with_token, false},
    {"detach_command", 2, detach_writer, false},
    {"unattached_readers", 4, start_native_readers, false},
};

}  // namespace

FaultRepair drain_server(const FaultTarget& target) {
  return change_mode(target, proto::MODE_DRAINING);
}

void vouch_for_intact_disks(SimulatedCluster& cluster) {
  proto::AdminRequest query;
  query.mutable_list_waiting_disks();
  cluster.get_administrator().submit_request(query, [&cluster](const auto& list) {
    if (!list) return;
    Observations& observations = cluster.get_observations();
    proto::AdminRequest request;
    for (const proto::WaitingDisk& disk : list->waiting_disks().disks()) {
      if (observations.damaged_disks.contains(DiskId{disk.disk()})) continue;
      *request.mutable_vouch_for_disks()->add_disks() = disk;
    }
    if (!request.has_vouch_for_disks()) return;
    // What an intact disk has dropped was torn.
    request.mutable_vouch_for_disks()->set_is_forced(true);
    cluster.get_administrator().submit_request(request, [&observations](const auto& reply) {
      if (reply) ++observations.counters["control.vouch"];
    });
  });
}

const Volume* select_volume(const FaultTarget& target) {
  const auto& volumes = target.cluster.get_state().volumes;
  if (volumes.size() == 0) return nullptr;
  const Volume& volume = target.random.select_element(volumes).second;
  return Workload::owns_volume(volume) ? &volume : nullptr;
}

std::span<const FaultKind> list_operations() {
  return kOperations;
}

}  // namespace buddy
