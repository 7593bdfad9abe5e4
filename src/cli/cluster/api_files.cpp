#include "cli/cluster/api_files.h"

#include <nlohmann/json.hpp>

#include "api/token.h"
#include "cli/cluster/key_directory.h"
#include "etcd/launcher/tls_files.h"
#include "rpc/key_file.h"
#include "runtime/file_system.h"

namespace buddy {
namespace {

namespace fs = std::filesystem;

// Not etcd's authority, whose certificates give full access to etcd.
constexpr const char* kAuthorityDirectory = "api-tls";
constexpr const char* kAccessFile = "api.json";
constexpr const char* kClientKeyName = "api-client";

fs::path get_client_key_path(const fs::path& key_directory) {
  return key_directory / kRenewedKeyDirectory / fmt::format("{}.key", kClientKeyName);
}

Result<> write_access_file(nlohmann::ordered_json access, const fs::path& key_directory) {
  const Result<Key> key = load_key(get_client_key_path(key_directory));
  RETURN_IF_ERROR(key);
  access["token"] = encode_token(*key);
  return replace_file(
      key_directory.parent_path() / kAccessFile,
      access.dump(2, ' ', false, nlohmann::ordered_json::error_handler_t::replace) + "\n");
}

}  // namespace

fs::path get_api_certificate_path(const ProcessSpecification& process) {
  if (process.tuning.contains("certificate_file")) return {};
  return fs::path(get_role_name(Role::kApi)) / fmt::format("{}@{}.pem", process.name, process.host);
}

fs::path get_api_authority_path(const fs::path& key_directory) {
  return get_tls_files(key_directory / kAuthorityDirectory).certificate_path;
}

Result<> issue_api_certificate(const ProcessSpecification& process, const fs::path& key_directory) {
  const fs::path path = get_api_certificate_path(process);
  if (path.empty() || fs::exists(key_directory / path)) return {};
  const fs::path directory = key_directory / kAuthorityDirectory;
  if (!fs::exists(get_api_authority_path(key_directory))) {
    fs::remove_all(directory);
    RETURN_IF_ERROR(generate_tls_files(directory, "Buddy API authority"));
  }
  return issue_member_certificate(get_tls_files(directory), {process.host}, "Buddy API")
      .and_then([&](const std::string& text) {
        return replace_file(key_directory / path, text, /*is_durable=*/true);
      });
}

Result<> write_api_access(const ProcessSpecification& process, const fs::path& key_directory) {
  RETURN_IF_ERROR(issue_api_certificate(process, key_directory));
  const fs::path key_path = get_client_key_path(key_directory);
  if (!fs::exists(key_path)) {
    const Result<Key> issuer = load_key(key_directory / kClusterKeyFile, Right::kAdminister);
    RETURN_IF_ERROR(issuer);
    RETURN_IF_ERROR(replace_key(
        key_path, derive_key(*issuer, generate_principal(kClientKeyName, KeyRole::kOrchestrator))));
  }
  return write_access_file({{"url", "https://" + process.get_address()},
                            {"ca_file", get_api_authority_path(key_directory).string()},
                            {"key_file", key_path.string()}},
                           key_directory);
}

Result<> renew_api_access(const fs::path& key_directory) {
  const Result<std::string> text = read_file(key_directory.parent_path() / kAccessFile);
  const auto access = nlohmann::ordered_json::parse(text.value_or(""), nullptr, false);
  if (!access.is_object() || !fs::exists(get_client_key_path(key_directory))) return {};
  return write_access_file(access, key_directory);
}

}  // namespace buddy
