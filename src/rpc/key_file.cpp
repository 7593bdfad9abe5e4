#include "rpc/key_file.h"

#include <sys/stat.h>
#include <unistd.h>

#include <bit>
#include <map>
#include <mutex>
#include <sstream>

#include <fmt/ranges.h>
#include <openssl/rand.h>
#include <boost/algorithm/hex.hpp>
#include <boost/endian/conversion.hpp>

#include "common/check.h"
#include "common/checksum.h"
#include "common/log.h"
#include "runtime/file_system.h"

namespace buddy {
namespace {

constexpr std::string_view kLabel = "buddy-key-v2";
constexpr std::string_view kVersion1ClusterLabel = "buddy-cluster-key-v1";
constexpr std::string_view kVersion1ClientLabel = "buddy-client-key-v1";
constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

using Words = std::vector<std::string>;
using Fields = std::map<std::string, std::string>;

uint64_t generate_number() {
  return std::bit_cast<std::array<uint64_t, 4>>(generate_secret())[0];
}

Words split_words(std::string_view text) {
  std::istringstream stream{std::string(text)};
  return {std::istream_iterator<std::string>(stream), {}};
}

// Of the words alone, so that an editor may change the white space.
std::string compute_word_checksum(std::span<const std::string> words) {
  const std::string text = fmt::to_string(fmt::join(words, " "));
  return fmt::format("{:016x}", compute_checksum(std::as_bytes(std::span(text))));
}

template <size_t kSizeBytes = sizeof(Secret)>
std::optional<std::array<std::byte, kSizeBytes>> parse_hexadecimal(const std::string& digits) {
  if (digits.size() != 2 * kSizeBytes ||
      digits.find_first_not_of("0123456789abcdefABCDEF") != std::string::npos) {
    return std::nullopt;
  }
  std::array<std::byte, kSizeBytes> bytes{};
  boost::algorithm::unhex(digits, reinterpret_cast<unsigned char*>(bytes.data()));
  return bytes;
}

std::optional<uint64_t> parse_number(const std::string& digits) {
  const auto bytes = parse_hexadecimal<sizeof(uint64_t)>(digits);
  if (!bytes) return std::nullopt;
  return boost::endian::big_to_native(std::bit_cast<uint64_t>(*bytes));
}

Result<Key> parse_version_1(const Words& words) {
  const std::optional<Secret> secret = parse_hexadecimal(words.size() > 1 ? words[1] : "");
  if (!secret) {
    return make_error(ErrorCode::kInvalidArgument,
                      "is truncated or damaged: expected 64 hexadecimal digits after {}", words[0]);
  }
  if (words[0] == kVersion1ClusterLabel) return make_shared_cluster_key(*secret);
  return Key{make_shared_client_principal(),
             {{.controller_secret = *secret, .server_secret = *secret}}};
}

// Returns nothing unless the fields are exactly the secrets that `principal` holds.
std::optional<KeySecrets> parse_secrets(const Principal& principal, Fields& fields) {
  const std::optional<uint64_t> id = parse_number(fields["cluster-key-id"]);
  if (!id) return std::nullopt;
  if (principal.role == KeyRole::kAdministrator) {
    const std::optional<Secret> cluster_key = parse_hexadecimal(fields["cluster-key"]);
    if (!cluster_key) return std::nullopt;
    return derive_secrets(principal, ClusterKeyId{*id}, *cluster_key);
  }
  const std::optional<Secret> controller_secret = parse_hexadecimal(fields["controller-secret"]);
  const std::optional<Secret> server_secret = parse_hexadecimal(fields["server-secret"]);
  const std::optional<Secret> verifier = parse_hexadecimal(fields["server-verifier"]);
  if (!controller_secret || !server_secret ||
      verifier.has_value() != (principal.role == KeyRole::kServer)) {
    return std::nullopt;
  }
  return KeySecrets{.cluster_key_id = ClusterKeyId{*id},
                    .controller_secret = *controller_secret,
                    .server_secret = *server_secret,
                    .server_verifier = verifier,
                    .shared_client_secret = parse_hexadecimal(fields["shared-client-secret"])};
}

// After the label, the words are pairs of a field and its value. The principal comes first, each
// cluster-key-id begins a section of secrets, and the checksum comes last.
Result<Key> parse_version_2(const Words& words) {
  if (words.size() % 2 == 0 || words.size() < 3 || words[words.size() - 2] != "checksum" ||
      words.back() != compute_word_checksum(std::span(words).first(words.size() - 2))) {
    return make_error(ErrorCode::kInvalidArgument,
                      "is truncated or has been edited: its checksum is missing or wrong");
  }
  std::vector<Fields> sections(1);
  for (size_t index = 1; index < words.size(); index += 2) {
    if (words[index] == "cluster-key-id") sections.emplace_back();
    sections.back()[words[index]] = words[index + 1];
  }
  Fields& header = sections.front();
  Key key{{.name = header["name"],
           .role = find_role(header["role"]).value_or(KeyRole{}),
           .may_self_attach = header["self-attach"] == "yes",
           .serial = parse_number(header["serial"]).value_or(0)}};
  if (const Result<> result = validate_principal(key.principal); !result) {
    return make_error(ErrorCode::kInvalidArgument, "is invalid: {}", result.error().message);
  }
  for (Fields& section : std::span(sections).subspan(1)) {
    if (const auto secrets = parse_secrets(key.principal, section)) key.secrets.push_back(*secrets);
  }
  if (key.secrets.empty() || key.secrets.size() != sections.size() - 1 ||
      key.secrets.size() > kMaxClusterKeyCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "is invalid: expected the secrets of the role {} for 1 to {} cluster keys",
                      header["role"], kMaxClusterKeyCount);
  }
  return key;
}

// Shared by all threads of a process.
class KeyFileReader {
 public:
  KeyFileReader(std::string path, std::optional<Right> required_right, Key key)
      : path_(std::move(path)),
        required_right_(required_right),
        key_(std::make_shared<const Key>(std::move(key))) {}

  std::shared_ptr<const Key> reload_key() {
    const std::lock_guard lock(mutex_);
    Result<Key> key = load_key(path_, required_right_);
    const std::string error = key ? "" : key.error().message;
    if (std::exchange(error_, error) != error && !key) {
      log_event(LogLevel::kWarning, "key_file_unusable", "kept_key={} error=\"{}\"",
                key_->principal.name, error);
    }
    if (key && *key != *key_) {
      log_event(LogLevel::kInfo, "key_file_changed", "key={} cluster_key={:016x}",
                key->principal.name, key->secrets.back().cluster_key_id);
      key_ = std::make_shared<const Key>(std::move(*key));
    }
    return key_;
  }

 private:
  const std::string path_;
  const std::optional<Right> required_right_;
  std::mutex mutex_;
  std::shared_ptr<const Key> key_;
  std::string error_;
};

}  // namespace

Secret generate_secret() {
  Secret secret;
  CHECK(RAND_priv_bytes(reinterpret_cast<unsigned char*>(secret.data()), secret.size()) == 1);
  return secret;
}

Principal generate_principal(std::string name, KeyRole role, bool may_self_attach) {
  return {std::move(name), role, may_self_attach, generate_number() | 1};
}

void add_cluster_key(Key& key) {
  CHECK(key.principal.role == KeyRole::kAdministrator && key.secrets.size() < kMaxClusterKeyCount);
  const uint64_t generation =
      key.secrets.empty() ? 1 : get_generation(key.secrets.back().cluster_key_id) + 1;
  key.secrets.push_back(derive_secrets(
      key.principal, make_cluster_key_id(generation, static_cast<uint32_t>(generate_number())),
      generate_secret()));
}

std::string encode_key(const Key& key) {
  const Principal& principal = key.principal;
  std::string text = fmt::format("{}\nname {}\nrole {}\nself-attach {}\nserial {:016x}\n", kLabel,
                                 principal.name, get_role_name(principal.role),
                                 principal.may_self_attach ? "yes" : "no", principal.serial);
  const auto add_secret = [&](std::string_view field, const std::optional<Secret>& secret) {
    if (secret) text += fmt::format("{} {:02x}\n", field, fmt::join(*secret, ""));
  };
  for (const KeySecrets& secrets : key.secrets) {
    text += fmt::format("cluster-key-id {:016x}\n", secrets.cluster_key_id);
    add_secret("cluster-key", secrets.cluster_key);
    if (secrets.cluster_key) continue;  // The rest derives from it.
    add_secret("controller-secret", secrets.controller_secret);
    add_secret("server-secret", secrets.server_secret);
    add_secret("server-verifier", secrets.server_verifier);
    add_secret("shared-client-secret", secrets.shared_client_secret);
  }
  return fmt::format("{}checksum {}\n", text, compute_word_checksum(split_words(text)));
}

Result<Key> parse_key(std::string_view text) {
  if (text.starts_with("\xFF\xFE") || text.starts_with("\xFE\xFF")) {
    return make_error(ErrorCode::kInvalidArgument, "is encoded as UTF-16: save it as UTF-8");
  }
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  const Words words = split_words(text);
  if (words.empty()) return make_error(ErrorCode::kInvalidArgument, "is empty");
  if (words[0] == kLabel) return parse_version_2(words);
  if (words[0] == kVersion1ClusterLabel || words[0] == kVersion1ClientLabel)
    return parse_version_1(words);
  return make_error(ErrorCode::kInvalidArgument,
                    "is not a key file of this release: expected it to start with {}, {} or {}",
                    kLabel, kVersion1ClusterLabel, kVersion1ClientLabel);
}

Result<> save_key(const std::string& path, const Key& key) {
  return create_private_file(path, encode_key(key));
}

Result<> replace_key(const std::string& path, const Key& key) {
  struct stat status {};
  const bool exists = stat(path.c_str(), &status) == 0;
  RETURN_IF_ERROR(replace_file(path, encode_key(key), /*is_durable=*/true));
  if (exists && status.st_uid != geteuid() &&
      chown(path.c_str(), status.st_uid, status.st_gid) != 0)
    return make_file_error("restore the owner of", path);
  return {};
}

Result<Key> load_key(const std::string& path, std::optional<Right> required_right) {
  const Result<std::string> content = read_private_file(path);
  RETURN_IF_ERROR(content);
  Result<Key> key = parse_key(*content);
  if (!key) return make_error(key.error().code, "{} {}", path, key.error().message);
  if (!required_right) return key;
  if (const Result<> result = check_right(key->principal, *required_right); !result) {
    return make_error(result.error().code, "{}: {}", path, result.error().message);
  }
  return key;
}

Result<Credential> open_credential(const std::string& path, std::optional<Right> required_right) {
  Result<Key> key = load_key(path, required_right);
  RETURN_IF_ERROR(key);
  // A pipe can be read only once.
  if (!std::filesystem::is_regular_file(path)) return Credential(std::move(*key));
  auto reader = std::make_shared<KeyFileReader>(std::filesystem::absolute(path), required_right,
                                                std::move(*key));
  return Credential([reader = std::move(reader)] { return reader->reload_key(); });
}

}  // namespace buddy
