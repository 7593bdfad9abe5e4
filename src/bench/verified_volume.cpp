#include "bench/verified_volume.h"

#include <algorithm>

#include <fmt/format.h>

namespace buddy {
namespace {

// Run 0 stands for every prefill, so that the model needs no entry for those sectors.
constexpr Stamp kPrefillStamp = make_stamp(0, 1);

std::string describe_sector(const SectorLabel& label) {
  if (label.stamp == kForeignStamp) return "zeroes or foreign data";
  if (label.stamp == kCorruptStamp) return "damaged data";
  return fmt::format("stamp {:#x} of volume {} sector {}", label.stamp, label.volume, label.sector);
}

}  // namespace

VerifiedVolume::VerifiedVolume(BenchContext& context, std::string name,
                               std::shared_ptr<AttachedVolume> volume)
    : context_(context),
      name_(std::move(name)),
      id_(volume->get_info().id),
      sector_count_(volume->get_info().size_bytes / kBenchSectorBytes),
      volume_(std::move(volume)) {}

void VerifiedVolume::submit(const BenchRequest& request) {
  const auto handle = outstanding_.insert(outstanding_.end(), {.request = request});
  if (context_.record_history) handle->submission_time = context_.runtime.get_time();
  model_.get_write_numbers(request.range, handle->numbers);
  if (request.is_read()) {
    send_read(handle);
  } else {
    send_write(handle);
  }
}

bool VerifiedVolume::has_conflict(const BenchRequest& request) const {
  return std::ranges::any_of(outstanding_, [&](const Outstanding& operation) {
    const BenchRequest& other = operation.request;
    return other.range.first < request.range.first + request.range.count &&
           request.range.first < other.range.first + other.range.count &&
           !(other.is_read() && request.is_read());
  });
}

std::vector<BenchRequest> VerifiedVolume::abandon_requests() {
  std::vector<BenchRequest> requests;
  for (const Outstanding& operation : outstanding_) {
    record_write_outcome(operation, HistoryKind::kIndeterminateWrite);
    requests.push_back(operation.request);
    volume_.reset();
  }
  outstanding_.clear();
  context_.result.unfinished_count += requests.size();
  return requests;
}

void VerifiedVolume::send_read(Handle handle) {
  const SectorRange range = handle->request.range;
  volume_->read(range.first * kBenchSectorBytes, range.count * kBenchSectorBytes,
                [this, handle](const Result<Buffer>& data) {
                  if (data) {
                    verify_read(*handle, *data);
                  } else {
                    report_error(handle->request, data.error());
                  }
                  complete_request(handle);
                });
}

void VerifiedVolume::send_write(Handle handle) {
  const SectorRange range = handle->request.range;
  Stamp stamp = kPrefillStamp;
  if (handle->request.kind != RequestKind::kPrefill) {
    handle->write_number = model_.record_write(range);
    stamp = make_stamp(context_.run_id, handle->write_number);
  }
  Buffer data = Buffer::allocate(range.count * kBenchSectorBytes);
  for (uint64_t index = 0; index < range.count; ++index) {
    encode_sector({id_, range.first + index, stamp}, data.data() + index * kBenchSectorBytes);
  }
  volume_->write(
      range.first * kBenchSectorBytes, std::move(data), [this, handle](const Result<>& outcome) {
        record_write_outcome(
            *handle, outcome ? HistoryKind::kAcknowledgedWrite : HistoryKind::kIndeterminateWrite);
        if (!outcome) report_error(handle->request, outcome.error());
        if (!outcome && handle->write_number != 0) {
          model_.record_failure(handle->write_number, handle->request.range, handle->numbers);
        }
        complete_request(handle);
      });
}

void VerifiedVolume::verify_read(const Outstanding& read, const Buffer& data) {
  const SectorRange range = read.request.range;
  const bool is_final = read.request.kind == RequestKind::kFinalRead;
  FailureList& failures = is_final ? context_.result.lost_writes : context_.result.wrong_reads;
  if (data.size() != range.count * kBenchSectorBytes) {
    failures.add(
        fmt::format("{}: a read of {} sectors returned {} bytes", name_, range.count, data.size()));
    return;
  }
  if (is_final) context_.result.verified_bytes += data.size();

  bool is_correct = true;
  SectorRange run = {range.first, 0};
  Stamp run_stamp = kForeignStamp;
  for (uint64_t index = 0; index < range.count; ++index) {
    const uint64_t sector = range.first + index;
    const SectorLabel label = decode_sector(data.data() + index * kBenchSectorBytes);
    const bool is_misplaced =
        label.stamp != kForeignStamp && (label.volume != id_ || label.sector != sector);
    const Stamp stamp = is_misplaced ? kCorruptStamp : label.stamp;
    if (is_correct && !is_acceptable(sector, read.numbers[index], stamp)) {
      is_correct = false;
      failures.add(fmt::format("{} (volume {}) sector {}: expected stamp {:#x}, found {}", name_,
                               id_, sector, make_stamp(context_.run_id, read.numbers[index]),
                               describe_sector(label)));
    }
    if (run.count > 0 && stamp != run_stamp) {
      record_history(read, HistoryKind::kRead, run, run_stamp);
      run = {sector, 0};
    }
    run_stamp = stamp;
    ++run.count;
  }
  record_history(read, HistoryKind::kRead, run, run_stamp);
}

bool VerifiedVolume::is_acceptable(uint64_t sector, uint32_t expected_number, Stamp stamp) const {
  if (stamp == kCorruptStamp || (stamp == kForeignStamp && context_.is_prefilled)) return false;
  const bool is_from_this_run = get_run_id(stamp) == context_.run_id;
  return model_.is_acceptable(sector, expected_number,
                              is_from_this_run ? static_cast<uint32_t>(stamp) : 0);
}

void VerifiedVolume::report_error(const BenchRequest& request, const Error& error) {
  context_.result.client_errors.add(fmt::format("{}: {} at sector {}: {}", name_,
                                                request.is_read() ? "read" : "write",
                                                request.range.first, error.message));
}

void VerifiedVolume::record_write_outcome(const Outstanding& write, HistoryKind kind) {
  if (write.write_number == 0) return;
  record_history(write, kind, write.request.range, make_stamp(context_.run_id, write.write_number));
}

void VerifiedVolume::record_history(const Outstanding& operation, HistoryKind kind,
                                    SectorRange range, Stamp stamp) {
  if (!context_.record_history) return;
  const auto to_unix_nanoseconds = [&](MonotonicTime time) {
    return (time.time_since_epoch() + context_.unix_time_offset).count();
  };
  context_.record_history({.volume = id_,
                           .first_sector = range.first,
                           .sector_count = static_cast<uint32_t>(range.count),
                           .kind = kind,
                           .stamp = stamp,
                           .start_nanoseconds = to_unix_nanoseconds(operation.submission_time),
                           .end_nanoseconds = to_unix_nanoseconds(context_.runtime.get_time())});
}

void VerifiedVolume::complete_request(Handle handle) {
  const BenchRequest request = handle->request;
  outstanding_.erase(handle);
  on_completed_(request);
}

}  // namespace buddy
