#pragma once

#include <map>

#include "frontend/gateway_context.h"
#include "frontend/replacement/replacement_link.h"

namespace buddy {

// One loop's part of a replacement in the successor. Destroying it closes the connections that it
// has not passed on.
class ConnectionReceiver {
 public:
  struct Handlers {
    // Gets all connections of an open group, or one without a group. It must add them to the group
    // before it reads any.
    std::function<void(const std::shared_ptr<ConnectionGroup>&, std::vector<ReplacementRecord>)>
        adopt_connections;
    // No announced group remains.
    std::function<void()> on_finished;
  };

  // Requires that the markers are still loading.
  ConnectionReceiver(GatewayContext& context, ReplacementLink link,
                     const std::vector<proto::AnnouncedGroup>& groups, Handlers handlers);
  ~ConnectionReceiver();

  void handle_record(ReplacementRecord record);
  // The connections that it has not sent have closed.
  void handle_predecessor_exit();

 private:
  class Adoption;

  void remove_adoption(uint64_t id);

  GatewayContext& context_;
  const ReplacementLink link_;
  const Handlers handlers_;
  std::map<uint64_t, std::unique_ptr<Adoption>> adoptions_;
};

}  // namespace buddy
