// Every write has a unique stamp, so linearizability reduces to the zone test of Gibbons and Korach
// ("Testing shared memories", 1997), which takes O(n log n) time per register.

#include "bench/history/history_checker.h"

#include <algorithm>
#include <map>
#include <optional>
#include <set>

#include <fmt/format.h>

namespace buddy {
namespace {

constexpr size_t kMaxExampleCount = 20;

using Operations = std::vector<const HistoryRecord*>;

// One write and the reads that returned it.
struct Zone {
  Stamp stamp = 0;
  std::optional<int64_t> write_start;
  int64_t earliest_end = INT64_MAX;
  int64_t latest_start = INT64_MIN;

  // The register must hold the stamp throughout (earliest_end, latest_start). Otherwise it must
  // hold it at some instant of [latest_start, earliest_end].
  bool is_forward() const { return earliest_end < latest_start; }
};

std::map<Stamp, Zone> build_zones(const Operations& operations) {
  std::map<Stamp, Zone> zones;
  zones[kForeignStamp] = {.write_start = INT64_MIN, .earliest_end = INT64_MIN};
  for (const HistoryRecord* operation : operations) {
    Zone& zone = zones[operation->stamp];
    zone.stamp = operation->stamp;
    zone.latest_start = std::max(zone.latest_start, operation->start_nanoseconds);
    if (operation->kind != HistoryKind::kRead) zone.write_start = operation->start_nanoseconds;
    if (operation->kind != HistoryKind::kIndeterminateWrite) {
      zone.earliest_end = std::min(zone.earliest_end, operation->end_nanoseconds);
    }
  }
  return zones;
}

std::string describe_stale_read(const Zone& first, const Zone& second) {
  return fmt::format(
      "stale read: stamps {:#x} and {:#x} each precede the other, by Unix time {:.3f}", first.stamp,
      second.stamp, static_cast<double>(std::max(first.latest_start, second.latest_start)) / 1e9);
}

std::optional<std::string> find_violation(const Operations& operations) {
  const std::map<Stamp, Zone> zones = build_zones(operations);
  std::vector<Zone> forward_zones;
  for (const auto& [stamp, zone] : zones) {
    if (stamp == kCorruptStamp) return "a read returned damaged or misplaced data";
    if (!zone.write_start || zone.earliest_end < *zone.write_start) {
      return fmt::format("a read returned stamp {:#x} before any write of it", stamp);
    }
    if (zone.is_forward()) forward_zones.push_back(zone);
  }
  std::ranges::sort(forward_zones, {}, &Zone::earliest_end);
  for (size_t index = 1; index < forward_zones.size(); ++index) {
    if (forward_zones[index].earliest_end < forward_zones[index - 1].latest_start) {
      return describe_stale_read(forward_zones[index - 1], forward_zones[index]);
    }
  }
  for (const auto& [stamp, zone] : zones) {
    if (zone.is_forward()) continue;
    const auto next =
        std::ranges::lower_bound(forward_zones, zone.latest_start, {}, &Zone::earliest_end);
    if (next != forward_zones.begin() && zone.earliest_end < std::prev(next)->latest_start) {
      return describe_stale_read(*std::prev(next), zone);
    }
  }
  return std::nullopt;
}

// Checks each maximal range of sectors that the same records cover. `records` belong to one volume
// and are sorted by first_sector.
void check_volume(std::span<const HistoryRecord> records, HistoryVerdict& verdict) {
  const auto get_end = [](const HistoryRecord* record) {
    return record->first_sector + record->sector_count;
  };
  Operations covering;
  auto next = records.begin();
  uint64_t sector = 0;
  while (next != records.end() || !covering.empty()) {
    for (; next != records.end() && next->first_sector == sector; ++next) {
      covering.push_back(&*next);
    }
    const auto violation = covering.empty() ? std::nullopt : find_violation(covering);
    if (violation && ++verdict.violation_count <= kMaxExampleCount) {
      verdict.examples.push_back(
          fmt::format("volume {} sector {}: {}", records.front().volume, sector, *violation));
    }
    sector = next != records.end() ? next->first_sector : UINT64_MAX;
    for (const HistoryRecord* record : covering) sector = std::min(sector, get_end(record));
    std::erase_if(covering, [&](const HistoryRecord* record) { return get_end(record) <= sector; });
  }
}

void map_earlier_runs_to_initial_value(std::vector<HistoryRecord>& records) {
  std::set<uint32_t> run_ids;
  for (const HistoryRecord& record : records) {
    if (record.kind != HistoryKind::kRead) run_ids.insert(get_run_id(record.stamp));
  }
  for (HistoryRecord& record : records) {
    if (record.stamp != kCorruptStamp && !run_ids.contains(get_run_id(record.stamp))) {
      record.stamp = kForeignStamp;
    }
  }
}

}  // namespace

HistoryVerdict check_history(std::vector<HistoryRecord> records) {
  map_earlier_runs_to_initial_value(records);
  std::ranges::sort(records, {}, [](const HistoryRecord& record) {
    return std::pair(record.volume, record.first_sector);
  });
  HistoryVerdict verdict{.record_count = records.size()};
  for (auto first = records.begin(); first != records.end();) {
    const auto last =
        std::ranges::upper_bound(first, records.end(), first->volume, {}, &HistoryRecord::volume);
    check_volume({first, last}, verdict);
    first = last;
  }
  return verdict;
}

}  // namespace buddy
