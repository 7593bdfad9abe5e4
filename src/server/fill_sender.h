#pragma once

#include <map>

#include "server/fill_flow.h"

namespace buddy {

// Carries out the controller's fill orders and rate leases, with one flow per target.
class FillSender {
 public:
  // Registers with the host's BlockRepairer, whose background replies share the flows' leases.
  explicit FillSender(FlowContext context);

  bool has_orders() const;
  bool has_flows() const { return !flows_.empty(); }
  uint64_t get_lease_number() const { return lease_number_; }

  void add_order(const proto::FillOrder& order);
  void cancel_order(Epoch number);
  void cancel_volume_orders(VolumeId volume);
  void cancel_all_orders();
  // Returns whether a flow's rate fell, which frees budget once the controller hears of it.
  bool apply_lease(const proto::RateLease& lease);

  void set_feedback_enabled(bool is_enabled) { context_.is_feedback_enabled = is_enabled; }
  // Call about once a second.
  void update_flows();

 private:
  FillFlow& get_flow(DiskId target);

  FlowContext context_;
  std::map<DiskId, FillFlow> flows_;
  std::map<DiskId, uint64_t> leased_rates_;
  uint64_t lease_number_ = 0;
};

}  // namespace buddy
