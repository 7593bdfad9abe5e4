#include "frontend/vhost_user/guest_memory.h"

#include <algorithm>
#include <cstring>

#include "common/check.h"
#include "common/seeded_bug.h"
#include "common/units.h"

namespace buddy::vhost_user {
namespace {

// These keep one front end from filling the gateway's address space of 128 TiB.
constexpr uint64_t kMaxGuestMemoryBytes = 4 * kTiB;
constexpr uint64_t kMaxOtherFileBytes = 4 * kGiB;

}  // namespace

Result<> GuestMemory::set_regions(std::span<const MemoryRegion> regions,
                                  std::span<FileDescriptor> files) {
  CHECK_EQ(regions.size(), files.size());
  std::vector<Region> mapped_regions;
  uint64_t remaining_bytes = kMaxGuestMemoryBytes;
  for (const MemoryRegion& region : regions) {
    if (region.size_bytes > remaining_bytes || region.size_bytes > ~region.guest_address ||
        region.size_bytes > ~region.front_end_address) {
      return make_error(ErrorCode::kOutOfRange,
                        "the memory region with guest_address={:#x} size_bytes={} wraps around, or "
                        "raises the guest's memory above {} bytes",
                        region.guest_address, region.size_bytes, kMaxGuestMemoryBytes);
    }
    remaining_bytes -= region.size_bytes;
    auto mapping =
        SharedMapping::map_file(std::move(files[mapped_regions.size()]),
                                {region.size_bytes, region.file_offset_bytes}, has_faulted_);
    RETURN_IF_ERROR(mapping);
    mapped_regions.push_back({region, std::move(*mapping)});
  }
  regions_ = std::move(mapped_regions);
  return {};
}

Result<> GuestMemory::set_log(FileRange range, FileDescriptor file) {
  auto mapping = map_file(std::move(file), range);
  RETURN_IF_ERROR(mapping);
  log_ = std::move(*mapping);
  return {};
}

Result<std::unique_ptr<SharedMapping>> GuestMemory::map_file(FileDescriptor file, FileRange range) {
  if (range.size_bytes > kMaxOtherFileBytes) {
    return make_error(ErrorCode::kOutOfRange, "a shared file's size_bytes={} exceeds {}",
                      range.size_bytes, kMaxOtherFileBytes);
  }
  return SharedMapping::map_file(std::move(file), range, has_faulted_);
}

void GuestMemory::unmap_files() {
  regions_.clear();
  log_.reset();
}

std::byte* GuestMemory::find_front_end_range(uint64_t address, uint64_t size_bytes) const {
  for (const auto& [region, mapping] : regions_) {
    const uint64_t offset_bytes = address - region.front_end_address;
    if (offset_bytes < region.size_bytes && size_bytes <= region.size_bytes - offset_bytes) {
      return mapping->get_bytes().data() + offset_bytes;
    }
  }
  return nullptr;
}

template <typename Visit>
bool GuestMemory::visit_pieces(Segment segment, Visit visit) const {
  // No region reaches the last address, so a range that wraps around fails.
  for (uint64_t visited_bytes = 0; visited_bytes < segment.size_bytes;) {
    const uint64_t address = segment.address + visited_bytes;
    const auto region = std::ranges::find_if(regions_, [address](const Region& other) {
      return address - other.description.guest_address < other.description.size_bytes;
    });
    if (region == regions_.end()) return false;
    const auto rest =
        region->mapping->get_bytes().subspan(address - region->description.guest_address);
    const auto piece = rest.first(std::min(rest.size(), segment.size_bytes - visited_bytes));
    visit(piece, visited_bytes);
    visited_bytes += piece.size();
  }
  // The compiler must neither repeat nor postpone a copy, and has_faulted() must follow it.
  std::atomic_signal_fence(std::memory_order_seq_cst);
  return true;
}

bool GuestMemory::contains(Segment segment) const {
  return visit_pieces(segment, [](std::span<std::byte>, uint64_t) {});
}

bool GuestMemory::read(uint64_t address, std::span<std::byte> destination) const {
  return visit_pieces({address, destination.size()},
                      [&](std::span<std::byte> piece, uint64_t offset_bytes) {
                        copy_bytes(piece, destination.data() + offset_bytes);
                      });
}

bool GuestMemory::write(uint64_t address, ByteSpan bytes) {
  return visit_pieces({address, bytes.size()},
                      [&](std::span<std::byte> piece, uint64_t offset_bytes) {
                        copy_bytes(bytes.subspan(offset_bytes, piece.size()), piece.data());
                        log_write({address + offset_bytes, piece.size()});
                      });
}

void GuestMemory::log_write(Segment segment) {
  if (!is_logging_ || log_ == nullptr || is_bug_seeded("guest_memory_is_not_logged")) return;
  const std::span<std::byte> log = log_->get_bytes();
  const uint64_t first_page = segment.address / kLogPageBytes;
  const uint64_t page_count =
      divide_rounding_up(segment.address % kLogPageBytes + segment.size_bytes, kLogPageBytes);
  for (uint64_t page = first_page; page < first_page + page_count && page / 8 < log.size();
       ++page) {
    std::atomic_ref(reinterpret_cast<uint8_t&>(log[page / 8])).fetch_or(1U << page % 8);
  }
}

// The front end only clears bits, so the whole bytes need no atomic operation.
void GuestMemory::log_all_pages() {
  CHECK(log_ != nullptr);
  constexpr uint64_t kAddressesPerByte = 8 * kLogPageBytes;
  const std::span<std::byte> log = log_->get_bytes();
  for (const auto& [region, mapping] : regions_) {
    const uint64_t edge_bytes = std::min(region.size_bytes, kAddressesPerByte);
    const uint64_t end_address = region.guest_address + region.size_bytes;
    log_write({region.guest_address, edge_bytes});
    log_write({end_address - edge_bytes, edge_bytes});
    const uint64_t end_index = std::min(end_address / kAddressesPerByte, log.size());
    const uint64_t first_index = std::min(region.guest_address / kAddressesPerByte + 1, end_index);
    std::ranges::fill(log.subspan(first_index, end_index - first_index), std::byte{0xff});
  }
}

bool GuestMemory::is_log_consumed() const {
  if (log_ == nullptr) return false;
  // Each byte equals its successor.
  const ByteSpan log = log_->get_bytes();
  return !log.empty() && log.front() == std::byte{0} &&
         std::memcmp(log.data(), log.data() + 1, log.size() - 1) == 0;
}

SegmentCursor::SegmentCursor(GuestMemory& memory, const SegmentList& segments,
                             uint64_t offset_bytes)
    : memory_(memory), segments_(segments.data(), segments.size()), offset_bytes_(offset_bytes) {}

bool SegmentCursor::read(std::span<std::byte> destination) {
  while (!destination.empty()) {
    const Segment next = take_segment(destination.size());
    if (next.size_bytes == 0 || !memory_.read(next.address, destination.first(next.size_bytes))) {
      return false;
    }
    destination = destination.subspan(next.size_bytes);
  }
  return true;
}

bool SegmentCursor::write(ByteSpan bytes) {
  while (!bytes.empty()) {
    const Segment next = take_segment(bytes.size());
    if (next.size_bytes == 0 || !memory_.write(next.address, bytes.first(next.size_bytes))) {
      return false;
    }
    bytes = bytes.subspan(next.size_bytes);
  }
  return true;
}

Segment SegmentCursor::take_segment(uint64_t max_bytes) {
  while (!segments_.empty() && offset_bytes_ >= segments_.front().size_bytes) {
    offset_bytes_ -= segments_.front().size_bytes;
    segments_ = segments_.subspan(1);
  }
  if (segments_.empty()) return {};
  const Segment next{segments_.front().address + offset_bytes_,
                     std::min(max_bytes, segments_.front().size_bytes - offset_bytes_)};
  offset_bytes_ += next.size_bytes;
  return next;
}

}  // namespace buddy::vhost_user
