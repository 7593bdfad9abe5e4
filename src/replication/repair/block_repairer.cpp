#include "replication/repair/block_repairer.h"

#include <algorithm>

#include "rpc/timing.h"

namespace buddy {
namespace {

constexpr Duration kRepairTimeout = 1s;

}  // namespace

// Request identifiers start at a random value, so that a reply meant for an earlier process cannot
// match.
BlockRepairer::BlockRepairer(ReplicaHost& host)
    : host_(host),
      last_request_id_(host.get_runtime().generate_random() / 2),
      poll_timer_(host.get_runtime().create_timer([this] { poll(); })) {}

void BlockRepairer::repair_blocks(VolumeId volume, const std::vector<DamagedBlock>& blocks,
                                  const std::vector<DiskId>& sources, Callback callback) {
  const auto group = std::make_shared<Group>(Group{blocks.size(), {}, std::move(callback)});
  for (const DamagedBlock& block : blocks) {
    Repair& repair = repairs_[++last_request_id_];
    repair = {volume, block, {}, {}, host_.get_runtime().get_time() + kRepairTimeout, group};
    for (const DiskId source : sources) repair.unanswered_links.push_back(host_.get_link(source));
  }
  poll_timer_->start(Duration::zero());
}

void BlockRepairer::apply_kept_log(const proto::KeptLog& log) {
  const VolumeId volume{log.volume()};
  const CopyState* copy = host_.get_store().find_copy(volume);
  if (copy != nullptr && copy->exists && log.keep_through() <= copy->get_last_sequence()) {
    host_.get_store().advance_watermark(volume, log.keep_through());
  }
}

void BlockRepairer::handle_request(const std::shared_ptr<PeerLink>& link,
                                   const BlockRequest& request) {
  Store& store = host_.get_store();
  const CopyState* copy = store.find_copy(request.volume);
  if (host_.get_condition() == proto::CONDITION_FAILED_DISK) {
    return link->send(BlockReply{request.request_id, BlockOutcome::kUnknown});
  }
  if (copy == nullptr || !copy->exists || request.block >= kMaxVolumeBlocks ||
      request.version == 0) {
    return link->send(BlockReply{request.request_id, BlockOutcome::kAbsent});
  }
  // An entry in the tail may differ from the committed entry with the same sequence.
  const bool may_be_in_tail = std::ranges::any_of(copy->tail, [&](const LogEntry& entry) {
    return entry.sequence == request.version && request.block >= entry.first_block &&
           request.block < entry.first_block + entry.block_count;
  });
  const Epoch promise = copy->promise;
  const ScanRequest scan{.versions = {{request.version - 1, kMaxSequence}},
                         .first_block = request.block,
                         .end_block = request.block + 1};
  store.scan_blocks(request.volume, scan, [=, &store](const ScanResult& result) {
    BlockReply reply{request.request_id, BlockOutcome::kAbsent};
    // A release in the meantime leaves the result unspecified.
    if (store.find_copy(request.volume)->promise != promise ||
        (result.extents.empty() && may_be_in_tail)) {
      reply.outcome = BlockOutcome::kUnknown;
    } else if (!result.extents.empty() && result.extents[0].version > request.version) {
      // A version in a later snapshot interval replaces nothing.
      const std::vector<Sequence>& snapshots = store.find_copy(request.volume)->snapshots;
      if (std::ranges::lower_bound(snapshots, request.version) ==
          std::ranges::lower_bound(snapshots, result.extents[0].version)) {
        reply.outcome = BlockOutcome::kSuperseded;
      }
    } else if (!result.extents.empty() && result.extents[0].kind == ExtentKind::kData) {
      reply.outcome = BlockOutcome::kFound;
      return link->send(reply, result.extents[0].data);
    } else if (result.has_unreadable_blocks) {
      reply.outcome = BlockOutcome::kUnreadable;
    }
    link->send(reply);
  });
}

void BlockRepairer::handle_reply(DiskId sender, const BlockReply& reply, Buffer data) {
  const auto found = repairs_.find(reply.request_id);
  if (found == repairs_.end()) return;
  Repair& repair = found->second;
  if (!host_.get_store().find_copy(repair.volume)->exists) {
    finish_repair(reply.request_id, RepairOutcome::kUnavailable);
  } else if (reply.outcome == BlockOutcome::kFound && data.size() == kBlockBytes) {
    host_.get_store().repair_block(repair.volume, repair.block, std::move(data));
    ++repaired_count_;
    finish_repair(reply.request_id, RepairOutcome::kRepaired);
  } else if (reply.outcome == BlockOutcome::kSuperseded) {
    finish_repair(reply.request_id, RepairOutcome::kSuperseded);
  } else if (reply.outcome == BlockOutcome::kAbsent || reply.outcome == BlockOutcome::kUnreadable) {
    const auto is_sender = [sender](const auto& link) { return link->get_peer() == sender; };
    std::erase_if(repair.unanswered_links, is_sender);
    std::erase_if(repair.unreadable_links, is_sender);
    if (reply.outcome == BlockOutcome::kUnreadable) {
      repair.group->result.unreadable_sources.insert(sender);
      repair.unreadable_links.push_back(host_.get_link(sender));
    }
    if (repair.unanswered_links.empty() && repair.unreadable_links.empty())
      finish_repair(reply.request_id, RepairOutcome::kLost);
  }
}

// Requests are repeated because a link may be new, or a source's watermark may lag.
void BlockRepairer::poll() {
  const MonotonicTime now = host_.get_runtime().get_time();
  std::vector<std::pair<uint64_t, RepairOutcome>> finished;
  for (const auto& [request_id, repair] : repairs_) {
    std::vector<std::shared_ptr<PeerLink>> links = repair.unanswered_links;
    std::ranges::copy(repair.unreadable_links, std::back_inserter(links));
    if (now >= repair.deadline || std::ranges::none_of(links, &PeerLink::is_reachable)) {
      finished.emplace_back(request_id, repair.unanswered_links.empty()
                                            ? RepairOutcome::kLost
                                            : RepairOutcome::kUnavailable);
    } else {
      for (const auto& link : links) {
        link->send(
            BlockRequest{repair.volume, request_id, repair.block.block, repair.block.version});
      }
    }
  }
  if (repairs_.size() > finished.size()) poll_timer_->start(kHeartbeatInterval);
  for (const auto& [request_id, outcome] : finished) finish_repair(request_id, outcome);
}

void BlockRepairer::finish_repair(uint64_t request_id, RepairOutcome outcome) {
  const Repair repair = std::move(repairs_.extract(request_id).mapped());
  RepairResult& result = repair.group->result;
  result.outcome = std::max(result.outcome, outcome);
  if (outcome != RepairOutcome::kRepaired) result.unrepaired_blocks.push_back(repair.block);
  if (outcome == RepairOutcome::kUnavailable) {
    for (const auto& link : repair.unanswered_links) {
      result.unanswered_sources.insert(link->get_peer());
    }
  }
  if (--repair.group->remaining_count == 0) repair.group->callback(result);
}

}  // namespace buddy
