#include "checkers/volume_history.h"

#include <algorithm>

#include <fmt/ranges.h>

#include "checkers/violation.h"

namespace buddy {
namespace {

using PossibleWrite = VolumeHistory::PossibleWrite;

// Between the workload's first and second region.
constexpr uint64_t kFirstTakeoverSector = 320 * kKiB / kSectorBytes;

// The earliest of `writes` that explains `data`, which begins with `sector`.
Result<PossibleWrite> match_sector(ByteSpan data, uint64_t sector,
                                   const VolumeHistory::PossibleWrites& writes) {
  const auto write = identify_sector(data, sector);
  if (!write) return make_violation("linearizability: sector {} holds invalid bytes", sector);
  const auto found = std::ranges::find(writes, *write, &PossibleWrite::write);
  if (found != writes.end()) return *found;
  std::vector<WriteId> expected;
  for (const PossibleWrite& possible : writes) expected.push_back(possible.write);
  return make_violation("linearizability: sector {} of block {} holds write {}, expected {}",
                        sector, sector / kSectorsPerBlock, *write, fmt::join(expected, " or "));
}

}  // namespace

bool VolumeHistory::SectorState::is_possible(WriteId write) const {
  return std::ranges::count(possible_writes, write, &PossibleWrite::write) > 0;
}

std::shared_ptr<VolumeHistory::ConcurrentRead> VolumeHistory::begin_concurrent_read(
    uint64_t first_sector, uint64_t sector_count) {
  auto read = std::make_shared<ConcurrentRead>(
      ConcurrentRead{.first_sector = first_sector, .abandonment_count = abandonments_.size()});
  SectorMap sectors = get_sectors();
  for (uint64_t sector = first_sector; sector < first_sector + sector_count; ++sector) {
    read->possible_writes.push_back(sectors[sector].possible_writes);
  }
  concurrent_reads_.push_back(read);
  return read;
}

Result<> VolumeHistory::finish_concurrent_read(const ConcurrentRead& read, const Buffer& data) {
  Entry entry{.request = {.first_sector = read.first_sector},
              .abandonment_count = read.abandonment_count};
  for (uint64_t index = 0; index < read.possible_writes.size(); ++index) {
    const uint64_t sector = read.first_sector + index;
    const auto write = match_sector(data.span().subspan(index * kSectorBytes), sector,
                                    read.possible_writes[index]);
    if (!write) return make_violation("{}, in a standby's read", write.error().message);
    entry.read_positions.push_back(write->position);
  }
  entries_.push_back(std::move(entry));
  return set_outcome(checked_count_ + entries_.size() - 1, Outcome::kSucceeded);
}

uint64_t VolumeHistory::begin_request(const Request& request) {
  const bool is_fenced = attach_end_events_.at(request.attachment) < latest_attachment_;
  const uint64_t position = get_request_count() + 1;
  std::erase_if(concurrent_reads_, [&](const std::weak_ptr<ConcurrentRead>& entry) {
    const auto read = entry.lock();
    if (read == nullptr) return true;
    if (is_fenced || (request.kind != Kind::kWrite && request.kind != Kind::kZero)) return false;
    uint64_t sector = read->first_sector;
    for (PossibleWrites& writes : read->possible_writes) {
      if (sector++ - request.first_sector < request.sector_count) {
        writes.push_back({request.write, position});
      }
    }
    return false;
  });
  entries_.push_back({.request = request, .position = position, .is_fenced = is_fenced});
  return position - 1;
}

void VolumeHistory::finish_attach(uint64_t attachment) {
  attach_end_events_[attachment] = ++attach_event_count_;
  latest_attachment_ = std::max(latest_attachment_, attachment);
}

uint64_t VolumeHistory::begin_takeover() {
  const uint64_t sector = kFirstTakeoverSector + takeover_count_++ % kSectorsPerBlock;
  takeover_write_ends_[sector].reset();
  return sector;
}

void VolumeHistory::record_executed_write(uint64_t sector, uint64_t write_end) {
  const auto takeover = takeover_write_ends_.find(sector);
  if (takeover == takeover_write_ends_.end()) return;
  takeover->second = std::max(takeover->second.value_or(0), write_end);
}

Result<> VolumeHistory::finish_request(uint64_t number, Buffer data) {
  Entry& entry = entries_.at(number - checked_count_);
  entry.data = std::move(data);
  if (entry.request.kind != Kind::kRead) {
    acknowledged_write_end_ = std::max(acknowledged_write_end_, number + 1);
  }
  return set_outcome(number, Outcome::kSucceeded);
}

Result<> VolumeHistory::finish_block_status(uint64_t number, std::vector<bool> is_zero_by_sector) {
  entries_.at(number - checked_count_).is_zero_by_sector = std::move(is_zero_by_sector);
  return set_outcome(number, Outcome::kSucceeded);
}

Result<> VolumeHistory::fail_request(uint64_t number) {
  return set_outcome(number, Outcome::kFailed);
}

VolumeHistory::SectorMap VolumeHistory::get_sectors() const {
  SectorMap sectors = sectors_;
  // An error is reported when its entry is checked.
  for (const Entry& entry : entries_) static_cast<void>(apply_entry(entry, sectors));
  return sectors;
}

Result<> VolumeHistory::set_outcome(uint64_t number, Outcome outcome) {
  entries_.at(number - checked_count_).outcome = outcome;
  while (!entries_.empty() && entries_.front().outcome != Outcome::kPending) {
    const Entry entry = std::move(entries_.front());
    entries_.pop_front();
    ++checked_count_;
    RETURN_IF_ERROR(check_single_writer(entry));
    RETURN_IF_ERROR(apply_entry(entry, sectors_));
  }
  return {};
}

Result<> VolumeHistory::check_single_writer(const Entry& entry) {
  if (entry.outcome != Outcome::kSucceeded || !entry.read_positions.empty()) return {};
  const uint64_t attachment = entry.request.attachment;
  if (entry.is_fenced || former_writers_.contains(attachment)) {
    return make_violation("one writer: attachment {} was served after another had replaced it",
                          attachment);
  }
  if (attachment != current_writer_) former_writers_.insert(current_writer_);
  current_writer_ = attachment;
  return {};
}

Result<> VolumeHistory::apply_entry(const Entry& entry, SectorMap& sectors) const {
  if (entry.request.kind == Kind::kWrite || entry.request.kind == Kind::kZero) {
    if (!entry.is_fenced) apply_write(entry, sectors);
    return {};
  }
  if (!entry.read_positions.empty()) {
    apply_concurrent_read(entry, sectors);
    return {};
  }
  if (entry.outcome != Outcome::kSucceeded) return {};
  return entry.request.kind == Kind::kRead ? apply_read(entry, sectors)
                                           : check_block_status(entry, sectors);
}

void VolumeHistory::apply_write(const Entry& entry, SectorMap& sectors) {
  const Request& request = entry.request;
  const uint64_t end_sector = request.first_sector + request.sector_count;
  if (request.kind == Kind::kWrite) {
    for (uint64_t sector = request.first_sector; sector < end_sector; ++sector) sectors[sector];
  }
  for (auto iterator = sectors.lower_bound(request.first_sector);
       iterator != sectors.end() && iterator->first < end_sector; ++iterator) {
    SectorState& state = iterator->second;
    if (entry.outcome == Outcome::kSucceeded) {
      state.possible_writes.clear();
      state.is_acknowledged = true;
    }
    state.possible_writes.push_back({request.write, entry.position});
  }
}

Result<> VolumeHistory::apply_read(const Entry& entry, SectorMap& sectors) {
  const Request& request = entry.request;
  if (entry.data.size() != request.sector_count * kSectorBytes) {
    return make_violation("linearizability: a read of {} sectors returned {} bytes",
                          request.sector_count, entry.data.size());
  }
  for (uint64_t index = 0; index < request.sector_count; ++index) {
    const uint64_t sector = request.first_sector + index;
    SectorState unwritten;
    const auto found = sectors.find(sector);
    SectorState& state = found == sectors.end() ? unwritten : found->second;
    const auto write = match_sector(entry.data.span().subspan(index * kSectorBytes), sector,
                                    state.possible_writes);
    if (!write) return tl::unexpected(write.error());
    state.possible_writes = {*write};
    state.is_acknowledged |= write->write != WriteId{};
  }
  return {};
}

// The write that was read has taken effect, so no earlier one can be seen again, nor a later one
// that had been abandoned.
void VolumeHistory::apply_concurrent_read(const Entry& entry, SectorMap& sectors) const {
  for (uint64_t index = 0; index < entry.read_positions.size(); ++index) {
    const auto state = sectors.find(entry.request.first_sector + index);
    if (state == sectors.end()) continue;
    auto& writes = state->second.possible_writes;
    const auto found =
        std::ranges::find(writes, entry.read_positions[index], &PossibleWrite::position);
    if (found == writes.end()) continue;
    const auto is_missed = [&, seen = found->write](const PossibleWrite& write) {
      const auto abandonment = abandonments_.find(write.position);
      return write.write != seen && abandonment != abandonments_.end() &&
             abandonment->second < entry.abandonment_count;
    };
    writes.erase(writes.begin(), found);
    writes.erase(std::remove_if(writes.begin(), writes.end(), is_missed), writes.end());
  }
}

Result<> VolumeHistory::check_block_status(const Entry& entry, const SectorMap& sectors) {
  for (uint64_t index = 0; index < entry.is_zero_by_sector.size(); ++index) {
    const auto state = sectors.find(entry.request.first_sector + index);
    if (entry.is_zero_by_sector[index] && state != sectors.end() &&
        !state->second.is_possible(WriteId{})) {
      return make_violation("linearizability: block status calls written sector {} zero",
                            state->first);
    }
  }
  return {};
}

}  // namespace buddy
