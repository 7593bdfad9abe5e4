#pragma once

#include "frontend/vhost_user/guest_memory.h"
#include "frontend/vhost_user/virtio_definitions.h"

namespace buddy::vhost_user {

inline constexpr uint32_t kMaxChainLength = 1024;

// A private copy of one request's descriptors. No segment is empty or wraps around.
struct DescriptorChain {
  uint16_t head = 0;
  SegmentList readable;
  SegmentList writable;  // Without the status byte.
  uint64_t readable_bytes = 0;
  uint64_t writable_bytes = 0;
  uint64_t status_address = 0;  // The last writable byte.
};

// Reads each descriptor once. Fails if the chain is malformed or has no status byte in `memory`, so
// that the guest cannot be told. The other segments may lie outside `memory`. `head` is an index of
// `table`.
Result<DescriptorChain> read_descriptor_chain(const GuestMemory& memory,
                                              std::span<const vring_desc> table, uint16_t head);

}  // namespace buddy::vhost_user
