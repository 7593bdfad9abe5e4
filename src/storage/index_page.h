#pragma once

// The pages of a sorted run. Each record is a row of four bit fields: first block, version,
// location, and the data's checksum or a tombstone's length. The first three are offsets from the
// page's lowest value, and as wide as the page needs.

#include "storage/records.h"

namespace buddy::storage {

class IndexPageBuilder {
 public:
  explicit IndexPageBuilder(size_t max_record_count) : max_record_count_(max_record_count) {}

  // Adds all of `records` or, if they do not fit, none. One record always fits an empty page.
  bool add_records(RecordSpan records);
  std::span<Record> get_records() { return records_; }
  // Encodes the page and empties the builder. The page's checksum is seeded with `seed`.
  Buffer take_page(uint64_t seed);

 private:
  using Columns = std::array<uint64_t, 3>;

  size_t max_record_count_;
  Records records_;
  Columns lowest_{};
  Columns highest_{};
  Columns widths_{};
  size_t capacity_ = 0;  // In records of these widths.
};

// Whether `page` is intact and was built with `seed`.
bool is_index_page_valid(ByteSpan page, uint64_t seed);

// Appends the page's records that `lookup` selects, cut to its range. It ignores max_records, and
// any record that would leave `records` out of order.
void decode_index_page(ByteSpan page, const Lookup& lookup, Records& records);

}  // namespace buddy::storage
