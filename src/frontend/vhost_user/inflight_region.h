#pragma once

// The record of the requests that have been taken from a ring and not completed. The front end
// keeps its file, so that the next gateway process can execute them again. The ring alone cannot
// tell, because requests complete in any order. The layout is the specification's for split rings,
// whose unused fields hold what identifies each request to the servers.

#include <optional>
#include <set>
#include <vector>

#include "common/slot_allocator.h"
#include "common/write_identity.h"
#include "frontend/vhost_user/guest_memory.h"
#include "runtime/runtime.h"

namespace buddy::vhost_user {

// A replacement of the gateway passes all of a device's descriptors in one message.
inline constexpr uint32_t kMaxQueueCount = 120;
inline constexpr uint32_t kMaxQueueSize = 1024;

// What the queues of a region share, so that their requests have one order.
struct RegionState {
  SlotAllocator slots;
  uint64_t stream = 0;  // 0 until it is needed.
  uint64_t next_order = 0;
  // Those with requests in flight that have not started in this process.
  std::set<const void*> unstarted_queues;
};

// One queue's part. The front end can change it, so it is read only at a start. Every
// `head` is below the queue's size.
class InflightQueue {
 public:
  struct Header {
    uint64_t stream;   // See WriteIdentity. 0 until it is needed.
    uint16_t version;  // 0 until the queue has been started.
    uint16_t entry_count;
    uint16_t last_head;   // Of the completion that is being published, or of the last one.
    uint16_t used_index;  // Follows the used ring's index once that completion's entry is cleared.
  };

  struct Entry {
    uint8_t is_inflight;
    uint8_t padding[5];
    uint16_t slot;  // See WriteIdentity. 0 if the request has none.
    uint64_t order;
  };

  // Of a stopped queue. Call only has_unstarted_queue.
  InflightQueue() = default;
  InflightQueue(Header& header, std::span<Entry> entries, std::shared_ptr<RegionState> region)
      : header_(&header),
        entries_(entries),
        region_(std::move(region)),
        identities_(entries.size()) {}

  // Returns the heads in flight, oldest first, or nothing before the first mark_initialized.
  // `used_index` is the used ring's.
  std::optional<std::vector<uint16_t>> recover_heads(uint16_t used_index);

  // Whether another queue has requests in flight, and has not started.
  bool has_unstarted_queue() const {
    return region_ != nullptr && !region_->unstarted_queues.empty();
  }

  void mark_initialized();
  // Without `is_new`, another host has begun the request, under an identity that is unknown here.
  void record_start(uint16_t head, bool is_new);
  void record_repetition(uint16_t head) { identities_[head].is_repeated = 1; }
  // The request's position among those of all queues.
  uint64_t get_order(uint16_t head) const { return identities_[head].number; }
  WriteIdentity get_identity(uint16_t head, Runtime& runtime);
  // The used ring's index is raised between these two.
  void begin_completion(uint16_t head);
  void finish_completion(uint16_t head, uint16_t used_index);

 private:
  Header* header_ = nullptr;
  std::span<Entry> entries_;
  std::shared_ptr<RegionState> region_;
  std::vector<WriteIdentity> identities_;  // By head, without the stream.
};

class InflightRegion {
 public:
  // Sets `description.range`.
  static Result<FileDescriptor> create_file(InflightDescription& description);

  // Invalidates the queues.
  Result<> map_file(GuestMemory& memory, const InflightDescription& description,
                    FileDescriptor file);
  // Requires a mapped file.
  Result<InflightQueue> get_queue(uint32_t index, uint32_t queue_size) const;

  const SharedMapping* get_mapping() const { return mapping_.get(); }
  const InflightDescription& get_description() const { return description_; }

 private:
  InflightQueue::Header* get_header(uint32_t index) const;
  // A queue that starts first must not take the slot or the order of a request of another.
  void load_state();

  InflightDescription description_;
  std::unique_ptr<SharedMapping> mapping_;
  std::shared_ptr<RegionState> state_;
};

}  // namespace buddy::vhost_user
