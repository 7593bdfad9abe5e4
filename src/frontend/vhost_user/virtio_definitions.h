#pragma once

// The kernel's definitions, without the inline functions for legacy rings, which are not C++.
#define VIRTIO_RING_NO_LEGACY

#include <linux/virtio_blk.h>
#include <linux/virtio_config.h>
#include <linux/virtio_ring.h>

#include <bit>
#include <cstdint>

namespace buddy::vhost_user {

static_assert(std::endian::native == std::endian::little, "virtio's numbers are little-endian");

inline constexpr uint64_t kSectorBytes = 512;

// Both include the event index that follows the entries.
constexpr uint64_t get_available_ring_bytes(uint32_t queue_size) {
  return sizeof(vring_avail) + (queue_size + 1) * sizeof(uint16_t);
}

constexpr uint64_t get_used_ring_bytes(uint32_t queue_size) {
  return sizeof(vring_used) + queue_size * sizeof(vring_used_elem) + sizeof(uint16_t);
}

}  // namespace buddy::vhost_user
