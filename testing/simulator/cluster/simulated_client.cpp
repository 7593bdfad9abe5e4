#include "simulator/cluster/simulated_client.h"

#include <algorithm>

#include "attachment/endpoint.h"
#include "checkers/violation.h"
#include "common/check.h"
#include "simulator/cluster/simulated_administrator.h"

namespace buddy {
namespace {

using Kind = VolumeHistory::Kind;

std::vector<bool> expand_block_status(const std::vector<BlockStatus>& runs) {
  std::vector<bool> is_zero_by_sector;
  for (const BlockStatus& run : runs) {
    is_zero_by_sector.insert(is_zero_by_sector.end(), run.length_bytes / kSectorBytes, run.is_zero);
  }
  return is_zero_by_sector;
}

// Of those that are not exempt.
std::optional<uint64_t> find_oldest_request(const SimulatedClient::Attachment& attachment) {
  std::optional<uint64_t> oldest;
  Duration oldest_time = Duration::max();
  for (const auto& [number, time] : attachment.submission_times) {
    if (time >= oldest_time || attachment.exempt_requests.contains(number)) continue;
    oldest = number;
    oldest_time = time;
  }
  return oldest;
}

// Whether requests wait for each other even within the volume's share: they overlap, or exceed a
// guest's queue of one-block requests.
bool has_own_queue(const SimulatedClient::Attachment& attachment) {
  constexpr uint64_t kGuestQueueDepth = 128;
  SequenceRanges blocks;
  uint64_t block_count = 0;
  for (const auto& [number, range] : attachment.request_blocks) {
    blocks.add(range);
    block_count += range.through - range.after;
    if (block_count > kGuestQueueDepth) return true;
  }
  return blocks.count_sequences() < block_count;
}

}  // namespace

std::optional<Duration> SimulatedClient::Attachment::get_stall_start_time() const {
  const std::optional<uint64_t> oldest = find_oldest_request(*this);
  if (!oldest) return {};
  const Duration oldest_time = std::max(submission_times.at(*oldest), progress_time);
  return std::min(oldest_time, first_timeout_submission_time.value_or(oldest_time));
}

void SimulatedClient::Attachment::exempt_blocks(SequenceRanges blocks, Duration now) {
  exempt_requests.clear();
  if (blocks.empty()) return;
  for (const auto& [request_number, range] : request_blocks) {
    if (blocks.subtract({range}) == blocks) continue;
    blocks.add(range);
    exempt_requests.insert(request_number);
    submission_times[request_number] = now;
  }
}

void SimulatedClient::Attachment::remove_request(uint64_t request_number, const Result<>& result,
                                                 Duration now) {
  if (result && request_number == find_oldest_request(*this) && has_own_queue(*this))
    progress_time = now;
  const Duration submission_time =
      std::max(submission_times.extract(request_number).mapped(), progress_time);
  request_blocks.erase(request_number);
  const bool is_exempt = exempt_requests.erase(request_number) > 0;
  if (result || !is_retryable(result.error().code)) {
    first_timeout_submission_time.reset();
  } else if (!first_timeout_submission_time && !is_exempt) {
    first_timeout_submission_time = submission_time;
  }
}

const SimulatedClient::Attachment* SimulatedClient::find_usable_attachment(VolumeId volume) const {
  const auto iterator = attachments_.find(volume);
  if (!is_responsive() || iterator == attachments_.end()) return nullptr;
  return iterator->second.handle && !iterator->second.is_detaching ? &iterator->second : nullptr;
}

uint64_t SimulatedClient::begin_attach(VolumeId volume, bool is_forced) {
  CHECK(is_responsive() && !attachments_.contains(volume));
  const uint64_t number = observations_.histories[volume].begin_attach();
  attachments_[volume].number = number;
  log_event(LogLevel::kInfo, "attach_begun", "client={} volume={} attachment={} is_forced={}",
            get_name(), volume, number, is_forced);
  return number;
}

void SimulatedClient::attach_volume(VolumeId volume, const std::string& name, bool is_forced,
                                    Callback callback) {
  begin_attach(volume, is_forced);
  open_attachment(volume, name, is_forced, callback);
}

void SimulatedClient::attach_with_token(VolumeId volume, const std::string& name,
                                        bool is_migration) {
  const uint64_t number = begin_attach(volume, /*is_forced=*/true);
  if (is_migration) observations_.handover_volumes.insert(volume);
  // Other clients change the table between the steps.
  const auto give_up = [=, this](const Error& error) {
    finish_attach(volume, make_error(ErrorCode::kCancelled, "{}", error.message), {});
  };
  const auto open_token = [=, this](const Result<proto::AttachmentResult>& result) {
    if (!result) return give_up(result.error());
    ++observations_.counters["client.token"];
    open_attachment(volume, format_endpoint({name, volume, result->attachment().token()}),
                    /*is_forced=*/false, {});
  };
  client_->change_attachments(name, make_inspection(), [=, this](const auto& result) {
    if (!result) return give_up(result.error());
    const proto::Attachment* writer = find_by_role(result->table(), proto::Attachment::WRITER);
    const std::string writer_name = writer == nullptr ? "" : writer->name();
    proto::AttachmentChange change =
        make_attach(fmt::format("vm{}", number), is_migration ? "" : writer_name);
    if (is_migration) change.mutable_attach()->set_source_name(writer_name);
    client_->change_attachments(name, change, open_token);
  });
}

void SimulatedClient::open_attachment(VolumeId volume, const std::string& name, bool is_forced,
                                      const Callback& callback) {
  if (is_guest()) ++observations_.guest_open_counts[name];
  client_->attach_volume(
      name, is_forced, [=, this](Result<std::shared_ptr<AttachedVolume>> handle) {
        if (handle && (is_guest() || observations_.handover_volumes.contains(volume))) {
          return start_standby_phase(volume, std::move(*handle), callback);
        }
        finish_attach(volume, std::move(handle), callback);
      });
}

void SimulatedClient::start_standby_phase(VolumeId volume, std::shared_ptr<AttachedVolume> handle,
                                          const Callback& callback) {
  const uint64_t sector = observations_.histories[volume].begin_takeover();
  const auto finish = [=, this, first_number = observations_.histories[volume].get_request_count()](
                          Result<std::shared_ptr<AttachedVolume>> writer) {
    if (writer && !observations_.handover_volumes.contains(volume) &&
        observations_.histories[volume].has_write_before_takeover(sector, first_number)) {
      record_check(
          volume,
          make_violation(
              "one writer: {} wrote although another client had written since it opened the volume",
              get_name()));
    }
    finish_attach(volume, std::move(writer), callback);
  };
  attachments_.at(volume).standby_phase = std::make_unique<StandbyPhase>(
      host_, observations_, volume, std::move(handle),
      callback ? StandbyPhase::Takeover::kAlways : StandbyPhase::Takeover::kMostly, sector, finish);
}

void SimulatedClient::start_reader(VolumeId volume, const std::string& name) {
  if (!is_guest()) {
    return client_->open_volume(name, [=, this](const Result<std::shared_ptr<OpenVolume>>& open) {
      if (open) start_reading(volume, (*open)->create_view({}));
    });
  }
  ++observations_.guest_open_counts[name];
  reader_client_->attach_volume(name, /*is_forced=*/false,
                                [=, this](Result<std::shared_ptr<AttachedVolume>> handle) {
                                  if (handle) start_reading(volume, std::move(*handle));
                                });
}

void SimulatedClient::start_reading(VolumeId volume, std::shared_ptr<AttachedVolume> handle) {
  // After a deletion, the name may have opened another volume.
  if (observations_.deleted_volumes.contains(volume)) return;
  ++observations_.counters["client.reader"];
  const auto entry = readers_.emplace(readers_.end());
  *entry = std::make_unique<StandbyPhase>(
      host_, observations_, volume, std::move(handle), StandbyPhase::Takeover::kNever,
      /*takeover_sector=*/0, [this, entry](const auto&) { readers_.erase(entry); });
}

void SimulatedClient::finish_attach(VolumeId volume, Result<std::shared_ptr<AttachedVolume>> handle,
                                    const Callback& callback) {
  Attachment& attachment = attachments_.at(volume);
  log_event(LogLevel::kInfo, "attach_finished", "volume={} attachment={} error={}", volume,
            attachment.number, handle ? "" : handle.error().message);
  const Result<> result = handle.map([](const auto&) {});
  if (handle) {
    ++observations_.counters[is_guest() ? "client.guest_attach" : "client.attach"];
    observations_.histories[volume].finish_attach(attachment.number);
    attachment.handle = std::move(*handle);
    attachment.standby_phase.reset();
  } else {
    attachments_.erase(volume);
    const Error& error = handle.error();
    if (error.code != ErrorCode::kCancelled) record_check(volume, check_error(volume, error));
  }
  if (callback) callback(result);
}

void SimulatedClient::detach_volume(VolumeId volume) {
  Attachment& attachment = attachments_.at(volume);
  attachment.is_detaching = true;
  attachment.handle->detach([this, volume](const Result<>&) { drop_attachment(volume); });
}

void SimulatedClient::submit_request(VolumeId volume, Kind kind, uint64_t first_sector,
                                     uint64_t sector_count, Callback callback) {
  CHECK(find_usable_attachment(volume) != nullptr);
  Attachment& attachment = attachments_.at(volume);
  const VolumeHistory::Request request{
      .kind = kind,
      .attachment = attachment.number,
      .first_sector = first_sector,
      .sector_count = sector_count,
      .write = WriteId{kind == Kind::kWrite ? ++observations_.write_count : 0}};
  const uint64_t number = observations_.histories[volume].begin_request(request);
  attachment.submission_times[number] = world_.get_time();
  attachment.request_blocks[number] = {
      first_sector / kSectorsPerBlock,
      divide_rounding_up(first_sector + sector_count, kSectorsPerBlock)};
  log_event(LogLevel::kDebug, "request_begun",
            "client={} volume={} request={} kind={} first_sector={} sector_count={} write={}",
            get_name(), volume, number, to_integer(kind), first_sector, sector_count,
            request.write);
  send_request(*attachment.handle, request,
               {volume, number, first_sector + sector_count, std::move(callback)});
}

void SimulatedClient::drop_attachment(VolumeId volume) {
  const auto node = attachments_.extract(volume);
  for (const auto& [number, submission_time] : node.mapped().submission_times) {
    record_check(volume, fail_request(volume, number));
  }
}

Result<> SimulatedClient::fail_request(VolumeId volume, uint64_t number) {
  VolumeHistory& history = observations_.histories[volume];
  if (!is_guest()) history.abandon_request(number);
  return history.fail_request(number);
}

void SimulatedClient::create_program() {
  client_ = is_guest() ? create_nbd_guest(host_, std::get<GuestOptions>(options_))
                       : create_client(host_, std::get<ClientOptions>(options_));
  if (!is_guest()) return;
  GuestOptions reader_options = std::get<GuestOptions>(options_);
  reader_options.is_reader = true;
  reader_client_ = create_nbd_guest(host_, std::move(reader_options));
}

void SimulatedClient::destroy_program() {
  while (!attachments_.empty()) drop_attachment(attachments_.begin()->first);
  readers_.clear();
  reader_client_.reset();
  client_.reset();
}

template <typename Value, typename RecordSuccess>
AttachedVolume::Callback<Value> SimulatedClient::make_completion(PendingRequest pending,
                                                                 RecordSuccess record_success) {
  return [this, pending = std::move(pending), record_success](Result<Value> result) {
    VolumeHistory& history = observations_.histories[pending.volume];
    record_check(pending.volume, result ? record_success(history, pending.number, result)
                                        : fail_request(pending.volume, pending.number));
    finish_request(pending, result ? Result<>() : tl::unexpected(result.error()));
  };
}

void SimulatedClient::send_request(AttachedVolume& handle, const VolumeHistory::Request& request,
                                   PendingRequest pending) {
  const uint64_t offset_bytes = request.first_sector * kSectorBytes;
  const uint64_t length_bytes = request.sector_count * kSectorBytes;
  const auto record_write = [](VolumeHistory& history, uint64_t number, const Result<>&) {
    return history.finish_request(number);
  };
  const auto record_read = [](VolumeHistory& history, uint64_t number, const Result<Buffer>& data) {
    return history.finish_request(number, *data);
  };
  const auto record_status = [](VolumeHistory& history, uint64_t number, const auto& runs) {
    return history.finish_block_status(number, expand_block_status(*runs));
  };
  switch (request.kind) {
    case Kind::kRead:
      return handle.read(offset_bytes, length_bytes,
                         make_completion<Buffer>(std::move(pending), record_read));
    case Kind::kWrite:
      return handle.write(
          offset_bytes, generate_sectors(request.write, request.first_sector, request.sector_count),
          make_completion<void>(std::move(pending), record_write));
    case Kind::kZero:
      return handle.write_zeroes(offset_bytes, length_bytes,
                                 make_completion<void>(std::move(pending), record_write));
    case Kind::kBlockStatus:
      return handle.get_block_status(
          offset_bytes, length_bytes,
          make_completion<std::vector<BlockStatus>>(std::move(pending), record_status));
  }
}

void SimulatedClient::finish_request(const PendingRequest& pending, const Result<>& result) {
  // Dropping the attachment may destroy the callback that owns `pending`.
  const auto [volume, number, end_sector, callback] = pending;
  log_event(LogLevel::kDebug, "request_finished", "volume={} request={} error={}", volume, number,
            result ? "" : result.error().message);
  ++observations_.counters[result ? "client.success" : "client.error"];
  Attachment& attachment = attachments_.at(volume);
  attachment.remove_request(number, result, world_.get_time());
  if (!result) {
    const ErrorCode code = result.error().code;
    const auto size = observations_.reverted_sizes.find(volume);
    // A guest gets EIO.
    const bool exceeds_reverted_size =
        code == (is_guest() ? ErrorCode::kDamaged : ErrorCode::kOutOfRange) &&
        size != observations_.reverted_sizes.end() && end_sector * kSectorBytes > size->second;
    if (!exceeds_reverted_size)
      record_check(volume, check_error(volume, result.error(), attachment.number));
    const bool is_closed = code == ErrorCode::kFenced || code == ErrorCode::kNotFound;
    // The library must fail the other requests too. Dropping the handle would cancel their
    // callbacks.
    if (is_closed && attachment.submission_times.empty()) drop_attachment(volume);
  }
  if (callback) callback(result);
}

void SimulatedClient::record_check(VolumeId volume, const Result<>& result) {
  if (result) return;
  observations_.record_result(make_violation("{} (volume {})", result.error().message, volume));
}

Result<> SimulatedClient::check_error(VolumeId volume, const Error& error,
                                      uint64_t attachment) const {
  const bool is_contention =
      error.code == ErrorCode::kFenced || error.code == ErrorCode::kAttachedElsewhere;
  // For the gateway, such a guest's own earlier reconnect may have been another client's.
  if (is_identity_refusal(error) && error.message.ends_with(kUncertainGuestSuffix)) return {};
  const auto is_shared_name = [&](const auto& entry) {
    return entry.second > 1 &&
           error.message.find(fmt::format("export '{}'", entry.first)) != std::string::npos;
  };
  if (is_identity_refusal(error) &&
      std::ranges::any_of(observations_.guest_open_counts, is_shared_name)) {
    return {};
  }
  // The schedules delete without a reservation, which locks the name for its next volume.
  const auto is_locked_by_deletion = [&](const auto& deleted) {
    return error.message.find(fmt::format("volume '{}' has a locked name", deleted.second)) !=
           std::string::npos;
  };
  if (std::ranges::any_of(observations_.deleted_volumes, is_locked_by_deletion)) return {};
  const VolumeHistory& history = observations_.histories[volume];
  const bool has_competitor =
      attachment == 0 ? history.has_competing_attaches() : history.may_be_fenced(attachment);
  if (is_retryable(error.code) || observations_.expected_errors.contains(error.code) ||
      observations_.deleted_volumes.contains(volume) || (is_contention && has_competitor)) {
    return {};
  }
  return make_violation("client error: no fault justifies \"{}\"", error.message);
}

}  // namespace buddy
