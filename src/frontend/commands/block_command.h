#pragma once

// A guest's request, independent of the protocol that has carried it.

#include "client/client.h"
#include "frontend/exports/peer.h"

namespace buddy {

// Charged to the memory budget for every command, which bounds their number.
inline constexpr uint64_t kCommandOverheadBytes = 1 * kKiB;

enum class BlockOperation : uint8_t {
  kRead,
  kWrite,
  kDeallocate,  // Zeroes the range, and frees its whole blocks.
  kProvision,   // Stores zeros.
  kQuery,       // The front end reads the range's metadata itself.
  kNone,        // Needs nothing of the volume: a flush, or a request that the front end refuses.
};

struct BlockRequest {
  // Whether it stores blocks, for which it may have to await disk space.
  bool is_allocating() const {
    return operation == BlockOperation::kWrite || operation == BlockOperation::kProvision;
  }
  bool is_modification() const {
    return is_allocating() || operation == BlockOperation::kDeallocate;
  }
  // What counts toward a bandwidth limit.
  uint64_t get_transfer_bytes() const {
    return is_allocating() || operation == BlockOperation::kRead ? length_bytes : 0;
  }

  BlockOperation operation = BlockOperation::kNone;
  uint64_t offset_bytes = 0;
  uint64_t length_bytes = 0;
  // Only the front end interprets these two.
  uint64_t tag = 0;
  uint32_t attributes = 0;
  // CommandExecutor sets these two at the request's arrival. The second is the volume's total.
  MonotonicTime arrival_time{};
  Duration initial_throttled_time{};
  // Of a modification. If the front end leaves it empty, its client may repeat requests
  // unannounced.
  WriteIdentity identity;
};

// Whether the two must take effect in their order of arrival.
inline bool is_conflict(const BlockRequest& first, const BlockRequest& second) {
  const auto starts_within = [](const BlockRequest& inner, const BlockRequest& outer) {
    return inner.offset_bytes - outer.offset_bytes < outer.length_bytes;
  };
  return (first.is_modification() || second.is_modification()) &&
         (starts_within(first, second) || starts_within(second, first));
}

struct BlockCommand {
  struct PartResults {
    bool is_part_outstanding = false;
    // The data of a read's finished parts, or the last part's error.
    Result<BufferList> pieces;
  };

  uint64_t get_next_offset_bytes() const { return request.offset_bytes + split_bytes; }
  uint64_t get_remaining_bytes() const { return request.length_bytes - split_bytes; }
  BlockRequest get_remainder() const {
    return {request.operation, get_next_offset_bytes(), get_remaining_bytes()};
  }

  BlockRequest request;
  Buffer payload;
  // The prefix that has been submitted in parts. The rest keeps its position in the queue.
  uint64_t split_bytes = 0;
  std::shared_ptr<PartResults> parts;  // Null while split_bytes is 0.
};

// The source of a guest's commands.
class CommandConnection : public PeerConnection {
 public:
  virtual bool is_open() const = 0;
  virtual bool is_accepting_input() const = 0;
  // Of all replies so far.
  virtual uint64_t get_queued_bytes() const { return 0; }
  // Of replies that the client has not taken.
  virtual size_t get_unsent_bytes() const = 0;
  // The further ones that the operating system holds.
  virtual size_t get_kernel_queue_bytes() const { return 0; }
  // Calls CommandExecutor::handle_input, and then pushes further commands. Not from inside either.
  virtual void resume_input() = 0;

 protected:
  ~CommandConnection() = default;
};

}  // namespace buddy
