#include "etcd/launcher/etcd_database.h"

#include <functional>
#include <set>

#include <boost/endian/conversion.hpp>

#include "etcd/client/log_layout.h"
#include "etcd/launcher/etcd_encoding.h"

namespace buddy {
namespace {

// The structures of bbolt.
struct PageHeader {
  uint64_t identifier;
  uint16_t flags;
  uint16_t element_count;
  uint32_t overflow_page_count;
};

struct MetaPage {
  PageHeader header;
  uint32_t magic, version, page_bytes, flags;
  uint64_t root_page, root_sequence, free_list_page, page_count, transaction, checksum;
};

struct BranchElement {
  uint32_t key_offset, key_bytes;
  uint64_t child_page;
};

struct LeafElement {
  uint32_t flags, key_offset, key_bytes, value_bytes;
};

struct BucketHeader {
  uint64_t root_page;  // 0 if the bucket's only page follows the header.
  uint64_t sequence;
};

constexpr uint32_t kDatabaseMagic = 0xED0CDAED;
constexpr uint16_t kBranchPageFlag = 1;
constexpr uint16_t kLeafPageFlag = 2;
constexpr uint32_t kBucketElementFlag = 1;
constexpr int kMaxTreeDepth = 32;

// The key of one version of an etcd key: two big-endian revisions with a separator, and a mark if
// the version is a deletion.
constexpr size_t kRevisionKeyBytes = 17;
constexpr size_t kRevisionSeparatorOffset = 8;
// The fields of mvccpb.KeyValue.
enum KeyValueField { kKey = 1, kModificationRevision = 3, kValue = 5 };

std::string_view to_text(ByteSpan bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

uint64_t load_big_endian(std::string_view bytes) {
  return boost::endian::load_big_u64(reinterpret_cast<const unsigned char*>(bytes.data()));
}

// The checksum is FNV-1a.
bool read_meta_page(ByteSpan page, MetaPage& meta) {
  uint64_t checksum = 0xCBF29CE484222325;
  for (const std::byte byte : get_clamped_range(
           page, sizeof(PageHeader), offsetof(MetaPage, checksum) - sizeof(PageHeader))) {
    checksum = (checksum ^ static_cast<uint64_t>(byte)) * 0x100000001B3;
  }
  return consume_struct(page, meta) && meta.magic == kDatabaseMagic && meta.checksum == checksum;
}

// Visits the elements of bbolt's buckets in order. Each function returns false for a malformed
// structure, or if the visitor does.
class PageTreeReader {
 public:
  using Visitor =
      std::function<bool(std::string_view bucket_name, std::string_view key, ByteSpan value)>;

  PageTreeReader(ByteSpan database, Visitor visitor)
      : database_(database), visitor_(std::move(visitor)) {}

  bool read_buckets() {
    // The first two pages hold the two latest roots.
    MetaPage other{};
    if (!read_meta_page(database_, meta_) ||
        !read_meta_page(get_clamped_range(database_, meta_.page_bytes), other)) {
      return false;
    }
    if (other.transaction > meta_.transaction) meta_ = other;
    Cursor root;
    return read_page(meta_.root_page, root, 0);
  }

  bool has_bucket(std::string_view name) const { return bucket_names_.contains(name); }

 private:
  struct Cursor {
    std::string_view bucket_name;  // Empty for the root, whose elements are the buckets.
    std::string_view last_key;
    std::string_view branch_key;  // The latest one, which no later key may precede.
  };

  bool read_page(uint64_t identifier, Cursor& cursor, int depth) {
    if (identifier >= meta_.page_count || depth > kMaxTreeDepth) return false;
    const ByteSpan page = get_clamped_range(database_, identifier * meta_.page_bytes);
    ByteSpan rest = page;
    PageHeader header{};
    if (!consume_struct(rest, header) || header.identifier != identifier) return false;
    const uint64_t page_count = uint64_t{header.overflow_page_count} + 1;
    for (uint64_t index = identifier; index < identifier + page_count; ++index) {
      if (index >= meta_.page_count || !used_pages_.insert(index).second) return false;
    }
    return read_elements(get_clamped_range(page, 0, page_count * meta_.page_bytes), cursor, depth);
  }

  // Offsets are relative to their element.
  bool read_elements(ByteSpan page, Cursor& cursor, int depth) {
    PageHeader header{};
    if (!consume_struct(page, header)) return false;
    if (header.flags != kBranchPageFlag && header.flags != kLeafPageFlag) return false;
    for (size_t index = 0; index < header.element_count; ++index) {
      const ByteSpan element = get_clamped_range(page, index * sizeof(LeafElement));
      const bool is_valid = header.flags == kBranchPageFlag
                                ? read_branch_element(element, cursor, depth)
                                : read_leaf_element(element, cursor, depth);
      if (!is_valid) return false;
    }
    return true;
  }

  bool read_branch_element(ByteSpan origin, Cursor& cursor, int depth) {
    BranchElement element{};
    if (ByteSpan rest = origin; !consume_struct(rest, element)) return false;
    cursor.branch_key = to_text(get_clamped_range(origin, element.key_offset, element.key_bytes));
    return cursor.branch_key > cursor.last_key && read_page(element.child_page, cursor, depth + 1);
  }

  bool read_leaf_element(ByteSpan origin, Cursor& cursor, int depth) {
    LeafElement element{};
    if (ByteSpan rest = origin; !consume_struct(rest, element)) return false;
    const auto key = to_text(get_clamped_range(origin, element.key_offset, element.key_bytes));
    const ByteSpan value = get_clamped_range(
        origin, uint64_t{element.key_offset} + element.key_bytes, element.value_bytes);
    if (key.size() != element.key_bytes || value.size() != element.value_bytes ||
        key <= cursor.last_key || key < cursor.branch_key) {
      return false;
    }
    cursor.last_key = key;
    // etcd nests no buckets.
    if (element.flags != (cursor.bucket_name.empty() ? kBucketElementFlag : 0)) return false;
    if (!cursor.bucket_name.empty()) return visitor_(cursor.bucket_name, key, value);
    ByteSpan inline_page = value;
    BucketHeader bucket{};
    if (!consume_struct(inline_page, bucket)) return false;
    bucket_names_.insert(key);
    Cursor bucket_cursor{.bucket_name = key};
    return bucket.root_page == 0 ? read_elements(inline_page, bucket_cursor, depth + 1)
                                 : read_page(bucket.root_page, bucket_cursor, depth + 1);
  }

  const ByteSpan database_;
  const Visitor visitor_;
  MetaPage meta_{};
  std::set<uint64_t> used_pages_;
  std::set<std::string_view> bucket_names_;
};

// Applies one element of the bucket "key". Returns false if it is malformed.
bool apply_version(std::string_view revision_key, ByteSpan encoded,
                   std::map<std::string, std::string, std::less<>>& values) {
  const bool is_deletion = revision_key.size() > kRevisionKeyBytes;
  EtcdMessage version(encoded);
  if (revision_key.size() != kRevisionKeyBytes + is_deletion ||
      revision_key[kRevisionSeparatorOffset] != '_' || !version.is_valid ||
      version.strings[kKey].empty()) {
    return false;
  }
  if (is_deletion) {
    values.erase(version.strings[kKey]);
    return revision_key.back() == 't';
  }
  values[version.strings[kKey]] = std::move(version.strings[kValue]);
  return version.integers[kModificationRevision] == load_big_endian(revision_key);
}

// A key of the bucket "alarm" is an etcdserverpb.AlarmMember.
EtcdAlarm parse_alarm(std::string_view key) {
  const EtcdMessage alarm(std::as_bytes(std::span(key)));
  return {.member_identifier = alarm.integers[1], .type = alarm.integers[2]};
}

}  // namespace

Result<DatabaseSummary> inspect_database(ByteSpan database) {
  uint64_t consistent_index = 0;
  uint64_t offset_bytes = 0;
  std::set<EtcdAlarm> alarms;
  std::map<std::string, std::string, std::less<>> values;
  PageTreeReader reader(database,
                        [&](std::string_view bucket_name, std::string_view key, ByteSpan value) {
                          if (bucket_name == "key") return apply_version(key, value, values);
                          if (bucket_name == "alarm") alarms.insert(parse_alarm(key));
                          if (bucket_name != "meta" || key != "consistent_index") return true;
                          if (value.size() != sizeof(uint64_t)) return false;
                          consistent_index = load_big_endian(to_text(value));
                          offset_bytes = value.data() - database.data();
                          return true;
                        });
  if (!reader.read_buckets()) {
    return make_error(ErrorCode::kDamaged, "etcd's database is missing or has an invalid page");
  }
  if (!reader.has_bucket("key") || (consistent_index == 0 && !values.empty())) {
    return make_error(ErrorCode::kDamaged, "etcd's database lacks its keys or consistent_index");
  }
  return verify_stored_log(values).map([&](const StoredHead& head) {
    DatabaseSummary summary{.consistent_index = consistent_index,
                            .consistent_index_offset_bytes = offset_bytes,
                            .last_record_index = head.last_index,
                            .alarms = alarms};
    if (!alarms.empty()) return summary;
    for (const std::string& key : {std::string(kHeadKey), std::string(kTruncationKey)}) {
      summary.compared_values.push_back({key, values[key]});
    }
    return summary;
  });
}

Result<> check_consistent_index(const DatabaseSummary& database, uint64_t max_raft_index) {
  if (database.consistent_index <= max_raft_index) return {};
  return make_error(ErrorCode::kDamaged,
                    "etcd's database has consistent_index={}, but its Raft log ends at {}",
                    database.consistent_index, max_raft_index);
}

}  // namespace buddy
