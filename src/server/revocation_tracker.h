#pragma once

// Which keys a server refuses.
//
// Every controller sends its revocations on a new channel and after each change. A server accepts
// no connection before a leader has accepted it, so it has them first after a restart too. It never
// forgets one while it runs. See also RevocationArchive.
//
// Servers pass on to their peers what they have from controllers, so that revocations reach a
// server that is cut off from all controllers. Peers are less trusted: what they send counts only
// while there is no leader, goes no further, and is discarded once a leader has had time to send
// it.

#include <functional>

#include "common/units.h"
#include "rpc/key_table.h"

namespace buddy {

class RevocationTracker {
 public:
  struct Handlers {
    std::function<void(const KeyTable&)> enforce;
    std::function<void(const proto::KeyRecords&)> send_to_peers;
  };

  explicit RevocationTracker(Handlers handlers) : handlers_(std::move(handlers)) {}

  void handle_controller_records(const proto::KeyRecords& records);
  // Takes effect at the next update.
  void handle_peer_records(const proto::KeyRecords& records);
  // Call periodically.
  void update(MonotonicTime now, bool has_leader);

  // What a new peer gets.
  const proto::KeyRecords& get_records() const { return records_; }

 private:
  void enforce();

  const Handlers handlers_;
  KeyTable controller_table_;
  proto::KeyRecords records_;  // Of controller_table_.
  KeyTable peer_table_;
  bool has_new_peer_records_ = false;
  bool has_leader_ = false;
  MonotonicTime peer_table_expiry_time_{};
};

}  // namespace buddy
