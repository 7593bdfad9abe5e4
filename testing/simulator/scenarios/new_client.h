#pragma once

#include <optional>

#include "simulator/simulated_cluster.h"

namespace buddy {

// Attaches the volume `name` by force from a new host, and reads `block`. The history records
// neither, so this suits clones and rollbacks. Returns the data or the first error, or nothing
// after 30 s.
inline std::optional<Result<Buffer>> read_as_new_client(SimulatedCluster& cluster,
                                                        const std::string& name, uint64_t block) {
  SimulatedWorld& world = cluster.get_world();
  SimulatedHost& host = world.add_host(fmt::format("reader-{}", world.get_hosts().size()));
  std::optional<Result<Buffer>> result;
  const std::unique_ptr<Client> client = create_client(host, cluster.get_client_options());
  std::shared_ptr<AttachedVolume> handle;
  client->attach_volume(name, /*is_forced=*/true, [&](const auto& attached) {
    if (!attached) {
      result = tl::unexpected(attached.error());
      return;
    }
    handle = *attached;
    handle->read(block * kBlockBytes, kBlockBytes,
                 [&](Result<Buffer> data) { result = std::move(data); });
  });
  static_cast<void>(cluster.run_until([&] { return result.has_value(); }, 30s));
  return result;
}

}  // namespace buddy
