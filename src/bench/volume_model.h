#pragma once

#include <array>
#include <bitset>
#include <cstdint>
#include <map>
#include <unordered_map>
#include <vector>

#include "bench/sector_data.h"

namespace buddy {

// The number of the latest submitted write of each sector; 0 if this run has not written it. The
// client applies overlapping requests in submission order, so the numbers at the time when a read
// is submitted determine its one correct answer, unless one of those writes fails.
class VolumeModel {
 public:
  using WriteNumbers = std::vector<uint32_t>;

  void get_write_numbers(SectorRange range, WriteNumbers& numbers) const;
  // Returns the number of the new write.
  uint32_t record_write(SectorRange range);
  // `previous_numbers` are those that the write replaced. They stay acceptable.
  void record_failure(uint32_t number, SectorRange range, WriteNumbers previous_numbers);
  // Whether a read may return observed_number when expected_number was the latest write.
  bool is_acceptable(uint64_t sector, uint32_t expected_number, uint32_t observed_number) const;

  // Returns the size of the blocks in `range` that no earlier call has marked.
  uint64_t mark_changed(SectorRange range);
  // Ascending ranges that include every written sector. The last may pass the volume's end.
  std::vector<SectorRange> get_written_ranges() const;

 private:
  static constexpr uint64_t kPageSectors = 64;

  struct Page {
    std::array<uint32_t, kPageSectors> numbers{};
    std::bitset<kPageSectors / kBenchSectorsPerBlock> changed_blocks;
  };

  struct FailedWrite {
    uint64_t first_sector = 0;
    WriteNumbers previous_numbers;
  };

  std::unordered_map<uint64_t, Page> pages_;
  std::map<uint32_t, FailedWrite> failed_writes_;
  uint32_t write_count_ = 0;
};

}  // namespace buddy
