#include "replication/role/buddy_reader.h"

#include "replication/block_range.h"
#include "replication/lineage/snapshot_list.h"
#include "rpc/lineage.h"
#include "rpc/rights.h"

namespace buddy {
namespace {

// Further reads go to the primary.
constexpr size_t kMaxQueuedReads = 2 * kMaxRequestsInFlight;

}  // namespace

void BuddyReader::handle_request(PendingRequest request) {
  const ClientRequest header = request.header;
  if (!has_right(*request.peer, Right::kUseAnyVolume) || reads_.size() >= kMaxQueuedReads ||
      !can_serve(header)) {
    return send_refusal(request);
  }
  if ((header.flags & kPollingFlag) != 0) host_.get_runtime().start_polling();
  const uint64_t number = ++read_count_;
  reads_.emplace_hint(reads_.end(), number, std::move(request));
  const BlockRange range = get_block_range(header);
  reader_.read_blocks(range.first_block, range.block_count,
                      std::bind_front(&BuddyReader::finish_read, this, number),
                      header.snapshots.selected);
}

void BuddyReader::refuse_all_requests() {
  for (const auto& [number, request] : std::exchange(reads_, {})) send_refusal(request);
}

bool BuddyReader::can_serve(const ClientRequest& header) const {
  const uint64_t limit_bytes = divide_rounding_up(view_.size_bytes, kBlockBytes) * kBlockBytes;
  if (header.operation != Operation::kRead || header.length_bytes == 0 ||
      header.length_bytes > std::min<uint64_t>(kMaxRequestBytes, limit_bytes) ||
      header.offset_bytes > limit_bytes - header.length_bytes) {
    return false;
  }
  // A copy of a clone may lack blocks that are in no log.
  const proto::Lineage& lineage = view_.get_lineage();
  if (lineage.has_parent() || may_be_former_clone(lineage)) return false;
  return view_.epoch == epoch_ &&
         (view_.is_buddy_complete || is_bug_seeded("incomplete_buddy_serves_snapshot")) &&
         find_snapshot(lineage, header.snapshots.selected, &proto::VolumeSnapshot::sequence) !=
             nullptr &&
         has_applied_snapshot(*host_.get_store().find_copy(header.volume),
                              header.snapshots.selected);
}

void BuddyReader::finish_read(uint64_t read_number, ReplyStatus status, const Buffer& blocks) {
  const auto read = reads_.extract(read_number);
  const PendingRequest& request = read.mapped();
  const ClientRequest& header = request.header;
  // A deletion of the snapshot during the read leaves its result unspecified.
  if (status != ReplyStatus::kOk || !can_serve(header)) return send_refusal(request);
  const MonotonicTime now = host_.get_runtime().get_time();
  ClientReply reply{.status = ReplyStatus::kOk, .epoch = epoch_};
  reply.server_time = now - request.arrival_time;
  reply.advice = host_.get_advice(header.volume, now);
  host_.send_reply(request, reply,
                   blocks.slice(header.offset_bytes % kBlockBytes, header.length_bytes));
}

void BuddyReader::send_refusal(const PendingRequest& request) {
  host_.send_reply(request, {0, ReplyStatus::kNotPrimary, view_.epoch}, {});
}

}  // namespace buddy
