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

void BlockRepairer::reread_blocks(VolumeId volume, const std::vector<DamagedBlock>& blocks,
                                  MonotonicTime start_time, Callback callback) {
  const auto group = std::make_shared<Group>(Group{blocks.size(), {}, std::move(callback)});
  for (const DamagedBlock& block : blocks) {
    repairs_[++last_request_id_] = {.volume = volume,
                                    .block = block,
                                    .deadline = start_time + kRepairTimeout,
                                    .group = group,
                                    .is_local = true};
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
  find_block(request.volume, {request.block, request.version},
             [link, request_id = request.request_id](BlockOutcome outcome, const Buffer& data) {
               link->send(BlockReply{request_id, outcome}, data);
             });
}

void BlockRepairer::find_block(VolumeId volume, DamagedBlock block,
                               const std::function<void(BlockOutcome, Buffer)>& callback) {
  Store& store = host_.get_store();
  const CopyState* copy = store.find_copy(volume);
  if (host_.get_condition() == proto::CONDITION_FAILED_DISK) {
    return callback(BlockOutcome::kUnknown, {});
  }
  if (copy == nullptr || !copy->exists || block.block >= kMaxVolumeBlocks || block.version == 0) {
    return callback(BlockOutcome::kAbsent, {});
  }
  // An entry in the tail may differ from the committed entry with the same sequence.
  const bool may_be_in_tail = std::ranges::any_of(copy->tail, [&](const LogEntry& entry) {
    return entry.sequence == block.version && block.block >= entry.first_block &&
           block.block < entry.first_block + entry.block_count;
  });
  const Epoch promise = copy->promise;
  const ScanRequest scan{.versions = {{block.version - 1, kMaxSequence}},
                         .first_block = block.block,
                         .end_block = block.block + 1};
  store.scan_blocks(volume, scan, [=, &store](const ScanResult& result) {
    BlockOutcome outcome = BlockOutcome::kAbsent;
    // A release in the meantime leaves the result unspecified.
    if (store.find_copy(volume)->promise != promise || (result.extents.empty() && may_be_in_tail)) {
      outcome = BlockOutcome::kUnknown;
    } else if (!result.extents.empty() && result.extents[0].version > block.version) {
      // A version in a later snapshot interval replaces nothing.
      const std::vector<Sequence>& snapshots = store.find_copy(volume)->snapshots;
      if (std::ranges::lower_bound(snapshots, block.version) ==
          std::ranges::lower_bound(snapshots, result.extents[0].version)) {
        outcome = BlockOutcome::kSuperseded;
      }
    } else if (!result.extents.empty() && result.extents[0].kind == ExtentKind::kData) {
      return callback(BlockOutcome::kFound, result.extents[0].data);
    } else if (result.has_unreadable_blocks) {
      outcome = BlockOutcome::kUnreadable;
    }
    callback(outcome, {});
  });
}

void BlockRepairer::reread_block(uint64_t request_id) {
  // Nothing else finishes a local repair, so the reference stays valid.
  Repair& repair = repairs_.at(request_id);
  repair.is_reading_store = true;
  const auto on_read = [this, request_id, &repair](BlockOutcome outcome, Buffer data) {
    repair.is_reading_store = false;
    if (outcome == BlockOutcome::kFound) {
      host_.get_store().repair_block(repair.volume, repair.block, std::move(data));
      finish_repair(request_id, RepairOutcome::kRepaired);
    } else if (outcome == BlockOutcome::kSuperseded) {
      finish_repair(request_id, RepairOutcome::kSuperseded);
    } else if (outcome == BlockOutcome::kAbsent ||
               host_.get_runtime().get_time() >= repair.deadline) {
      finish_repair(request_id, RepairOutcome::kLost);
    }
  };
  find_block(repair.volume, repair.block, lifetime_.guard(on_read));
}

void BlockRepairer::handle_reply(DiskId sender, const BlockReply& reply, Buffer data) {
  const auto found = repairs_.find(reply.request_id);
  if (found == repairs_.end() || found->second.is_local) return;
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
  std::vector<uint64_t> reread_ids;
  for (const auto& [request_id, repair] : repairs_) {
    if (repair.is_local) {
      if (!repair.is_reading_store) reread_ids.push_back(request_id);
      continue;
    }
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
  for (const uint64_t request_id : reread_ids) reread_block(request_id);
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
