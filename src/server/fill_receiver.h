#pragma once

#include <list>
#include <memory>

#include "replication/replica_table.h"
#include "server/connection.h"
#include "server/fill_port_gate.h"
#include "server/fill_result_batcher.h"
#include "server/traffic_statistics.h"

namespace buddy {

// The channels on the fill port. Stores each chunk, answers in order once it is durable, and
// reports finished fills to the controller. The sources' windows bound what waits here.
class FillReceiver {
 public:
  FillReceiver(ReplicaHost& host, ReplicaTable& replicas, TrafficStatistics& statistics);
  ~FillReceiver();

  void accept_connection(std::unique_ptr<Connection> connection, Frame& first_frame);
  void handle_store_progress();
  // See FillPortGate. Closes every channel if the gate is closed.
  void update_gate(bool is_budget_available);
  bool is_gate_open() const { return gate_.is_open(host_.get_runtime().get_time()); }
  // Call about once a second. Returns whether data has arrived since the previous call.
  bool update_sources();

 private:
  class Source;

  ReplicaHost& host_;
  ReplicaTable& replicas_;
  TrafficStatistics& statistics_;
  FillResultBatcher results_;
  FillPortGate gate_;
  std::list<Source> sources_;
  bool has_received_data_ = false;
};

}  // namespace buddy
