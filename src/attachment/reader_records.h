#pragma once

// Rule B11. An unidentified reader has no attachment, and may reconnect through a gateway that
// lacks its marker. So the volume keeps a digest of that marker, which every gateway checks.

#include "attachment/attachment_table.h"

namespace buddy {

inline constexpr int kMaxReaderRecordCount = 128;

// Fails if the table is full.
Result<> add_reader(proto::AttachmentTable& table, const proto::ReaderRecord& reader,
                    const std::string& volume_name);
// Ignores reader.meaning_hash(), because the name may have passed to another volume.
void remove_reader(proto::AttachmentTable& table, const proto::ReaderRecord& reader);
// Records that a reader of any export of the name may have opened other data.
void add_unknown_readers(proto::AttachmentTable& table);
// Whether another reader of that export may have opened other data than `reader` would.
bool has_outdated_reader(const proto::AttachmentTable& table, const proto::ReaderRecord& reader);

}  // namespace buddy
