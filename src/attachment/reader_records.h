#pragma once

// Rule B11. An unidentified reader has no attachment, and may reconnect through a gateway that
// lacks its marker. So the volume keeps a digest of that marker, which every gateway checks.
//
// A record is outdated once its export has lost the meaning that the reader has opened. It then
// never becomes current again.

#include <functional>

#include "attachment/attachment_table.h"

namespace buddy {

inline constexpr int kMaxReaderRecordCount = 128;
// Of AttachmentTable.outdated_exports, unless that is empty.
inline constexpr size_t kExportFilterBytes = 1024;

// Whether the snapshot at this sequence has been deleted. A null function stands for false.
using SnapshotDeletionCheck = std::function<bool(uint64_t)>;

// For export_hash and gateway_hash. It is never 0.
uint64_t hash_reader_name(std::string_view name);

// Fails if the table is full, and each record is current and has its own export.
Result<> add_reader(proto::AttachmentTable& table, const proto::ReaderRecord& reader,
                    const SnapshotDeletionCheck& is_deleted, const std::string& volume_name);
// Whether add_reader would change nothing.
bool has_reader(const proto::AttachmentTable& table, const proto::ReaderRecord& reader);
// Keeps the record of another snapshot of that name. Otherwise ignores the meaning of `reader`,
// because the name may have passed to another volume.
void remove_reader(proto::AttachmentTable& table, const proto::ReaderRecord& reader);
// Whether remove_reader would change the table.
bool has_removable_reader(const proto::AttachmentTable& table, const proto::ReaderRecord& reader);
// For an unlock. A current record stays, because it has given nobody a reason to stop its reader.
void remove_outdated_readers(proto::AttachmentTable& table,
                             const SnapshotDeletionCheck& is_deleted);
// Records that a reader of any export of the name may have opened other data.
void add_unknown_readers(proto::AttachmentTable& table);
// Adds the readers of `former`, which is the table of an earlier volume of the name.
void inherit_readers(proto::AttachmentTable& table, const proto::AttachmentTable& former);
// Whether another reader of that export may have opened other data than `reader` would.
bool has_outdated_reader(const proto::AttachmentTable& table, const proto::ReaderRecord& reader);

}  // namespace buddy
