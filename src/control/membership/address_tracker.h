#pragma once

#include <vector>

#include "control/state/cluster_state.h"
#include "rpc/control.pb.h"
#include "runtime/runtime.h"

namespace buddy {

// Remembers which disks' addresses one session has been sent.
class AddressTracker {
 public:
  bool contains(const Disk& disk) const {
    return disk.index < is_sent_.size() && is_sent_[disk.index];
  }

  // Adds the address to `message` unless the session has it. With `is_changed`, adds it anyway.
  template <typename Message>
  void add_address(Runtime& runtime, const Disk& disk, Message& message, bool is_changed = false) {
    if (contains(disk) && !is_changed) return;
    if (disk.index >= is_sent_.size()) is_sent_.resize(disk.index + 1);
    is_sent_[disk.index] = true;
    proto::DiskAddress& address = *message.add_addresses();
    address.set_disk(to_integer(disk.id));
    address.set_address(disk.address);
    if constexpr (std::is_same_v<Message, proto::ControllerMessage>)
      address.set_fill_address(disk.fill_address);
    address.set_hint(runtime.prefetch_address(disk.address, /*hint=*/""));
  }

 private:
  std::vector<bool> is_sent_;
};

}  // namespace buddy
