#pragma once

// Reads snapshots. Any number of clients may do so, beside the volume's attached one. The runtime's
// rules on threads and callbacks apply.

#include <map>

#include "client/client.h"

namespace buddy {

struct SnapshotInfo {
  VolumeId volume{};
  Sequence sequence = 0;
  uint64_t size_bytes = 0;
  // From look_up_snapshot: the sequences of the volume's snapshots up to this one, by name.
  std::map<std::string, Sequence> earlier_snapshots;
  // Of the same snapshots. Random, so they differ between clusters and between uses of a name.
  std::map<std::string, uint64_t> snapshot_ids;
  // For open_snapshot: its queries carry kImportFlag.
  bool is_import = false;
};

// Requests that would change it fail with kInvalidArgument, and all requests fail with kNotFound
// once it has been deleted.
class OpenSnapshot : public AttachedVolume {
 public:
  virtual const SnapshotInfo& get_snapshot_info() const = 0;
  // Describes a non-empty prefix of the range. BlockStatus::is_zero means that nothing was written
  // or zeroed there between the snapshot at `earlier` and this one.
  virtual void get_changes(Sequence earlier, uint64_t offset_bytes, uint64_t length_bytes,
                           Callback<std::vector<BlockStatus>> callback) = 0;
};

class SnapshotClient {
 public:
  virtual ~SnapshotClient() = default;

  // `path` is VOLUME@NAME.
  virtual void look_up_snapshot(const std::string& path,
                                Client::Callback<SnapshotInfo> callback) = 0;
  // Sends nothing. The result must not outlive this object.
  virtual std::shared_ptr<OpenSnapshot> open_snapshot(SnapshotInfo info) = 0;

  void open_snapshot(const std::string& path,
                     Client::Callback<std::shared_ptr<AttachedVolume>> callback) {
    look_up_snapshot(path, [this, callback = std::move(callback)](Result<SnapshotInfo> info) {
      if (!info) return callback(tl::unexpected(std::move(info.error())));
      callback(open_snapshot(std::move(*info)));
    });
  }
};

// It connects to the controllers at its first use.
std::unique_ptr<SnapshotClient> create_snapshot_client(Runtime& runtime, ClientOptions options);

}  // namespace buddy
