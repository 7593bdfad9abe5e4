#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "rpc/channel.h"
#include "simulator/simulated_world.h"

namespace buddy {

// A frame at the moment when its sender passes it to the stream. Valid only during the observer.
struct ObservedFrame {
  template <PackedStruct Header>
  std::optional<Header> decode_header() const {
    if (type != Header::kType) return {};
    return decode_fields<Header>(header);
  }

  template <typename Message>
  Message decode_message() const {
    Message message;
    message.ParseFromArray(payload.data(), static_cast<int>(payload.size()));
    return message;
  }

  const StreamIdentity& stream;
  FrameType type;
  ByteSpan header;
  ByteSpan payload;
};

// One line for the verbose trace. Empty for heartbeats and other periodic frames.
std::string describe_frame(const ObservedFrame& frame);

// Reassembles the frames of every native connection, like a packet capture.
class FrameMonitor {
 public:
  using Observer = std::function<void(const ObservedFrame&)>;

  // It sees what the hosts of `cell` send.
  FrameMonitor(SimulatedNetwork& network, CellId cell);

  // Observers run inside production code, so they may inspect it but not call it.
  void add_observer(Observer observer) { observers_.push_back(std::move(observer)); }

 private:
  void handle_bytes(const StreamIdentity& stream, ByteSpan bytes);
  // Returns false if `bytes` is only the beginning of a frame.
  bool report_frame(const StreamIdentity& stream, ByteSpan bytes);

  std::vector<Observer> observers_;
  std::vector<std::byte> partial_frame_;
};

}  // namespace buddy
