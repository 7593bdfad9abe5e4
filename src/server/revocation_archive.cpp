#include "server/revocation_archive.h"

#include <algorithm>

#include "common/checksum.h"
#include "common/log.h"

namespace buddy {
namespace {

// Above the largest key table that a controller admits. The file is sparse.
constexpr uint64_t kRegionBytes = 16 * kMiB;
constexpr Duration kRetryInterval = 1s;

// The serialized KeyRecords follow.
struct RegionHeader {
  uint64_t checksum = 0;        // Of everything after this field.
  uint32_t magic = 0x56524442;  // "BDRV"
  uint32_t size_bytes = 0;
  uint64_t generation = 0;
  uint64_t cluster_id = 0;
};

uint64_t get_stored_bytes(uint64_t size_bytes) {
  return divide_rounding_up(sizeof(RegionHeader) + size_bytes, kBlockBytes) * kBlockBytes;
}

uint64_t compute_region_checksum(ByteSpan region, uint32_t size_bytes) {
  return compute_checksum(
      region.first(sizeof(RegionHeader) + size_bytes).subspan(sizeof(RegionHeader::checksum)));
}

bool has_revocations(const proto::KeyRecords& list, const proto::KeyRecords& part) {
  KeyTable table;
  table.merge(list);
  return table.has_revocations(part);
}

}  // namespace

RevocationArchive::RevocationArchive(Runtime& runtime, std::string path)
    : runtime_(runtime),
      path_(std::move(path)),
      timer_(runtime.create_timer([this] { start_next_operation(); })) {
  start_next_operation();
}

void RevocationArchive::set_cluster_id(uint64_t cluster_id) {
  if (std::exchange(cluster_id_, cluster_id) != cluster_id) handle_controller_records(records_);
}

void RevocationArchive::handle_controller_records(const proto::KeyRecords& records) {
  records_ = records;
  update_regions();
  if (!timer_->is_started()) start_next_operation();
}

void RevocationArchive::visit_lost_records(
    const std::function<void(const proto::KeyRecords&)>& visit) const {
  for (const Region& region : regions_) {
    if (region.is_lost) visit(region.records);
  }
}

void RevocationArchive::update_regions() {
  if (loaded_count_ < regions_.size() || cluster_id_ == 0) return;
  bool is_archived = has_revocations({}, records_);
  for (Region& region : regions_) {
    const bool is_own = region.cluster_id == cluster_id_;
    region.is_lost = is_own && !has_revocations(records_, region.records);
    is_archived |= is_own && has_revocations(region.records, records_);
  }
  if (is_archived) return;
  const uint64_t generation = std::max(regions_[0].generation, regions_[1].generation) + 1;
  // One that is not written yet goes first, because the other may be the only durable one.
  *std::ranges::min_element(regions_, {}, [](const Region& region) {
    return std::tuple(region.is_lost, !region.is_dirty, region.generation);
  }) = {.generation = generation, .cluster_id = cluster_id_, .records = records_, .is_dirty = true};
}

void RevocationArchive::start_next_operation() {
  if (is_busy_) return;
  if (!file_) {
    Result<std::unique_ptr<File>> file = runtime_.open_file(path_);
    // A server that cannot create the file still returns what it has received.
    if (!file || (*file)->get_initial_size_bytes() == 0) loaded_count_ = regions_.size();
    update_regions();
    if (!file) return finish_operation(tl::unexpected(file.error()));
    file_ = std::move(*file);
  }
  if (loaded_count_ < regions_.size()) return read_region(loaded_count_, kBlockBytes);

  const auto region = std::ranges::find_if(regions_, &Region::is_dirty);
  if (region == regions_.end()) return;
  region->is_dirty = false;
  const size_t size_bytes = region->records.ByteSizeLong();
  if (get_stored_bytes(size_bytes) > kRegionBytes) {
    return finish_operation(make_error(
        ErrorCode::kNoSpace, "the list has {} bytes, expected under {}", size_bytes, kRegionBytes));
  }
  const Buffer buffer = Buffer::allocate_aligned(get_stored_bytes(size_bytes));
  std::ranges::fill(buffer.span(), std::byte{});
  region->records.SerializeToArray(buffer.data() + sizeof(RegionHeader),
                                   static_cast<int>(size_bytes));
  RegionHeader header{.size_bytes = static_cast<uint32_t>(size_bytes),
                      .generation = region->generation,
                      .cluster_id = region->cluster_id};
  std::ranges::copy(encode_struct(header), buffer.data());
  header.checksum = compute_region_checksum(buffer.span(), header.size_bytes);
  std::ranges::copy(encode_struct(header), buffer.data());
  is_busy_ = true;
  file_->write((region - regions_.begin()) * kRegionBytes, {buffer}, /*is_durable=*/true,
               [this, region](const Result<>& result) {
                 if (!result) region->is_dirty = true;
                 finish_operation(result);
               });
}

// A damaged or unreadable region counts as empty. The other servers have the same list.
void RevocationArchive::read_region(size_t index, uint64_t size_bytes) {
  const Buffer buffer = Buffer::allocate_aligned(size_bytes);
  is_busy_ = true;
  file_->read(index * kRegionBytes, buffer, [this, index, buffer](const Result<>& result) {
    RegionHeader header;
    ByteSpan rest = buffer.span();
    if (result && consume_struct(rest, header) && header.magic == RegionHeader{}.magic &&
        get_stored_bytes(header.size_bytes) <= kRegionBytes) {
      if (header.size_bytes > rest.size())
        return read_region(index, get_stored_bytes(header.size_bytes));
      Region region{.generation = header.generation, .cluster_id = header.cluster_id};
      if (header.checksum == compute_region_checksum(buffer.span(), header.size_bytes) &&
          region.records.ParseFromArray(rest.data(), static_cast<int>(header.size_bytes))) {
        regions_.at(index) = std::move(region);
      }
    }
    ++loaded_count_;
    update_regions();
    finish_operation(result);
  });
}

void RevocationArchive::finish_operation(const Result<>& result) {
  is_busy_ = false;
  if (!std::exchange(has_failed_, !result) && !result) {
    log_event(LogLevel::kWarning, "revocation_file_failed", "path={} error=\"{}\"", path_,
              result.error().message);
  }
  result ? start_next_operation() : timer_->start(kRetryInterval);
}

}  // namespace buddy
