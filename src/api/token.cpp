#include "api/token.h"

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>

#include "rpc/key_file.h"

namespace buddy {

std::string encode_token(const Key& key) {
  return absl::Base64Escape(encode_key(key));
}

Result<Key> parse_authorization(std::string_view header) {
  const std::string scheme = "Bearer ";
  std::string text;
  if (!absl::StartsWithIgnoreCase(std::string(header), scheme) ||
      !absl::Base64Unescape(std::string(header.substr(scheme.size())), &text)) {
    return make_error(ErrorCode::kUnauthenticated,
                      "expected the header `Authorization: Bearer TOKEN`, where TOKEN is the "
                      "output of `base64 -w0 KEY_FILE`");
  }
  Result<Key> key = parse_key(text);
  if (!key) return make_error(ErrorCode::kUnauthenticated, "the token {}", key.error().message);
  const Principal& principal = key->principal;
  if (principal.role == KeyRole::kOrchestrator || principal.role == KeyRole::kReadOnly) return key;
  return make_error(
      ErrorCode::kUnauthenticated,
      "key '{}' has the role {}, but a token needs the role orchestrator or read-only",
      principal.name, get_role_name(principal.role));
}

}  // namespace buddy
