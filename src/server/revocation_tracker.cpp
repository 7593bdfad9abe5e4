#include "server/revocation_tracker.h"

namespace buddy {
namespace {

// Far above the 3 s for which a session outlasts the leader's last message.
constexpr Duration kPeerTableLifetime = 60s;

}  // namespace

void RevocationTracker::handle_controller_records(const proto::KeyRecords& records) {
  if (controller_table_.has_revocations(records)) return;
  controller_table_.merge(records);
  records_ = controller_table_.encode_revocations();
  handlers_.send_to_peers(records_);
  enforce();
}

void RevocationTracker::handle_peer_records(const proto::KeyRecords& records) {
  if (peer_table_.has_revocations(records)) return;
  peer_table_.merge(records);
  has_new_peer_records_ = true;
}

void RevocationTracker::update(MonotonicTime now, bool has_leader) {
  if (has_new_peer_records_ || !has_leader) peer_table_expiry_time_ = now + kPeerTableLifetime;
  if (now >= peer_table_expiry_time_) peer_table_ = {};
  const bool has_leader_changed = std::exchange(has_leader_, has_leader) != has_leader;
  if (std::exchange(has_new_peer_records_, false) || has_leader_changed) enforce();
}

void RevocationTracker::enforce() {
  KeyTable table = controller_table_;
  if (!has_leader_) table.merge(peer_table_.encode_revocations());
  handlers_.enforce(table);
}

}  // namespace buddy
