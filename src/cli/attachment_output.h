#pragma once

// How commands print a volume's attachments. `table` is null if the primary has not answered.

#include "attachment/attachment_table.h"
#include "command_line/output.h"

namespace buddy {

void add_attachments_json(const proto::AttachmentTable* table, nlohmann::ordered_json& volume);

// The rows of a volume's summary.
std::vector<TableRow> summarize_attachments(const proto::AttachmentTable* table);

// Prints nothing for an empty table.
void print_attachments(const proto::AttachmentTable& table);

}  // namespace buddy
