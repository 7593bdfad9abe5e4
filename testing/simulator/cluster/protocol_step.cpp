#include "simulator/cluster/protocol_step.h"

#include "rpc/control.pb.h"

namespace buddy {
namespace {

bool has_entries(const ObservedFrame& frame, int (proto::ServerMessage::*get_size)() const) {
  return frame.type == FrameType::kServerMessage &&
         (frame.decode_message<proto::ServerMessage>().*get_size)() > 0;
}

bool has_entries(const ObservedFrame& frame, int (proto::ControllerMessage::*get_size)() const) {
  return frame.type == FrameType::kControllerMessage &&
         (frame.decode_message<proto::ControllerMessage>().*get_size)() > 0;
}

}  // namespace

bool contains_step(const ObservedFrame& frame, ProtocolStep step) {
  switch (step) {
    case ProtocolStep::kAppend:
      return frame.type == FrameType::kAppend;
    case ProtocolStep::kAppendReply:
      return frame.type == FrameType::kAppendReply;
    case ProtocolStep::kClientReply:
      return frame.type == FrameType::kClientReply;
    case ProtocolStep::kJoin:
      return frame.type == FrameType::kJoin;
    case ProtocolStep::kLeave:
      return frame.type == FrameType::kLeave;
    case ProtocolStep::kPartnerRequest:
      return has_entries(frame, &proto::ServerMessage::partner_requests_size);
    case ProtocolStep::kGrant:
      return has_entries(frame, &proto::ControllerMessage::grants_size);
    case ProtocolStep::kPrepare:
      return frame.type == FrameType::kPrepare;
    case ProtocolStep::kPrepareReply:
      return frame.type == FrameType::kPrepareReply;
    case ProtocolStep::kCommitRequest:
      return has_entries(frame, &proto::ServerMessage::commit_requests_size);
    case ProtocolStep::kView:
      return has_entries(frame, &proto::ControllerMessage::views_size);
    case ProtocolStep::kDirective:
      return has_entries(frame, &proto::ControllerMessage::directives_size);
    case ProtocolStep::kFillOrder:
      return has_entries(frame, &proto::ControllerMessage::fill_orders_size);
    case ProtocolStep::kFillData:
      return frame.type == FrameType::kFillData;
    case ProtocolStep::kFillReply:
      return frame.type == FrameType::kFillReply;
    case ProtocolStep::kFillResult:
      return has_entries(frame, &proto::ServerMessage::fill_results_size);
    case ProtocolStep::kRelease:
      return has_entries(frame, &proto::ControllerMessage::releases_size);
  }
  return false;
}

}  // namespace buddy
