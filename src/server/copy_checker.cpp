#include "server/copy_checker.h"

#include "common/log.h"
#include "common/seeded_bug.h"
#include "replication/copy_record.h"
#include "replication/wire_codec.h"

namespace buddy {
namespace {

constexpr Duration kSaveRetryDelay = 1s;

Buffer pad_to_blocks(const Buffer& data) {
  Buffer blocks =
      Buffer::allocate_aligned(divide_rounding_up(data.size(), kBlockBytes) * kBlockBytes);
  std::fill(copy_bytes(data.span(), blocks.data()), blocks.data() + blocks.size(), std::byte{0});
  return blocks;
}

}  // namespace

void CopyChecker::check_copy(proto::CopyCheck check, uint64_t first_block) {
  const VolumeId volume{check.volume()};
  const CopyState* copy = host_.get_store().find_copy(volume);
  check.set_is_missing(copy == nullptr || !copy->exists);
  check.set_has_diverged(copy != nullptr && load_applied_sequence(*copy) > check.limit());
  // A prepare can have lowered the watermark. The entries that were applied are then in the tail.
  if (copy == nullptr || !copy->exists || check.has_diverged() ||
      copy->get_last_sequence() <= check.limit() ||
      is_bug_seeded("divergence_check_ignores_versions")) {
    return add_result(std::move(check));
  }
  if (first_block == kMaxVolumeBlocks) {
    check.set_has_saved_tail(true);
    if (unsaved_tails_.empty()) save_timer_->start(0s);
    unsaved_tails_.push_back({std::move(check),
                              fmt::format("{}.tail-{}-{}", store_path_, volume, copy->promise),
                              pad_to_blocks(encode_tail(copy->tail))});
    return;
  }
  const ScanRequest request{.versions = {{check.limit(), kMaxSequence}},
                            .first_block = first_block,
                            .is_metadata_only = true};
  host_.get_store().scan_blocks(volume, request,
                                lifetime_.guard([this, check](const ScanResult& scan) {
                                  if (scan.extents.empty())
                                    return check_copy(check, scan.next_block);
                                  proto::CopyCheck result = check;
                                  result.set_has_diverged(true);
                                  add_result(std::move(result));
                                }));
}

void CopyChecker::save_next_tail() {
  tail_file_.reset();
  if (unsaved_tails_.empty()) return;
  const std::string& path = unsaved_tails_.front().path;
  const auto finish_save = [this, path](const Result<>& result) {
    save_timer_->start(result ? 0s : kSaveRetryDelay);
    if (!result) {
      return log_event(LogLevel::kError, "tail_not_saved", "path={:?} error={:?}", path,
                       result.error().message);
    }
    add_result(std::move(unsaved_tails_.front().result));
    unsaved_tails_.pop_front();
  };
  Result<std::unique_ptr<File>> file = host_.get_runtime().open_file(path);
  if (!file) return finish_save(tl::unexpected(file.error()));
  tail_file_ = std::move(*file);
  tail_file_->write(0, {unsaved_tails_.front().content}, /*is_durable=*/true,
                    lifetime_.guard(finish_save));
}

void CopyChecker::send_durable_results() {
  while (!results_.empty() && (results_.front().first <= host_.get_store().get_durable_position() ||
                               is_bug_seeded("deletion_is_reported_before_durable"))) {
    if (host_.get_control_session() != 0)
      *host_.get_control_batch().add_checked_copies() = results_.front().second;
    results_.pop_front();
  }
}

void CopyChecker::add_result(proto::CopyCheck result) {
  results_.emplace_back(host_.get_store().get_position(), std::move(result));
  send_durable_results();
}

}  // namespace buddy
