#include "frontend/exports/export_name.h"

#include <algorithm>
#include <charconv>

#include "attachment/endpoint.h"
#include "attachment/former_attachment.h"
#include "rpc/lineage.h"
#include "rpc/validation.h"

namespace buddy {
namespace {

constexpr size_t kMaxPathBytes = 2 * kMaxNameBytes + 1;
constexpr size_t kMaxTagBytes = 64;
constexpr size_t kSnapshotIdDigitCount = 16;

bool is_valid_tag(const std::string& tag) {
  // With an '@', the client would get the volume's current data instead of a snapshot's.
  const auto is_valid = [](char letter) { return letter > ' ' && letter <= '~' && letter != '@'; };
  return !tag.empty() && tag.size() <= kMaxTagBytes && std::ranges::all_of(tag, is_valid);
}

}  // namespace

std::string get_export_path(const std::string& text) {
  return text.substr(0, text.find('+'));
}

std::string get_volume_name(const std::string& text) {
  return text.substr(0, text.find_first_of("+@"));
}

Result<ExportName> parse_export_name(const std::string& text) {
  using enum ExportName::Kind;
  const std::string path = get_export_path(text);
  if (path.size() > kMaxPathBytes) {
    return make_error(ErrorCode::kNotFound, "no volume has a name of {} bytes", path.size());
  }
  const bool is_snapshot = is_snapshot_path(path);
  if (path == text) return ExportName{is_snapshot ? kSnapshot : kBare, path};
  const std::string suffix = text.substr(path.size() + 1);
  if (suffix == "ro" && is_snapshot) return ExportName{kSnapshot, path};
  if (suffix == "ro") return ExportName{.kind = kReadOnly, .path = path, .suffix = suffix};
  if (is_snapshot) {
    ExportName name{kPinnedSnapshot, path};
    const char* end = suffix.data() + suffix.size();
    if (suffix.size() == kSnapshotIdDigitCount &&
        std::from_chars(suffix.data(), end, name.snapshot_id, 16).ptr == end) {
      return name;
    }
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid SNAPSHOT_ID {:?}: expected VOLUME@NAME, or VOLUME@NAME+SNAPSHOT_ID "
                      "with {} hexadecimal digits",
                      suffix.substr(0, kMaxTagBytes), kSnapshotIdDigitCount);
  }
  if (const std::optional<Endpoint> endpoint = parse_endpoint(text)) {
    return ExportName{kEndpoint, path, endpoint->token, endpoint->volume};
  }
  if (is_valid_tag(suffix)) {
    return ExportName{
        .kind = kFormerTag, .path = path, .token = make_former_tag_token(suffix), .suffix = suffix};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "invalid text after {:?}: expected VOLUME, VOLUME+ro, VOLUME@NAME, or the "
                    "export that `buddy volume attach` prints",
                    path + '+');
}

}  // namespace buddy
