#include "control/admin/status_metrics.h"

namespace buddy {
namespace {

class MetricWriter {
 public:
  using Samples = std::vector<std::pair<std::string, uint64_t>>;

  explicit MetricWriter(MetricList& metrics) : metrics_(metrics) {}

  // A name that ends in "_total" is a counter.
  void add(const std::string& name, const char* help, auto value) {
    metrics_.push_back({"buddy_" + name, help,
                        name.ends_with("_total") ? MetricType::kCounter : MetricType::kGauge,
                        static_cast<double>(value)});
  }

  void add(const std::string& name, const char* help, const char* label, const Samples& samples) {
    for (const auto& [label_value, value] : samples) {
      add(name, help, value);
      metrics_.back().labels.emplace_back(label, label_value);
    }
  }

 private:
  MetricList& metrics_;
};

}  // namespace

void collect_process_metrics(const ReplicatedLog& log, const ConnectionTable& connections,
                             MetricList& metrics) {
  MetricWriter writer(metrics);
  writer.add("controller_is_leader", "1 if this controller leads.", log.is_leader());
  writer.add("controller_term", "Term of the last applied record.", log.get_state().term);
  writer.add("controller_log_index", "Index of the last applied record.",
             log.get_state().log_index);
  writer.add("controller_log_rolled_back", "1 if the control log lacks records seen earlier.",
             log.is_rolled_back());
  writer.add("controller_appends_total", "Records that this process appended.",
             log.get_append_count());
  writer.add("controller_connections", "Open connections.", connections.get_count());
}

void collect_status_metrics(const proto::ClusterStatus& status, MetricList& metrics) {
  MetricWriter writer(metrics);
  writer.add("volumes", "Volumes by state.", "state",
             {{"healthy", status.volumes().healthy()},
              {"degraded", status.volumes().degraded()},
              {"unavailable", status.volumes().unavailable()}});
  writer.add("recopy_bytes_total", "Block data that fills have sent.", "kind",
             {{"replay", status.recopy().replay_bytes()},
              {"full_copy", status.recopy().full_copy_bytes()}});
  writer.add("recopy_budget_bytes_per_second", "Re-copy ceiling.", "scope",
             {{"server", status.budget().server_bytes_per_second()},
              {"rack", status.budget().rack_bytes_per_second()},
              {"zone", status.budget().zone_bytes_per_second()}});

  const proto::GroupSummary& fleet = status.fleet();
  writer.add(
      "servers", "Servers by state, without removed ones.", "state",
      {{"up", fleet.up_server_count()}, {"down", fleet.server_count() - fleet.up_server_count()}});
  writer.add("fleet_capacity_bytes", "Capacity of all servers.", fleet.capacity_bytes());
  writer.add("fleet_reserved_bytes", "Space reserved for whole copies.", fleet.reserved_bytes());
  writer.add("fleet_used_bytes", "Space that holds data.", fleet.used_bytes());
  writer.add("fleet_free_bytes", "Space that new volumes and full copies can reserve.",
             fleet.free_bytes());
  writer.add("fleet_write_p99_seconds", "Write latency over the last 10 s.",
             status.traffic().write_p99_seconds());
  writer.add("fleet_damaged_blocks", "Blocks that await repair.",
             status.traffic().damaged_block_count());

  const proto::ControlStatus& control = status.control();
  writer.add("controller_operations_total", "Protocol operations in this term.", "operation",
             {{"partner_request", control.partner_request_count()},
              {"grant", control.grant_count()},
              {"refusal", control.refusal_count()},
              {"commit", control.commit_count()},
              {"release", control.release_count()},
              {"route_lookup", control.route_lookup_count()}});
}

}  // namespace buddy
