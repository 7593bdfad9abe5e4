#include "replication/repair/block_repairer.h"

#include <algorithm>

#include "rpc/timing.h"

namespace buddy {
namespace {

constexpr Duration kRepairTimeout = 1s;
// A store that is not full refuses a block until it has allocated or freed more space.
constexpr Duration kSpaceTimeout = 250ms;
constexpr Duration kSpacePollInterval = 1ms;

}  // namespace

// Request identifiers start at a random value, so that a reply meant for an earlier process cannot
// match.
BlockRepairer::BlockRepairer(ReplicaHost& host)
    : host_(host),
      last_request_id_(host.get_runtime().generate_random() / 2),
      poll_timer_(host.get_runtime().create_timer([this] { poll(); })),
      space_timer_(host.get_runtime().create_timer([this] { store_found_blocks(); })) {}

void BlockRepairer::repair_blocks(VolumeId volume, const std::vector<DamagedBlock>& blocks,
                                  const std::vector<DiskId>& sources, Callback callback) {
  start_repairs(volume, blocks, sources, std::move(callback), /*is_background=*/false);
}

void BlockRepairer::repair_blocks_in_background(VolumeId volume,
                                                const std::vector<DamagedBlock>& blocks,
                                                const std::vector<DiskId>& sources,
                                                Callback callback) {
  start_repairs(volume, blocks, sources, std::move(callback), /*is_background=*/true);
}

void BlockRepairer::start_repairs(VolumeId volume, const std::vector<DamagedBlock>& blocks,
                                  const std::vector<DiskId>& sources, Callback callback,
                                  bool is_background) {
  const MonotonicTime now = host_.get_runtime().get_time();
  const auto group =
      std::make_shared<Group>(Group{blocks.size(), {}, std::move(callback), is_background, now});
  for (const DamagedBlock& block : blocks) {
    Repair& repair = repairs_[++last_request_id_];
    repair = {volume, block, {}, {}, now + kRepairTimeout, group};
    for (const DiskId source : sources) repair.unanswered_links.push_back(host_.get_link(source));
    if (!is_background) foreground_ids_.emplace(repair.get_key(), last_request_id_);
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

void BlockRepairer::handle_request(const std::shared_ptr<PeerLink>& link,
                                   const BackgroundBlockRequest& message) {
  const auto on_read = [this, link, message](BlockOutcome outcome, Buffer data) {
    if (outcome == BlockOutcome::kFound) return background_sender_(link, message, std::move(data));
    link->send(BlockReply{message.request.request_id, outcome});
  };
  const BlockRequest& request = message.request;
  find_block(request.volume, {request.block, request.version}, lifetime_.guard(on_read));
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
      queue_found_block(request_id, std::move(data));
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
  apply_reply(sender, reply, std::move(data));
  if (const auto queue = request_queues_.find(sender); queue != request_queues_.end()) {
    queue->second.record_reply(reply.request_id, host_.get_runtime().get_time());
    queue->second.send_requests();
  }
}

void BlockRepairer::apply_reply(DiskId sender, const BlockReply& reply, Buffer data) {
  const auto found = repairs_.find(reply.request_id);
  if (found == repairs_.end() || found->second.is_local || !found->second.found_data.empty())
    return;
  Repair& repair = found->second;
  repair.request_sessions.erase(sender);
  if (!host_.get_store().find_copy(repair.volume)->exists) {
    finish_repair(reply.request_id, RepairOutcome::kUnavailable);
  } else if (reply.outcome == BlockOutcome::kFound && data.size() == kBlockBytes) {
    queue_found_block(reply.request_id, std::move(data));
  } else if (reply.outcome == BlockOutcome::kSuperseded) {
    finish_repair(reply.request_id, RepairOutcome::kSuperseded);
  } else if (reply.outcome == BlockOutcome::kAbsent || reply.outcome == BlockOutcome::kUnreadable) {
    const auto is_sender = [sender](const auto& link) { return link->get_peer() == sender; };
    std::erase_if(repair.unanswered_links, is_sender);
    const bool was_unreadable = std::erase_if(repair.unreadable_links, is_sender) > 0;
    if (reply.outcome == BlockOutcome::kUnreadable) {
      // The request may have spent its timeout in a queue.
      if (!was_unreadable) repair.deadline = host_.get_runtime().get_time() + kRepairTimeout;
      repair.group->result.unreadable_sources.insert(sender);
      repair.unreadable_links.push_back(host_.get_link(sender));
    }
    if (repair.unanswered_links.empty() && repair.unreadable_links.empty())
      finish_repair(reply.request_id, RepairOutcome::kLost);
  }
}

void BlockRepairer::queue_found_block(uint64_t request_id, Buffer data) {
  Repair& repair = repairs_.at(request_id);
  repair.found_data = std::move(data);
  repair.deadline = host_.get_runtime().get_time() + kSpaceTimeout;
  found_ids_.push_back(request_id);
  if (!space_timer_->is_started()) store_found_blocks();
}

void BlockRepairer::store_found_blocks() {
  Store& store = host_.get_store();
  for (; !found_ids_.empty(); found_ids_.pop_front()) {
    const uint64_t request_id = found_ids_.front();
    if (!repairs_.contains(request_id)) continue;
    const Repair& repair = repairs_.at(request_id);
    if (!store.find_copy(repair.volume)->exists) {
      finish_repair(request_id, RepairOutcome::kUnavailable);
    } else if (store.can_repair_block()) {
      store.repair_block(repair.volume, repair.block, repair.found_data);
      if (!repair.is_local) ++repaired_count_;
      finish_found_block(request_id, /*is_stored=*/true);
    } else if (host_.get_condition() == proto::CONDITION_FULL_DISK ||
               host_.get_runtime().get_time() >= repair.deadline) {
      finish_found_block(request_id, /*is_stored=*/false);
    } else {
      return space_timer_->start(kSpacePollInterval);
    }
  }
}

void BlockRepairer::send_request(uint64_t request_id, Repair& repair,
                                 const std::shared_ptr<PeerLink>& link) {
  const BlockRequest request{repair.volume, request_id, repair.block.block, repair.block.version};
  if (!repair.group->is_background)
    return request_queues_.try_emplace(link->get_peer(), link).first->second.add_request(request);
  const uint64_t session = link->get_session();
  if (session == 0 || std::exchange(repair.request_sessions[link->get_peer()], session) == session)
    return;
  link->send(
      BackgroundBlockRequest{request, host_.get_runtime().get_time().time_since_epoch().count()});
}

bool BlockRepairer::is_request_progressing(uint64_t request_id, MonotonicTime now) const {
  return std::ranges::any_of(request_queues_, [&](const auto& entry) {
    return entry.second.is_pending(request_id) &&
           entry.second.get_last_reply_time() > now - kRepairTimeout;
  });
}

// A request is repeated after its session has ended, and after a reply that settles nothing.
void BlockRepairer::poll() {
  const MonotonicTime now = host_.get_runtime().get_time();
  std::vector<std::pair<uint64_t, RepairOutcome>> finished;
  std::vector<uint64_t> reread_ids;
  std::set<DiskId> foreground_sources;
  size_t background_count = 0;
  for (auto& [request_id, repair] : repairs_) {
    if (!repair.found_data.empty()) continue;
    if (repair.is_local) {
      if (!repair.is_reading_store) reread_ids.push_back(request_id);
      continue;
    }
    std::vector<std::shared_ptr<PeerLink>> links = repair.unanswered_links;
    std::ranges::copy(repair.unreadable_links, std::back_inserter(links));
    const Group& group = *repair.group;
    const bool may_await_budget = group.is_background && !(repair.unanswered_links.empty() &&
                                                           repair.request_sessions.empty());
    const MonotonicTime deadline =
        may_await_budget ? group.progress_time + kBackgroundRepairTimeout : repair.deadline;
    if ((now >= deadline && !is_request_progressing(request_id, now)) ||
        std::ranges::none_of(links, &PeerLink::is_reachable)) {
      finished.emplace_back(request_id, repair.unanswered_links.empty()
                                            ? RepairOutcome::kLost
                                            : RepairOutcome::kUnavailable);
    } else {
      // A source that keeps answering kUnknown must not keep the later blocks from being requested.
      if (group.is_background && (!repair.is_requested || !repair.request_sessions.empty()) &&
          ++background_count > kMaxBackgroundRequestCount) {
        continue;
      }
      repair.is_requested = true;
      for (const auto& link : links) {
        if (!group.is_background) foreground_sources.insert(link->get_peer());
        if (now < deadline) send_request(request_id, repair, link);
      }
    }
  }
  if (repairs_.size() > finished.size()) poll_timer_->start(kHeartbeatInterval);
  for (const auto& [request_id, outcome] : finished) finish_repair(request_id, outcome);
  std::erase_if(request_queues_,
                [&](const auto& entry) { return !foreground_sources.contains(entry.first); });
  for (auto& [source, queue] : request_queues_) queue.send_requests();
  for (const uint64_t request_id : reread_ids) reread_block(request_id);
}

void BlockRepairer::finish_found_block(uint64_t request_id, bool is_stored) {
  const Buffer data = repairs_.at(request_id).found_data;
  const BlockKey key = repairs_.at(request_id).get_key();
  std::set<uint64_t> request_ids = {request_id};
  for (auto entry = foreground_ids_.lower_bound({key, 0});
       entry != foreground_ids_.end() && entry->first == key; ++entry) {
    request_ids.insert(entry->second);
  }
  for (const uint64_t id : request_ids) {
    const Repair& repair = repairs_.at(id);
    if (is_stored) {
      finish_repair(id, RepairOutcome::kRepaired);
    } else if (repair.group->is_background) {
      finish_repair(id, RepairOutcome::kUnavailable);
    } else {
      repair.group->result.unstored_blocks[{repair.block.block, repair.block.version}] = data;
      finish_repair(id, RepairOutcome::kUnstored);
    }
  }
}

void BlockRepairer::finish_repair(uint64_t request_id, RepairOutcome outcome) {
  const Repair repair = std::move(repairs_.extract(request_id).mapped());
  foreground_ids_.erase({repair.get_key(), request_id});
  for (auto& [source, queue] : request_queues_) queue.cancel_request(request_id);
  RepairResult& result = repair.group->result;
  result.outcome = std::max(result.outcome, outcome);
  if (outcome != RepairOutcome::kUnavailable) {
    repair.group->progress_time = host_.get_runtime().get_time();
  }
  if (outcome != RepairOutcome::kRepaired) result.unrepaired_blocks.push_back(repair.block);
  if (outcome == RepairOutcome::kUnavailable) {
    for (const auto& link : repair.unanswered_links) {
      result.unanswered_sources.insert(link->get_peer());
    }
  }
  if (--repair.group->remaining_count == 0) repair.group->callback(result);
}

}  // namespace buddy
