#pragma once

// Keeps a write from taking effect twice. models/repeated_write.pml checks the rule.
//
// A second application changes nothing unless another write lies between the two. So an entry has a
// WriteRecord only if its client is a shared writer, or may still repeat a write that it overlaps.

#include <map>
#include <optional>

#include "attachment/write_history.h"
#include "rpc/client_messages.h"
#include "storage/store.h"

namespace buddy {

// False until the store has the format of kVersion8. It must then be given no record.
bool can_store_write_records(const Store& store);

// `writer` is the attachment of `write`.
std::optional<WriteRecord> make_write_record(const proto::Attachment& writer,
                                             const ClientRequest& write);

struct AppliedRange {
  ByteRange range;
  Sequence sequence = 0;  // At least that of its entry.
};

// The longest recorded part of `write` that is in the log, or that a later write of its stream has
// replaced there.
std::optional<AppliedRange> find_applied_range(const CopyState& copy, const ClientRequest& write);

// Finds the writes that could revert another shared writer's write as repetitions, although nothing
// shows that they are.
class AmbiguityDetector {
 public:
  explicit AmbiguityDetector(const CopyState& copy) : copy_(copy) {}

  // `delivery` is from the client of its generation.
  void record_delivery(const WriteRecord& delivery);
  // Requires that find_applied_range has found nothing.
  bool is_write_ambiguous(const proto::Attachment& writer, const ClientRequest& write) const;

 private:
  bool is_known_delivered(const WriteRecord& record) const;

  const CopyState& copy_;
  // The latest one by generation. That of a read does not enter the log.
  std::map<uint64_t, WriteRecord> deliveries_;
};

}  // namespace buddy
