#include "replication/reconfiguration/writer_evidence.h"

#include "attachment/attachment_rules.h"
#include "common/seeded_bug.h"
#include "replication/role/attachment_log.h"
#include "rpc/rights.h"

namespace buddy {

bool may_give_evidence(const Principal& peer, const proto::Attachment& attachment) {
  return has_right(peer, Right::kUseAnyVolume) || is_gateway_key(peer, attachment.gateway());
}

bool is_truncation_harmless(const CopyState& copy, const PendingRequest& request) {
  // A client that has had no write acknowledged may have succeeded one that has.
  const Sequence sequence = request.header.acknowledged_sequence;
  if (!copy.lacks_only_writes || sequence == 0 ||
      (sequence > copy.get_last_sequence() && !is_bug_seeded("any_writer_clears_truncation"))) {
    return false;
  }
  const auto table = decode_table(get_newest_attachment_state(copy).table);
  return table &&
         is_only_writer(*table, request.client,
                        {request.header.generation, request.header.rollback_count}) &&
         may_give_evidence(*request.peer, *find_by_generation(*table, request.header.generation));
}

}  // namespace buddy
