#include "attachment/attachment_table.h"

#include <algorithm>
#include <cctype>

namespace buddy {
namespace {

using Entry = proto::Attachment;

template <typename Predicate>
const Entry* find_entry(const proto::AttachmentTable& table, Predicate predicate) {
  const auto found = std::ranges::find_if(table.attachments(), predicate);
  return found == table.attachments().end() ? nullptr : &*found;
}

std::string format_enumerator(std::string name) {
  for (char& character : name) {
    character = character == '_' ? '-' : static_cast<char>(std::tolower(character));
  }
  return name;
}

bool is_consistent(const Entry& entry) {
  const bool is_token = entry.kind() == Entry::TOKEN;
  const bool is_process = entry.kind() == Entry::PROCESS;
  return entry.kind() != Entry::KIND_UNSPECIFIED && Entry::Kind_IsValid(entry.kind()) &&
         entry.role() != Entry::ROLE_UNSPECIFIED && Entry::Role_IsValid(entry.role()) &&
         entry.token().size() == (is_token ? kTokenBytes : 0) &&
         (is_token || entry.has_process() == is_process) &&
         (entry.role() != Entry::FENCED || is_process) &&
         (entry.role() != Entry::SHARED_WRITER || is_token) &&
         (!entry.is_read_only() || entry.role() == Entry::READER);
}

bool is_same_client(const Entry& left, const Entry& right) {
  if (left.kind() != right.kind() || left.kind() == Entry::LIBRARY) return false;
  return left.kind() == Entry::TOKEN ? left.token() == right.token()
                                     : is_same_process(left.process(), right.process());
}

}  // namespace

VolumeAccess get_volume_access(const proto::AttachmentResult& result) {
  return {result.attachment().generation(), result.table().rollback_count()};
}

bool is_same_process(const proto::ProcessIdentity& left, const proto::ProcessIdentity& right) {
  return left.boot_hash() == right.boot_hash() && left.pid_namespace() == right.pid_namespace() &&
         left.pid() == right.pid() && left.start_ticks() == right.start_ticks();
}

bool may_be_same_process(const proto::ProcessIdentity& left, const proto::ProcessIdentity& right) {
  return left.boot_hash() == right.boot_hash() && left.start_ticks() == right.start_ticks() &&
         (left.pid_namespace() != right.pid_namespace() || left.pid() == right.pid());
}

bool is_bare(const Entry& attachment) {
  return attachment.kind() == Entry::PROCESS || attachment.kind() == Entry::UNIDENTIFIED;
}

bool is_owner(const Entry& attachment) {
  const Entry::Role role = attachment.role();
  return role == Entry::WRITER || role == Entry::SUCCESSOR || role == Entry::SHARED_WRITER;
}

bool is_unclaimed(const Entry& attachment) {
  return attachment.gateway().empty() && attachment.kind() != Entry::LIBRARY &&
         attachment.creation_version() == 0;
}

const Entry* find_by_name(const proto::AttachmentTable& table, std::string_view name) {
  return find_entry(table, [name](const Entry& entry) { return entry.name() == name; });
}

const Entry* find_by_generation(const proto::AttachmentTable& table, uint64_t generation) {
  if (generation == 0) return nullptr;
  return find_entry(table, [&](const Entry& entry) { return entry.generation() == generation; });
}

const Entry* find_by_role(const proto::AttachmentTable& table, Entry::Role role) {
  return find_entry(table, [role](const Entry& entry) { return entry.role() == role; });
}

Result<> validate_attachment_name(std::string_view name) {
  const auto is_allowed = [](unsigned char character) {
    return character < 0x80 && (std::isalnum(character) != 0 || character == '.' ||
                                character == '_' || character == '-');
  };
  if (!name.empty() && name.size() <= kMaxAttachmentNameBytes && name.front() != '-' &&
      std::ranges::all_of(name, is_allowed)) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "invalid attachment name {:?}: expected 1 to {} ASCII letters, digits, '.', "
                    "'_' or '-', with no '-' first",
                    name.substr(0, 2 * kMaxAttachmentNameBytes), kMaxAttachmentNameBytes);
}

Result<> validate_table(const proto::AttachmentTable& table) {
  const auto report_violation = [&](std::string_view invariant) {
    return make_error(ErrorCode::kDamaged, "version {} of the attachment table violates: {}",
                      table.version(), invariant);
  };
  const auto& entries = table.attachments();
  if (entries.size() > kMaxAttachmentCount) return report_violation("the limit of attachments");
  for (auto entry = entries.begin(); entry != entries.end(); ++entry) {
    if (!is_consistent(*entry) || entry->generation() > table.version()) {
      return report_violation("the fields of an attachment match its kind, role and table");
    }
    const auto is_duplicate = [&](const Entry& other) {
      return other.name() == entry->name() || is_same_client(other, *entry) ||
             (other.generation() != 0 && other.generation() == entry->generation());
    };
    if (std::any_of(entries.begin(), entry, is_duplicate)) {
      return report_violation("names, clients and generations are unique");
    }
  }
  const auto count_role = [&](Entry::Role role) {
    return std::ranges::count(entries, role, &Entry::role);
  };
  const auto writer_count = count_role(Entry::WRITER);
  if (writer_count + std::min<int64_t>(count_role(Entry::SHARED_WRITER), 1) > 1) {
    return report_violation("there is one writer, or there are shared writers");
  }
  if (count_role(Entry::SUCCESSOR) > writer_count ||
      (table.is_handover_allowed() && writer_count == 0)) {
    return report_violation("a successor or a permit needs a writer, which has one successor");
  }
  if (count_role(Entry::CANDIDATE) != 0 && std::ranges::any_of(entries, is_owner)) {
    return report_violation("no candidate exists beside a writer");
  }
  return {};
}

std::string encode_table(const proto::AttachmentTable& table) {
  return table.SerializeAsString();
}

std::optional<proto::AttachmentTable> decode_table(std::string_view encoded) {
  proto::AttachmentTable table;
  if (encoded.size() > kMaxEncodedTableBytes ||
      !table.ParseFromArray(encoded.data(), static_cast<int>(encoded.size())) ||
      !validate_table(table)) {
    return std::nullopt;
  }
  table.DiscardUnknownFields();
  return table;
}

std::string get_role_name(Entry::Role role) {
  return format_enumerator(Entry::Role_Name(role));
}

std::string get_kind_name(Entry::Kind kind) {
  return format_enumerator(Entry::Kind_Name(kind));
}

std::string describe_attachment(const Entry& attachment) {
  std::string text = fmt::format("'{}' ({}", attachment.name(), get_role_name(attachment.role()));
  if (!attachment.gateway().empty()) text += fmt::format(" at gateway {}", attachment.gateway());
  if (!attachment.description().empty()) text += ": " + attachment.description();
  return text + ')';
}

}  // namespace buddy
