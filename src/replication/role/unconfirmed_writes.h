#pragma once

#include <deque>

#include "replication/role/repeated_writes.h"

namespace buddy {

// The entries that a volume's only writer has added in this epoch, until its requests show that it
// knows them to be committed.
class UnconfirmedWrites {
 public:
  void add_write(const ClientRequest& write, Sequence sequence);
  // `request` is from a client with an attachment, in the current epoch.
  void record_request(const ClientRequest& request);

  // The entry of an earlier attempt of `write`.
  std::optional<AppliedRange> find_attempt(const ClientRequest& write) const;
  // The last one through `watermark` that overlaps another generation's `query`, or 0.
  Sequence find_last_overlap(const ClientRequest& query, Sequence watermark) const;

 private:
  struct Write {
    Sequence sequence = 0;
    uint64_t stream = 0;
    uint64_t number = 0;
    uint64_t offset_bytes = 0;
    uint64_t end_bytes = 0;
  };

  uint64_t generation_ = 0;
  std::deque<Write> writes_;  // Ascending by sequence.
};

}  // namespace buddy
