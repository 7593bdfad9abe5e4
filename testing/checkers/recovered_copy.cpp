#include "checkers/recovered_copy.h"

#include "checkers/violation.h"
#include "replication/repair/damage_tracker.h"

namespace buddy {
namespace {

constexpr Duration kStoreTimeout = 60s;

void append_version(const RecoveredCopy::Range& range, uint64_t block,
                    std::vector<VersionedBlock>& versions) {
  if (block < range.first_block || block - range.first_block >= range.block_count) return;
  versions.push_back({range.version, range.contents.empty()
                                         ? BlockContent{}
                                         : range.contents[block - range.first_block]});
}

Result<RecoveredCopy::Range> identify_range(uint64_t first_block, uint64_t block_count,
                                            Sequence version, const Buffer& data) {
  RecoveredCopy::Range range{first_block, block_count, version};
  range.contents.assign(data.size() / kBlockBytes, BlockContent{});
  for (uint64_t index = 0; index < data.size() / kSectorBytes; ++index) {
    const uint64_t sector = first_block * kSectorsPerBlock + index;
    const auto write = identify_sector(data.span().subspan(index * kSectorBytes), sector);
    if (!write) return make_violation("durability: stored sector {} holds invalid bytes", sector);
    (*range.contents[index / kSectorsPerBlock])[index % kSectorsPerBlock] = *write;
  }
  return range;
}

Result<> scan_stored_ranges(SimulatedWorld& world, Store& store, VolumeId volume,
                            RecoveredCopy& copy) {
  ScanRequest request{.versions = SequenceRanges::make_complete(), .as_of = kMaxSequence};
  while (request.first_block < request.end_block) {
    std::optional<ScanResult> result;
    store.scan_blocks(volume, request, [&](ScanResult scanned) { result = std::move(scanned); });
    if (!world.run_until([&] { return result.has_value(); }, kStoreTimeout)) {
      return make_violation("durability: a scan from block {} never finished", request.first_block);
    }
    for (const Extent& extent : result->extents) {
      auto range =
          identify_range(extent.first_block, extent.block_count, extent.version, extent.data);
      RETURN_IF_ERROR(range);
      if (extent.kind == ExtentKind::kDamaged) {
        range->contents.assign(extent.block_count, std::nullopt);
        for (uint64_t index = 0; index < extent.block_count; ++index) {
          copy.damaged_blocks.insert(extent.first_block + index);
        }
      }
      copy.stored_ranges.emplace(extent.first_block, std::move(*range));
    }
    request.first_block = result->next_block;
  }
  return {};
}

Result<> read_log(const CopyState& state, RecoveredCopy& copy) {
  copy.watermark = state.watermark;
  copy.last_sequence = state.get_last_sequence();
  for (const LogEntry& entry : state.tail) {
    if (entry.kind == EntryKind::kAttach) continue;
    auto range = identify_range(entry.first_block, entry.block_count, entry.sequence, entry.data);
    RETURN_IF_ERROR(range);
    for (const auto [block, version] : list_damaged_blocks(entry)) {
      range->contents[block - entry.first_block].reset();
      copy.damaged_blocks.insert(block);
    }
    copy.tail_ranges.push_back(std::move(*range));
  }
  return {};
}

}  // namespace

std::vector<VersionedBlock> RecoveredCopy::list_versions(uint64_t block, Sequence through) const {
  std::vector<VersionedBlock> versions;
  if (const auto next = stored_ranges.upper_bound(block); next != stored_ranges.begin()) {
    append_version(std::prev(next)->second, block, versions);
  }
  for (const Range& range : tail_ranges) {
    const bool is_newer = versions.empty() || range.version > versions.back().version;
    if (is_newer && range.version <= through) append_version(range, block, versions);
  }
  return versions;
}

Result<std::optional<RecoveredCopy>> recover_copy(SimulatedServer& server, uint32_t loop_index,
                                                  DiskId disk, VolumeId volume, uint64_t seed) {
  const ServerOptions& options = server.get_loop_options().at(loop_index);
  SimulatedWorld world(seed);
  SimulatedHost& host = world.add_host("recovery");
  host.set_versions(server.get_host().get_versions());
  host.get_disk().restore_snapshot(server.get_host().get_disk().take_snapshot());

  std::optional<Result<>> opened;
  std::unique_ptr<Store> store;
  const auto try_open = [&] {
    store.reset();
    opened.reset();
    store = open_store(host, options.make_store_options(),
                       [&](Result<> result) { opened = std::move(result); });
    static_cast<void>(world.run_until([&] { return opened.has_value(); }, kStoreTimeout));
  };
  try_open();
  if (opened && !*opened && repair_unreadable_log_end(host.get_disk(), opened->error())) try_open();
  if (!opened || !*opened) {
    return make_violation("durability: the store cannot be recovered: {}",
                          opened ? opened->error().message : "timeout");
  }
  store->set_handlers({.on_progress = [] {}, .on_failed = [](const Error&) {}});
  const CopyState* state = store->find_copy(volume);
  if (store->get_disk_id() != disk || state == nullptr || !state->exists) return std::nullopt;

  RecoveredCopy copy;
  RETURN_IF_ERROR(read_log(*state, copy));
  RETURN_IF_ERROR(scan_stored_ranges(world, *store, volume, copy));
  return copy;
}

}  // namespace buddy
