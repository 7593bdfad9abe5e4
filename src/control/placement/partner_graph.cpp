#include "control/placement/partner_graph.h"

#include "common/checksum.h"

namespace buddy {
namespace {

using Ring = std::vector<const Disk*>;

std::vector<Ring> build_rings(const ClusterState& state) {
  std::vector<std::pair<uint64_t, uint32_t>> hashes_and_indexes;
  for (const Disk* disk : state.disks_by_index) {
    if (disk->is_lost) continue;
    hashes_and_indexes.emplace_back(
        compute_checksum(std::as_bytes(std::span(disk->server->name)), disk->loop_index),
        disk->index);
  }
  std::ranges::sort(hashes_and_indexes);
  std::vector<Ring> rings(state.zone_names.size());
  for (const auto& [hash, index] : hashes_and_indexes) {
    const Disk* disk = state.disks_by_index[index];
    rings[disk->server->zone_index].push_back(disk);
  }
  std::erase_if(rings, [](const Ring& ring) { return ring.empty(); });
  // Ties are broken by name, because zone indexes depend on the order of registration.
  std::ranges::sort(rings, {}, [](const Ring& ring) {
    return std::pair(ring.size(), std::string_view(ring[0]->server->zone));
  });
  return rings;
}

// Links each disk of `smaller` to the `link_count` nearest disks of `larger`.
void link_rings(const Ring& smaller, const Ring& larger, size_t link_count, PartnerGraph& graph) {
  link_count = std::min(link_count, larger.size());
  // An even window is off-centre, to the same side whichever of the two rings is the smaller.
  const bool is_first_zone = smaller[0]->server->zone < larger[0]->server->zone;
  const size_t preceding_count = (link_count - (is_first_zone ? 0 : 1)) / 2;
  for (size_t index = 0; index < smaller.size(); ++index) {
    const size_t first = index * larger.size() / smaller.size() + larger.size() - preceding_count;
    for (size_t offset = 0; offset < link_count; ++offset) {
      const Disk& disk = *smaller[index];
      const Disk& partner = *larger[(first + offset) % larger.size()];
      if (!are_independent(disk, partner)) continue;
      graph[disk.index].push_back(partner.id);
      graph[partner.index].push_back(disk.id);
    }
  }
}

}  // namespace

PartnerGraph build_partner_graph(const ClusterState& state) {
  PartnerGraph graph(state.disks.size());
  const std::vector<Ring> rings = build_rings(state);
  const size_t partner_count = state.settings.partner_count();
  // Within a single zone, the nearest disks include the disk itself.
  if (rings.size() == 1) link_rings(rings[0], rings[0], partner_count | 1, graph);
  for (size_t first = 0; first < rings.size(); ++first) {
    for (size_t second = first + 1; second < rings.size(); ++second) {
      link_rings(rings[first], rings[second],
                 std::max<size_t>(1, partner_count / (rings.size() - 1)), graph);
    }
  }
  for (std::vector<DiskId>& partners : graph) {
    std::ranges::sort(partners);
    partners.erase(std::unique(partners.begin(), partners.end()), partners.end());
  }
  return graph;
}

}  // namespace buddy
