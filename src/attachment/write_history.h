#pragma once

// The records of the writes that their writers may still repeat. They are a function of the
// volume's log, so every later primary has them.

#include <vector>

#include "attachment/attachment_table.h"
#include "common/attachment.h"

namespace buddy {

// A record with a digest outlasts its slot until its writer has this many later records.
inline constexpr size_t kDigestRecordCount = 256;
// More than the requests and parts that a client has in flight. Further records are not kept.
inline constexpr size_t kMaxRecordsPerWriter = 8192;

// Separates the shared writers. It is 0 for the only writer, whose successor continues its records.
uint64_t get_writer_number(const proto::Attachment& attachment);

bool overlaps_range(const WriteRecord& record, uint64_t offset_bytes, uint64_t end_bytes);

// For an attach entry. It has only the members that is_delivered reads.
WriteRecord make_delivery_record(uint64_t writer, uint64_t generation, DeliveredRange delivered);
// Whether `delivery`, a record of either kind, shows that the guest has the reply to `record`.
bool is_delivered(const WriteRecord& record, const WriteRecord& delivery);

// Applies the AttachmentState of a write or zeroing entry.
void apply_write_entry(AttachmentState& state, const AttachmentState& entry);
// Applies that of an attach entry, and drops the records of the clients that it ends. A record of
// the entry is a delivery record.
void apply_attach_entry(AttachmentState& state, const AttachmentState& entry);

}  // namespace buddy
