#pragma once

// The virtio block device: its features, its configuration space and its requests.

#include <string>

#include "frontend/commands/block_command.h"
#include "frontend/vhost_user/descriptor_chain.h"

namespace buddy::vhost_user {

// What a guest learns of its disk. The gateway stores it, so that it needs no cluster to say so.
struct DiskProperties {
  std::string volume_name;
  uint64_t size_bytes = 0;
  bool is_read_only = false;
};

uint64_t get_block_features(const DiskProperties& disk);
virtio_blk_config make_block_config(const DiskProperties& disk);

struct VirtioRequest {
  // The operation is kNone unless the request needs the volume.
  BlockRequest block;
  // The outcome, unless the volume fails the request.
  uint8_t status = VIRTIO_BLK_S_OK;
  bool is_identity_query = false;
};

// Reads the header once. A request that is invalid, or that `disk` does not permit, gets a status.
VirtioRequest parse_request(GuestMemory& memory, const DescriptorChain& chain,
                            const DiskProperties& disk);

// A write's data, in memory that the guest cannot change between the checksums and the disks. Empty
// if it is outside the guest's memory.
std::optional<Buffer> copy_payload(GuestMemory& memory, const DescriptorChain& chain);

// The data of a request with is_identity_query.
Buffer make_identity(const DescriptorChain& chain, const DiskProperties& disk);

}  // namespace buddy::vhost_user
