#include "storage/index_page.h"

#include <bit>
#include <ranges>

#include "common/checksum.h"

namespace buddy::storage {
namespace {

enum Column { kFirstBlock, kVersion, kLocation, kChecksumOrLength, kColumnCount };

struct PageHeader {
  uint32_t checksum = 0;  // Of the rest of the page.
  uint32_t record_count = 0;
  std::array<uint16_t, kColumnCount> widths{};
  std::array<uint64_t, kChecksumOrLength> bases{};
};

constexpr int kLastColumnBits = std::bit_width(kMaxVolumeBlocks - 1);
// A field is accessed as one 64-bit word at a byte boundary, which must lie inside the page.
constexpr uint64_t kMaxFieldBits = 56;
constexpr uint64_t kMaxRowBits = (kBlockBytes - sizeof(PageHeader) - sizeof(uint64_t)) * 8;

uint32_t compute_page_checksum(ByteSpan page, uint64_t seed) {
  return static_cast<uint32_t>(compute_checksum(page.subspan(sizeof(uint32_t)), seed));
}

uint64_t load_word(const std::byte* bytes) {
  uint64_t word = 0;
  std::memcpy(&word, bytes, sizeof(word));
  return word;
}

std::array<uint64_t, 3> get_columns(const Record& record) {
  return {record.first_block, record.entry.get_version(), record.entry.get_location()};
}

class RowReader {
 public:
  explicit RowReader(ByteSpan page) : rows_(page.data() + sizeof(PageHeader)) {
    std::memcpy(&header_, page.data(), sizeof(header_));
    for (size_t column = 0; column < kColumnCount; ++column) {
      offsets_[column] = std::exchange(row_bits_, row_bits_ + header_.widths[column]);
    }
    if (std::ranges::max(header_.widths) > kMaxFieldBits || header_.record_count > kBlockBytes ||
        row_bits_ * header_.record_count > kMaxRowBits) {
      header_.record_count = 0;
    }
  }

  size_t size() const { return header_.record_count; }

  uint64_t get_field(size_t row, Column column) const {
    const uint64_t bit = row * row_bits_ + offsets_[column];
    const uint64_t mask = (uint64_t{1} << header_.widths[column]) - 1;
    return (load_word(rows_ + bit / 8) >> bit % 8 & mask) +
           (column == kChecksumOrLength ? 0 : header_.bases[column]);
  }

  Record get_record(size_t row) const {
    const uint64_t first_block = get_field(row, kFirstBlock);
    const Location location = get_field(row, kLocation) & kMaxLocation;
    const uint64_t last_field = get_field(row, kChecksumOrLength);
    const uint64_t checksum = location == 0 ? 0 : last_field;
    return {first_block,
            first_block + 1 + last_field - checksum,
            {get_field(row, kVersion), {location, static_cast<uint32_t>(checksum)}}};
  }

  // Returns the first row of the last group that starts at or before `block`, or else 0.
  size_t find_group(uint64_t block) const {
    const auto rows = std::views::iota(size_t{0}, size());
    const auto get_first_block = [this](size_t row) { return get_field(row, kFirstBlock); };
    // In a page with one record per block, this avoids the search's cache misses.
    size_t row = block - header_.bases[kFirstBlock];
    if (row >= size() || get_first_block(row) != block) {
      row = std::ranges::upper_bound(rows, block, {}, get_first_block) - rows.begin();
      if (row > 0) --row;
    }
    while (row > 0 && get_first_block(row - 1) == get_first_block(row)) --row;
    return row;
  }

 private:
  const std::byte* rows_;
  PageHeader header_;
  std::array<uint64_t, kColumnCount> offsets_{};
  uint64_t row_bits_ = 0;
};

bool may_follow(const Record& previous, const Record& next) {
  return next.first_block >= previous.end_block ||
         (next.first_block == previous.first_block && next.end_block == previous.end_block &&
          next.entry.get_version() > previous.entry.get_version());
}

}  // namespace

bool IndexPageBuilder::add_records(RecordSpan records) {
  // Most records widen no column.
  if (records.size() == 1 && records_.size() < capacity_) {
    const auto [block, version, location] = get_columns(records[0]);
    if (((block - lowest_[0]) >> widths_[0] | (version - lowest_[1]) >> widths_[1] |
         (location - lowest_[2]) >> widths_[2]) == 0) {
      highest_ = {block, std::max(highest_[1], version), std::max(highest_[2], location)};
      records_.push_back(records[0]);
      return true;
    }
  }
  Columns lowest = records_.empty() ? get_columns(records[0]) : lowest_;
  Columns highest = records_.empty() ? lowest : highest_;
  for (const Record& record : records) {
    const Columns values = get_columns(record);
    for (size_t column = 0; column < values.size(); ++column) {
      lowest[column] = std::min(lowest[column], values[column]);
      highest[column] = std::max(highest[column], values[column]);
    }
  }
  Columns widths{};
  uint64_t row_bits = kLastColumnBits;
  for (size_t column = 0; column < lowest.size(); ++column) {
    row_bits += widths[column] = std::bit_width(highest[column] - lowest[column]);
  }
  const size_t capacity = std::min(max_record_count_, kMaxRowBits / row_bits);
  if (records_.size() + records.size() > capacity) return false;
  capacity_ = capacity;
  widths_ = widths;
  for (const Record& record : records) records_.push_back(record);
  lowest_ = lowest;
  highest_ = highest;
  return true;
}

Buffer IndexPageBuilder::take_page(uint64_t seed) {
  PageHeader header{.record_count = static_cast<uint32_t>(records_.size()), .bases = lowest_};
  std::ranges::copy(widths_, header.widths.begin());
  header.widths[kChecksumOrLength] = kLastColumnBits;

  Buffer page = Buffer::allocate_zeroed(kBlockBytes);
  std::byte* next_byte = page.data() + sizeof(PageHeader);
  uint64_t word = 0;  // The bits from next_byte on.
  uint64_t word_bits = 0;
  const auto append_field = [&](uint64_t value, uint64_t width) {
    word |= value << word_bits;
    word_bits += width;
    std::memcpy(next_byte, &word, sizeof(word));
    next_byte += word_bits / 8;
    word >>= word_bits / 8 * 8;
    word_bits %= 8;
  };
  for (const Record& record : records_) {
    append_field(record.first_block - header.bases[kFirstBlock], header.widths[kFirstBlock]);
    append_field(record.entry.get_version() - header.bases[kVersion], header.widths[kVersion]);
    append_field(record.entry.get_location() - header.bases[kLocation], header.widths[kLocation]);
    append_field(record.entry.is_zero() ? record.end_block - record.first_block - 1
                                        : record.entry.get_checksum(),
                 kLastColumnBits);
  }
  records_.clear();
  capacity_ = 0;
  set_slot(page, 0, header);
  set_slot(page, 0, compute_page_checksum(page.span(), seed));
  return page;
}

bool is_index_page_valid(ByteSpan page, uint64_t seed) {
  return static_cast<uint32_t>(load_word(page.data())) == compute_page_checksum(page, seed);
}

void decode_index_page(ByteSpan page, const Lookup& lookup, Records& records) {
  const RowReader rows(page);
  for (size_t row = rows.find_group(lookup.first_block); row < rows.size(); ++row) {
    const Record stored = rows.get_record(row);
    if (stored.first_block >= lookup.end_block) return;
    const uint64_t first_block = std::max(stored.first_block, lookup.first_block);
    const uint64_t end_block = std::min(stored.end_block, lookup.end_block);
    if (first_block < end_block && lookup.includes_version(stored.entry.get_version()) &&
        (records.empty() || may_follow(records.back(), {first_block, end_block, stored.entry}))) {
      // Copying a record that was just assembled on the stack would stall the processor.
      Record& record = records.emplace_back();
      record.first_block = first_block;
      record.end_block = end_block;
      record.entry = stored.entry;
    }
  }
}

}  // namespace buddy::storage
