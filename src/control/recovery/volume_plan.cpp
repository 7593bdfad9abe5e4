#include "control/recovery/volume_plan.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "common/seeded_bug.h"
#include "control/lineage/lineage_queries.h"
#include "rpc/lineage.h"

namespace buddy {
namespace {

// Above this, a volume's fills are urgent and its partial copies are merged into the buddy.
constexpr size_t kMaxRetainedCopies = 3;
// A member or a move's target is not replaced for an absence that is shorter than this.
constexpr Duration kShortAbsence = 1min;
// After this many failures, a rebuild stays in the survivor's zone, which may reach no other.
constexpr uint32_t kMaxCrossZoneFailureCount = 3;

class VolumePlanner {
 public:
  VolumePlanner(const PlanInputs& inputs, const Volume& volume, const PlanHints& hints)
      : context_(inputs.context),
        disks_(inputs.disks),
        sizes_(inputs.sizes),
        volume_(volume),
        hints_(hints) {}

  VolumePlan plan_next_step() const {
    if (volume_.is_unconfirmed) return make_wait(WaitReason::kUnconfirmed);
    if (!volume_.has_started()) return {};
    const DiskId survivor = choose_survivor();
    if (survivor == DiskId{}) return plan_service_restoration();

    const DiskId other = volume_.get_other_member(survivor);
    const DiskAvailability& other_disk = get_disk(other);
    if (other_disk.is_suspect) {
      if (const std::optional<VolumePlan> plan = plan_ejection(survivor)) return *plan;
    }
    const bool is_pair_complete =
        volume_.is_complete(other) && is_reserved(other) && other_disk.is_readable &&
        (other_disk.availability != Availability::kExpired || other_disk.is_suspect);
    VolumePlan plan = is_pair_complete ? plan_move(survivor) : plan_repair(survivor);
    if (plan.step == PlanStep::kNone && can_copy_parent()) plan = plan_parent_copy();
    if (plan.step == PlanStep::kNone && needs_parent_exchange()) plan = plan_parent_exchange();
    plan.released_disk = choose_release(plan, is_pair_complete);
    if (plan.step == PlanStep::kNone && plan.released_disk == DiskId{} && other_disk.is_suspect)
      return make_wait(WaitReason::kSuspectMember, other);
    return plan;
  }

 private:
  const DiskAvailability& get_disk(DiskId disk) const { return disks_.get_availability(disk); }

  static VolumePlan make_wait(WaitReason reason, DiskId target = {}) {
    return {.step = PlanStep::kWait, .wait_reason = reason, .target = target};
  }

  bool has_too_many_copies() const { return volume_.copies.size() > 2 + kMaxRetainedCopies; }

  // Whether the copy must move even if rebalancing is disabled.
  bool is_draining(DiskId disk) const {
    return get_disk(disk).is_draining || disk == volume_.leaving_disk ||
           (disk == volume_.buddy && context_.get_state().has_members_on_one_host(volume_));
  }

  bool is_leaving(DiskId disk) const {
    return is_draining(disk) || (hints_.move && hints_.move->from == disk);
  }

  bool can_pair(DiskId member, DiskId partner) const {
    return context_.get_state().are_independent(member, partner);
  }

  // A reachable member that can pair with `target`, or 0. After failures, the members alternate.
  DiskId choose_proposer(DiskId target) const {
    const DiskId first = hints_.failure_count % 2 == 0 ? volume_.primary : volume_.buddy;
    for (const DiskId member : {first, volume_.get_other_member(first)}) {
      if (get_disk(member).is_readable && (member == target || can_pair(member, target)))
        return member;
    }
    return {};
  }

  bool is_excluded(DiskId disk) const {
    return std::ranges::count(hints_.excluded_disks, disk) > 0;
  }

  bool is_demoted(DiskId disk) const { return std::ranges::count(hints_.demoted_disks, disk) > 0; }

  DiskId choose_new_target(DiskId survivor) const {
    return context_.choose_copy_target_except(volume_, survivor, hints_.excluded_disks);
  }

  bool is_reserved(DiskId disk) const {
    const Copy* copy = volume_.find_copy(disk);
    return copy != nullptr && copy->is_reserved;
  }

  bool has_space(DiskId disk) const {
    return is_reserved(disk) ||
           context_.get_reservable_bytes(disk, &volume_) >= volume_.get_reserved_bytes();
  }

  // Whether the replay to `disk` exceeds its limit. Data that has no second copy is exempt.
  bool has_outgrown_disk(DiskId disk) const {
    const std::optional<uint64_t> limit_bytes =
        context_.get_ledger(*context_.get_state().disks.find(disk)).get_replay_limit_bytes(volume_);
    return limit_bytes && sizes_.estimate_missing_bytes(volume_, disk) >= *limit_bytes &&
           get_single_copy_ranges(disk).empty();
  }

  // The short hold-down ends before the reports that has_outgrown_disk needs, so a volume with
  // snapshots waits for the whole one. A blocked client may reach the copy, so it ends either.
  Availability get_rejoin_availability(DiskId disk) const {
    const Availability availability = get_disk(disk).availability;
    if (context_.has_blocked_client(volume_))
      return availability == Availability::kHeldDown ? Availability::kStable : availability;
    if (availability != Availability::kStable || volume_.get_lineage().snapshots().empty())
      return availability;
    const DiskStatus& status = context_.get_disk_status(disk);
    const bool awaits_reports =
        !status.loss_times.empty() &&
        context_.get_runtime().get_time() <
            status.change_time + 1s * context_.get_state().settings.hold_down_seconds();
    return awaits_reports ? Availability::kHeldDown : availability;
  }

  bool lacks_spare_space(DiskId disk) const {
    return context_.get_disk_status(disk).lacks_spare_space;
  }

  // The sequences that a fill may bring to `disk` in this configuration.
  SequenceRanges get_gap(DiskId disk) const {
    const SequenceRanges history = {{0, volume_.start_sequence}};
    const Copy* copy = volume_.find_copy(disk);
    return copy == nullptr ? history : history.subtract(copy->coverage);
  }

  // The sequences that at least two of the copies that satisfy `is_counted` cover.
  template <typename Predicate>
  SequenceRanges get_redundant_ranges(Predicate is_counted) const {
    SequenceRanges covered_once;
    SequenceRanges covered_twice;
    for (const Copy& copy : volume_.copies) {
      if (!is_counted(copy)) continue;
      covered_twice.add(covered_once.intersect(copy.coverage));
      covered_once.add(copy.coverage);
    }
    return covered_twice;
  }

  SequenceRanges get_single_copy_ranges(DiskId target) const {
    const auto is_counted = [this](const Copy& copy) {
      // No full copy replaces an expired partial copy while another copy is awaited.
      const DiskAvailability& disk = get_disk(copy.disk);
      return context_.get_intact_copies().is_intact(copy) &&
             (has_base_data(copy) || disk.is_readable ||
              disk.availability != Availability::kExpired);
    };
    return get_gap(target).subtract(
        context_.get_state().get_redundant_coverage(volume_, is_counted));
  }

  // The complete, reachable member that is best placed to stay, or 0.
  DiskId choose_survivor() const {
    const auto get_rank = [&](DiskId disk) {
      return std::tuple(volume_.is_complete(disk) && get_disk(disk).is_readable,
                        get_disk(disk).is_writable, !get_disk(disk).is_suspect,
                        !get_disk(disk).is_draining, !is_leaving(disk), is_reserved(disk));
    };
    const DiskId best =
        get_rank(volume_.buddy) > get_rank(volume_.primary) ? volume_.buddy : volume_.primary;
    return std::get<0>(get_rank(best)) ? best : DiskId{};
  }

  // Fills the start of `gap`. Members come first, because a retained copy also sends blocks that
  // have been overwritten since. But the former temporary buddy comes first for a replay: it has
  // just lost this volume's load, which the primary still carries. For the same reason, a member
  // that is a suspect comes last. A small replay costs mostly messages, so it comes from the
  // primary, and shares its flow with the other volumes of that pair.
  VolumePlan plan_fill(DiskId target, const SequenceRanges& gap, FillPriority priority) const {
    const SequenceRange first_range = gap.get_ranges().front();
    boost::container::small_vector<std::pair<DiskId, SequenceRange>, 4> sources;
    for (const Copy& copy : volume_.copies) {
      if (copy.disk == target || !get_disk(copy.disk).is_readable) continue;
      const SequenceRanges overlap = copy.coverage.intersect({first_range});
      if (!overlap.contains(first_range.after + 1)) continue;
      sources.emplace_back(copy.disk, overlap.get_ranges().front());
    }
    if (sources.empty()) return make_wait(WaitReason::kMissingData);
    const uint64_t estimated_bytes = sizes_.estimate_missing_bytes(volume_, target);
    const bool is_large_replay =
        priority == FillPriority::kReplay && !is_small_fill(estimated_bytes);
    std::ranges::sort(sources, std::greater(), [&](const auto& source) {
      const bool is_former_buddy = is_large_replay && !volume_.is_member(source.first) &&
                                   !has_base_data(*volume_.find_copy(source.first)) &&
                                   get_disk(source.first).accepts_copies;
      const bool is_member = volume_.is_member(source.first);
      return std::tuple(source.second.through, is_former_buddy,
                        !is_member || !get_disk(source.first).is_suspect, is_member,
                        !is_leaving(source.first), source.first);
    });
    const auto& [source, range] = sources[hints_.failure_count % sources.size()];
    return {.step = PlanStep::kFill,
            .source = source,
            .target = target,
            .range = range,
            .priority = priority,
            .is_full_copy = range.after == 0 || !volume_.is_member(target),
            .estimated_bytes = estimated_bytes};
  }

  VolumePlan plan_step(PlanStep step, DiskId source, DiskId target, FillPriority priority) const {
    return {.step = step,
            .source = source,
            .target = target,
            .candidate = target,
            .priority = priority,
            .estimated_bytes = sizes_.estimate_missing_bytes(volume_, target)};
  }

  // The steps that turn `target` into a complete member beside `proposer`.
  VolumePlan plan_completion(DiskId proposer, DiskId target, FillPriority priority) const {
    if (!is_reserved(target)) return plan_step(PlanStep::kReserve, proposer, target, priority);
    if (!volume_.is_member(target)) {
      return plan_step(PlanStep::kReconfigure, proposer, target, priority);
    }
    const SequenceRanges gap = get_gap(target);
    return gap.empty() ? make_wait(WaitReason::kNewBuddy, target)
                       : plan_fill(target, gap, priority);
  }

  // No complete member is reachable: completes the copy that lacks least. No hold-down applies.
  VolumePlan plan_service_restoration() const {
    if (!get_disk(volume_.primary).is_readable && !get_disk(volume_.buddy).is_readable) {
      return make_wait(WaitReason::kNoMember);
    }

    SequenceRanges reachable_coverage;
    std::optional<std::tuple<bool, uint64_t, bool, DiskId>> best;
    for (const Copy& copy : volume_.copies) {
      if (!get_disk(copy.disk).is_readable) continue;
      reachable_coverage.add(copy.coverage);
      if (!get_disk(copy.disk).is_writable || !has_space(copy.disk)) continue;
      if (choose_proposer(copy.disk) == DiskId{}) continue;
      if (is_bug_seeded("planner_ignores_complete_copy") && get_gap(copy.disk).empty()) continue;
      const std::tuple rank(!has_base_data(copy), get_gap(copy.disk).count_sequences(),
                            !volume_.is_member(copy.disk), copy.disk);
      if (!best || rank < *best) best = rank;
    }
    if (!reachable_coverage.is_complete()) return make_wait(WaitReason::kMissingData);
    if (!best) return make_wait(WaitReason::kNoSpace);
    const DiskId target = std::get<DiskId>(*best);
    const DiskId proposer = choose_proposer(target);
    // A complete member that only this leader misses still serves. If its partner misses it too,
    // that partner replaces it without a directive.
    const DiskId replaced = volume_.get_other_member(proposer);
    if (!volume_.is_member(target) && volume_.is_complete(replaced) &&
        !is_bug_seeded("planner_replaces_complete_member")) {
      return make_wait(WaitReason::kNewBuddy, replaced);
    }
    return plan_completion(proposer, target, FillPriority::kUnavailable);
  }

  // The other member is a suspect. It first loses the primary's role, which costs no redundancy.
  // An empty buddy then replaces it, and it keeps its copy like an absent disk. That makes the
  // survivor the only copy that can serve at once, so an idle volume keeps its complete pair.
  std::optional<VolumePlan> plan_ejection(DiskId survivor) const {
    const DiskId suspect = volume_.get_other_member(survivor);
    const bool is_survivor_stable = get_disk(survivor).availability == Availability::kStable;
    if (disks_.is_disrupted() || !(is_survivor_stable || get_disk(survivor).is_suspect) ||
        is_demoted(survivor) || context_.get_state().has_damaged_member(volume_)) {
      return std::nullopt;
    }
    DiskId candidate = suspect;
    if (survivor == volume_.primary) {
      if (volume_.is_complete(suspect) && context_.get_request_rate(volume_.id) == 0)
        return std::nullopt;
      candidate = choose_target_in_other_zone(survivor);
      if (candidate == DiskId{} && is_same_zone(survivor, suspect))
        candidate = choose_new_target(survivor);
      if (candidate == DiskId{}) return std::nullopt;
    }
    // The priority of a rejoin, which is paced by the load and needs no admission.
    return VolumePlan{.step = PlanStep::kReconfigure,
                      .source = survivor,
                      .target = candidate,
                      .candidate = candidate,
                      .priority = FillPriority::kReplay,
                      .is_ejection = true};
  }

  // The survivor serves, but the other member is incomplete, absent or without a reservation.
  VolumePlan plan_repair(DiskId survivor) const {
    const DiskId buddy = volume_.get_other_member(survivor);
    // The survivor replaces a failed buddy by itself, unless only the controller misses that buddy.
    const bool is_awaited = get_disk(buddy).availability == Availability::kAwaited;
    if (volume_.find_copy(buddy) == nullptr ||
        (!get_disk(buddy).is_writable && (is_awaited || is_recently_absent(buddy)))) {
      return make_wait(WaitReason::kNewBuddy, buddy);
    }
    const DiskId awaited = find_awaited_copy(survivor);
    DiskId target = choose_reserved_copy(survivor, /*is_waiting=*/awaited != DiskId{});
    if (target == DiskId{}) {
      if (awaited != DiskId{}) return plan_during_wait(survivor, awaited);
      for (const Copy& copy : volume_.lost_copies) {
        if (has_base_data(copy) && get_disk(copy.disk).availability == Availability::kAwaited) {
          return make_wait(WaitReason::kAbsentCopy, copy.disk);
        }
      }
      target = choose_rebuild_target(survivor);
      if (target == DiskId{}) {
        const bool is_held_down =
            get_disk(buddy).is_writable && get_disk(buddy).availability != Availability::kStable;
        return is_held_down && has_space(buddy) ? make_wait(WaitReason::kAbsentCopy, buddy)
                                                : make_wait(WaitReason::kNoSpace);
      }
    } else if (hints_.failure_count >= kMaxCrossZoneFailureCount && !volume_.is_member(target) &&
               !has_base_data(*volume_.find_copy(target)) && is_same_zone(survivor, buddy) &&
               can_pair(survivor, buddy) && can_take_full_copy(buddy)) {
      target = buddy;
    }
    return plan_completion(survivor, target, get_repair_priority(target));
  }

  bool is_same_zone(DiskId first, DiskId second) const {
    const auto& disks = context_.get_state().disks;
    return disks.find(first)->server->zone_index == disks.find(second)->server->zone_index;
  }

  bool can_take_full_copy(DiskId disk) const {
    return get_disk(disk).accepts_copies && has_space(disk) && !has_outgrown_disk(disk);
  }

  // A stable disk with space outside the zone of `survivor`, or 0.
  DiskId choose_target_in_other_zone(DiskId survivor) const {
    if (context_.get_state().zone_names.size() == 1) return {};
    const auto is_suitable = [&](DiskId disk) {
      return disk != DiskId{} && !is_same_zone(survivor, disk) && can_pair(survivor, disk) &&
             can_take_full_copy(disk) && !lacks_spare_space(disk) && !is_excluded(disk) &&
             !context_.get_state().disks.find(disk)->is_unverified(volume_);
    };
    for (const Copy& copy : volume_.copies) {
      if (is_suitable(copy.disk)) return copy.disk;
    }
    const DiskId target = choose_new_target(survivor);
    return is_suitable(target) ? target : DiskId{};
  }

  // The buddy, unless it cannot take a full copy, or shares the survivor's zone without need.
  DiskId choose_rebuild_target(DiskId survivor) const {
    const DiskId buddy = volume_.get_other_member(survivor);
    if (!can_take_full_copy(buddy) || !can_pair(survivor, buddy))
      return choose_new_target(survivor);
    if (!is_same_zone(survivor, buddy)) return buddy;
    const DiskId target = choose_target_in_other_zone(survivor);
    return target != DiskId{} ? target : buddy;
  }

  bool is_recently_absent(DiskId disk) const {
    return context_.get_runtime().get_time() < disks_.get_absence_time(disk) + kShortAbsence;
  }

  FillPriority get_repair_priority(DiskId target) const {
    const Copy* copy = volume_.find_copy(target);
    const bool is_replay = copy != nullptr && has_base_data(*copy);
    if (is_replay && context_.has_blocked_client(volume_)) return FillPriority::kUnavailable;
    if (has_too_many_copies() || !get_single_copy_ranges(target).empty()) {
      return FillPriority::kUnderReplicated;
    }
    return is_replay ? FillPriority::kReplay : FillPriority::kFullCopy;
  }

  // Among the copies that already have their space, the one with the fewest remaining bytes, or 0.
  // While `is_waiting`, a full copy continues only on the buddy.
  DiskId choose_reserved_copy(DiskId survivor, bool is_waiting) const {
    const DiskId buddy = volume_.get_other_member(survivor);
    const bool is_buddy_eligible =
        is_reserved(buddy) && get_disk(buddy).is_writable && !has_outgrown_disk(buddy);
    if (is_buddy_eligible && has_base_data(*volume_.find_copy(buddy))) return buddy;
    const bool is_replay_enabled =
        context_.get_state().settings.recovery_policy() <= proto::POLICY_WAIT_FOR_BUDDY;

    // The buddy's advantage keeps inexact estimates from switching the target back and forth.
    DiskId best = is_buddy_eligible ? buddy : DiskId{};
    uint64_t best_bytes = is_buddy_eligible ? sizes_.estimate_missing_bytes(volume_, buddy) / 5 * 4
                                            : std::numeric_limits<uint64_t>::max();
    for (const Copy& copy : volume_.copies) {
      if (volume_.is_member(copy.disk) || !copy.is_reserved || !can_pair(survivor, copy.disk))
        continue;
      if (get_rejoin_availability(copy.disk) != Availability::kStable) continue;
      if (has_outgrown_disk(copy.disk) || is_excluded(copy.disk)) continue;
      if (has_base_data(copy) ? !is_replay_enabled : is_waiting) continue;
      if (is_leaving(copy.disk) && (is_buddy_eligible || !has_base_data(copy))) continue;
      const uint64_t bytes = sizes_.estimate_missing_bytes(volume_, copy.disk);
      if (bytes < best_bytes) std::tie(best, best_bytes) = std::pair(copy.disk, bytes);
    }
    return best;
  }

  // The absent copy that would make a full copy unnecessary and is due first, or 0. A volume can
  // leave a suspect only for a complete member, so a suspect survivor awaits only a hold-down.
  DiskId find_awaited_copy(DiskId survivor) const {
    const bool can_wait = !get_disk(survivor).is_suspect || disks_.is_disrupted();
    DiskId best{};
    for (const Copy& copy : volume_.copies) {
      if (!can_pair(survivor, copy.disk) || !has_base_data(copy)) continue;
      // A slow or full disk that is being drained needs the full copy even if it recovers.
      if (get_disk(copy.disk).is_draining && get_disk(copy.disk).is_readable) continue;
      const Availability availability = get_rejoin_availability(copy.disk);
      if (availability == Availability::kHeldDown) return copy.disk;
      if (availability == Availability::kAwaited && can_wait) best = copy.disk;
    }
    return best;
  }

  // While a copy is awaited, the buddy receives only what cannot wait: sequences with one surviving
  // copy, and those of partial copies that must be released.
  VolumePlan plan_during_wait(DiskId survivor, DiskId awaited) const {
    const DiskId buddy = volume_.get_other_member(survivor);
    if (!get_disk(buddy).is_writable) return make_wait(WaitReason::kAbsentCopy, awaited);
    if (is_draining(buddy)) {
      const DiskId replacement = choose_new_target(survivor);
      if (replacement != DiskId{}) {
        return plan_step(PlanStep::kReconfigure, survivor, replacement, FillPriority::kDrain);
      }
    }
    if (hints_.move && hints_.move->from == buddy && !is_reserved(buddy) &&
        can_pair(survivor, hints_.move->to) && !is_excluded(hints_.move->to)) {
      return plan_step(PlanStep::kReconfigure, survivor, hints_.move->to, FillPriority::kDrain);
    }
    SequenceRanges ranges = get_single_copy_ranges(buddy);
    const bool is_urgent = !ranges.empty() || has_too_many_copies();
    for (const Copy& copy : volume_.copies) {
      // A copy that has used up one disk's spare space would take the buddy's from the writes.
      const bool should_merge =
          has_too_many_copies() && (!lacks_spare_space(copy.disk) || has_space(buddy));
      if (has_base_data(copy) || (!should_merge && !is_leaving(copy.disk))) continue;
      ranges.add(copy.coverage.intersect(get_gap(buddy)));
    }
    if (ranges.empty()) {
      // A wait can last hours, so the new writes return to two zones.
      const bool should_move = is_same_zone(survivor, buddy) && !is_same_zone(survivor, awaited) &&
                               get_disk(awaited).availability == Availability::kAwaited &&
                               hints_.failure_count < kMaxCrossZoneFailureCount;
      const DiskId target = should_move ? choose_target_in_other_zone(survivor) : DiskId{};
      if (target == DiskId{}) return make_wait(WaitReason::kAbsentCopy, awaited);
      return plan_step(PlanStep::kReconfigure, survivor, target, FillPriority::kDrain);
    }
    const FillPriority priority = is_urgent ? FillPriority::kUnderReplicated : FillPriority::kDrain;
    // The fill has no reservation, and its size is unknown. So it may use the spare space of one
    // disk, and after that only a disk that could store the whole volume.
    if (lacks_spare_space(buddy) || (hints_.has_exhausted_spare_space && !has_space(buddy))) {
      const DiskId target = choose_new_target(survivor);
      if (target == DiskId{} || lacks_spare_space(target)) return make_wait(WaitReason::kNoSpace);
      return plan_step(PlanStep::kReconfigure, survivor, target, priority);
    }
    VolumePlan plan = plan_fill(buddy, ranges, priority);
    plan.estimated_bytes = sizes_.estimate_changed_bytes(volume_, ranges);
    return plan;
  }

  // Both members are complete. Replaces one that is leaving: pre-copies the history, renews the
  // pair to raise start_sequence, pre-copies again, and swaps. A replay then closes the last gap.
  VolumePlan plan_move(DiskId survivor) const {
    const DiskId outgoing_disk = volume_.get_other_member(survivor);
    const bool is_drain = is_draining(outgoing_disk) || !can_pair(survivor, outgoing_disk);
    if (!is_drain && !is_leaving(outgoing_disk)) return {};
    const FillPriority priority = is_drain ? FillPriority::kDrain : FillPriority::kRebalance;
    const DiskId target = is_drain ? choose_drain_target(survivor) : hints_.move->to;
    if (target == DiskId{}) return make_wait(WaitReason::kNoSpace);
    // A failover has replaced the member that was to stay with a disk of the target's host.
    if (!can_pair(survivor, target)) return {};
    // The client may not reach the survivor, so each further swap of the roles would be reverted.
    if (!is_drain && is_demoted(survivor)) return {};
    if (!is_reserved(target)) {
      const bool can_start = is_drain || (get_disk(target).accepts_copies && has_space(target));
      return can_start ? plan_step(PlanStep::kReserve, survivor, target, priority) : VolumePlan{};
    }
    if (!can_continue_move(target) || (!is_drain && has_failed_as_target(target))) return {};
    if (!get_disk(target).is_writable) return make_wait(WaitReason::kAbsentCopy, target);

    if (const SequenceRanges gap = get_gap(target); !gap.empty()) {
      return plan_fill(target, gap, priority);
    }
    // The client may not reach the survivor. The target then replaces it and becomes the next
    // survivor, whose target is the retained copy of this one.
    if (is_drain && is_demoted(survivor) && survivor != volume_.primary && !is_demoted(target) &&
        can_pair(outgoing_disk, target)) {
      return plan_step(PlanStep::kReconfigure, outgoing_disk, target, priority);
    }
    VolumePlan plan = plan_step(PlanStep::kReconfigure, survivor, target, priority);
    // A target on the outgoing disk's host can join only the survivor, and the client would revert
    // a swap before that. It takes the primary's role for the target instead, after the replay.
    if (is_demoted(survivor) && !can_pair(outgoing_disk, target)) return plan;
    // The swap shows whether the client reaches the survivor.
    if (!hints_.has_renewed_pair || survivor != volume_.primary) plan.candidate = outgoing_disk;
    return plan;
  }

  // The members receive the parent's blocks even while other copies exist, because those stay until
  // a damaged member is repaired, possibly from its partner. The buddy's fill is then repeated.
  bool can_copy_parent() const {
    if (!volume_.get_lineage().has_parent()) return false;
    return volume_.has_only_complete_members() ||
           (context_.count_parent_copies(volume_) < 2 && !is_bug_seeded("clone_waits_for_release"));
  }

  // A healthy clone copies its parent's blocks: to the primary, and then to the buddy. It
  // first renews its pair once, so that its history includes kParentVersion.
  VolumePlan plan_parent_copy() const {
    if (volume_.start_sequence < kParentVersion) {
      return {.step = PlanStep::kReconfigure,
              .source = volume_.primary,
              .target = volume_.buddy,
              .candidate = volume_.buddy,
              .priority = FillPriority::kClone};
    }
    const Volume* parent = find_parent(context_.get_state(), volume_);
    if (parent == nullptr || parent->get_lineage().has_parent())
      return make_wait(WaitReason::kParent);
    const bool is_primary_filled = context_.count_parent_copies(volume_) > 0;
    VolumePlan plan{.step = PlanStep::kFill,
                    .target = is_primary_filled ? volume_.buddy : volume_.primary,
                    .range = {0, kParentVersion},
                    .priority = FillPriority::kClone,
                    .is_full_copy = true,
                    .is_parent_copy = true,
                    .estimated_bytes = sizes_.estimate_missing_bytes(*parent, DiskId{})};
    // The clones of one parent alternate between its members.
    const bool is_primary_first = (to_integer(volume_.id) + hints_.failure_count) % 2 == 0;
    const DiskId first = is_primary_first ? parent->primary : parent->buddy;
    for (const DiskId member : {first, parent->get_other_member(first)}) {
      plan.source = member;
      if (member != plan.target && parent->is_complete(member) && get_disk(member).is_readable)
        return plan;
    }
    return make_wait(WaitReason::kParent);
  }

  // Every former clone has renewed its pair.
  bool needs_parent_exchange() const {
    return may_be_former_clone(volume_.get_lineage()) && volume_.start_sequence >= kParentVersion &&
           volume_.has_only_complete_members();
  }

  // Either member may be the one that lacks the parent's blocks, so each fills the other. A volume
  // that never was a clone has no such blocks, and sends nothing.
  VolumePlan plan_parent_exchange() const {
    const DiskId target =
        context_.count_parent_copies(volume_) > 0 ? volume_.buddy : volume_.primary;
    return {.step = PlanStep::kFill,
            .source = volume_.get_other_member(target),
            .target = target,
            .range = {0, kParentVersion},
            .priority = FillPriority::kClone,
            .is_full_copy = true,
            .is_parent_copy = true};
  }

  bool can_continue_move(DiskId target) const {
    const DiskAvailability& disk = get_disk(target);
    return !disk.is_draining && !is_excluded(target) &&
           !context_.get_disk_status(target).is_exhausted &&
           (disk.is_writable || is_recently_absent(target));
  }

  bool has_failed_as_target(DiskId disk) const {
    return std::ranges::count(hints_.failed_targets, disk) > 0;
  }

  // A failed target is the last choice, because the members may be unable to reach it. So is a
  // second disk that cannot stay the primary.
  DiskId choose_drain_target(DiskId survivor) const {
    std::vector<DiskId> avoided_disks(hints_.failed_targets.begin(), hints_.failed_targets.end());
    std::ranges::copy(hints_.excluded_disks, std::back_inserter(avoided_disks));
    if (is_demoted(survivor))
      std::ranges::copy(hints_.demoted_disks, std::back_inserter(avoided_disks));
    DiskId failed_target{};
    for (const Copy& copy : volume_.copies) {
      if (!volume_.is_member(copy.disk) && copy.is_reserved && can_pair(survivor, copy.disk) &&
          can_continue_move(copy.disk)) {
        if (std::ranges::count(avoided_disks, copy.disk) == 0) return copy.disk;
        failed_target = copy.disk;
      }
    }
    const DiskId target = context_.choose_copy_target_except(volume_, survivor, avoided_disks);
    if (target != DiskId{} || avoided_disks.empty()) return target;
    return failed_target != DiskId{} ? failed_target : choose_new_target(survivor);
  }

  // During a repair, a redundant copy stays as long as it may yet save work or restore service.
  DiskId choose_release(const VolumePlan& plan, bool is_pair_complete) const {
    for (const Copy& copy : volume_.copies) {
      if (volume_.is_member(copy.disk) || copy.disk == plan.target) continue;
      if (!context_.get_intact_copies().is_releasable(volume_, copy.disk)) continue;
      if (is_pair_complete || has_too_many_copies()) return copy.disk;
      if (is_excluded(copy.disk) && copy.coverage.empty()) return copy.disk;
      const auto is_other_reachable_copy = [&](const Copy& other) {
        return other.disk != copy.disk && get_disk(other.disk).is_readable;
      };
      if (!copy.is_reserved &&
          get_redundant_ranges(is_other_reachable_copy).contains(copy.coverage)) {
        return copy.disk;
      }
    }
    return {};
  }

  RecoveryContext& context_;
  const AvailabilityTracker& disks_;
  const CopySizes& sizes_;
  const Volume& volume_;
  const PlanHints& hints_;
};

}  // namespace

bool keeps_separation(const ClusterState& state, const Volume& volume, const Disk& outgoing_disk,
                      const Disk& target) {
  const Disk& partner = *state.disks.find(volume.get_other_member(outgoing_disk.id));
  const auto get_separation = [&](const Disk& disk) {
    return std::pair(disk.server->zone_index != partner.server->zone_index,
                     disk.server->rack_index != partner.server->rack_index);
  };
  return are_independent(target, partner) &&
         get_separation(target) >= get_separation(outgoing_disk);
}

VolumePlan plan_volume(const PlanInputs& inputs, const Volume& volume, const PlanHints& hints) {
  const auto plan_without = [&](std::span<const DiskId> excluded_disks) {
    PlanHints changed_hints = hints;
    changed_hints.excluded_disks = excluded_disks;
    return VolumePlanner(inputs, volume, changed_hints).plan_next_step();
  };
  const VolumePlan preferred = plan_without({});
  for (auto disks = hints.excluded_disks; !disks.empty(); disks = disks.subspan(1)) {
    VolumePlan plan = plan_without(disks);
    if (plan.step == PlanStep::kWait && plan.wait_reason == WaitReason::kNoSpace) continue;
    if (preferred.step == PlanStep::kReconfigure &&
        std::ranges::count(disks, preferred.candidate) > 0) {
      plan.preferred_pairing = {preferred.source, preferred.candidate};
    }
    return plan;
  }
  return preferred;
}

}  // namespace buddy
