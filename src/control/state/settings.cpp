#include "control/state/settings.h"

#include <string_view>

#include "common/units.h"

namespace buddy {
namespace {

constexpr uint64_t kMaxBytesPerSecond = 1024 * kTiB;
constexpr uint64_t kMaxWaitSeconds = 365 * 24 * 3600;

Result<> check_range(std::string_view name, uint64_t value, uint64_t minimum, uint64_t maximum) {
  if (value >= minimum && value <= maximum) return {};
  return make_error(ErrorCode::kOutOfRange, "{} is {}, expected {} to {}", name, value, minimum,
                    maximum);
}

Result<> validate_settings(const proto::ClusterSettings& settings) {
  for (const auto& [name, rate] :
       {std::pair{"server_bytes_per_second", settings.server_bytes_per_second()},
        {"rack_bytes_per_second", settings.rack_bytes_per_second()},
        {"zone_bytes_per_second", settings.zone_bytes_per_second()},
        {"host_link_bytes_per_second", settings.host_link_bytes_per_second()},
        {"rack_link_bytes_per_second", settings.rack_link_bytes_per_second()},
        {"zone_link_bytes_per_second", settings.zone_link_bytes_per_second()},
        {"scrub_bytes_per_second", settings.scrub_bytes_per_second()}}) {
    RETURN_IF_ERROR(check_range(name, rate, 0, kMaxBytesPerSecond));
  }
  for (const auto& [name, seconds] :
       {std::pair{"server_wait_seconds", settings.server_wait_seconds()},
        {"outage_wait_seconds", settings.outage_wait_seconds()},
        {"maintenance_wait_seconds", settings.maintenance_wait_seconds()},
        {"hold_down_seconds", settings.hold_down_seconds()},
        {"max_hold_down_seconds", settings.max_hold_down_seconds()}}) {
    RETURN_IF_ERROR(check_range(name, seconds, 0, kMaxWaitSeconds));
  }
  RETURN_IF_ERROR(check_range("budget_scope", settings.budget_scope(), 0, proto::BudgetScope_MAX));
  RETURN_IF_ERROR(
      check_range("recovery_policy", settings.recovery_policy(), 0, proto::RecoveryPolicy_MAX));
  RETURN_IF_ERROR(check_range("partner_count", settings.partner_count(), 2, 256));
  RETURN_IF_ERROR(check_range("overcommit_percent", settings.overcommit_percent(), 100, 1000));
  RETURN_IF_ERROR(check_range("space_floor_percent", settings.space_floor_percent(), 0, 45));
  return check_range("space_reserve_percent", settings.space_reserve_percent(), 0, 45);
}

}  // namespace

proto::ClusterSettings make_default_settings() {
  proto::ClusterSettings settings;
  // With fast disks, 16 partners then replace a server of 41 TB within 2 hours.
  settings.set_server_bytes_per_second(1 * kGiB);
  settings.set_rack_bytes_per_second(3 * kGiB);
  settings.set_zone_bytes_per_second(10 * kGiB);
  settings.set_budget_scope(proto::SCOPE_SERVER_RACK_ZONE);
  settings.set_is_latency_feedback_enabled(true);
  settings.set_recovery_policy(proto::POLICY_REPLAY);
  settings.set_server_wait_seconds(15 * 60);
  settings.set_outage_wait_seconds(3600);
  settings.set_maintenance_wait_seconds(4 * 3600);
  settings.set_hold_down_seconds(5);
  settings.set_max_hold_down_seconds(5 * 60);
  settings.set_partner_count(16);
  settings.set_space_floor_percent(5);
  settings.set_space_reserve_percent(5);
  settings.set_overcommit_percent(100);
  // A pass over 41 TB takes 11.3 days.
  settings.set_scrub_bytes_per_second(40 * kMiB);
  settings.set_is_rebalance_enabled(true);
  settings.set_is_outlier_ejection_enabled(true);
  return settings;
}

Result<proto::ClusterSettings> merge_settings(proto::ClusterSettings current,
                                              const proto::ClusterSettings& changes) {
  current.MergeFrom(changes);
  current.DiscardUnknownFields();
  RETURN_IF_ERROR(validate_settings(current));
  return current;
}

Budgets get_budgets(const proto::ClusterSettings& settings) {
  if (settings.recovery_policy() == proto::POLICY_UNBUDGETED_FULL_COPY) {
    return {kUnlimitedRate, kUnlimitedRate, kUnlimitedRate};
  }
  if (settings.budget_scope() == proto::SCOPE_SERVER_ONLY) {
    return {settings.server_bytes_per_second(), kUnlimitedRate, kUnlimitedRate};
  }
  return {settings.server_bytes_per_second(), settings.rack_bytes_per_second(),
          settings.zone_bytes_per_second()};
}

}  // namespace buddy
