#pragma once

#include "common/metrics.h"
#include "control/connection_table.h"
#include "control/log/replicated_log.h"

namespace buddy {

// What every controller exports.
void collect_process_metrics(const ReplicatedLog& log, const ConnectionTable& connections,
                             MetricList& metrics);
// What only the leader exports, so that a sum over the controllers counts it once.
void collect_log_member_metrics(const std::vector<LogMember>& members, MetricList& metrics);
void collect_status_metrics(const proto::ClusterStatus& status, MetricList& metrics);

}  // namespace buddy
