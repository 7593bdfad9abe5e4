#pragma once

#include <map>

#include "fleet/fleet_model.h"
#include "server/fill_pacer.h"

namespace buddy::fleet {

// The fills from one server to another, sent one after the other at the production pacer's rate.
class ModelFlow {
 public:
  ModelFlow(FleetModel& model, DiskId source, DiskId target);

  // Replaces the volume's lower-numbered order.
  void add_order(const proto::FillOrder& order);
  void cancel_order(uint64_t number);
  bool has_orders() const { return !orders_.empty(); }
  bool is_idle() const { return orders_.empty() && pacer_.get_rate(get_source_time()) == 0; }

  void set_lease(uint64_t bytes_per_second, MonotonicTime expiry);
  void offer_load();
  // Adopts the rate of the latest load update, and reports progress. Call it once a second.
  void apply_load();
  // Accounts for the bytes sent since the last call, and adopts the current rate.
  void update_progress();

 private:
  struct Order {
    ModelVolume* volume = nullptr;
    SequenceRange range;
    bool is_full_copy = false;
    double remaining_bytes = 0;
    double sent_bytes = 0;
  };
  using OrderMap = std::map<std::pair<uint32_t, uint64_t>, Order>;  // By priority and number.

  MonotonicTime get_source_time() const;
  double get_paced_rate() const;
  void send_bytes(Order& order, double size_bytes);
  void report_progress(const OrderMap::value_type& order);
  void finish_first_order();

  FleetModel& model_;
  DiskId source_;
  DiskId target_;
  LinkPath path_;
  FillPacer pacer_;
  MonotonicTime lease_expiry_;
  OrderMap orders_;
  double offered_rate_ = 0;
  double bytes_per_second_ = 0;
  MonotonicTime progress_time_;
  EventQueue::Event completion_event_;
};

}  // namespace buddy::fleet
