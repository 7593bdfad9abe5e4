#include "cli/key_inventory.h"

#include <google/protobuf/text_format.h>

#include "admin/reply_merge.h"
#include "cli/cluster/key_directory.h"
#include "rpc/key_file.h"
#include "runtime/file_system.h"

namespace buddy {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kRecordExtension = ".record";

fs::path get_record_directory(const AdminClient& client) {
  return client.get_key_path().parent_path() / kRenewedKeyDirectory;
}

KeyInventory::Entry& add_entry(KeyInventory& inventory, const Principal& principal) {
  KeyInventory::Entry& entry = inventory.entries[{principal.name, principal.serial}];
  entry.principal = principal;
  entry.is_revoked = inventory.table.is_revoked(principal);
  return entry;
}

// The secrets prove it, because every cluster with key files of version 1 has the same identifier.
bool is_issued_by(const Key& key, const Key& issuer) {
  const Key expected = derive_key(issuer, key.principal);
  return std::ranges::find_first_of(key.secrets, expected.secrets) != key.secrets.end();
}

void add_record(KeyInventory& inventory, const proto::KeyRecord& record) {
  KeyInventory::Entry& entry = add_entry(inventory, decode_principal(record));
  std::error_code error;
  if (!fs::is_regular_file(record.path(), error)) return;
  const Result<Key> key = load_key(record.path());
  if (key && key->principal == entry.principal) entry.paths.insert(record.path());
}

void add_stored_records(KeyInventory& inventory, const fs::path& directory) {
  std::error_code error;
  for (const fs::path& path : fs::directory_iterator(directory, error)) {
    if (path.extension() != kRecordExtension) continue;
    const Result<std::string> text = read_file(path);
    proto::KeyRecord record;
    if (!text || !google::protobuf::TextFormat::ParseFromString(*text, &record) ||
        !validate_principal(decode_principal(record))) {
      inventory.file_errors.push_back(fmt::format("{} is no record of a key", path.string()));
    } else if (!inventory.table.is_revoked(decode_principal(record))) {
      add_record(inventory, record);
    }
  }
}

// The hosts get their keys from the key directory, so a revoked key must not stay there.
KeyInventory::Entry& find_file_owner(KeyInventory& inventory, const Principal& principal) {
  KeyInventory::Entry& entry = add_entry(inventory, principal);
  if (!entry.is_revoked) return entry;
  const proto::KeyRecord& record = *inventory.table.find_key(principal.name);
  const Principal successor = decode_principal(record);
  return record.is_revoked() || successor.role != principal.role ? entry
                                                                 : add_entry(inventory, successor);
}

}  // namespace

Result<> store_key_record(const AdminClient& client, const proto::KeyRecord& record) {
  std::string text;
  google::protobuf::TextFormat::PrintToString(record, &text);
  return replace_file(get_record_directory(client) / fmt::format("{}-{:016x}{}", record.name(),
                                                                 record.serial(), kRecordExtension),
                      text, /*is_durable=*/true);
}

Result<KeyInventory> collect_keys(AdminClient& client, const proto::ListKeys& request) {
  proto::AdminRequest admin_request;
  *admin_request.mutable_list_keys() = request;
  const Result<proto::AdminReply> reply = client.call_available_cells(admin_request);
  RETURN_IF_ERROR(reply);
  const Result<Key> issuer = load_key(client.get_key_path(), Right::kAdminister);
  RETURN_IF_ERROR(issuer);

  KeyInventory inventory;
  inventory.completeness = check_complete_list(*reply);
  inventory.table.merge(reply->key_report().records());
  for (const proto::KeyRecord& record : reply->key_report().records().keys()) {
    add_record(inventory, record);
  }
  add_stored_records(inventory, get_record_directory(client));
  for (const proto::KeyUse& use : reply->key_report().uses()) {
    add_entry(inventory, decode_principal(use.key()))
        .connection_counts[ClusterKeyId{use.cluster_key_id()}] = use.connection_count();
  }
  add_entry(inventory, issuer->principal).paths.insert(client.get_key_path());
  for (const fs::path& path : list_key_files(client.get_key_path().parent_path())) {
    const Result<Key> key = load_key(path);
    if (!key) {
      inventory.file_errors.push_back(key.error().message);
    } else if (is_issued_by(*key, *issuer) || inventory.table.is_revoked(key->principal)) {
      find_file_owner(inventory, key->principal).paths.insert(path);
    } else {
      inventory.file_errors.push_back(
          fmt::format("{} belongs to another cluster, or predates a rotation", path.string()));
    }
  }
  return inventory;
}

Result<> write_key_files(const AdminClient& client, const Key& issuer,
                         const KeyInventory::Entry& entry) {
  const Key key = derive_key(issuer, entry.principal);
  for (const fs::path& path : entry.paths) {
    if (path != client.get_key_path()) RETURN_IF_ERROR(replace_key(path, key));
  }
  return {};
}

}  // namespace buddy
