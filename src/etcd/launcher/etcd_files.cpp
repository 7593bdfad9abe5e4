#include "etcd/launcher/etcd_files.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <fstream>
#include <set>

#include <google/protobuf/unknown_field_set.h>
#include <boost/crc.hpp>

#include "common/buffer.h"
#include "common/units.h"
#include "runtime/file_descriptor.h"

namespace buddy {
namespace {

namespace fs = std::filesystem;

constexpr size_t kSectorBytes = 512;
constexpr size_t kPreallocatedSegmentBytes = 64'000'000;

Buffer read_file_or_empty(const fs::path& path) {
  std::error_code error;
  const uintmax_t size = fs::file_size(path, error);
  const Buffer content = Buffer::allocate(error ? 0 : size);
  std::ifstream file(path, std::ios::binary);
  file.read(reinterpret_cast<char*>(content.data()), static_cast<std::streamsize>(content.size()));
  return content.slice(0, file.gcount());
}

bool is_zero(ByteSpan bytes) {
  return bytes.empty() || (bytes[0] == std::byte{0} &&
                           std::memcmp(bytes.data(), bytes.data() + 1, bytes.size() - 1) == 0);
}

ByteSpan get_clamped_range(ByteSpan bytes, uint64_t offset, uint64_t size = UINT64_MAX) {
  bytes = bytes.subspan(std::min<uint64_t>(offset, bytes.size()));
  return bytes.first(std::min<uint64_t>(size, bytes.size()));
}

// A protobuf message with at most one bytes field, read without its schema.
struct Message {
  explicit Message(ByteSpan encoded) {
    using google::protobuf::UnknownField;
    google::protobuf::UnknownFieldSet fields;
    is_valid = fields.ParseFromArray(encoded.data(), static_cast<int>(encoded.size()));
    for (int index = 0; index < fields.field_count(); ++index) {
      const UnknownField& field = fields.field(index);
      if (field.type() == UnknownField::TYPE_LENGTH_DELIMITED) data = field.length_delimited();
      if (field.type() == UnknownField::TYPE_VARINT && field.number() < std::ssize(integers)) {
        integers[field.number()] = field.varint();
      }
    }
  }

  bool is_valid = false;
  std::array<uint64_t, 4> integers{};  // By field number.
  std::string data;
};

// Numbers the fields from 1, with `data` last.
std::string encode_message(std::initializer_list<uint64_t> integers, const std::string& data = {}) {
  google::protobuf::UnknownFieldSet fields;
  for (const uint64_t integer : integers) fields.AddVarint(fields.field_count() + 1, integer);
  if (!data.empty()) fields.AddLengthDelimited(fields.field_count() + 1, data);
  std::string encoded;
  fields.SerializeToString(&encoded);
  return encoded;
}

// An InternalRaftRequest of etcd with a PutRequest.
std::string encode_put_request(const KeyValue& entry) {
  google::protobuf::UnknownFieldSet put;
  put.AddLengthDelimited(1, entry.key);
  put.AddLengthDelimited(2, entry.value);
  google::protobuf::UnknownFieldSet request;
  put.SerializeToString(request.AddLengthDelimited(4));
  request.AddLengthDelimited(100, encode_message({/*identifier=*/1}));  // The header.
  std::string encoded;
  request.SerializeToString(&encoded);
  return encoded;
}

class WriteAheadLogReader {
 public:
  enum class Ending { kClean, kIrregular, kDamaged };

  // A segment is a sequence of frames: a 64-bit length, a record, and padding to 8 bytes.
  Ending read_segment(ByteSpan segment) {
    for (uint64_t offset = 0;;) {
      end_offset_ = offset;
      ByteSpan rest = get_clamped_range(segment, offset);
      uint64_t length = 0;
      if (!consume_struct(rest, length) || length == 0) {
        return is_zero(rest) ? Ending::kClean : Ending::kIrregular;
      }
      length &= kLengthMask;
      if (length > rest.size()) return Ending::kDamaged;
      const uint64_t begin = offset + sizeof(length);
      offset = begin + divide_rounding_up(length, 8) * 8;
      if (read_record(Message(rest.first(length)))) continue;
      if (!has_zero_sector(segment, begin, offset)) return Ending::kDamaged;
      return is_zero(get_clamped_range(segment, offset)) ? Ending::kClean : Ending::kIrregular;
    }
  }

  RaftPosition get_position() const { return position_; }
  // Where the valid records of the last segment end.
  uint64_t get_end_offset() const { return end_offset_; }

  // Returns the next frames: a Raft entry with `request`, and a hard state that commits it.
  std::string encode_commit_frames(const std::string& request) {
    const uint64_t term = std::max(term_, position_.term) + kRaftTermMargin;
    const uint64_t index = position_.index + 1;
    const std::string frame =
        encode_frame(kEntry, encode_message({/*type=*/0, term, index}, request));
    return frame + encode_frame(kState, encode_message({term, /*vote=*/0, index}));
  }

 private:
  static constexpr uint64_t kLengthMask = (uint64_t{1} << 56) - 1;
  // Raft needs (term, index) to identify an entry, and other members may have reached later terms.
  static constexpr uint64_t kRaftTermMargin = 1'000'000;
  enum RecordType { kEntry = 2, kState = 3, kChecksum = 4, kSnapshot = 5 };

  std::string encode_frame(RecordType type, const std::string& data) {
    checksum_ = extend_checksum(data);
    std::string record = encode_message({type, checksum_}, data);
    const uint64_t padding_bytes = -record.size() % 8;
    const uint64_t length = record.size() | (padding_bytes == 0 ? 0 : (0x80 | padding_bytes) << 56);
    record.insert(0, reinterpret_cast<const char*>(&length), sizeof(length));
    return record.append(padding_bytes, '\0');
  }

  // etcd's own test for a torn write.
  static bool has_zero_sector(ByteSpan segment, uint64_t begin, uint64_t end) {
    while (begin < end) {
      const uint64_t size = std::min(end - begin, kSectorBytes - begin % kSectorBytes);
      if (is_zero(get_clamped_range(segment, begin, size))) return true;
      begin += size;
    }
    return false;
  }

  // Each record carries the CRC-32C of all data so far.
  uint32_t extend_checksum(const std::string& data) const {
    boost::crc_optimal<32, 0x1EDC6F41, ~0U, ~0U, true, true> crc(
        boost::detail::reflect_unsigned(~checksum_));
    crc.process_bytes(data.data(), data.size());
    return crc.checksum();
  }

  bool read_record(const Message& record) {
    const uint64_t type = record.integers[1];
    const auto checksum = static_cast<uint32_t>(record.integers[2]);
    if (!record.is_valid || type == 0) return false;
    if (type == kChecksum) {
      const bool is_continuous = checksum_ == 0 || checksum_ == checksum;
      checksum_ = checksum;
      return is_continuous;
    }
    if (extend_checksum(record.data) != checksum) return false;
    checksum_ = checksum;

    const auto fields = Message(std::as_bytes(std::span(record.data))).integers;
    if (type == kState) term_ = fields[1];
    if (type == kEntry) position_ = {.term = fields[2], .index = fields[3]};
    if (type == kSnapshot) position_ = std::max(position_, {.term = fields[2], .index = fields[1]});
    return true;
  }

  uint32_t checksum_ = 0;
  uint64_t end_offset_ = 0;
  uint64_t term_ = 0;
  RaftPosition position_;
};

// A tool that restores a file and its modification time leaves a later change time.
bool was_last_changed_by_write(const fs::path& path) {
  struct stat status {};
  return stat(path.c_str(), &status) == 0 && status.st_ctim.tv_sec == status.st_mtim.tv_sec &&
         status.st_ctim.tv_nsec == status.st_mtim.tv_nsec;
}

std::set<fs::path> list_segments(const fs::path& directory) {
  std::set<fs::path> segments;
  std::error_code ignored;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory, ignored)) {
    if (entry.path().extension() == ".wal") segments.insert(entry.path());
  }
  return segments;
}

Result<WriteAheadLogSummary> read_segments(const std::set<fs::path>& segments,
                                           WriteAheadLogReader& reader) {
  using Ending = WriteAheadLogReader::Ending;
  bool is_last_segment_unmodified = false;
  for (const fs::path& path : segments) {
    const Buffer segment = read_file_or_empty(path);
    const Ending ending = reader.read_segment(segment.span());
    if (ending == Ending::kDamaged || (ending != Ending::kClean && path != *segments.rbegin())) {
      return make_error(ErrorCode::kDamaged, "{} has an invalid record", path.string());
    }
    is_last_segment_unmodified = ending == Ending::kClean &&
                                 segment.size() >= kPreallocatedSegmentBytes &&
                                 was_last_changed_by_write(path);
  }
  if (reader.get_position().index == 0) {
    return make_error(ErrorCode::kNotFound, "the write-ahead log has no entry");
  }
  return WriteAheadLogSummary{reader.get_position(), is_last_segment_unmodified};
}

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

constexpr uint32_t kDatabaseMagic = 0xED0CDAED;
constexpr uint16_t kBranchPageFlag = 1;
constexpr uint16_t kLeafPageFlag = 2;
constexpr uint32_t kBucketElementFlag = 1;

// Appends the page's children to `pending`. Returns false if the page is malformed.
bool inspect_page(ByteSpan page, uint64_t identifier, std::vector<uint64_t>& pending) {
  PageHeader header{};
  if (!consume_struct(page, header) || header.identifier != identifier) return false;
  if (header.flags != kBranchPageFlag && header.flags != kLeafPageFlag) return false;
  for (size_t index = 0; index < header.element_count; ++index) {
    const ByteSpan origin = page;  // Offsets are relative to their element.
    if (header.flags == kBranchPageFlag) {
      BranchElement element{};
      if (!consume_struct(page, element)) return false;
      pending.push_back(element.child_page);
      continue;
    }
    LeafElement element{};
    if (!consume_struct(page, element) || element.key_bytes == 0) return false;
    ByteSpan value = get_clamped_range(origin, uint64_t{element.key_offset} + element.key_bytes,
                                       element.value_bytes);
    if (value.size() != element.value_bytes) return false;
    uint64_t bucket_root = 0;  // 0 for a bucket that is stored inline.
    if (element.flags == kBucketElementFlag && !consume_struct(value, bucket_root)) return false;
    if (bucket_root != 0) pending.push_back(bucket_root);
  }
  return true;
}

}  // namespace

Result<WriteAheadLogSummary> inspect_write_ahead_log(const fs::path& directory) {
  WriteAheadLogReader reader;
  return read_segments(list_segments(directory), reader);
}

Result<> commit_write_ahead_log(const fs::path& directory, const KeyValue& marker) {
  const std::set<fs::path> segments = list_segments(directory);
  WriteAheadLogReader reader;
  RETURN_IF_ERROR(read_segments(segments, reader));
  const std::string frames = reader.encode_commit_frames(encode_put_request(marker));
  const auto offset = static_cast<off_t>(reader.get_end_offset());
  const FileDescriptor file(open(segments.rbegin()->c_str(), O_WRONLY | O_CLOEXEC));
  if (!file.is_open() || ftruncate(file.get(), offset) != 0 ||
      pwrite(file.get(), frames.data(), frames.size(), offset) != std::ssize(frames) ||
      fsync(file.get()) != 0) {
    return make_error(ErrorCode::kIoError, "cannot append to {}: {}", segments.rbegin()->string(),
                      describe_errno(errno));
  }
  return {};
}

Result<> inspect_database(const fs::path& path) {
  const Buffer content = read_file_or_empty(path);
  if (content.empty()) return make_error(ErrorCode::kNotFound, "{} is missing", path.string());
  const ByteSpan database = content.span();

  // The first two pages hold the two latest roots.
  MetaPage meta{};
  MetaPage other{};
  ByteSpan bytes = database;
  bool is_valid = consume_struct(bytes, meta);
  bytes = get_clamped_range(database, meta.page_bytes);
  is_valid = is_valid && consume_struct(bytes, other) && meta.magic == kDatabaseMagic &&
             other.magic == kDatabaseMagic;
  if (other.transaction > meta.transaction) meta = other;

  std::set<uint64_t> visited;
  std::vector<uint64_t> pending = {meta.root_page};
  while (is_valid && !pending.empty()) {
    const uint64_t identifier = pending.back();
    pending.pop_back();
    is_valid = visited.insert(identifier).second &&
               inspect_page(get_clamped_range(database, identifier * meta.page_bytes), identifier,
                            pending);
  }
  if (!is_valid) return make_error(ErrorCode::kDamaged, "{} has an invalid page", path.string());
  return {};
}

}  // namespace buddy
