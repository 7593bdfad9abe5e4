#include "runtime/send_queue.h"

#include <algorithm>
#include <climits>

#include "common/units.h"

namespace buddy {
namespace {

// Keeps a small allocation for reuse, so that an idle stream stays small and a busy one rarely
// allocates.
template <typename Element>
void clear_vector(std::vector<Element>& elements) {
  constexpr size_t kMaxRetainedBytes = 4 * kKiB;
  elements.clear();
  if (elements.capacity() * sizeof(Element) > kMaxRetainedBytes) elements.shrink_to_fit();
}

}  // namespace

void IoVectorList::append(ByteSpan bytes) {
  if (!bytes.empty()) vectors_.push_back({const_cast<std::byte*>(bytes.data()), bytes.size()});
}

std::span<iovec> IoVectorList::get_front() {
  return std::span(vectors_).subspan(first_index_,
                                     std::min<size_t>(vectors_.size() - first_index_, IOV_MAX));
}

void IoVectorList::consume(size_t size_bytes) {
  while (size_bytes > 0) {
    iovec& vector = vectors_[first_index_];
    const size_t consumed_bytes = std::min(size_bytes, vector.iov_len);
    vector = {static_cast<std::byte*>(vector.iov_base) + consumed_bytes,
              vector.iov_len - consumed_bytes};
    size_bytes -= consumed_bytes;
    if (vector.iov_len == 0) ++first_index_;
  }
  if (empty()) {
    clear_vector(vectors_);
    first_index_ = 0;
  }
}

void SendQueue::push(Buffer buffer) {
  if (buffer.empty()) return;
  size_bytes_ += buffer.size();
  get_open_segment().buffer = std::move(buffer);
}

void SendQueue::push_copy(ByteSpan bytes) {
  if (bytes.empty()) return;
  size_bytes_ += bytes.size();
  get_open_segment().copied_bytes += bytes.size();
  accumulating_.copies.insert(accumulating_.copies.end(), bytes.begin(), bytes.end());
}

std::span<iovec> SendQueue::get_front() {
  if (vectors_.empty()) {
    std::swap(accumulating_, in_flight_);
    ByteSpan copies = in_flight_.copies;
    for (const Segment& segment : in_flight_.segments) {
      vectors_.append(copies.first(segment.copied_bytes));
      vectors_.append(segment.buffer.span());
      copies = copies.subspan(segment.copied_bytes);
    }
  }
  return vectors_.get_front();
}

void SendQueue::consume(size_t size_bytes) {
  size_bytes_ -= size_bytes;
  vectors_.consume(size_bytes);
  if (vectors_.empty()) {
    clear_vector(in_flight_.copies);
    clear_vector(in_flight_.segments);
  }
}

SendQueue::Segment& SendQueue::get_open_segment() {
  std::vector<Segment>& segments = accumulating_.segments;
  if (segments.empty() || !segments.back().buffer.empty()) segments.emplace_back();
  return segments.back();
}

}  // namespace buddy
