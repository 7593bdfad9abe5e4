#pragma once

#include <vector>

#include <boost/container/small_vector.hpp>

#include "common/buffer.h"
#include "frontend/vhost_user/shared_mapping.h"

namespace buddy::vhost_user {

// A range of guest addresses.
struct Segment {
  uint64_t address = 0;
  uint64_t size_bytes = 0;
};

using SegmentList = boost::container::small_vector<Segment, 2>;

// A guest's memory, and the log in which a migration finds the pages that the gateway has changed.
// Requests keep guest addresses and no pointers, so the regions may change while they run.
class GuestMemory {
 public:
  struct Region {
    MemoryRegion description;
    std::unique_ptr<SharedMapping> mapping;
  };

  // Each of these two changes nothing if it fails. `files` has one descriptor per region.
  Result<> set_regions(std::span<const MemoryRegion> regions, std::span<FileDescriptor> files);
  Result<> set_log(FileRange range, FileDescriptor file);
  // For another shared file, whose faults then count as this object's.
  Result<std::unique_ptr<SharedMapping>> map_file(FileDescriptor file, FileRange range);
  void unmap_files();
  void set_logging(bool is_logging) { is_logging_ = is_logging; }

  const std::vector<Region>& get_regions() const { return regions_; }
  const SharedMapping* get_log() const { return log_.get(); }
  bool is_logging() const { return is_logging_; }
  // Nothing may be written meanwhile.
  bool is_awaiting_log() const { return is_logging_ && log_ == nullptr; }
  // A shared file has been truncated, so earlier reads and writes may have reached only zeros.
  bool has_faulted() const { return has_faulted_; }

  // Null unless the range lies in one region. Valid until the next set_regions.
  std::byte* find_front_end_range(uint64_t address, uint64_t size_bytes) const;

  bool contains(Segment segment) const;
  // These return false, possibly after copying a part, if the range is outside the regions. Writes
  // are logged.
  [[nodiscard]] bool read(uint64_t address, std::span<std::byte> destination) const;
  [[nodiscard]] bool write(uint64_t address, ByteSpan bytes);
  void log_write(Segment segment);
  void log_all_pages();
  // Whether there is a log, and the front end has cleared all its bits.
  bool is_log_consumed() const;

 private:
  // Calls visit(bytes, offset in `segment`) for each contiguous piece.
  template <typename Visit>
  bool visit_pieces(Segment segment, Visit visit) const;

  std::atomic<bool> has_faulted_ = false;
  std::vector<Region> regions_;
  std::unique_ptr<SharedMapping> log_;
  bool is_logging_ = false;
};

// Reads or writes the bytes of a segment list in order. After a failure, the position is undefined.
class SegmentCursor {
 public:
  // `segments` outlives the cursor.
  SegmentCursor(GuestMemory& memory, const SegmentList& segments, uint64_t offset_bytes = 0);

  [[nodiscard]] bool read(std::span<std::byte> destination);
  [[nodiscard]] bool write(ByteSpan bytes);

  template <typename Value>
  [[nodiscard]] bool read_struct(Value& value) {
    return read(std::as_writable_bytes(std::span(&value, 1)));
  }

 private:
  // The next range of at most `max_bytes`, which is empty at the end of the list.
  Segment take_segment(uint64_t max_bytes);

  GuestMemory& memory_;
  std::span<const Segment> segments_;
  uint64_t offset_bytes_;  // From the start of segments_.
};

}  // namespace buddy::vhost_user
