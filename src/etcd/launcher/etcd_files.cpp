#include "etcd/launcher/etcd_files.h"

#include <fcntl.h>

#include <algorithm>
#include <set>

#include <google/protobuf/unknown_field_set.h>
#include <boost/crc.hpp>

#include "common/buffer.h"
#include "common/units.h"
#include "etcd/launcher/etcd_encoding.h"
#include "etcd/launcher/unapplied_append.h"
#include "runtime/file_descriptor.h"

namespace buddy {
namespace {

namespace fs = std::filesystem;

constexpr size_t kSectorBytes = 512;

bool is_zero(ByteSpan bytes) {
  return bytes.empty() || (bytes[0] == std::byte{0} &&
                           std::memcmp(bytes.data(), bytes.data() + 1, bytes.size() - 1) == 0);
}

// Numbers the fields from 1, with `data` last.
std::string encode_message(std::initializer_list<uint64_t> integers, const std::string& data = {}) {
  google::protobuf::UnknownFieldSet fields;
  for (const uint64_t integer : integers) fields.AddVarint(fields.field_count() + 1, integer);
  if (!data.empty()) fields.AddLengthDelimited(fields.field_count() + 1, data);
  std::string encoded;
  fields.SerializeToString(&encoded);
  return encoded;
}

// The fields of etcd's InternalRaftRequest.
enum RequestField { kPutRequest = 4, kAlarmRequest = 10 };

std::string encode_request(RequestField field, const std::string& content) {
  google::protobuf::UnknownFieldSet request;
  request.AddLengthDelimited(field, content);
  request.AddLengthDelimited(100, encode_message({/*identifier=*/1}));  // The header.
  std::string encoded;
  request.SerializeToString(&encoded);
  return encoded;
}

std::string encode_put_request(const KeyValue& entry) {
  google::protobuf::UnknownFieldSet put;
  put.AddLengthDelimited(1, entry.key);
  put.AddLengthDelimited(2, entry.value);
  std::string encoded;
  put.SerializeToString(&encoded);
  return encode_request(kPutRequest, encoded);
}

// etcd ignores it if `alarm` is not active.
std::string encode_deactivation_request(EtcdAlarm alarm) {
  return encode_request(kAlarmRequest, encode_message({/*action=DEACTIVATE*/ 2,
                                                       alarm.member_identifier, alarm.type}));
}

// A ConfChange of Raft.
std::string encode_voter_change(uint64_t member_identifier, Json context) {
  context["id"] = member_identifier;
  return encode_message({/*identifier=*/1, /*type=AddNode*/ 0, member_identifier}, context.dump());
}

// For a member that stopped before it had received its own addition. etcd ignores it for any other.
// It would also ignore it if another member had the same peer URL, as this one's previous identity
// does. So the URL is a placeholder, which MemberPeers::publish_peer_address replaces.
std::string encode_addition(uint64_t member_identifier) {
  const std::string url =
      make_member_url(fmt::format("127.{}.{}.{}:0", member_identifier >> 16 & 0xFF,
                                  member_identifier >> 8 & 0xFF, member_identifier & 0xFF));
  return encode_voter_change(member_identifier, {{"peerURLs", Json::array({url})}});
}

// For a learner. etcd ignores it for a member that has a vote.
std::string encode_promotion(uint64_t member_identifier) {
  return encode_voter_change(member_identifier, {{"isPromote", true}});
}

// CRC-32C.
uint32_t extend_checksum(uint32_t checksum, const std::string& data) {
  boost::crc_optimal<32, 0x1EDC6F41, ~0U, ~0U, true, true> crc(
      boost::detail::reflect_unsigned(~checksum));
  crc.process_bytes(data.data(), data.size());
  return crc.checksum();
}

class WriteAheadLogReader {
 public:
  enum class Ending { kClean, kIrregular, kDamaged };

  explicit WriteAheadLogReader(std::vector<KeyValue> compared_values = {})
      : append_finder_(std::move(compared_values)) {}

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
      if (read_record(EtcdMessage(rest.first(length)))) continue;
      if (!has_zero_sector(segment, begin, offset)) return Ending::kDamaged;
      return is_zero(get_clamped_range(segment, offset)) ? Ending::kClean : Ending::kIrregular;
    }
  }

  RaftPosition get_position() const { return position_; }
  uint64_t get_cluster_identifier() const { return cluster_identifier_; }
  uint64_t get_member_identifier() const { return member_identifier_; }
  std::optional<uint64_t> get_unapplied_append_index() const {
    return append_finder_.get_append_index();
  }
  // An append that an alarm has rejected would succeed if it were applied again after the alarm.
  uint64_t get_replay_index() const {
    return std::max(commit_index_, append_finder_.get_alarm_end_index());
  }
  // etcd ignores a snapshot that it received just before a crash, without the hard state after it.
  RaftPosition find_committed_snapshot() const {
    const auto latest =
        std::find_if(snapshots_.rbegin(), snapshots_.rend(),
                     [&](RaftPosition entry) { return entry.index <= commit_index_; });
    return latest == snapshots_.rend() ? RaftPosition() : *latest;
  }
  // Where the valid records of the last segment end.
  uint64_t get_end_offset() const { return end_offset_; }

  // Includes those of overwritten entries and those that are no longer active.
  const std::set<EtcdAlarm>& get_alarms() const { return alarms_; }
  // Of the entry that removes this member from the cluster.
  std::optional<uint64_t> get_removal_index() const { return removal_index_; }

  // Returns the next frames: Raft entries with `requests` and with this member's addition and
  // promotion, and a hard state that commits them.
  std::string encode_commit_frames(const std::vector<std::string>& requests) {
    const uint64_t term = std::max(term_, position_.term) + kRaftTermMargin;
    uint64_t index = position_.index;
    std::string frames;
    const auto append_entry = [&](EntryType type, const std::string& data) {
      frames += encode_frame(kEntry, encode_message({type, term, ++index}, data));
    };
    for (const std::string& request : requests) append_entry(kRequestEntry, request);
    append_entry(kMembershipEntry, encode_addition(member_identifier_));
    append_entry(kMembershipEntry, encode_promotion(member_identifier_));
    return frames + encode_frame(kState, encode_message({term, /*vote=*/0, index}));
  }

 private:
  static constexpr uint64_t kLengthMask = (uint64_t{1} << 56) - 1;
  // Raft needs (term, index) to identify an entry, and other members may have reached later terms.
  static constexpr uint64_t kRaftTermMargin = 1'000'000;
  enum RecordType { kMetadata = 1, kEntry = 2, kState = 3, kChecksum = 4, kSnapshot = 5 };
  enum EntryType { kRequestEntry = 0, kMembershipEntry = 1 };

  std::string encode_frame(RecordType type, const std::string& data) {
    checksum_ = extend_checksum(checksum_, data);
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

  // Each record carries the checksum of all data so far.
  bool read_record(const EtcdMessage& record) {
    const uint64_t type = record.integers[1];
    const auto checksum = static_cast<uint32_t>(record.integers[2]);
    if (!record.is_valid || type == 0) return false;
    if (type == kChecksum) {
      const bool is_continuous = checksum_ == 0 || checksum_ == checksum;
      checksum_ = checksum;
      return is_continuous;
    }
    const std::string& data = record.strings[3];
    if (extend_checksum(checksum_, data) != checksum) return false;
    checksum_ = checksum;

    const EtcdMessage message(std::as_bytes(std::span(data)));
    const auto& fields = message.integers;
    if (type == kMetadata) member_identifier_ = fields[1];
    if (type == kMetadata) cluster_identifier_ = fields[2];
    if (type == kState) term_ = fields[1];
    if (type == kState) commit_index_ = fields[3];
    if (type == kSnapshot) add_snapshot({.term = fields[2], .index = fields[1]});
    if (type == kEntry) {
      position_ = {.term = fields[2], .index = fields[3]};
      const std::string_view request = message.strings[4];
      append_finder_.add_entry(position_.index, fields[1] == kRequestEntry ? request : "");
      if (fields[1] == kRequestEntry) collect_alarm(request);
      if (removal_index_ >= position_.index) removal_index_.reset();  // The entry is overwritten.
      if (fields[1] == kMembershipEntry && !removal_index_ && is_own_removal(request)) {
        removal_index_ = position_.index;
      }
    }
    return true;
  }

  bool is_own_removal(std::string_view encoded_change) const {
    const EtcdMessage change(std::as_bytes(std::span(encoded_change)));
    return change.integers[2] == /*RemoveNode*/ 1 && change.integers[3] == member_identifier_;
  }

  void collect_alarm(std::string_view request) {
    const EtcdMessage message(std::as_bytes(std::span(request)));
    if (message.strings[kAlarmRequest].empty()) return;
    const EtcdMessage alarm(std::as_bytes(std::span(message.strings[kAlarmRequest])));
    alarms_.insert({.member_identifier = alarm.integers[2], .type = alarm.integers[3]});
  }

  void add_snapshot(RaftPosition snapshot) {
    snapshots_.insert(snapshot);
    // The member's own snapshots lie within its log.
    if (snapshot.term > position_.term || snapshot.index > position_.index) {
      append_finder_.discard_entries();
    }
    position_ = std::max(position_, snapshot);
  }

  UnappliedAppendFinder append_finder_;
  uint32_t checksum_ = 0;
  uint64_t end_offset_ = 0;
  uint64_t term_ = 0;
  uint64_t commit_index_ = 0;
  uint64_t member_identifier_ = 0;
  uint64_t cluster_identifier_ = 0;
  RaftPosition position_;
  std::set<RaftPosition> snapshots_;
  std::set<EtcdAlarm> alarms_;
  std::optional<uint64_t> removal_index_;
};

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
  for (const fs::path& path : segments) {
    const Buffer segment = read_file_or_empty(path);
    const Ending ending = reader.read_segment(segment.span());
    if (ending == Ending::kDamaged || (ending != Ending::kClean && path != *segments.rbegin())) {
      return make_error(ErrorCode::kDamaged, "{} has an invalid record", path.string());
    }
  }
  if (reader.get_position().index == 0) {
    return make_error(ErrorCode::kNotFound, "the write-ahead log has no entry");
  }
  return WriteAheadLogSummary{reader.get_position(),
                              reader.find_committed_snapshot(),
                              reader.get_cluster_identifier(),
                              reader.get_member_identifier(),
                              reader.get_unapplied_append_index(),
                              reader.get_replay_index()};
}

}  // namespace

Result<WriteAheadLogSummary> inspect_write_ahead_log(const fs::path& directory,
                                                     std::vector<KeyValue> compared_values) {
  WriteAheadLogReader reader(std::move(compared_values));
  return read_segments(list_segments(directory), reader);
}

Result<> commit_write_ahead_log(const fs::path& directory, const KeyValue& marker,
                                const std::set<EtcdAlarm>& database_alarms) {
  const std::set<fs::path> segments = list_segments(directory);
  WriteAheadLogReader reader;
  RETURN_IF_ERROR(read_segments(segments, reader));
  if (const std::optional<uint64_t> removal_index = reader.get_removal_index()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "Raft entry {} in {} removes this member, so it cannot be the sole survivor: "
                      "use another member's disk, or restore a backup",
                      *removal_index, directory.string());
  }
  std::set<EtcdAlarm> alarms = reader.get_alarms();
  alarms.insert(database_alarms.begin(), database_alarms.end());
  std::vector<std::string> requests;
  std::ranges::transform(alarms, std::back_inserter(requests), encode_deactivation_request);
  requests.push_back(encode_put_request(marker));
  const std::string frames = reader.encode_commit_frames(requests);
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

Result<> inspect_raft_snapshot(const fs::path& directory, RaftPosition position) {
  const fs::path path =
      directory / fmt::format("{:016x}-{:016x}.snap", position.term, position.index);
  const EtcdMessage snapshot(read_file_or_empty(path).span());
  const std::string& data = snapshot.strings[2];
  if (!data.empty() && extend_checksum(0, data) == snapshot.integers[1]) return {};
  return make_error(ErrorCode::kDamaged, "{} is missing or fails its checksum", path.string());
}

}  // namespace buddy
