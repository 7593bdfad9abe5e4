#include "server/copy_checker.h"

#include "common/seeded_bug.h"

namespace buddy {

void CopyChecker::check_copy(proto::CopyCheck check, uint64_t first_block) {
  const VolumeId volume{check.volume()};
  const CopyState* copy = host_.get_store().find_copy(volume);
  check.set_is_missing(copy == nullptr || !copy->exists);
  check.set_has_diverged(copy != nullptr && copy->watermark > check.limit());
  // A prepare can have lowered the watermark. The entries that were applied are then in the tail.
  if (copy == nullptr || !copy->exists || check.has_diverged() ||
      copy->get_last_sequence() <= check.limit() || first_block == kMaxVolumeBlocks ||
      is_bug_seeded("divergence_check_ignores_versions")) {
    return add_result(std::move(check));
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
