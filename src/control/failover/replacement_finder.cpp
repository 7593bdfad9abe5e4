#include "control/failover/replacement_finder.h"

#include <ranges>
#include <tuple>
#include <utility>

#include "common/seeded_bug.h"
#include "rpc/server_condition.h"

namespace buddy {
namespace {

// With this many retained copies, any of them that has space is chosen, even in the member's zone.
constexpr size_t kMaxRetainedCount = 3;

bool contains_disk(const google::protobuf::RepeatedField<uint64_t>& disks, const Disk& disk) {
  return std::ranges::find(disks, to_integer(disk.id)) != disks.end();
}

bool is_limited_by_space(const LeaderContext& context, const Volume& volume, const Disk& disk) {
  return context.space.get_ledger(disk).blocks_writes(volume.find_copy(disk.id));
}

bool is_limited_by_partition(const LeaderContext& context, const proto::ServerMessage& message) {
  if (!is_partitioned(context, message)) return false;
  // Until the probes have found a link or covered the fleet, any disk is worth an attempt.
  return !message.links().empty() ||
         std::cmp_greater(message.unreachable_peers_size(), kMaxProbedDiskCount);
}

// The result is bounded. Timely links have a higher limit, so that lagging ones cannot hide them.
std::vector<const Disk*> list_linked_disks(const LeaderContext& context,
                                           const proto::ServerMessage& message) {
  std::vector<const Disk*> disks;
  for (const proto::LinkReport& link : message.links()) {
    if (disks.size() >= (link.is_lagging() ? 1 : 2) * kMaxProbedDiskCount) continue;
    if (const Disk* disk = context.state.disks.find(DiskId{link.peer()})) disks.push_back(disk);
  }
  return disks;
}

}  // namespace

ReplacementFinder::ReplacementFinder(LeaderContext& context, Placement& placement,
                                     const Volume& volume, const Disk& member,
                                     const proto::PartnerRequest& request,
                                     const proto::ServerMessage& message)
    : context_(context),
      placement_(placement),
      volume_(volume),
      member_(member),
      partner_(context.get_disk(volume.get_other_member(member.id))),
      request_(request),
      message_(message),
      is_member_complete_(!volume.has_started() || volume.is_complete(member.id)) {
  if (is_limited_by_partition(context, message) ||
      (has_slow_network(context, member) && !message.links().empty())) {
    linked_disks_ = list_linked_disks(context, message);
  }
  if (!context.monitor.get_status(partner_).is_reachable || is_bug_seeded("congestion_is_ignored"))
    return;
  const auto is_alive = [&context](uint64_t peer) {
    const Disk* disk = context.state.disks.find(DiskId{peer});
    return disk != nullptr && context.monitor.get_remaining_heartbeat_time(*disk) > 0s;
  };
  const int64_t silent_count = std::ranges::count_if(message.unreachable_peers(), is_alive);
  lagging_link_count_ = std::ranges::count_if(message.links(), &proto::LinkReport::is_lagging);
  has_several_impaired_links_ = lagging_link_count_ + silent_count > 1;
  is_network_congested_ = lagging_link_count_ + silent_count >
                          std::max<int64_t>(message.links_size() - lagging_link_count_, 1);
  requires_timely_link_ = is_network_congested_ && lagging_link_count_ > 0 && is_member_complete_ &&
                          !request.has_epoch_ended() &&
                          decode_health(request.partner_health()) == Health::kDegraded;
  if (requires_timely_link_) linked_disks_ = list_linked_disks(context, message);
}

bool ReplacementFinder::is_replacement_allowed() const {
  if (partner_.is_lost || !volume_.has_started()) return true;
  const DiskStatus& status = context_.monitor.get_status(partner_);
  // A complete partner recovers from a bad condition sooner than a fill would finish. A hang may
  // last, so it is treated like an absence if the other copies can restore service.
  const auto is_usable = [this](const Copy& copy) {
    const Disk& disk = context_.get_disk(copy.disk);
    return &disk == &member_ ||
           (&disk != &partner_ && rate_disk(disk).health != Health::kUnreachable);
  };
  const bool is_replaceable_hang =
      status.condition == proto::CONDITION_HUNG_DISK && is_history_covered(volume_, is_usable);
  if (!is_member_complete_ && volume_.is_complete(partner_.id) && !is_replaceable_hang &&
      context_.monitor.is_alive(partner_) && status.condition != proto::CONDITION_HEALTHY) {
    return false;
  }
  const proto::ClusterSettings& settings = context_.state.settings;
  return settings.recovery_policy() != proto::POLICY_WAIT_FOR_BUDDY ||
         (!status.is_reachable && context_.runtime.get_time() - status.change_time >=
                                      std::chrono::seconds(settings.server_wait_seconds()));
}

const Disk* ReplacementFinder::find_replacement() const {
  const Disk* replacement = find_usable_disk();
  const bool is_blocked = replacement != nullptr && is_blocked_like_partner(*replacement);
  if ((replacement == nullptr || is_blocked) && !is_bug_seeded("last_resort_is_no_candidate")) {
    if (const Disk* last_resort = find_last_resort(/*scans_fleet=*/!is_blocked)) return last_resort;
  }
  // Reads, trims and attaches need a buddy, but none of its space.
  if (replacement == nullptr && may_join_empty() &&
      decode_report(request_).partner_health == Health::kUnreachable) {
    // The probes may still find a disk with space.
    const bool awaits_probes = linked_disks_ && decode_report(request_).age < kMaxDetectionTime;
    if (!awaits_probes) return find_empty_buddy(/*ignores_floor=*/true);
  }
  return replacement;
}

const Disk* ReplacementFinder::find_usable_disk() const {
  const bool has_many_copies = volume_.copies.size() >= 2 + kMaxRetainedCount;
  const Disk* retained =
      find_retained_copy(has_many_copies ? Requirement::kSpace : Requirement::kPlacement);
  if (retained != nullptr || !may_join_empty()) return retained;
  const Disk* empty = find_empty_buddy(/*ignores_floor=*/false);
  if (empty == nullptr ? !has_many_copies : !is_limited_by_space(context_, volume_, *empty))
    return empty;
  // A further copy would accept no write.
  retained = find_retained_copy(has_many_copies ? Requirement::kNone : Requirement::kSpace);
  return retained != nullptr ? retained : empty;
}

bool ReplacementFinder::request_probes(CandidateProbes& probes, const Disk* replacement) const {
  if (!linked_disks_)
    return replacement != nullptr && probes.request_probes(member_, replacement, message_);
  // A new link of a member with a slow network would be no faster.
  const bool is_usable =
      replacement != nullptr &&
      (!is_reported_faulty(*replacement) ||
       (has_slow_network(context_, member_) && get_failure_rank(*replacement) == 0)) &&
      !is_limited_by_space(context_, volume_, *replacement);
  return may_join_empty() && !is_usable && probes.request_probes(member_, nullptr, message_);
}

const Disk* ReplacementFinder::find_empty_buddy(bool ignores_floor) const {
  const auto is_allowed = [this](const Disk& disk) { return !is_reported_faulty(disk); };
  return placement_.choose_empty_buddy(volume_, member_, is_allowed, ignores_floor,
                                       linked_disks_ ? &*linked_disks_ : nullptr);
}

// Such a disk serves reads, but is no better than a partner that blocks writes for the same reason.
bool ReplacementFinder::is_blocked_like_partner(const Disk& disk) const {
  return is_limited_by_space(context_, volume_, disk) &&
         is_limited_by_space(context_, volume_, partner_) &&
         context_.monitor.get_status(partner_).condition == proto::CONDITION_HEALTHY &&
         decode_report(request_).partner_health == Health::kBlocked;
}

Candidate ReplacementFinder::rate_disk(const Disk& disk) const {
  const DiskStatus& status = context_.monitor.get_status(disk);
  Health health = to_health(status.condition);
  const proto::LinkReport* link = find_link(disk);
  if (status.is_lagging || is_network_congested_ || (link != nullptr && link->is_lagging())) {
    health = std::max(health, Health::kDegraded);
  }
  if (is_blocked_like_partner(disk)) health = std::max(health, Health::kBlocked);
  if (!status.is_reachable || disk.is_unverified(volume_) || context_.has_pending_change(disk) ||
      contains_disk(message_.unreachable_peers(), disk)) {
    health = Health::kUnreachable;
  }
  // An incomplete primary commits nothing, so the next epoch starts where the current one did.
  const Copy* copy = volume_.is_complete(volume_.primary) ? nullptr : volume_.find_copy(disk.id);
  const bool is_complete =
      copy != nullptr &&
      SequenceRanges{{0, volume_.start_sequence}}.subtract(copy->coverage).empty();
  const bool is_measured_healthy = health != Health::kUnreachable &&
                                   to_health(status.condition) == Health::kHealthy &&
                                   !status.is_lagging && link != nullptr && !is_link_slow(disk);
  return {health,
          is_complete,
          get_failure_rank(disk),
          is_link_slow(disk),
          status.last_lag_time + kOverloadWindow > context_.runtime.get_time(),
          is_measured_healthy};
}

const proto::LinkReport* ReplacementFinder::find_link(const Disk& disk) const {
  if (lagging_link_count_ == 0) return nullptr;
  const auto link =
      std::ranges::find(message_.links(), to_integer(disk.id), &proto::LinkReport::peer);
  return link == message_.links().end() ? nullptr : &*link;
}

bool ReplacementFinder::is_link_slow(const Disk& disk) const {
  const proto::LinkReport* link = find_link(disk);
  if (link == nullptr) return false;
  // A pair that must move prefers any timely link to the handshake of an unmeasured one.
  const bool must_move =
      decode_report(request_).is_stalled() ||
      (request_.has_client_backlog() && !is_bug_seeded("backlog_declines_timely_link"));
  const proto::LinkReport* current = must_move ? nullptr : find_link(partner_);
  return link->is_lagging() || (current != nullptr && current->is_lagging() &&
                                !is_worth_moving(1us * current->round_trip_microseconds(),
                                                 1us * link->round_trip_microseconds()));
}

uint32_t ReplacementFinder::get_failure_rank(const Disk& disk) const {
  const auto& failed_disks = request_.failed_candidates();
  const auto found = std::ranges::find(failed_disks, to_integer(disk.id));
  return found == failed_disks.end() ? 0 : static_cast<uint32_t>(found - failed_disks.begin()) + 1;
}

bool ReplacementFinder::is_reported_faulty(const Disk& disk) const {
  return contains_disk(message_.unreachable_peers(), disk) || is_link_slow(disk) ||
         get_failure_rank(disk) != 0 || disk.is_unverified(volume_) ||
         (requires_timely_link_ && find_link(disk) == nullptr);
}

// An empty buddy does not let an incomplete member serve. It would only delay the return of a
// partner that holds the missing data.
bool ReplacementFinder::may_join_empty() const {
  return is_member_complete_ || partner_.is_lost ||
         (context_.monitor.get_status(partner_).is_reachable && !volume_.is_complete(partner_.id));
}

// A complete member prefers the smallest gap, and an incomplete one the most of its own gap.
uint64_t ReplacementFinder::count_useful_sequences(const Copy& copy) const {
  return is_member_complete_
             ? copy.coverage.count_sequences()
             : copy.coverage.subtract(volume_.find_copy(member_.id)->coverage).count_sequences();
}

const Disk* ReplacementFinder::find_retained_copy(Requirement requirement) const {
  const Disk* best = nullptr;
  std::tuple<bool, bool, int64_t, uint64_t> best_score;
  for (const Copy& copy : volume_.copies) {
    if (volume_.is_member(copy.disk)) continue;
    const Disk& disk = context_.get_disk(copy.disk);
    const Candidate candidate = rate_disk(disk);
    const bool is_usable = placement_.is_usable(disk) && !is_reported_faulty(disk);
    // Even an impaired complete copy restores service sooner than a fill.
    const bool restores_service =
        !is_member_complete_ && candidate.is_complete && candidate.health <= Health::kDegraded;
    if (!are_independent(disk, member_) || !(is_usable || restores_service)) continue;
    const uint64_t useful_count = count_useful_sequences(copy);
    const std::tuple score(candidate.is_complete, is_usable, -int64_t{candidate.failure_rank},
                           useful_count);
    const bool is_well_placed = disk.server->mode == proto::MODE_ACTIVE &&
                                !context_.monitor.get_status(disk).is_lagging &&
                                !placement_.is_on_probation(disk) &&
                                (disk.server->zone_index != member_.server->zone_index ||
                                 context_.state.zone_names.size() == 1);
    const bool meets_requirement =
        (requirement < Requirement::kSpace || !is_limited_by_space(context_, volume_, disk)) &&
        (requirement < Requirement::kPlacement || is_well_placed);
    const bool is_suitable = is_member_complete_ ? meets_requirement : useful_count > 0;
    if (is_suitable && (best == nullptr || score > best_score)) {
      best = &disk;
      best_score = score;
    }
  }
  return best;
}

const Disk* ReplacementFinder::find_last_resort(bool scans_fleet) const {
  const Disk* best = nullptr;
  std::tuple<bool, uint32_t, Health, bool> best_rank;
  const auto consider = [&](const Disk& disk, bool is_retained) {
    if (!are_independent(disk, member_) || volume_.is_member(disk.id)) return;
    const Candidate candidate = rate_disk(disk);
    // Placement has rejected every other empty disk for its lack of space.
    const bool is_untried = is_retained || !placement_.is_usable(disk) || is_reported_faulty(disk);
    const std::tuple rank(!candidate.is_complete, candidate.failure_rank, candidate.health,
                          requires_timely_link_ && !candidate.is_measured_healthy);
    if (!is_untried || candidate.health > Health::kDegraded ||
        (best != nullptr && rank >= best_rank))
      return;
    best = &disk;
    best_rank = rank;
  };
  for (const Copy& copy : volume_.copies) {
    if (may_join_empty() || count_useful_sequences(copy) > 0)
      consider(context_.get_disk(copy.disk), true);
  }
  if (!scans_fleet || !may_join_empty()) return best;
  for (const Disk* disk : linked_disks_ ? *linked_disks_ : context_.state.disks_by_index)
    consider(*disk, false);
  return best;
}

}  // namespace buddy
