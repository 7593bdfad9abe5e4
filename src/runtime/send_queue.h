#pragma once

#include <sys/uio.h>

#include <span>
#include <vector>

#include "common/buffer.h"

namespace buddy {

// The part of a gathered write that has not been transferred yet.
class IoVectorList {
 public:
  void append(ByteSpan bytes);
  // The first vectors, at most IOV_MAX.
  std::span<iovec> get_front();
  void consume(size_t size_bytes);
  bool empty() const { return first_index_ == vectors_.size(); }

 private:
  std::vector<iovec> vectors_;
  size_t first_index_ = 0;
};

// A stream's unsent bytes. One batch is in flight at a stable address while the next accumulates.
class SendQueue {
 public:
  void push(Buffer buffer);
  void push_copy(ByteSpan bytes);

  // The next bytes to send, which stay valid until `consume`. The queue must not be empty.
  std::span<iovec> get_front();
  void consume(size_t size_bytes);

  size_t get_size_bytes() const { return size_bytes_; }

 private:
  // Some copied bytes, followed by a shared buffer.
  struct Segment {
    size_t copied_bytes = 0;
    Buffer buffer;
  };
  struct Batch {
    std::vector<std::byte> copies;
    std::vector<Segment> segments;
  };

  Segment& get_open_segment();

  Batch accumulating_;
  Batch in_flight_;
  IoVectorList vectors_;  // Into in_flight_.
  size_t size_bytes_ = 0;
};

}  // namespace buddy
