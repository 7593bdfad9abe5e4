#pragma once

#include <map>
#include <memory>
#include <vector>

#include "server/address_book.h"
#include "server/link.h"

namespace buddy {

// One link per peer. A link stays open while it is referenced, names a partner, or the peer needs
// it.
class LinkTable {
 public:
  LinkTable(LinkContext context, const AddressBook& addresses);

  std::shared_ptr<Link> get_link(DiskId peer);
  // Keeps warm links to `partners`, so that a failover needs no new connection.
  void set_partners(const google::protobuf::RepeatedField<uint64_t>& partners);
  void set_condition(proto::ServerCondition condition);
  void accept_connection(std::unique_ptr<Connection> connection, const Frame& first_frame);

  // Call every kHeartbeatInterval.
  void maintain();

  std::vector<DiskId> list_unreachable_peers() const;
  std::vector<DiskId> list_linked_peers() const;
  bool is_congested(DiskId peer) const;
  size_t get_link_count() const { return links_.size(); }
  // True for a limited time after several links have all become silent. Also while every link that
  // is not silent has been congested recently, unless `partner` has been silent for that time.
  bool is_isolated(DiskId partner) const;

 private:
  void detect_failures();

  LinkContext context_;
  const AddressBook& addresses_;
  std::map<DiskId, std::shared_ptr<Link>> links_;
  std::vector<std::shared_ptr<Link>> partners_;
  std::unique_ptr<Timer> detection_timer_;
  MonotonicTime next_detection_time_;
  // Of links with a session only, so that a failed connection attempt does not extend the
  // isolation.
  MonotonicTime latest_suspicion_ = MonotonicTime::min();
  MonotonicTime isolation_end_ = MonotonicTime::min();
  bool is_every_link_congested_ = false;
};

}  // namespace buddy
