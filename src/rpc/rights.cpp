#include "rpc/rights.h"

#include <algorithm>
#include <vector>

#include <fmt/ranges.h>

#include "rpc/admin.pb.h"
#include "rpc/validation.h"

namespace buddy {

bool has_right(const Principal& principal, Right right) {
  switch (principal.role) {
    case KeyRole::kAdministrator:
      return true;
    case KeyRole::kServer:  // A clone's server reads the parent's snapshot as a client.
      return right == Right::kActAsServer || right == Right::kInspect ||
             right == Right::kUseAnyVolume;
    case KeyRole::kGateway:
      return right == Right::kUseAnyVolume && principal.may_self_attach;
    case KeyRole::kOrchestrator:
      return right == Right::kManageVolumes || right == Right::kInspect;
    case KeyRole::kReadOnly:
      return right == Right::kInspect;
    case KeyRole::kSharedClient:
      return right == Right::kUseAnyVolume;
  }
  return false;
}

Result<> check_right(const Principal& principal, Right right) {
  if (has_right(principal, right)) return {};
  std::vector<std::string_view> roles;
  for (const KeyRole role :
       {KeyRole::kAdministrator, KeyRole::kServer, KeyRole::kOrchestrator, KeyRole::kReadOnly}) {
    if (has_right({.role = role}, right)) roles.push_back(get_role_name(role));
  }
  return make_error(ErrorCode::kUnauthenticated,
                    "key '{}' has the role {}, but this needs the role {}", principal.name,
                    get_role_name(principal.role), fmt::join(roles, " or "));
}

bool may_send_to_controller(const Principal& principal, FrameType type) {
  switch (type) {
    case FrameType::kLeadership:
    case FrameType::kRouteRequest:
    case FrameType::kStandbyRouteRequest:
    case FrameType::kAdminRequest:
      return true;
    case FrameType::kProcessReport:
    case FrameType::kAdminReply:
      return may_use_volumes(principal);
    case FrameType::kServerMessage:
    case FrameType::kRevocations:
    case FrameType::kTestReport:
      return has_right(principal, Right::kActAsServer);
    case FrameType::kCellReport:
      return has_right(principal, Right::kActAsController);
    default:
      return false;
  }
}

Right get_required_right(const proto::AdminRequest& request) {
  using Request = proto::AdminRequest;
  switch (request.command_case()) {
    case Request::kListVolumes:
    case Request::kShowVolume:
    case Request::kListGuests:
    case Request::kTopVolumes:
    case Request::kGetStatus:
    case Request::kListServers:
    case Request::kGetBudget:
    case Request::kListWaitingDisks:
    case Request::kGetUpgradeStatus:
    case Request::kCheckStop:
    case Request::kFindGateway:
    case Request::kListCells:
    case Request::kLocateVolumes:
      return Right::kInspect;
    case Request::kUpdateSettings:
      return request.update_settings().ByteSizeLong() == 0 ? Right::kInspect : Right::kAdminister;
    case Request::kCreateVolumes:
    case Request::kDescribeTemplate:
    case Request::kImportSnapshot:
    case Request::kResizeVolume:
    case Request::kDeleteVolume:
    case Request::kSetVolumeLimits:
    case Request::kSetVolumeLabels:
    case Request::kCreateSnapshot:
    case Request::kDeleteSnapshot:
    case Request::kDecideSnapshot:
    case Request::kSurveyGateway:
    case Request::kRollBackVolume:
    case Request::kOpenSocket:
    case Request::kCheckSockets:
      return Right::kManageVolumes;
    default:
      return Right::kAdminister;
  }
}

bool may_use_volumes(const Principal& principal) {
  return principal.role == KeyRole::kGateway || has_right(principal, Right::kUseAnyVolume);
}

bool may_list_all_volumes(const Principal& principal) {
  return has_right(principal, Right::kInspect) || has_right(principal, Right::kUseAnyVolume);
}

bool is_gateway_key(const Principal& principal, const std::string& gateway_name) {
  return principal.role == KeyRole::kGateway && principal.name == gateway_name;
}

Result<> check_self_attach(const Principal& principal) {
  if (has_right(principal, Right::kUseAnyVolume)) return {};
  return make_error(ErrorCode::kUnauthenticated,
                    "bare names and +ro need a gateway's key with --self-attach, which key '{}' is "
                    "not: open the endpoint that `buddy volume attach` prints",
                    principal.name);
}

Error make_unattached_error(const Principal& principal, const std::string& volume_name) {
  return {ErrorCode::kUnauthenticated,
          fmt::format("{0} is not attached at gateway {1}, whose key lacks --self-attach: run "
                      "`buddy volume attach VOLUME --name NAME --gateway {1}`",
                      quote_text(volume_name), principal.name)};
}

Result<> check_server_name(const Principal& principal, const std::string& server_name) {
  if (principal.role != KeyRole::kServer || principal.name == server_name) return {};
  return make_error(ErrorCode::kUnauthenticated,
                    "key '{}' belongs to the server of that name, not to server {}", principal.name,
                    quote_text(server_name));
}

}  // namespace buddy
