#include "replication/replica_table.h"

#include "common/log.h"
#include "common/seeded_bug.h"
#include "health/stall_bound.h"
#include "replication/copy_record.h"
#include "replication/repair/damage_tracker.h"
#include "replication/volume_sweep.h"
#include "replication/wire_codec.h"

namespace buddy {
namespace {

constexpr size_t kLineageCheckCount = 64;

}  // namespace

void ReplicaTable::handle_request(PendingRequest request) {
  Replica* replica = replicas_.find(request.header.volume);
  if (replica == nullptr) return host_.send_reply(request, {0, ReplyStatus::kNotPrimary}, {});
  replica->handle_request(std::move(request));
}

template <typename Message>
bool ReplicaTable::deliver_message(PeerLink& link, const Frame& frame) {
  Message message;
  if (!frame.decode_header(message)) return false;
  get_replica(message.volume).handle_message(link, message);
  return true;
}

bool ReplicaTable::handle_peer_frame(const std::shared_ptr<PeerLink>& link, Frame& frame) {
  switch (frame.type) {
    case FrameType::kAppend: {
      RecordedAppend header;
      if (!frame.decode_header(header)) return false;
      const auto& [append, record] = header;
      auto entry = decode_entry(append.entry, std::move(frame.payload));
      if (!entry || (record.length_bytes != 0 && !attach_write_record(*entry, record)))
        return false;
      get_replica(append.volume).handle_append(*link, append, std::move(*entry));
      return true;
    }
    case FrameType::kPrepare: {
      Prepare prepare;
      if (!frame.decode_header(prepare)) return false;
      auto payload =
          decode_prepare_payload(frame.payload, prepare.start_sequence, prepare.write_record_count);
      if (!payload) return false;
      const bool is_candidate = prepare.candidate_incarnation == host_.get_incarnation() ||
                                is_bug_seeded("fenced_process_accepts_prepare");
      if (is_candidate && clear_unrecorded_copy(prepare.volume, prepare.restore_point)) {
        get_replica(prepare.volume)
            .handle_prepare(link, prepare, std::move(payload->attachment),
                            std::move(payload->tail));
      } else {
        link->send_urgent(PrepareReply{prepare.volume, prepare.epoch, PrepareOutcome::kRefused});
      }
      return true;
    }
    case FrameType::kForwardedView: {
      ForwardedView header;
      proto::VolumeView view;
      if (!frame.decode_header(header) ||
          !view.ParseFromArray(frame.payload.data(), static_cast<int>(frame.payload.size())) ||
          VolumeId{view.volume()} != header.volume) {
        return false;
      }
      get_replica(header.volume).handle_forwarded_view(*link, view);
      return true;
    }
    case FrameType::kBlockRequest: {
      BlockRequest request;
      if (!frame.decode_header(request)) return false;
      host_.get_repairer().handle_request(link, request);
      return true;
    }
    case FrameType::kBackgroundBlockRequest: {
      BackgroundBlockRequest request;
      if (!frame.decode_header(request)) return false;
      host_.get_repairer().handle_request(link, request);
      return true;
    }
    case FrameType::kBlockReply: {
      BlockReply reply;
      if (!frame.decode_header(reply)) return false;
      host_.get_repairer().handle_reply(link->get_peer(), reply, std::move(frame.payload));
      return true;
    }
    case FrameType::kAppendReply:
      return deliver_message<AppendReply>(*link, frame);
    case FrameType::kForwardedViewReply:
      return deliver_message<ForwardedViewReply>(*link, frame);
    case FrameType::kWatermark:
      return deliver_message<Watermark>(*link, frame);
    case FrameType::kPrepareReply: {
      PrepareReply reply;
      if (!frame.decode_header(reply)) return false;
      get_replica(reply.volume).handle_prepare_reply(*link, reply, frame.payload);
      return true;
    }
    case FrameType::kJoin:
      return deliver_message<Join>(*link, frame);
    case FrameType::kJoinReply:
      return deliver_message<JoinReply>(*link, frame);
    case FrameType::kLeave:
      return deliver_message<Leave>(*link, frame);

    default:
      return false;
  }
}

void ReplicaTable::handle_controller_message(const proto::ControllerMessage& message) {
  if (!message.probed_disks().empty()) {
    probed_links_.clear();
    for (const uint64_t disk : message.probed_disks())
      probed_links_.push_back(host_.get_link(DiskId{disk}));
    probe_end_time_ = host_.get_runtime().get_time() + kStallBound;
  }
  for (const auto& view : message.views()) get_replica(VolumeId{view.volume()}).handle_view(view);
  for (const auto& grant : message.grants()) {
    get_replica(VolumeId{grant.volume()}).handle_grant(grant);
  }
  for (const auto& refusal : message.refusals()) {
    get_replica(VolumeId{refusal.volume()}).handle_refusal(refusal);
  }
  for (const auto& directive : message.directives()) {
    get_replica(VolumeId{directive.volume()}).handle_directive(directive);
  }
}

bool ReplicaTable::release_copy(VolumeId volume, Epoch number) {
  Store& store = host_.get_store();
  const CopyState* copy = store.find_copy(volume);
  if (copy != nullptr && !is_bug_seeded("release_is_not_fenced")) {
    if (number <= copy->promise) return false;
    if (number <= copy->fill_fence && !is_bug_seeded("release_ignores_fill_numbers")) return false;
  }
  get_replica(volume).end_role();
  replicas_.erase(volume);
  store.release_copy(volume, is_bug_seeded("release_forgets_promise") ? Epoch{} : number);
  host_.get_damage_tracker().forget_copy(volume);
  log_event(LogLevel::kInfo, "copy_released", "volume={} number={}", volume, number);
  return true;
}

bool ReplicaTable::clear_unrecorded_copy(VolumeId volume, const RestorePoint& restore_point) {
  const CopyState* copy = host_.get_store().find_copy(volume);
  if (copy == nullptr || !copy->exists || is_bug_seeded("new_copy_keeps_unrecorded_blocks"))
    return true;
  const Epoch last_number = std::max(copy->promise, copy->fill_fence);
  if (!restore_point.is_before_restore(last_number)) return true;
  proto::VolumeView view;
  if (view.ParseFromString(load_view(*copy)) && restore_point.has_skipped(Epoch{view.epoch()}))
    return false;
  return release_copy(volume, Epoch{to_integer(last_number) + 1});
}

void ReplicaTable::handle_store_progress() {
  host_.get_disk_scheduler().handle_store_progress();
  const StorePosition durable_position = host_.get_store().get_durable_position();
  while (!durability_waiters_.empty() && durability_waiters_.front().first <= durable_position) {
    const VolumeId volume = durability_waiters_.front().second;
    durability_waiters_.pop_front();
    notify_replica(volume);
  }
  for (size_t count = capacity_waiters_.size(); count > 0; --count) {
    const VolumeId volume = capacity_waiters_.front();
    capacity_waiters_.pop_front();
    capacity_waiter_set_.erase(volume);
    notify_replica(volume);
    // The store has refused it again, so its next progress continues with the others.
    if (capacity_waiter_set_.contains(volume)) break;
  }
}

std::optional<VolumeId> ReplicaTable::poll_slice(VolumeId first) {
  if (host_.get_runtime().get_time() >= probe_end_time_) probed_links_.clear();
  std::optional<VolumeId> volume = scheduler_.find_next_active(first);
  for (size_t count = 0; volume && count < VolumeSweep::kSliceCount; ++count) {
    Replica& replica = *replicas_.find(*volume);
    replica.poll();
    if (replica.is_disposable()) {
      replicas_.erase(*volume);
    } else if (replica.is_settled()) {
      replica.get_schedule().deactivate();
    }
    volume = scheduler_.find_next_active(VolumeId{to_integer(*volume) + 1});
  }
  return volume;
}

void ReplicaTable::poll_replica(VolumeId volume) {
  if (Replica* replica = replicas_.find(volume)) replica->poll();
}

void ReplicaTable::activate_all_replicas() {
  for (auto& [volume, replica] : replicas_) replica.get_schedule().activate();
}

void ReplicaTable::activate_next_lineages() {
  auto position = replicas_.lower_bound(next_lineage_volume_);
  for (size_t count = 0; position != replicas_.end() && count < kLineageCheckCount; ++count) {
    Replica& replica = position++->second;
    if (replica.get_view().lineage) replica.get_schedule().activate();
  }
  next_lineage_volume_ = position == replicas_.end() ? VolumeId{} : position->first;
}

void ReplicaTable::notify_when_durable(VolumeId volume) {
  durability_waiters_.emplace_back(host_.get_store().get_position(), volume);
}

void ReplicaTable::notify_when_writable(VolumeId volume) {
  if (capacity_waiter_set_.insert(volume).second) capacity_waiters_.push_back(volume);
}

Replica& ReplicaTable::get_replica(VolumeId volume) {
  Replica& replica = replicas_.try_emplace(volume, host_, volume, scheduler_).first;
  replica.get_schedule().activate();
  return replica;
}

void ReplicaTable::notify_replica(VolumeId volume) {
  if (Replica* replica = replicas_.find(volume)) replica->handle_store_progress();
}

}  // namespace buddy
