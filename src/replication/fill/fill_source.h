#pragma once

#include <functional>
#include <optional>

#include "replication/replica_host.h"
#include "replication/role/read_queue.h"
#include "rpc/fill_messages.h"
#include "rpc/range_codec.h"

namespace buddy {

// The source's side of one fill: turns the copy's blocks into FillData frames, one at a time.
// A damaged block is sent as a marker with its version, which source and target then repair.
// A clone could not repair its parent's block, so that fill stops there unless the block is lost.
class FillSource {
 public:
  struct Chunk {
    FillData header;
    Buffer payload;
    uint64_t data_bytes = 0;
    uint64_t max_data_bytes = 0;  // The limit under which it was read.

    // Whether reading it again under `new_max_data_bytes` is needed to keep it within a burst.
    bool is_oversized(uint64_t new_max_data_bytes) const {
      return new_max_data_bytes < max_data_bytes &&
             payload.size() > get_max_payload_bytes(new_max_data_bytes);
    }
    // Whether reading it again under `new_max_data_bytes` would save a frame.
    bool is_undersized(uint64_t new_max_data_bytes) const {
      return header.next_block != kMaxVolumeBlocks && 2 * max_data_bytes < new_max_data_bytes;
    }
  };

  // Returns false if the order is outdated or malformed. Otherwise applies the tail through the
  // order's keep_through, so that the copy's blocks cover the ranges. A parent's snapshot must have
  // been applied already, because the order does not establish that the tail is committed.
  static bool accept_order(ReplicaHost& host, const proto::FillOrder& order);

  // `on_chunk_ready` may run inside read_chunk, and must not call back into this object.
  FillSource(ReplicaHost& host, const proto::FillOrder& order, uint64_t first_block,
             std::function<void()> on_chunk_ready);

  static Buffer encode_ranges(const proto::FillOrder& order);

  // No chunk is being read or is ready, and one remains.
  bool can_read() const { return !is_reading_ && !chunk_ && !is_finished_; }
  // Starts reading the next chunk. Requires can_read().
  void read_chunk(uint64_t max_data_bytes, DiskScheduler::Class work_class);
  const std::optional<Chunk>& get_chunk() const { return chunk_; }
  // The chunk has been sent; the next one follows it.
  void advance();
  // The chunk will be read again.
  void discard_chunk();
  bool is_finished() const { return is_finished_; }

 private:
  // With the ranges, the snapshot list and the extents' headers.
  static uint64_t get_max_payload_bytes(uint64_t max_data_bytes) { return 2 * max_data_bytes; }

  void handle_scan(ScanResult result, uint64_t max_data_bytes);
  // Calls `on_lost` if every copy of the parent holds `blocks` corrupt or not at all. If one of
  // them is repaired instead, the flow reads the chunk again.
  void confirm_parent_loss(const std::vector<DamagedBlock>& blocks, std::function<void()> on_lost);
  void accept_scan(ScanResult result, uint64_t max_data_bytes);
  // Returns false if the result must not be sent.
  bool convert_parent_blocks(ScanResult& result) const;
  void set_chunk(uint64_t max_data_bytes);

  ReplicaHost& host_;
  const VolumeId volume_;
  const VolumeId source_volume_;  // The parent, if `volume_` is a clone that copies it.
  const std::optional<Sequence> parent_snapshot_;
  const Epoch number_;
  const SequenceRanges ranges_;
  std::function<void()> on_chunk_ready_;
  uint64_t next_block_;
  bool is_reading_ = false;
  bool is_finished_ = false;
  // What remains to be sent. The versions of one block may need several chunks.
  std::optional<ScanResult> scan_;
  bool is_scan_partly_sent_ = false;
  size_t chunk_extent_count_ = 0;
  std::optional<Chunk> chunk_;
  ReadQueue reads_{host_.get_disk_scheduler(), VolumeId{}};
  Lifetime lifetime_;
};

}  // namespace buddy
