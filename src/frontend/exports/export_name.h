#pragma once

#include <optional>
#include <string>

#include "common/identifiers.h"
#include "common/result.h"

namespace buddy {

struct ExportName {
  enum class Kind {
    kBare,            // VOLUME
    kReadOnly,        // VOLUME+ro
    kEndpoint,        // VOLUME+VOLUME_ID-TOKEN
    kFormerTag,       // VOLUME+TAG, of a session that an upgrade has converted to a token.
    kSnapshot,        // VOLUME@NAME
    kPinnedSnapshot,  // VOLUME@NAME+SNAPSHOT_ID
  };

  bool has_token() const { return kind == Kind::kEndpoint || kind == Kind::kFormerTag; }
  bool is_snapshot() const { return kind == Kind::kSnapshot || kind == Kind::kPinnedSnapshot; }
  // Whether the name may mean other data after a reconnect.
  bool needs_marker() const { return !has_token() && kind != Kind::kPinnedSnapshot; }
  bool may_have_markers() const { return needs_marker() || kind == Kind::kFormerTag; }
  // Under which the name's markers are kept. A former tag has only those of an upgrade.
  std::string get_marker_name() const { return suffix.empty() ? path : path + '+' + suffix; }

  Kind kind = Kind::kBare;
  std::string path;  // VOLUME or VOLUME@NAME.
  std::string token;
  VolumeId volume{};         // Of kEndpoint.
  uint64_t snapshot_id = 0;  // Of kPinnedSnapshot.
  std::string suffix;        // Of kReadOnly and kFormerTag.
};

// VOLUME or VOLUME@NAME.
std::string get_export_path(const std::string& text);
// VOLUME.
std::string get_volume_name(const std::string& text);

// The marker of a token's process only gets that process's exit reported. No export has this name,
// so it refuses nobody.
inline std::string get_token_marker_name(const std::string& volume_name) {
  return volume_name + '+';
}

// No error repeats a token.
Result<ExportName> parse_export_name(const std::string& text);

}  // namespace buddy
