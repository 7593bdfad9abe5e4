#include "simulator/schedule/modelled_volume.h"

#include "rpc/lineage.h"

namespace buddy {
namespace {

using Access = LineageSession::Access;

constexpr size_t kMaxUnfinishedRequests = 8;
constexpr uint64_t kMaxBurstSize = 4;

}  // namespace

ModelledVolume::ModelledVolume(LineageClient& client, std::string name, VolumeId id,
                               ContentModel content)
    : client_(client),
      random_(client.get_cluster().get_world().get_random()),
      content_(std::move(content)),
      session_(client, std::move(name), id) {}

std::shared_ptr<ContentCandidates> ModelledVolume::observe_content() {
  std::erase_if(observers_, [](const auto& observer) { return observer.expired(); });
  auto candidates = std::make_shared<ContentCandidates>(1, content_);
  observers_.push_back(candidates);
  return candidates;
}

void ModelledVolume::submit_random_requests() {
  if (session_.get_size_bytes() == 0) return session_.open_handle();
  for (uint64_t count = random_.generate_between(1, kMaxBurstSize);
       count > 0 && session_.get_request_count() < kMaxUnfinishedRequests; --count) {
    const SectorRange range = generate_range();
    if (!is_snapshot_path(session_.get_name()) && !content_.has_unfinished_write(range) &&
        random_.generate_bool(0.5)) {
      submit_write(range);
    } else {
      random_.generate_bool(0.75) ? submit_read(range) : submit_block_status(range);
    }
  }
}

void ModelledVolume::check_everything(uint64_t size_bytes) {
  submit_read({0, size_bytes / kSectorBytes});
  submit_block_status({0, size_bytes / kSectorBytes});
}

SectorRange ModelledVolume::generate_range() {
  const uint64_t size_sectors = session_.get_size_bytes() / kSectorBytes;
  const uint64_t unit_sectors = random_.generate_bool(0.5) ? kSectorsPerBlock : 1;
  const uint64_t max_sectors = random_.generate_bool(0.1) ? size_sectors : 4 * kSectorsPerBlock;
  const uint64_t first_sector = random_.generate_below(size_sectors) / unit_sectors * unit_sectors;
  const uint64_t sector_count =
      divide_rounding_up(random_.generate_between(1, max_sectors), unit_sectors) * unit_sectors;
  return {first_sector, std::min(sector_count, size_sectors - first_sector)};
}

void ModelledVolume::submit_write(SectorRange range) {
  uint64_t& write_count = client_.get_cluster().get_observations().write_count;
  const WriteId write{random_.generate_bool(0.2) ? 0 : ++write_count};
  log_event(LogLevel::kDebug, "lineage_write", "name={} first_sector={} sector_count={} write={}",
            session_.get_name(), range.first_sector, range.sector_count, write);
  content_.begin_write(range, write);
  for (const auto& observer : observers_) {
    if (const auto candidates = observer.lock()) candidates->push_back(content_);
  }
  const auto send = [=](AttachedVolume& handle, const auto& callback) {
    if (write == WriteId{}) {
      return handle.write_zeroes(range.get_offset_bytes(), range.get_length_bytes(), callback);
    }
    handle.write(range.get_offset_bytes(),
                 generate_sectors(write, range.first_sector, range.sector_count), callback);
  };
  session_.submit_request<void>(Access::kWrite, range, send,
                                [=, this](const Result<>&) { content_.finish_write(range); });
}

void ModelledVolume::submit_read(SectorRange range) {
  session_.submit_request<Buffer>(
      Access::kRead, range,
      [=](AttachedVolume& handle, const auto& callback) {
        handle.read(range.get_offset_bytes(), range.get_length_bytes(), callback);
      },
      [=, this, candidates = observe_content()](const Result<Buffer>& data) {
        client_.record_result(session_.get_name(),
                              check_read(*candidates, range.first_sector, *data));
      });
}

void ModelledVolume::submit_block_status(SectorRange range) {
  const auto check_runs =
      [=, this, candidates = observe_content()](const Result<std::vector<BlockStatus>>& runs) {
        uint64_t sector = range.first_sector;
        for (const BlockStatus& run : *runs) {
          if (run.is_zero) {
            client_.record_result(
                "block status of " + session_.get_name(),
                check_read(*candidates, sector, Buffer::allocate_zeroed(run.length_bytes)));
          }
          sector += run.length_bytes / kSectorBytes;
        }
      };
  session_.submit_request<std::vector<BlockStatus>>(
      Access::kRead, range,
      [=](AttachedVolume& handle, const auto& callback) {
        handle.get_block_status(range.get_offset_bytes(), range.get_length_bytes(), callback);
      },
      check_runs);
}

}  // namespace buddy
