#pragma once

// Queries on a volume's attachments. attachment_rules.h has the changes.

#include <optional>
#include <string>
#include <string_view>

#include "attachment/attachment.pb.h"
#include "common/result.h"

namespace buddy {

inline constexpr int kMaxAttachmentCount = 16;
inline constexpr size_t kTokenBytes = 16;
inline constexpr size_t kMaxAttachmentNameBytes = 64;
// A longer description is cut.
inline constexpr size_t kMaxAttachmentDescriptionBytes = 128;
inline constexpr size_t kMaxGatewayNameBytes = 255;
inline constexpr size_t kMaxEncodedTableBytes = 16384;
// For a table that a request has produced. The rest is for changes that cannot be refused.
inline constexpr size_t kMaxAdmittedTableBytes = kMaxEncodedTableBytes - 1024;

// What authorizes a read or a write.
struct VolumeAccess {
  bool operator==(const VolumeAccess&) const = default;

  uint64_t generation = 0;      // Of the attachment. 0 for a reader without one.
  uint64_t rollback_count = 0;  // The table's at the open.
};

VolumeAccess get_volume_access(const proto::AttachmentResult& result);

bool is_same_process(const proto::ProcessIdentity& left, const proto::ProcessIdentity& right);

// A gateway in another pid namespace sees a process under another pid.
bool may_be_same_process(const proto::ProcessIdentity& left, const proto::ProcessIdentity& right);

// Whether its client opens the bare name.
bool is_bare(const proto::Attachment& attachment);
// Whether it keeps new clients from writing: a writer, a successor or a shared writer.
bool is_owner(const proto::Attachment& attachment);
// Whether the upgrade from 0.3.0 has made it, and has not recorded its client's gateway.
bool is_unclaimed(const proto::Attachment& attachment);

// These return null if there is none.
const proto::Attachment* find_by_name(const proto::AttachmentTable& table, std::string_view name);
const proto::Attachment* find_by_generation(const proto::AttachmentTable& table,
                                            uint64_t generation);
const proto::Attachment* find_by_role(const proto::AttachmentTable& table,
                                      proto::Attachment::Role role);

// For a name that a user chooses.
Result<> validate_attachment_name(std::string_view name);

// Whether the table's invariants hold, or the first that does not.
Result<> validate_table(const proto::AttachmentTable& table);

// A volume that has never been opened has the empty string.
std::string encode_table(const proto::AttachmentTable& table);
// Empty unless `encoded` is a valid table. Drops the fields that this release does not know.
std::optional<proto::AttachmentTable> decode_table(std::string_view encoded);

// For example "writer" and "shared-writer".
std::string get_role_name(proto::Attachment::Role role);
std::string get_kind_name(proto::Attachment::Kind kind);
// For example "'vm1' (writer at gateway host-a: qemu-kvm (pid 71))".
std::string describe_attachment(const proto::Attachment& attachment);

}  // namespace buddy
