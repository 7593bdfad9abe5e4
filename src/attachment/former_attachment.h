#pragma once

// Converts what store formats 2 to 4 record about a volume's clients.
//
// A volume's other member may have been converted by release 0.4.0, which read only part of the
// records. Members must have the same attachments, so the converted table has those of that
// release. It carries the result of the whole records as a correction, which the primary appends
// to the log like any other change, before it decides anything.

#include <string>
#include <string_view>

#include "attachment/attachment_table.h"
#include "common/identifiers.h"

namespace buddy {

struct FormerAttachment {
  uint64_t generation = 0;
  // The holder, or 0. An even value denotes a rollback.
  ClientId client{};
  uint64_t owner = 0;  // The number of the client that attached last.
  std::string client_records;
  // The highest number so far, which may be that of a handover permit.
  uint64_t last_owner = 0;
  uint32_t permit_count = 0;  // The latest permits that have not been revoked.
};

// Deterministic, so both members convert an entry to the same table.
proto::AttachmentTable convert_former_attachment(const FormerAttachment& former);

// The table that follows one with a correction.
proto::AttachmentTable apply_correction(proto::AttachmentTable table);

// Whether both owner numbers are from one volume. Other clusters use the same volume identifiers.
bool are_owners_of_one_volume(uint64_t left, uint64_t right);

// Whether an encoded set of former clients' keys has a client of the bare name.
bool has_untagged_key(std::string_view keys);

// The token of the attachment into which the session of the export VOLUME+TAG is converted.
std::string make_former_tag_token(std::string_view tag);

}  // namespace buddy
