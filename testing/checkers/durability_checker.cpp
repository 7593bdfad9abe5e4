#include "checkers/durability_checker.h"

#include <algorithm>

#include "checkers/recovered_copy.h"
#include "checkers/violation.h"

namespace buddy {
namespace {

using SectorMap = VolumeHistory::SectorMap;

struct InspectedCopy {
  const Copy* record;
  std::string server_name;
  bool is_member;
  // Tail entries through this sequence are known to be committed.
  Sequence committed_through;
  RecoveredCopy recovered;

  // A member's later entries may be committed too. A retained copy's will be dropped.
  Sequence get_kept_through() const { return is_member ? kMaxSequence : committed_through; }
};

Result<RecoveredCopy> recover_recorded_copy(Deployment& deployment, VolumeId volume, DiskId disk) {
  SimulatedServer& server = deployment.get_server(disk);
  ++deployment.get_observations().counters["check.recovered_copy"];
  auto copy = recover_copy(server, deployment.get_state().disks.find(disk)->loop_index, disk,
                           volume, deployment.get_world().get_random().generate());
  if (!copy) return make_violation("{} on {}", copy.error().message, server.get_name());
  if (!*copy) return make_violation("coverage: {} lacks its recorded copy", server.get_name());
  // A fill passes the markers of damaged blocks on to intact disks.
  if ((*copy)->has_damage && !deployment.get_observations().has_read_errors &&
      !deployment.get_observations().expected_errors.contains(ErrorCode::kDamaged)) {
    return make_violation("durability: {} has a damaged block", server.get_name());
  }
  return std::move(**copy);
}

Result<> check_versions_agree(const std::vector<InspectedCopy>& copies, uint64_t block) {
  std::map<Sequence, BlockContent> contents;
  for (const InspectedCopy& copy : copies) {
    for (const auto& held : copy.recovered.list_versions(block, copy.committed_through)) {
      if (held.content &&
          contents.emplace(held.version, *held.content).first->second != *held.content) {
        return make_violation("equal copies: version {} of block {} has two contents", held.version,
                              block);
      }
    }
  }
  return {};
}

// The highest version of `block` that is known to be committed, or 0 if a member's tail holds a
// higher one: that may be committed too, and a fill may have skipped the block because of it.
Sequence find_latest_version(const std::vector<InspectedCopy>& copies, uint64_t block) {
  Sequence committed = 0;
  Sequence possible = 0;
  for (const InspectedCopy& copy : copies) {
    const auto known = copy.recovered.list_versions(block, copy.committed_through);
    const auto kept = copy.recovered.list_versions(block, copy.get_kept_through());
    if (!known.empty()) committed = std::max(committed, known.back().version);
    if (!kept.empty()) possible = std::max(possible, kept.back().version);
  }
  return possible > committed ? 0 : committed;
}

Result<> check_coverage(const std::vector<InspectedCopy>& copies, uint64_t block) {
  const Sequence latest = find_latest_version(copies, block);
  for (const InspectedCopy& copy : copies) {
    if (latest == 0 || !copy.record->coverage.contains(latest)) continue;
    const auto kept = copy.recovered.list_versions(block, copy.get_kept_through());
    if (kept.empty() || kept.back().version != latest) {
      return make_violation("coverage: {} lacks version {} of block {}", copy.server_name, latest,
                            block);
    }
  }
  return {};
}

bool is_current_content(const SectorMap& sectors, uint64_t block, const BlockContent& content) {
  for (uint64_t index = 0; index < kSectorsPerBlock; ++index) {
    const auto state = sectors.find(block * kSectorsPerBlock + index);
    const bool is_possible =
        state == sectors.end() ? content[index] == WriteId{}
                               : std::ranges::count(state->second.possible_writes, content[index]);
    if (!is_possible) return false;
  }
  return true;
}

// A damaged block counts as a holder only if another copy has that version intact.
Result<> check_redundancy(const std::vector<InspectedCopy>& copies, const SectorMap& sectors,
                          uint64_t block, size_t required_count, bool is_damage_everywhere) {
  std::set<std::string_view> holders;
  std::set<Sequence> intact_versions;
  std::vector<std::pair<Sequence, std::string_view>> damaged_versions;
  for (const InspectedCopy& copy : copies) {
    for (const auto& held : copy.recovered.list_versions(block, copy.get_kept_through())) {
      if (!held.content) {
        damaged_versions.emplace_back(held.version, copy.server_name);
      } else if (is_current_content(sectors, block, *held.content)) {
        holders.insert(copy.server_name);
        intact_versions.insert(held.version);
      }
    }
  }
  if (is_damage_everywhere && !damaged_versions.empty()) return {};
  for (const auto& [version, server_name] : damaged_versions) {
    if (intact_versions.contains(version)) holders.insert(server_name);
  }
  if (holders.size() >= required_count) return {};
  return make_violation("two copies: acknowledged block {} is on {} servers, expected {}", block,
                        holders.size(), required_count);
}

Result<> check_members_equal(const std::vector<InspectedCopy>& copies, uint64_t block) {
  const RecoveredCopy* first = nullptr;
  for (const InspectedCopy& copy : copies) {
    const RecoveredCopy& recovered = copy.recovered;
    if (!copy.is_member || !copy.record->coverage.is_complete() ||
        recovered.last_sequence != recovered.watermark) {
      continue;
    }
    if (first != nullptr && first->watermark == recovered.watermark &&
        first->list_versions(block, 0) != recovered.list_versions(block, 0)) {
      return make_violation("equal copies: the members differ in block {}", block);
    }
    first = &recovered;
  }
  return {};
}

// Maps each block that was ever written to whether a write to it was acknowledged.
std::map<uint64_t, bool> list_written_blocks(const SectorMap& sectors) {
  std::map<uint64_t, bool> blocks;
  for (const auto& [sector, state] : sectors) {
    blocks[sector / kSectorsPerBlock] |= state.is_acknowledged;
  }
  return blocks;
}

}  // namespace

Result<> check_write_is_durable(Deployment& deployment, VolumeId volume, DiskId disk,
                                uint64_t sector, WriteId write) {
  if (deployment.get_observations().damaged_disks.contains(disk)) return {};
  const auto copy = recover_recorded_copy(deployment, volume, disk);
  RETURN_IF_ERROR(copy);
  const auto versions = copy->list_versions(sector / kSectorsPerBlock, kMaxSequence);
  // Write identifiers rise in submission order. Zeros may come from a later request.
  const auto is_held = [&](const VersionedBlock& held) {
    if (!held.content) return true;
    const WriteId stored = (*held.content)[sector % kSectorsPerBlock];
    return stored >= write || stored == WriteId{};
  };
  if (std::ranges::any_of(versions, is_held)) return {};
  return make_violation("acknowledged on two disks: write {} is not durable on {}", write,
                        deployment.get_server(disk).get_name());
}

Result<> check_copies(Deployment& deployment, const Volume& volume) {
  // An unconfirmed record is a backup, and claims nothing about the disks.
  if (!volume.has_started() || volume.is_unconfirmed) return {};
  Observations& observations = deployment.get_observations();
  std::vector<InspectedCopy> copies;
  for (const Copy& record : volume.copies) {
    if (record.coverage.empty() || observations.damaged_disks.contains(record.disk)) continue;
    auto recovered = recover_recorded_copy(deployment, volume.id, record.disk);
    RETURN_IF_ERROR(recovered);
    const bool is_member = volume.is_member(record.disk);
    copies.push_back({&record, deployment.get_server(record.disk).get_name(), is_member,
                      is_member ? volume.start_sequence : record.keep_through,
                      std::move(*recovered)});
  }
  const bool is_degraded = !observations.damaged_disks.empty() && !deployment.has_full_redundancy();
  const SectorMap sectors = observations.histories[volume.id].get_sectors();
  for (const auto& [block, is_acknowledged] : list_written_blocks(sectors)) {
    RETURN_IF_ERROR(check_versions_agree(copies, block));
    RETURN_IF_ERROR(check_coverage(copies, block));
    RETURN_IF_ERROR(check_members_equal(copies, block));
    if (is_acknowledged) {
      RETURN_IF_ERROR(check_redundancy(copies, sectors, block, is_degraded ? 1 : 2,
                                       observations.is_block_damaged_everywhere));
    }
  }
  return {};
}

}  // namespace buddy
