// /v1/status and /v1/gateways.

#include "admin/cluster_settings.h"
#include "api/operations.h"

namespace buddy {
namespace {

Result<proto::AdminReply> fetch_status(const ApiCall& call) {
  proto::AdminRequest request;
  request.mutable_get_status();
  return call.scan_cluster(request);
}

ApiJson describe_space(const proto::GroupSummary& group) {
  return {{"server_count", group.server_count()},     {"up_server_count", group.up_server_count()},
          {"capacity_bytes", group.capacity_bytes()}, {"reserved_bytes", group.reserved_bytes()},
          {"used_bytes", group.used_bytes()},         {"free_bytes", group.free_bytes()}};
}

Result<ApiReply> get_status(const ApiCall& call) {
  const Result<proto::AdminReply> reply = fetch_status(call);
  RETURN_IF_ERROR(reply);
  const proto::ClusterStatus& status = reply->status();
  const proto::VolumeCounts& counts = status.volumes();
  ApiJson json = {{"verdict", format_enum_name(proto::Verdict_Name(status.verdict()))},
                  {"findings", ApiJson::array()},
                  {"volumes",
                   {{"healthy", counts.healthy()},
                    {"degraded", counts.degraded() - status.unknown_volume_count()},
                    {"unavailable", counts.unavailable()},
                    {"unknown", status.unknown_volume_count()}}},
                  {"servers", describe_space(status.fleet())},
                  {"zones", ApiJson::object()},
                  {"silent_cells", ApiJson::array()}};
  for (const proto::Finding& finding : status.findings()) {
    json["findings"].push_back(
        {{"severity", format_enum_name(proto::Verdict_Name(finding.severity()))},
         {"code", finding.code()},
         {"message", finding.message()}});
  }
  for (const proto::GroupSummary& zone : status.fleet().groups())
    json["zones"][zone.name()] = describe_space(zone);
  for (const proto::CellStatus& cell : status.cells()) {
    if (!cell.is_known()) json["silent_cells"].push_back(cell.cell());
  }
  return ApiReply{200, std::move(json)};
}

Result<ApiReply> list_gateways(const ApiCall& call) {
  call.client.select_cell(kRootCell);  // Only the root knows all gateways.
  const Result<proto::AdminReply> reply = fetch_status(call);
  RETURN_IF_ERROR(reply);
  ApiJson gateways = ApiJson::array();
  for (const proto::ProcessStatus& process : reply->status().processes()) {
    if (process.role() != "gateway") continue;
    gateways.push_back({{"name", process.name()}, {"is_up", process.state() == "up"}});
  }
  return ApiReply{200, {{"gateways", std::move(gateways)}}};
}

}  // namespace

void add_status_operations(OperationTable& operations) {
  operations.insert({{"get_status", get_status}, {"list_gateways", list_gateways}});
}

}  // namespace buddy
