#pragma once

#include "fleet/fleet_model.h"

namespace buddy::fleet {

// Samples the model, and summarizes a run.
class FleetRecorder {
 public:
  // Starts the measurement.
  explicit FleetRecorder(FleetModel& model);

  void record_fault();
  void record_heal();
  // Call after each FleetModel::advance_second.
  void record_second(const proto::ClusterSettings& settings);
  void complete_report(FleetReport& report);

 private:
  static constexpr size_t kWindowSeconds = 10;

  double get_seconds() const { return to_seconds(model_.get_world().get_time() - start_time_); }
  uint64_t sum_used_bytes();
  void record_budgets(const proto::ClusterSettings& settings);
  void record_window();
  void summarize_volumes(FleetReport& report);

  struct LinkHistory {
    // The bytes and the budget of each of the last seconds.
    std::array<double, kWindowSeconds> bytes{};
    std::array<double, kWindowSeconds + 1> budgets{};
    double implied_seconds = 0;
  };

  FleetModel& model_;
  Duration start_time_;
  size_t second_count_ = 0;
  std::optional<double> first_fault_seconds_;
  double last_fault_seconds_ = 0;
  std::optional<double> last_heal_seconds_;
  double last_exposed_seconds_ = 0;
  double exposed_volume_seconds_ = 0;
  uint64_t initial_used_bytes_ = 0;
  uint64_t capacity_bytes_ = 0;
  double max_disk_utilization_ = 0;
  std::vector<LinkHistory> links_;
  FleetSample sample_;
  double window_start_bytes_ = 0;
  std::vector<FleetSample> timeline_;
};

}  // namespace buddy::fleet
