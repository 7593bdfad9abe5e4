#include "simulator/cluster/frame_monitor.h"

#include "common/check.h"
#include "rpc/admin.pb.h"
#include "rpc/cells.pb.h"
#include "rpc/control.pb.h"
#include "rpc/frame_codec.h"
#include "simulator/cluster/nbd_guest.h"

namespace buddy {
namespace {

std::string describe_server_message(proto::ServerMessage message) {
  message.clear_heartbeat();
  message.clear_statistics();
  return message.ShortDebugString();
}

std::string describe_controller_message(proto::ControllerMessage message) {
  message.clear_position();
  return message.ShortDebugString();
}

std::string describe_cell_report(proto::CellReport report) {
  report.clear_settings();
  report.clear_load();
  return report.ShortDebugString();
}

std::string describe_cell_answer(proto::CellAnswer answer) {
  answer.clear_settings();
  return answer.ShortDebugString();
}

std::string describe_header(const ObservedFrame& frame) {
  std::string text =
      fmt::format("type={} payload_bytes={} header:", frame.type, frame.payload.size());
  ByteSpan header = frame.header;
  for (uint64_t word = 0; consume_struct(header, word);) text += fmt::format(" {}", word);
  return text;
}

}  // namespace

std::string describe_frame(const ObservedFrame& frame) {
  switch (frame.type) {
    case FrameType::kClientPing:
    case FrameType::kPeerHeartbeat:
    case FrameType::kLeadership:
      return {};
    case FrameType::kServerMessage:
      return describe_server_message(frame.decode_message<proto::ServerMessage>());
    case FrameType::kControllerMessage:
      return describe_controller_message(frame.decode_message<proto::ControllerMessage>());
    case FrameType::kRouteUpdate:
      return frame.decode_message<proto::RouteUpdate>().ShortDebugString();
    case FrameType::kAdminRequest:
      return frame.decode_message<proto::AdminRequest>().ShortDebugString();
    case FrameType::kAdminReply:
      return frame.decode_message<proto::AdminReply>().ShortDebugString();
    case FrameType::kCellReport:
      return describe_cell_report(frame.decode_message<proto::CellReport>());
    case FrameType::kCellAnswer:
      return describe_cell_answer(frame.decode_message<proto::CellAnswer>());
    default:
      return frame.type < FrameType::kClientHello ? "" : describe_header(frame);
  }
}

FrameMonitor::FrameMonitor(SimulatedNetwork& network, CellId cell) {
  network.set_send_observer(
      [this](const StreamIdentity& stream, ByteSpan bytes) { handle_bytes(stream, bytes); }, cell);
}

void FrameMonitor::handle_bytes(const StreamIdentity& stream, ByteSpan bytes) {
  if (stream.port == kNbdPort) return;
  // A channel passes a whole frame to its stream before any other channel runs.
  if (!partial_frame_.empty()) {
    partial_frame_.insert(partial_frame_.end(), bytes.begin(), bytes.end());
    if (report_frame(stream, partial_frame_)) partial_frame_.clear();
  } else if (!report_frame(stream, bytes)) {
    partial_frame_.assign(bytes.begin(), bytes.end());
  }
}

bool FrameMonitor::report_frame(const StreamIdentity& stream, ByteSpan bytes) {
  FramePrefix prefix{};
  if (!consume_struct(bytes, prefix) || bytes.size() < prefix.header_bytes + prefix.payload_bytes) {
    return false;
  }
  CHECK_EQ(bytes.size(), prefix.header_bytes + prefix.payload_bytes);
  const ObservedFrame frame{stream, prefix.type, bytes.first(prefix.header_bytes),
                            bytes.subspan(prefix.header_bytes)};
  for (const Observer& observer : observers_) observer(frame);
  return true;
}

}  // namespace buddy
