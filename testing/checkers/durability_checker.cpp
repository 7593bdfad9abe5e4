#include "checkers/durability_checker.h"

#include <algorithm>

#include "checkers/recovered_copy.h"
#include "checkers/violation.h"
#include "replication/wire_codec.h"
#include "rpc/fill_messages.h"

namespace buddy {
namespace {

using SectorMap = VolumeHistory::SectorMap;

struct InspectedCopy {
  Copy record;
  std::string server_name;
  bool is_member;
  // Tail entries through this sequence are known to be committed.
  Sequence committed_through;
  RecoveredCopy recovered;

  // A member's later entries may be committed too. A retained copy's will be dropped.
  Sequence get_kept_through() const { return is_member ? kMaxSequence : committed_through; }
};

bool has_read_faults(const SimulatedServer& server, const ServerOptions& loop) {
  const FileContent* file = server.get_host().get_disk().find_file(loop.store_path);
  return file != nullptr && file->has_read_faults();
}

// A restore keeps an absent copy from a view that may predate the copy's release.
bool awaits_first_report(Deployment& deployment, const Volume& volume, DiskId id) {
  const Disk& disk = *deployment.get_state().disks.find(id);
  return volume.confirmed_epoch != Epoch{} && disk.is_unverified(volume) &&
         disk.watermark_limits.at(volume.id) == kMaxSequence;
}

Result<InspectedCopy> inspect_copy(Deployment& deployment, const Volume& volume,
                                   const Copy& record) {
  Observations& observations = deployment.get_observations();
  SimulatedServer& server = deployment.get_server(record.disk);
  const std::string& name = server.get_server_name();
  const uint32_t loop_index = deployment.get_state().disks.find(record.disk)->loop_index;
  ++observations.counters["check.recovered_copy"];
  auto copy = recover_copy(server, loop_index, record.disk, volume.id,
                           deployment.get_world().get_random().generate());
  if (!copy) return make_violation("{} on {}", copy.error().message, name);
  if (!*copy && awaits_first_report(deployment, volume, record.disk))
    return InspectedCopy{{.disk = record.disk}, name, false, 0, {}};
  if (!*copy) return make_violation("coverage: {} lacks its recorded copy", name);
  for (const uint64_t block : (*copy)->damaged_blocks) {
    if (!has_read_faults(server, server.get_loop_options().at(loop_index)) &&
        !observations.received_markers[{name, block}].contains(volume.id)) {
      return make_violation("durability: no fault explains the damage of block {} on {}", block,
                            name);
    }
  }
  const bool is_member = volume.is_member(record.disk);
  return InspectedCopy{record, name, is_member,
                       is_member ? volume.start_sequence : record.keep_through, std::move(**copy)};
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
    if (latest == 0 || !copy.record.coverage.contains(latest)) continue;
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
    const bool is_possible = state == sectors.end() ? content[index] == WriteId{}
                                                    : state->second.is_possible(content[index]);
    if (!is_possible) return false;
  }
  return true;
}

// The servers that hold a version of `block` whose content satisfies `is_expected`. A damage marker
// counts only if another copy has that version intact.
template <typename Predicate>
std::set<std::string_view> list_holders(const std::vector<InspectedCopy>& copies, uint64_t block,
                                        Predicate is_expected) {
  std::set<std::string_view> holders;
  std::set<Sequence> intact_versions;
  std::vector<std::pair<Sequence, std::string_view>> damaged_versions;
  for (const InspectedCopy& copy : copies) {
    for (const auto& held : copy.recovered.list_versions(block, copy.get_kept_through())) {
      if (!held.content) {
        damaged_versions.emplace_back(held.version, copy.server_name);
      } else if (is_expected(*held.content)) {
        holders.insert(copy.server_name);
        intact_versions.insert(held.version);
      }
    }
  }
  for (const auto& [version, server_name] : damaged_versions) {
    if (intact_versions.contains(version)) holders.insert(server_name);
  }
  return holders;
}

Result<> check_redundancy(const std::vector<InspectedCopy>& copies, const SectorMap& sectors,
                          uint64_t block, size_t required_count) {
  const auto holders = list_holders(copies, block, [&](const BlockContent& content) {
    return is_current_content(sectors, block, content);
  });
  if (holders.size() >= required_count) return {};
  return make_violation("two copies: acknowledged block {} is on {} servers, expected {}", block,
                        holders.size(), required_count);
}

// Whether a fault has taken one of the volume's own copies, and that has not been made up for.
bool is_degraded(Deployment& deployment, const Volume& volume) {
  const Observations& observations = deployment.get_observations();
  const auto is_damaged = [&](DiskId disk) { return observations.damaged_disks.contains(disk); };
  if (std::ranges::any_of(volume.copies, is_damaged, &Copy::disk)) return true;
  if (deployment.get_state().get_redundant_coverage(volume).is_complete()) return false;
  // A restore forgets which copies were on a lost disk.
  return std::ranges::any_of(volume.lost_copies, is_damaged, &Copy::disk) ||
         is_damaged(volume.primary) || is_damaged(volume.buddy) ||
         observations.volumes_with_forgotten_copies.contains(volume.id);
}

Result<> check_members_equal(const std::vector<InspectedCopy>& copies, uint64_t block) {
  const RecoveredCopy* first = nullptr;
  for (const InspectedCopy& copy : copies) {
    const RecoveredCopy& recovered = copy.recovered;
    if (!copy.is_member || !copy.record.coverage.is_complete() ||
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

Result<> check_write_is_durable(Deployment& deployment, const Volume& volume, uint64_t sector,
                                WriteId write) {
  std::vector<InspectedCopy> members;
  for (const DiskId disk : {volume.primary, volume.buddy}) {
    if (deployment.get_observations().damaged_disks.contains(disk)) continue;
    auto member = inspect_copy(deployment, volume, {.disk = disk});
    RETURN_IF_ERROR(member);
    members.push_back(std::move(*member));
  }
  // Write identifiers rise in submission order. Zeros may come from a later request.
  const auto holders =
      list_holders(members, sector / kSectorsPerBlock, [&](const BlockContent& content) {
        const WriteId stored = content[sector % kSectorsPerBlock];
        return stored >= write || stored == WriteId{};
      });
  for (const InspectedCopy& member : members) {
    if (holders.contains(member.server_name)) continue;
    return make_violation("acknowledged on two disks: write {} is not durable on {}", write,
                          member.server_name);
  }
  return {};
}

Result<> check_copies(Deployment& deployment, const Volume& volume) {
  // An unconfirmed record is a backup, and claims nothing about the disks.
  if (!volume.has_started() || volume.is_unconfirmed) return {};
  Observations& observations = deployment.get_observations();
  std::vector<Copy> records(volume.copies.begin(), volume.copies.end());
  records.insert(records.end(), volume.lost_copies.begin(), volume.lost_copies.end());
  std::vector<InspectedCopy> copies;
  Volume inspected_volume = volume;
  for (const Copy& record : records) {
    if (record.coverage.empty() || observations.damaged_disks.contains(record.disk)) continue;
    auto copy = inspect_copy(deployment, volume, record);
    RETURN_IF_ERROR(copy);
    for (Copy& listed : inspected_volume.copies) {
      if (listed.disk == record.disk) listed = copy->record;
    }
    copies.push_back(std::move(*copy));
  }
  const size_t required_count = is_degraded(deployment, inspected_volume) ? 1 : 2;
  const SectorMap sectors = observations.histories[volume.id].get_sectors();
  for (const auto& [block, is_acknowledged] : list_written_blocks(sectors)) {
    RETURN_IF_ERROR(check_versions_agree(copies, block));
    RETURN_IF_ERROR(check_coverage(copies, block));
    RETURN_IF_ERROR(check_members_equal(copies, block));
    if (is_acknowledged && !observations.destroyed_blocks.contains({volume.id, block})) {
      RETURN_IF_ERROR(check_redundancy(copies, sectors, block, required_count));
    }
  }
  return {};
}

Result<> check_sent_markers(Deployment& deployment, const ObservedFrame& frame) {
  const auto header = frame.decode_header<FillData>();
  if (!header) return {};
  const SimulatedServer& source = *deployment.find_server(frame.stream.source);
  const SimulatedServer& target = *deployment.find_server(frame.stream.destination);
  const auto payload = decode_fill_payload(Buffer::copy_from(frame.payload), header->range_count);
  if (!payload) return make_violation("durability: {} sent an invalid fill", source.get_name());
  auto& markers = deployment.get_observations().received_markers;
  const auto is_faulty = [&](const ServerOptions& loop) { return has_read_faults(source, loop); };
  for (const Extent& extent : payload->extents) {
    if (extent.kind != ExtentKind::kDamaged) continue;
    for (uint64_t index = 0; index < extent.block_count; ++index) {
      const uint64_t block = extent.first_block + index;
      if (std::ranges::none_of(source.get_loop_options(), is_faulty) &&
          !markers[{source.get_server_name(), block}].contains(header->volume)) {
        return make_violation("durability: no fault explains the marker of block {} from {}", block,
                              source.get_name());
      }
      markers[{target.get_server_name(), block}].insert(header->volume);
    }
  }
  return {};
}

}  // namespace buddy
