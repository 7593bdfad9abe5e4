#pragma once

#include <vector>

#include "attachment/attachment_table.h"
#include "replication/role/primary_log.h"

namespace buddy {

// The state after the last entry of `copy`, which may be uncommitted.
const AttachmentState& get_newest_attachment_state(const CopyState& copy);

// Adds a GatewayReport to the next control batch.
void report_gateways(ReplicaHost& host, VolumeId volume, const proto::AttachmentTable& table);

// A primary's attach entries. Every getter describes the end of the log.
class AttachmentLog {
 public:
  // `inherited_table` applies if the log has none.
  AttachmentLog(PrimaryLog& log, const std::string& inherited_table);

  const AttachmentState& get_state() const { return state_; }
  const proto::AttachmentTable& get_table() const { return table_; }
  // Those with which a write would be admitted.
  const std::vector<uint64_t>& get_writable_generations() const { return writable_generations_; }
  // Of the last attach entry, or 0 if that was committed before this epoch.
  Sequence get_sequence() const { return sequence_; }
  bool is_committed() const { return sequence_ <= log_.get_copy().watermark; }

  ClusterVersion get_cluster_version() const { return log_.get_cluster_version(); }

  // Whether the entry that was committed at `sequence` in the earlier `epoch` is missing.
  bool lacks_entry(Epoch epoch, Sequence sequence) const;
  // Call it before appending another kind of entry for the writer of `generation`, or 0 for none.
  // The entry may take the sequence of another writer's lost one, which later primaries must still
  // be able to see. Returns false if the log has no room for the attach entry that this needs.
  [[nodiscard]] bool try_log_epoch_start(uint64_t generation);

  // A full disk does not prevent it.
  bool can_append() const;
  // Keeps the rest of the state.
  void append_table(const proto::AttachmentTable& table);
  // Changes nothing else.
  void append_records(std::vector<WriteRecord> records);
  void append_state(AttachmentState state);

 private:
  void load_state(AttachmentState state);
  bool is_epoch_start_due() const;
  void add_epoch_start();

  PrimaryLog& log_;
  AttachmentState state_;
  proto::AttachmentTable table_;
  std::vector<uint64_t> writable_generations_;
  Sequence sequence_ = 0;
  const Sequence inherited_sequence_ = log_.get_copy().get_last_sequence();
  bool is_epoch_start_logged_ = false;
};

}  // namespace buddy
