#pragma once

// Converts what store formats 2 to 4 record about a volume's clients.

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
};

// Deterministic, so both members convert an entry to the same table.
proto::AttachmentTable convert_former_attachment(const FormerAttachment& former);

// The token of the attachment into which the session of the export VOLUME+TAG is converted.
std::string make_former_tag_token(std::string_view tag);

}  // namespace buddy
