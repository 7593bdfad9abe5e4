#include "cli/attachment_output.h"

#include <nlohmann/json.hpp>

#include "common/quantities.h"

namespace buddy {
namespace {

using Entry = proto::Attachment;

// The attachment that most clearly uses the volume, or null.
const Entry* find_holder(const proto::AttachmentTable& table) {
  for (const auto role : {Entry::WRITER, Entry::SHARED_WRITER, Entry::CANDIDATE, Entry::READER}) {
    if (const Entry* entry = find_by_role(table, role)) return entry;
  }
  return nullptr;
}

}  // namespace

void add_attachments_json(const proto::AttachmentTable* table, nlohmann::ordered_json& volume) {
  for (const char* key : {"is_attached", "holder", "standbys", "handover_seconds", "attachments",
                          "is_locked", "is_handover_allowed"}) {
    volume[key] = nullptr;
  }
  if (table == nullptr) return;
  const Entry* holder = find_holder(*table);
  volume["is_attached"] = holder != nullptr;
  if (holder != nullptr) volume["holder"] = describe_attachment(*holder);
  volume["standbys"] = volume["attachments"] = nlohmann::ordered_json::array();
  for (const Entry& entry : table->attachments()) {
    if (entry.role() == Entry::SUCCESSOR) volume["standbys"].push_back(describe_attachment(entry));
    volume["attachments"].push_back({{"name", entry.name()},
                                     {"kind", get_kind_name(entry.kind())},
                                     {"role", get_role_name(entry.role())},
                                     {"gateway", entry.gateway()},
                                     {"generation", entry.generation()},
                                     {"client", entry.description()}});
  }
  volume["handover_seconds"] = table->is_handover_allowed() ? table->handover_timeout_seconds() : 0;
  volume["is_locked"] = table->is_locked();
  volume["is_handover_allowed"] = table->is_handover_allowed();
}

std::vector<TableRow> summarize_attachments(const proto::AttachmentTable* table) {
  if (table == nullptr) return {{"Attached to:", "unknown"}};
  const Entry* holder = find_holder(*table);
  std::vector<TableRow> rows = {
      {"Attached to:", holder == nullptr ? "nothing" : describe_attachment(*holder)}};
  if (table->is_handover_allowed()) {
    const std::chrono::seconds timeout(table->handover_timeout_seconds());
    rows.push_back(
        {"Handover:", timeout == 0s ? "allowed" : "allowed for up to " + format_duration(timeout)});
  }
  if (table->is_locked()) {
    rows.push_back({"Bare name:", "locked until `buddy volume unlock --force`"});
  }
  return rows;
}

void print_attachments(const proto::AttachmentTable& table) {
  if (table.attachments().empty()) return;
  std::vector<TableRow> rows = {{"ATTACHMENT", "KIND", "ROLE", "GATEWAY", "CLIENT"}};
  for (const Entry& entry : table.attachments()) {
    rows.push_back({entry.name(), get_kind_name(entry.kind()), get_role_name(entry.role()),
                    entry.gateway(), entry.description()});
  }
  fmt::print("\n");
  print_table(rows);
}

}  // namespace buddy
