#include "simulator/schedule/workload.h"

#include <array>

#include "simulator/schedule/lineage_workload.h"
#include "simulator/schedule/name_workload.h"

namespace buddy {
namespace {

using Kind = VolumeHistory::Kind;

// At the start, in the middle and at the end of the volume.
constexpr uint64_t kRegionCount = 3;
constexpr size_t kMaxUnfinishedRequests = 16;

constexpr std::array<Duration, 4> kMeanIntervals = {60ms, 200ms, 400ms, 1500ms};
// The largest exceeds the size of one request on the wire.
constexpr std::array<uint64_t, 6> kRegionBlockCounts = {2, 4, 4, 12, 24, 72};
constexpr std::array kKinds = {Kind::kWrite, Kind::kWrite, Kind::kWrite, Kind::kWrite,
                               Kind::kWrite, Kind::kWrite, Kind::kRead,  Kind::kRead,
                               Kind::kRead,  Kind::kRead,  Kind::kZero,  Kind::kBlockStatus};

}  // namespace

Workload::Workload(SimulatedCluster& cluster)
    : cluster_(cluster),
      random_(cluster.get_world().get_random()),
      mean_interval_(random_.select_element(kMeanIntervals)),
      region_sectors_(random_.select_element(kRegionBlockCounts) * kSectorsPerBlock),
      max_burst_size_(random_.generate_between(1, 4)),
      submit_event_(cluster.get_world(), nullptr, [this] { submit_periodically(); }) {}

bool Workload::owns_volume(const Volume& volume) {
  return !LineageWorkload::owns_volume(volume) && !NameWorkload::owns_volume(volume) &&
         !volume.get_lineage().has_import();
}

Result<> Workload::prefill_volume(VolumeId volume) {
  for (uint64_t index = 0; index < kRegionCount; ++index) {
    const uint64_t first_sector = get_region_start(cluster_.get_volume(volume).size_bytes, index);
    RETURN_IF_ERROR(cluster_.execute_io(volume, Kind::kWrite, first_sector, region_sectors_));
  }
  return {};
}

void Workload::submit_requests() {
  for (const auto& [id, volume] : cluster_.get_state().volumes) serve_volume(volume);
  // A guest does not know that its volume has been deleted.
  for (const auto& [id, name] : cluster_.get_observations().deleted_volumes) {
    if (cluster_.get_state().volumes.find(id) == nullptr) submit_burst(id);
  }
}

void Workload::submit_periodically() {
  submit_event_.start(random_.generate_between(0s, 2 * mean_interval_));
  submit_requests();
}

bool Workload::submit_burst(VolumeId volume) {
  bool is_held = false;
  for (SimulatedClient& client : cluster_.get_clients()) {
    is_held |= client.get_attachments().contains(volume);
    const SimulatedClient::Attachment* attachment = client.find_usable_attachment(volume);
    if (attachment == nullptr) continue;
    for (uint64_t count = random_.generate_between(0, max_burst_size_);
         count > 0 && attachment->submission_times.size() < kMaxUnfinishedRequests; --count) {
      submit_request(client, volume, attachment->handle->get_info().size_bytes);
    }
  }
  return is_held;
}

// Prefers guests, if there are any.
void Workload::serve_volume(const Volume& volume) {
  if (!owns_volume(volume)) return;
  const bool is_held = submit_burst(volume.id);
  // A restore may bring a deleted volume back, and lists a volume before a view reports its name.
  const Observations& observations = cluster_.get_observations();
  if (observations.was_control_plane_wiped &&
      (observations.deleted_volumes.contains(volume.id) || volume.name.starts_with("recovered-"))) {
    return;
  }
  SimulatedClient* selected = &random_.select_element(cluster_.get_clients());
  while (!selected->is_guest() && !cluster_.get_gateways().empty() && random_.generate_bool(0.8)) {
    selected = &random_.select_element(cluster_.get_clients());
  }
  SimulatedClient& client = *selected;
  if (!is_held && volume.has_started() && client.is_responsive()) {
    client.attach_volume(volume.id, volume.name, /*is_forced=*/random_.generate_bool(0.5));
  }
}

void Workload::submit_request(SimulatedClient& client, VolumeId volume, uint64_t size_bytes) {
  const Kind kind = random_.select_element(kKinds);
  if (kind == Kind::kZero && random_.generate_bool(0.02)) {
    return client.submit_request(volume, kind, 0, size_bytes / kSectorBytes);
  }
  const uint64_t unit_sectors = random_.generate_bool(0.3) ? 1 : kSectorsPerBlock;
  const uint64_t region_units = region_sectors_ / unit_sectors;
  const uint64_t max_units =
      random_.generate_bool(0.03) ? region_units : 2 * kSectorsPerBlock / unit_sectors;
  const uint64_t unit_count = random_.generate_between(1, max_units);
  const uint64_t first_unit = random_.generate_between(0, region_units - unit_count);
  const uint64_t region_start = get_region_start(size_bytes, random_.generate_below(kRegionCount));
  client.submit_request(volume, kind, region_start + first_unit * unit_sectors,
                        unit_count * unit_sectors);
}

uint64_t Workload::get_region_start(uint64_t size_bytes, uint64_t region_index) const {
  const uint64_t last_start = size_bytes / kSectorBytes - region_sectors_;
  if (region_index == kRegionCount - 1) return last_start;
  return last_start * region_index / (kRegionCount - 1) / kSectorsPerBlock * kSectorsPerBlock;
}

}  // namespace buddy
