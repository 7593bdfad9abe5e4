#pragma once

// A snapshot, which is also the backup format, is a series of LogRecords. Each one is preceded by
// a SnapshotRecordHeader, and a header with size_bytes 0 ends the series.

#include <optional>
#include <string>
#include <string_view>

#include "control/state/state_machine.h"

namespace buddy {

struct SnapshotRecordHeader {
  uint32_t magic = 0x4e534442;  // "BDSN"
  uint32_t size_bytes = 0;
  uint64_t checksum = 0;
};

proto::DiskEntry encode_disk(const Disk& disk);
proto::VolumeEntry encode_volume(const ClusterState& state, const Volume& volume);
proto::ClusterEntry encode_cluster(const ClusterState& state);
// The entries that rebuild the disks, the servers and the counters.
std::vector<proto::LogEntry> encode_fleet(const ClusterState& state);

// Encodes the state as it was at construction, in slices, while records continue to be applied.
class SnapshotWriter {
 public:
  explicit SnapshotWriter(const ClusterState& state);

  uint64_t get_log_index() const { return log_index_; }
  // Call it before `volume` is modified.
  void preserve_volume(const Volume& volume);
  // Encodes about a millisecond's worth. Returns the snapshot when it is complete.
  std::optional<std::string> write_slice();

 private:
  void add_volume(const Volume& volume);
  // Returns whether no name remains. A name may get its status of a later record, which is harmless
  // because that record sets the status again, and a restore discards the names.
  bool add_directory_slice();
  void flush_record();

  const ClusterState& state_;
  const uint64_t log_index_;
  // Volumes above this identifier or in these ranges were recorded after the snapshot began.
  const VolumeId last_volume_id_;
  const SequenceRanges unrecorded_ids_;
  // The volumes through cursor_, and those in preserved_volumes_, have been encoded.
  VolumeId cursor_{};
  absl::btree_set<VolumeId> preserved_volumes_;
  CellDirectory::NameKey name_cursor_;
  proto::LogRecord record_;
  std::string data_;
};

// Decodes a snapshot that arrives in parts of any size. After an error it is unusable.
class SnapshotReader {
 public:
  SnapshotReader(uint64_t total_bytes, ClusterVersion newest_version)
      : total_bytes_(total_bytes), machine_(newest_version) {}

  // Applies the records that `data` completes.
  Result<> add_bytes(std::string_view data);
  uint64_t get_received_bytes() const { return received_bytes_; }
  uint64_t get_total_bytes() const { return total_bytes_; }
  // Fails if the end of the series is missing.
  Result<StateMachine> finish();

 private:
  tl::unexpected<Error> make_damage_error() const;

  const uint64_t total_bytes_;
  StateMachine machine_;
  uint64_t received_bytes_ = 0;
  uint64_t applied_bytes_ = 0;
  std::string partial_record_;
  bool has_ended_ = false;
};

Result<StateMachine> load_snapshot(std::string_view data,
                                   ClusterVersion newest_version = kTestVersion);

}  // namespace buddy
