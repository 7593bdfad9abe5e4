#pragma once

// The messages of the vhost-user protocol, as in docs/interop/vhost-user.rst of QEMU. The *front
// end* is the virtual machine monitor. All numbers have the host's byte order.

#include <cstdint>

namespace buddy::vhost_user {

enum Request : uint32_t {
  kGetFeatures = 1,
  kSetFeatures = 2,
  kSetOwner = 3,
  kResetOwner = 4,
  kSetMemoryTable = 5,
  kSetLogBase = 6,
  kSetLogEvent = 7,
  kSetRingSize = 8,
  kSetRingAddresses = 9,
  kSetRingBase = 10,
  kGetRingBase = 11,
  kSetRingKick = 12,
  kSetRingCall = 13,
  kSetRingError = 14,
  kGetProtocolFeatures = 15,
  kSetProtocolFeatures = 16,
  kGetQueueCount = 17,
  kSetRingEnabled = 18,
  kSetBackEndChannel = 21,
  kGetConfig = 24,
  kSetConfig = 25,
  kGetInflightFile = 31,
  kSetInflightFile = 32,
};

// The only request on the back-end channel.
inline constexpr uint32_t kConfigChanged = 2;

inline constexpr uint32_t kVersion = 1;
inline constexpr uint32_t kVersionMask = 3;
inline constexpr uint32_t kReplyFlag = 1 << 2;
inline constexpr uint32_t kNeedsReplyFlag = 1 << 3;

// Among the virtio features.
inline constexpr uint64_t kLogAllFeature = 1ULL << 26;
inline constexpr uint64_t kProtocolFeaturesFeature = 1ULL << 30;

enum ProtocolFeature : uint64_t {
  kMultipleQueues = 1 << 0,
  kSharedLog = 1 << 1,
  kReplyAcknowledgement = 1 << 3,
  kBackEndChannel = 1 << 5,
  kConfig = 1 << 9,
  kSharedInflightRegion = 1 << 12,
};

// In the payload of kSetRingKick, kSetRingCall and kSetRingError.
inline constexpr uint64_t kRingIndexMask = 0xff;
inline constexpr uint64_t kNoDescriptorFlag = 0x100;

inline constexpr uint32_t kRingLogFlag = 1;
inline constexpr uint64_t kLogPageBytes = 4096;
inline constexpr uint32_t kMaxRegionCount = 8;
inline constexpr uint32_t kMaxConfigBytes = 256;

struct Header {
  uint32_t request = 0;
  uint32_t flags = kVersion;
  uint32_t size_bytes = 0;
};

struct RingState {
  uint32_t index = 0;
  uint32_t value = 0;
};

struct RingAddresses {
  uint32_t index = 0;
  uint32_t flags = 0;
  // These three are addresses of the front end's process.
  uint64_t descriptor_table = 0;
  uint64_t used_ring = 0;
  uint64_t available_ring = 0;
  uint64_t log_address = 0;  // The used ring's guest address.
};

// region_count MemoryRegions follow it.
struct MemoryTableHeader {
  uint32_t region_count = 0;
  uint32_t padding = 0;
};

struct MemoryRegion {
  uint64_t guest_address = 0;
  uint64_t size_bytes = 0;
  uint64_t front_end_address = 0;
  uint64_t file_offset_bytes = 0;
};

struct FileRange {
  uint64_t size_bytes = 0;
  uint64_t offset_bytes = 0;
};

// size_bytes bytes follow it.
struct ConfigHeader {
  uint32_t offset_bytes = 0;
  uint32_t size_bytes = 0;
  uint32_t flags = 0;
};

struct InflightDescription {
  FileRange range;
  uint16_t queue_count = 0;
  uint16_t queue_size = 0;
  uint32_t padding = 0;
};

}  // namespace buddy::vhost_user
