#pragma once

// Answers other servers' reads of snapshots on the buddy, for one role. It returns only what this
// copy would return as the primary after a swap of the roles. In every other case it refuses, and
// the sender asks the primary, so no answer of a buddy is a final error.

#include <map>

#include "replication/role/block_reader.h"

namespace buddy {

class BuddyReader {
 public:
  // `epoch` is that of the buddy's role.
  BuddyReader(ReplicaHost& host, VolumeId volume, Epoch epoch, const VolumeView& view)
      : host_(host), epoch_(epoch), view_(view), reader_(host, volume, view) {}

  // `request` names a snapshot.
  void handle_request(PendingRequest request);
  // Destroy the reader directly afterwards.
  void refuse_all_requests();

 private:
  bool can_serve(const ClientRequest& header) const;
  void finish_read(uint64_t read_number, ReplyStatus status, const Buffer& blocks);
  void send_refusal(const PendingRequest& request);

  ReplicaHost& host_;
  const Epoch epoch_;
  const VolumeView& view_;
  BlockReader reader_;
  std::map<uint64_t, PendingRequest> reads_;
  uint64_t read_count_ = 0;
};

}  // namespace buddy
