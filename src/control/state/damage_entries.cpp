#include "control/state/damage_entries.h"

#include <utility>

#include "control/log/durable_log.h"

namespace buddy {
namespace {

constexpr size_t kMaxEntryBytes = kMaxLogRecordBytes / 4;

}  // namespace

std::vector<proto::LogEntry> encode_damage_entries(uint32_t disk_index,
                                                   const proto::DamageReport& report) {
  std::vector<proto::LogEntry> entries;
  proto::DamageEntry* entry = entries.emplace_back().mutable_put_damage();
  size_t entry_bytes = 0;
  for (const proto::CopyDamage& copy : report.copies()) {
    if (entry_bytes >= kMaxEntryBytes) {
      entry->set_end_volume(copy.volume());
      entry = entries.emplace_back().mutable_put_damage();
      entry->set_first_volume(copy.volume());
      entry_bytes = 0;
    }
    *entry->mutable_report()->add_copies() = copy;
    entry_bytes += copy.ByteSizeLong();
  }
  for (proto::LogEntry& log_entry : entries) log_entry.mutable_put_damage()->set_disk(disk_index);
  return entries;
}

proto::DamageReport apply_damage_entry(const proto::DamageEntry& entry,
                                       proto::DamageReport& report) {
  proto::DamageReport previous = std::exchange(report, {});
  proto::DamageReport replaced;
  proto::DamageReport later;
  for (proto::CopyDamage& copy : *previous.mutable_copies()) {
    const bool is_later = entry.has_end_volume() && copy.volume() >= entry.end_volume();
    proto::DamageReport& destination =
        copy.volume() < entry.first_volume() ? report : (is_later ? later : replaced);
    *destination.add_copies() = std::move(copy);
  }
  report.MergeFrom(entry.report());
  report.MergeFrom(later);
  return replaced;
}

}  // namespace buddy
