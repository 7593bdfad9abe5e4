#include "frontend/vhost_user/virtio_block.h"

#include <algorithm>

#include "frontend/gateway.h"
#include "frontend/vhost_user/inflight_region.h"

namespace buddy::vhost_user {
namespace {

// With its header and status, a request fits into QEMU's default queue of 128 descriptors.
constexpr uint32_t kMaxSegmentCount = 126;
constexpr uint32_t kMaxSegmentBytes = 256 * kKiB;
static_assert(uint64_t{kMaxSegmentCount} * kMaxSegmentBytes <= kMaxPayloadBytes);
constexpr uint32_t kMaxZeroedSectorCount = kGiB / kSectorBytes;
constexpr uint32_t kSectorsPerBlock = kBlockBytes / kSectorBytes;

constexpr VirtioRequest kFailedRequest{.status = VIRTIO_BLK_S_IOERR};
constexpr VirtioRequest kUnsupportedRequest{.status = VIRTIO_BLK_S_UNSUPP};

VirtioRequest make_request(BlockOperation operation, uint64_t sector, uint64_t length_bytes,
                           const DiskProperties& disk) {
  const BlockRequest request{operation, sector * kSectorBytes, length_bytes};
  const bool is_valid = length_bytes % kSectorBytes == 0 &&
                        sector <= disk.size_bytes / kSectorBytes &&
                        length_bytes <= disk.size_bytes - request.offset_bytes &&
                        !(disk.is_read_only && request.is_modification());
  return is_valid ? VirtioRequest{request} : kFailedRequest;
}

VirtioRequest make_transfer(BlockOperation operation, uint64_t sector, uint64_t length_bytes,
                            const DiskProperties& disk) {
  if (length_bytes > kMaxPayloadBytes) return kFailedRequest;
  return make_request(operation, sector, length_bytes, disk);
}

VirtioRequest parse_zeroing(bool is_discard, SegmentCursor& input, uint64_t data_bytes,
                            const DiskProperties& disk) {
  virtio_blk_discard_write_zeroes range{};
  if (data_bytes > sizeof(range)) return kUnsupportedRequest;
  if (!input.read_struct(range) || range.num_sectors > kMaxZeroedSectorCount) return kFailedRequest;
  const uint32_t allowed_flags = is_discard ? 0 : VIRTIO_BLK_WRITE_ZEROES_FLAG_UNMAP;
  if ((range.flags & ~allowed_flags) != 0) return kUnsupportedRequest;
  return make_request(
      is_discard || range.flags != 0 ? BlockOperation::kDeallocate : BlockOperation::kProvision,
      range.sector, range.num_sectors * kSectorBytes, disk);
}

}  // namespace

uint64_t get_block_features(const DiskProperties& disk) {
  uint64_t features = disk.is_read_only ? 1ULL << VIRTIO_BLK_F_RO : 0;
  for (const int bit : {VIRTIO_BLK_F_SIZE_MAX, VIRTIO_BLK_F_SEG_MAX, VIRTIO_BLK_F_BLK_SIZE,
                        VIRTIO_BLK_F_FLUSH, VIRTIO_BLK_F_TOPOLOGY, VIRTIO_BLK_F_CONFIG_WCE,
                        VIRTIO_BLK_F_MQ, VIRTIO_BLK_F_DISCARD, VIRTIO_BLK_F_WRITE_ZEROES,
                        VIRTIO_RING_F_INDIRECT_DESC, VIRTIO_RING_F_EVENT_IDX, VIRTIO_F_VERSION_1}) {
    features |= 1ULL << bit;
  }
  return features;
}

virtio_blk_config make_block_config(const DiskProperties& disk) {
  return {.capacity = disk.size_bytes / kSectorBytes,
          .size_max = kMaxSegmentBytes,
          .seg_max = kMaxSegmentCount,
          .blk_size = kSectorBytes,
          .physical_block_exp = std::countr_zero(kSectorsPerBlock),
          .min_io_size = kSectorsPerBlock,
          // There is no write cache, so a guest need not send flushes.
          .wce = 0,
          .num_queues = kMaxQueueCount,
          .max_discard_sectors = kMaxZeroedSectorCount,
          .max_discard_seg = 1,
          .discard_sector_alignment = kSectorsPerBlock,
          .max_write_zeroes_sectors = kMaxZeroedSectorCount,
          .max_write_zeroes_seg = 1,
          .write_zeroes_may_unmap = 1};
}

VirtioRequest parse_request(GuestMemory& memory, const DescriptorChain& chain,
                            const DiskProperties& disk) {
  SegmentCursor input(memory, chain.readable);
  virtio_blk_outhdr header{};
  if (!input.read_struct(header)) return kFailedRequest;
  const uint64_t data_bytes = chain.readable_bytes - sizeof(header);
  switch (header.type) {
    case VIRTIO_BLK_T_IN:
      if (data_bytes != 0) return kFailedRequest;
      return make_transfer(BlockOperation::kRead, header.sector, chain.writable_bytes, disk);
    case VIRTIO_BLK_T_OUT:
      if (chain.writable_bytes != 0) return kFailedRequest;
      return make_transfer(BlockOperation::kWrite, header.sector, data_bytes, disk);
    case VIRTIO_BLK_T_FLUSH:
      return {};
    case VIRTIO_BLK_T_GET_ID:
      return {.is_identity_query = true};
    case VIRTIO_BLK_T_DISCARD:
    case VIRTIO_BLK_T_WRITE_ZEROES:
      return parse_zeroing(header.type == VIRTIO_BLK_T_DISCARD, input, data_bytes, disk);
    default:
      return kUnsupportedRequest;
  }
}

std::optional<Buffer> copy_payload(GuestMemory& memory, const DescriptorChain& chain) {
  Buffer payload = Buffer::allocate(chain.readable_bytes - sizeof(virtio_blk_outhdr));
  SegmentCursor input(memory, chain.readable, sizeof(virtio_blk_outhdr));
  return input.read(payload.span()) ? std::optional(std::move(payload)) : std::nullopt;
}

Buffer make_identity(const DescriptorChain& chain, const DiskProperties& disk) {
  std::string identity = disk.volume_name;
  identity.resize(std::min<uint64_t>(chain.writable_bytes, VIRTIO_BLK_ID_BYTES));
  return Buffer::copy_from(std::as_bytes(std::span(identity)));
}

}  // namespace buddy::vhost_user
