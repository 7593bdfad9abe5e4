#include "admin/status_merge.h"

#include <algorithm>

namespace buddy {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;
using google::protobuf::RepeatedPtrField;

// As in one cell's reply.
constexpr int kMaxListedBudgetUses = 20;

// Adds the singular counters of `part` to those of `total`, which has the same type.
void add_counters(const Message& part, Message& total) {
  const auto& reflection = *part.GetReflection();
  for (int index = 0; index < part.GetDescriptor()->field_count(); ++index) {
    const FieldDescriptor* field = part.GetDescriptor()->field(index);
    if (field->is_repeated()) continue;
    if (field->type() == FieldDescriptor::TYPE_UINT64) {
      reflection.SetUInt64(&total, field,
                           reflection.GetUInt64(total, field) + reflection.GetUInt64(part, field));
    } else if (field->type() == FieldDescriptor::TYPE_UINT32) {
      reflection.SetUInt32(&total, field,
                           reflection.GetUInt32(total, field) + reflection.GetUInt32(part, field));
    }
  }
}

// Appends `parts`, except those with the key of an entry, which go to combine(part, entry).
template <typename Entry, typename GetKey, typename Combine>
void merge_by_key(const RepeatedPtrField<Entry>& parts, RepeatedPtrField<Entry>& entries,
                  GetKey get_key, Combine combine) {
  std::map<std::decay_t<std::invoke_result_t<GetKey, const Entry&>>, Entry*> known_entries;
  for (Entry& entry : entries) known_entries.emplace(std::invoke(get_key, entry), &entry);
  for (const Entry& part : parts) {
    const auto known = known_entries.find(std::invoke(get_key, part));
    known == known_entries.end() ? entries.Add()->CopyFrom(part) : combine(part, *known->second);
  }
}

template <typename Entry, typename GetKey>
void sort_descending(RepeatedPtrField<Entry>& entries, GetKey get_key) {
  std::stable_sort(entries.pointer_begin(), entries.pointer_end(),
                   [&](const Entry* left, const Entry* right) {
                     return std::invoke(get_key, *left) > std::invoke(get_key, *right);
                   });
}

void add_group(const proto::GroupSummary& part, proto::GroupSummary& total) {
  add_counters(part, total);
  auto& groups = *total.mutable_groups();
  merge_by_key(part.groups(), groups, &proto::GroupSummary::name, add_group);
  std::sort(groups.pointer_begin(), groups.pointer_end(),
            [](const auto* left, const auto* right) { return left->name() < right->name(); });
}

void add_budget_uses(const RepeatedPtrField<proto::BudgetUse>& parts,
                     RepeatedPtrField<proto::BudgetUse>& uses) {
  merge_by_key(parts, uses, &proto::BudgetUse::name, add_counters);
  sort_descending(uses, [](const proto::BudgetUse& use) {
    return std::pair(use.used_bytes_per_second(), use.leased_bytes_per_second());
  });
  while (uses.size() > kMaxListedBudgetUses) uses.RemoveLast();
}

bool needs_healing(const proto::VolumeCounts& volumes) {
  return volumes.degraded() + volumes.unavailable() > 0;
}

// The cluster has healed when its slowest cell has.
void add_recopy(const proto::ClusterStatus& part, proto::ClusterStatus& status) {
  proto::RecopyStatus& recopy = *status.mutable_recopy();
  add_counters(part.recopy(), recopy);
  if (!recopy.has_seconds_to_heal() || !needs_healing(part.volumes())) return;
  recopy.set_seconds_to_heal(std::max(recopy.seconds_to_heal(), part.recopy().seconds_to_heal()));
  if (!part.recopy().has_seconds_to_heal()) recopy.clear_seconds_to_heal();
}

// The latencies are those of the slowest cell, which bound the cluster's.
void add_traffic(const proto::TrafficStatus& part, proto::TrafficStatus& traffic) {
  add_counters(part, traffic);
  traffic.set_reads_per_second(traffic.reads_per_second() + part.reads_per_second());
  traffic.set_writes_per_second(traffic.writes_per_second() + part.writes_per_second());
  traffic.set_write_p50_seconds(std::max(traffic.write_p50_seconds(), part.write_p50_seconds()));
  traffic.set_write_p99_seconds(std::max(traffic.write_p99_seconds(), part.write_p99_seconds()));
  traffic.set_is_known(traffic.is_known() && part.is_known());
}

// The leader and its position stay those of the first cell.
void add_control(const proto::ControlStatus& part, proto::ControlStatus& control) {
  proto::ControlStatus counts = part;
  counts.clear_term();
  counts.clear_log_index();
  counts.clear_cell();
  add_counters(counts, control);
  for (int index = 0; index < part.causes_size(); ++index) {
    if (index == control.causes_size()) control.add_causes();
    add_counters(part.causes(index), *control.mutable_causes(index));
  }
}

// A gateway reports to each cell that it uses, and always to the root.
void add_processes(CellId cell, const proto::ClusterStatus& part, proto::ClusterStatus& status) {
  RepeatedPtrField<proto::ProcessStatus> processes = part.processes();
  for (proto::ProcessStatus& process : processes) {
    if (process.role() != "gateway") process.set_cell(to_integer(cell));
  }
  const auto get_process_key = [](const proto::ProcessStatus& process) {
    return std::tuple(process.role(), process.name(), process.cell());
  };
  merge_by_key(processes, *status.mutable_processes(), get_process_key, [](const auto&, auto&) {});
  const auto get_version_key = [](const proto::VersionCount& entry) {
    return std::pair(entry.role(), entry.version());
  };
  merge_by_key(part.versions(), *status.mutable_versions(), get_version_key,
               [](const proto::VersionCount& added, proto::VersionCount& entry) {
                 if (entry.role() != "gateway") return add_counters(added, entry);
                 entry.set_process_count(std::max(entry.process_count(), added.process_count()));
               });
}

void add_reasons(const RepeatedPtrField<proto::ReasonCount>& parts, proto::ClusterStatus& status) {
  const auto get_key = [](const proto::ReasonCount& reason) {
    return std::pair(reason.state(), reason.reason());
  };
  merge_by_key(parts, *status.mutable_reasons(), get_key, add_counters);
  sort_descending(*status.mutable_reasons(), [](const proto::ReasonCount& reason) {
    return std::pair(reason.state(), reason.volume_count());
  });
}

void add_silent_cell(const proto::SilentCell& silent, const proto::CellLoad& load,
                     proto::ClusterStatus& status) {
  proto::CellStatus& cell = *status.add_cells();
  cell.set_cell(silent.cell());
  cell.set_verdict(proto::VERDICT_CRITICAL);
  cell.set_server_count(load.server_count());
  proto::Finding& finding = *status.add_findings();
  finding.set_severity(proto::VERDICT_CRITICAL);
  finding.set_code("cell_unknown");
  finding.set_cell(silent.cell());
  finding.set_message(silent.error_message() +
                      "; the state of this cell is unknown, and its volumes may not fail over");
  status.mutable_fleet()->set_server_count(status.fleet().server_count() + load.server_count());
  status.mutable_recopy()->clear_seconds_to_heal();
  if (load.volume_count() == 0) return;
  status.mutable_volumes()->set_degraded(status.volumes().degraded() + load.volume_count());
  status.set_unknown_volume_count(status.unknown_volume_count() + load.volume_count());
  RepeatedPtrField<proto::ReasonCount> reasons;
  proto::ReasonCount& reason = *reasons.Add();
  reason.set_state(proto::VOLUME_UNKNOWN);
  reason.set_reason("its cell does not answer");
  reason.set_volume_count(load.volume_count());
  add_reasons(reasons, status);
}

}  // namespace

void add_cell_status(CellId cell, const proto::ClusterStatus& part, proto::ClusterStatus& status) {
  if (status.cells().empty()) {
    *status.mutable_control() = part.control();
    status.mutable_recopy()->set_seconds_to_heal(0);
    status.mutable_traffic()->set_is_known(true);
    status.set_cluster_version(part.cluster_version());
  } else {
    add_control(part.control(), *status.mutable_control());
  }
  const uint32_t cluster_version = std::min(status.cluster_version(), part.cluster_version());
  add_counters(part, status);
  status.set_cluster_version(cluster_version);
  add_counters(part.volumes(), *status.mutable_volumes());
  add_reasons(part.reasons(), status);
  add_recopy(part, status);
  add_group(part.fleet(), *status.mutable_fleet());
  add_traffic(part.traffic(), *status.mutable_traffic());
  add_cell_budget(part.budget(), *status.mutable_budget());
  add_processes(cell, part, status);
  for (const proto::Finding& finding : part.findings()) {
    proto::Finding& added = *status.add_findings() = finding;
    added.set_cell(to_integer(cell));
    added.set_message(fmt::format("cell {}: {}", cell, finding.message()));
  }
  proto::CellStatus& summary = *status.add_cells();
  summary.set_cell(to_integer(cell));
  summary.set_is_known(true);
  summary.set_verdict(part.verdict());
  summary.set_leader(part.control().leader());
  summary.set_term(part.control().term());
  *summary.mutable_volumes() = part.volumes();
  summary.set_server_count(part.fleet().server_count());
  summary.set_up_server_count(part.fleet().up_server_count());
  summary.set_free_bytes(part.fleet().free_bytes());
}

void add_cell_budget(const proto::BudgetStatus& part, proto::BudgetStatus& budget) {
  // The root comes first, and has the latest settings.
  if (budget.ByteSizeLong() == 0) {
    budget = part;
    return;
  }
  add_budget_uses(part.servers(), *budget.mutable_servers());
  add_budget_uses(part.racks(), *budget.mutable_racks());
  add_budget_uses(part.zones(), *budget.mutable_zones());
  budget.mutable_cells()->MergeFrom(part.cells());
}

void finish_status(const proto::CellList& root_view, proto::AdminReply& reply) {
  proto::ClusterStatus& status = *reply.mutable_status();
  for (const proto::SilentCell& silent : reply.silent_cells()) {
    const auto known =
        std::ranges::find(root_view.cells(), silent.cell(), &proto::CellSummary::cell);
    add_silent_cell(silent, known == root_view.cells().end() ? proto::CellLoad() : known->load(),
                    status);
  }
  reply.clear_silent_cells();
  sort_descending(*status.mutable_cells(),
                  [](const proto::CellStatus& cell) { return kMaxCellCount - cell.cell(); });
  sort_descending(*status.mutable_findings(), &proto::Finding::severity);
  for (const proto::Finding& finding : status.findings()) status.add_warnings(finding.message());
  for (const proto::CellStatus& cell : status.cells())
    status.set_verdict(std::max(status.verdict(), cell.verdict()));
}

}  // namespace buddy
