#pragma once

#include <map>

#include "server/fill_flow.h"

namespace buddy {

// Carries out the controller's fill orders and rate leases, with one flow per target.
class FillSender {
 public:
  explicit FillSender(FlowContext context) : context_(context) {}

  bool has_orders() const;
  uint64_t get_lease_number() const { return lease_number_; }

  void add_order(const proto::FillOrder& order);
  void cancel_order(Epoch number);
  void cancel_volume_orders(VolumeId volume);
  void cancel_all_orders();
  // Returns whether a flow's rate fell, which frees budget once the controller hears of it.
  bool apply_lease(const proto::RateLease& lease);

  // Call about once a second with the share of this server's LatencyFeedback, if that is enabled.
  void maintain(std::optional<double> feedback_share);

 private:
  FillFlow& get_flow(DiskId target);

  FlowContext context_;
  std::map<DiskId, FillFlow> flows_;
  std::map<DiskId, uint64_t> leased_rates_;
  uint64_t lease_number_ = 0;
};

}  // namespace buddy
