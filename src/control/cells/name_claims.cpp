#include "control/cells/name_claims.h"

#include "common/check.h"
#include "common/log.h"
#include "common/name_list.h"
#include "common/seeded_bug.h"
#include "control/admin/verdict.h"
#include "control/restore/restore_guards.h"
#include "control/restore/substitute_names.h"
#include "control/state/snapshot.h"
#include "rpc/range_codec.h"

namespace buddy {
namespace {

// For each of a report's name fields. It bounds the root's pause for one report.
constexpr int kNamesPerReport = 2000;
// Covers a takeover in the root.
constexpr Duration kClaimTimeout = 10s;
constexpr Duration kWaiterTimeout = 2s;
constexpr size_t kMaxListedNameCount = 5;

using CellsByName = std::map<std::string_view, CellId>;

CellsByName index_referrals(const google::protobuf::RepeatedPtrField<proto::NameReferral>& list) {
  CellsByName cells;
  for (const proto::NameReferral& referral : list) cells[referral.name()] = CellId{referral.cell()};
  return cells;
}

// No volume's name has a slash.
bool is_rack_name(const std::string& name) {
  return name.find('/') != std::string::npos;
}

bool has_rack(const ClusterState& state, const std::string& rack_name) {
  return std::ranges::any_of(state.servers, [&](const auto& entry) {
    const ServerRecord& server = entry.second;
    return server.mode != proto::MODE_REMOVED && state.rack_names[server.rack_index] == rack_name;
  });
}

}  // namespace

NameClaims::NameClaims(LeaderContext& context, LinkHandlers link)
    : context_(context),
      link_(std::move(link)),
      was_restore_unconfirmed_(context.state.is_restore_unconfirmed),
      waiter_timer_(context.runtime.create_timer([this] { finish_waiters(0); })) {}

void NameClaims::begin_claim(uint64_t id, std::vector<std::string> names) {
  std::ranges::sort(names);
  CHECK(!has_claim(id));
  claims_[id] = {std::move(names), context_.runtime.get_time() + kClaimTimeout};
  link_.request_report();
}

bool NameClaims::is_pending(uint64_t id) const {
  const Claim& claim = claims_.at(id);
  return claim.outcome ? are_former_clients_queued_ : context_.runtime.get_time() < claim.deadline;
}

Result<> NameClaims::check_granted(uint64_t id, const std::string& name) const {
  const auto claim = claims_.find(id);
  if (claim == claims_.end() || !std::ranges::binary_search(claim->second.names, name))
    return make_error(ErrorCode::kUnavailable, "the name '{}' has not been claimed", name);
  if (const std::optional<Result<>>& outcome = claim->second.outcome) return *outcome;
  return make_error(ErrorCode::kUnavailable, "cell 0 has not granted the name '{}': {}", name,
                    undecided_reason_.empty() ? link_.describe_failure() : undecided_reason_);
}

void NameClaims::end_claim(uint64_t id) {
  auto node = claims_.extract(id);
  if (node.empty()) return;
  context_.queue.call_when_applied([this, claim = std::move(node.mapped())] {
    for (const std::string& name : claim.names) {
      if (claim.outcome && *claim.outcome) granted_names_.erase(granted_names_.find(name));
      add_changed_name(name);
    }
  });
}

Result<> NameClaims::claim_rack(const std::string& rack_name) {
  // The servers of a restore must register before their cell can report any name.
  if (context_.state.is_restore_unconfirmed || has_rack(context_.state, rack_name)) return {};
  const auto [entry, is_new] = rack_claim_ids_.try_emplace(rack_name);
  if (is_new) begin_claim(entry->second = context_.runtime.generate_random(), {rack_name});
  Result<> result = check_granted(entry->second, rack_name);
  if (result || is_pending(entry->second)) return result;
  end_claim(entry->second);
  rack_claim_ids_.erase(entry);
  return make_error(ErrorCode::kFailedPrecondition, "{}", result.error().message);
}

void NameClaims::call_when_reported(std::function<void()> callback) {
  waiters_.push_back({std::move(callback), context_.runtime.get_time() + kWaiterTimeout});
  finish_waiters(0);
}

void NameClaims::finish_waiters(uint64_t answered_epoch) {
  const MonotonicTime now = context_.runtime.get_time();
  const bool is_all_reported =
      context_.state.is_restore_unconfirmed ||
      (!listed_through_ && changed_names_.empty() && reported_names_.empty() &&
       undecided_names_.size() == ambiguous_names_.size());
  waiters_.remove_if([&](const Waiter& waiter) {
    const bool is_finished = is_all_reported || now >= waiter.deadline ||
                             (answered_epoch != 0 && waiter.report_epoch == answered_epoch);
    if (is_finished) waiter.callback();
    return is_finished;
  });
  if (!waiters_.empty()) waiter_timer_->start(waiters_.front().deadline - now);
}

NameStatus NameClaims::get_status(const std::string& name) const {
  const ClusterState& state = context_.state;
  if (granted_names_.contains(name)) return NameStatus::kHeld;
  if (is_rack_name(name)) return has_rack(state, name) ? NameStatus::kHeld : NameStatus::kUnused;
  if (const auto entry = state.volume_ids.find(name); entry != state.volume_ids.end())
    return is_name_tentative(state, entry->second, name) ? NameStatus::kTentative
                                                         : NameStatus::kHeld;
  return NameStatus::kUnused;
}

void NameClaims::add_changed_name(const std::string& name) {
  if (get_status(name) == NameStatus::kHeld) return;
  changed_names_.insert(name);
  link_.request_report();
}

void NameClaims::handle_state_changes(const StateChanges& changes) {
  const ClusterState& state = context_.state;
  if (std::exchange(was_restore_unconfirmed_, state.is_restore_unconfirmed) &&
      !state.is_restore_unconfirmed) {
    link_.request_report();
  }
  if (state.is_restore_unconfirmed) return;
  for (const std::string& name : changes.changed_names) add_changed_name(name);
}

void NameClaims::handle_new_session() {
  listed_through_ = "";
  undecided_reason_.clear();
}

void NameClaims::fill_page(proto::CellReport& report) const {
  const ClusterState& state = context_.state;
  proto::HeldNames& page = *report.mutable_page();
  page.set_after(listed_through_.value());
  // One more than a page from each source, so that the union shows whether more names follow.
  std::set<std::string> names;
  const auto add_names = [&](const auto& source, auto get_name) {
    auto entry = source.upper_bound(page.after());
    for (int count = 0; count <= kNamesPerReport && entry != source.end(); ++count, ++entry)
      names.insert(get_name(*entry));
  };
  const auto get_key = [](const auto& entry) { return entry.first; };
  add_names(state.volume_ids, get_key);
  add_names(state.former_clients, get_key);  // The report also has those.
  add_names(std::set(state.rack_names.begin(), state.rack_names.end()), std::identity());
  if (!is_bug_seeded("granted_name_is_not_listed"))
    add_names(std::set(granted_names_.begin(), granted_names_.end()), std::identity());
  if (names.size() > kNamesPerReport) {
    names.erase(std::next(names.begin(), kNamesPerReport), names.end());
    page.set_through(*names.rbegin());
  }
  for (const std::string& name : names) {
    const NameStatus status = get_status(name);
    if (status == NameStatus::kHeld) page.add_names(name);
    if (status == NameStatus::kTentative) report.add_tentative_names(name);
  }
}

void NameClaims::handle_applied_answer() {
  are_former_clients_queued_ = false;
}

void NameClaims::fill_report(proto::CellReport& report) {
  changed_names_.insert(reported_names_.begin(), reported_names_.end());
  reported_names_.clear();
  if (context_.state.is_restore_unconfirmed && !is_bug_seeded("unconfirmed_restore_lists_names"))
    return;
  if (listed_through_) fill_page(report);

  const auto add_name = [&](const std::string& name) {
    const NameStatus status = get_status(name);
    if (status == NameStatus::kUnused) report.add_released_names(name);
    if (status == NameStatus::kTentative) report.add_tentative_names(name);
    if (status == NameStatus::kHeld) report.add_confirmed_names(name);
    reported_names_.push_back(name);
  };
  while (!changed_names_.empty() && reported_names_.size() < kNamesPerReport)
    add_name(changed_names_.extract(changed_names_.begin()).value());
  if (changed_names_.empty() && !report.page().has_through()) {
    for (Waiter& waiter : waiters_) waiter.report_epoch = report.epoch();
  }
  if (!report.has_page()) {
    auto name = undecided_names_.upper_bound(undecided_cursor_);
    for (; name != undecided_names_.end() && reported_names_.size() < kNamesPerReport; ++name)
      add_name(undecided_cursor_ = *name);
    if (name == undecided_names_.end()) undecided_cursor_.clear();
  }

  for (auto& [id, claim] : claims_) {
    if (claim.outcome || !is_pending(id) || report.requested_names_size() >= kNamesPerReport)
      continue;
    claim.report_epoch = report.epoch();
    report.mutable_requested_names()->Add(claim.names.begin(), claim.names.end());
  }
}

bool NameClaims::handle_answer(const proto::CellReport& report, const proto::CellAnswer& answer) {
  undecided_reason_ = answer.undecided_reason();
  if (report.has_page()) {
    listed_through_ =
        report.page().has_through() ? std::optional(report.page().through()) : std::nullopt;
  }
  for (const std::string& name : std::exchange(reported_names_, {})) {
    undecided_names_.erase(name);
    ambiguous_names_.erase(name);
  }
  decide_claims(report, answer);
  are_former_clients_queued_ = !answer.former_clients().empty();
  const bool has_queued = decide_tentative_names(report, answer);
  // Otherwise the next report follows at once.
  if (!has_queued) finish_waiters(report.tentative_names().empty() ? report.epoch() : 0);

  const auto is_requestable = [this](const auto& entry) {
    return !entry.second.outcome && is_pending(entry.first);
  };
  // This cell's last page may have completed the directory.
  const bool may_be_decided = undecided_reason_.empty() || report.has_page();
  if (!context_.state.is_restore_unconfirmed &&
      (listed_through_ || !changed_names_.empty() ||
       (may_be_decided && (undecided_names_.size() > ambiguous_names_.size() ||
                           std::ranges::any_of(claims_, is_requestable))))) {
    link_.request_report();
  }
  return has_queued;
}

void NameClaims::decide_claims(const proto::CellReport& report, const proto::CellAnswer& answer) {
  if (!answer.undecided_reason().empty()) return;
  const CellsByName refused_cells = index_referrals(answer.refused_names());
  for (auto& [id, claim] : claims_) {
    if (claim.report_epoch != report.epoch()) continue;
    const auto refused = std::ranges::find_if(
        claim.names, [&](const std::string& name) { return refused_cells.contains(name); });
    if (refused == claim.names.end()) {
      claim.outcome.emplace();
      granted_names_.insert(claim.names.begin(), claim.names.end());
    } else {
      claim.outcome = make_error(ErrorCode::kAlreadyExists, "{} '{}' already exists in cell {}",
                                 is_rack_name(*refused) ? "rack" : "volume", *refused,
                                 refused_cells.at(*refused));
    }
  }
}

bool NameClaims::decide_tentative_names(const proto::CellReport& report,
                                        const proto::CellAnswer& answer) {
  const ClusterState& state = context_.state;
  const CellsByName refused_cells = index_referrals(answer.refused_names());
  const CellsByName ambiguous_cells = index_referrals(answer.ambiguous_names());
  std::set<VolumeId> granted_ids;
  bool has_queued = false;
  for (const std::string& name : report.tentative_names()) {
    if (const auto rival = ambiguous_cells.find(name); rival != ambiguous_cells.end())
      ambiguous_names_[name] = rival->second;
    if (!answer.undecided_reason().empty() || ambiguous_cells.contains(name)) {
      undecided_names_.insert(name);
      continue;
    }
    const auto entry = state.volume_ids.find(name);
    if (entry == state.volume_ids.end() || !is_name_tentative(state, entry->second, name)) continue;
    const VolumeId id = entry->second;
    if (context_.has_pending_change(id)) {
      undecided_names_.insert(name);
    } else if (refused_cells.contains(name)) {
      // The root frees a name only after its volume's deletion, so the other cell's is the later.
      log_event(LogLevel::kWarning, "volume_superseded", "volume={} id={} cell={}", name, id,
                refused_cells.at(name));
      proto::LogEntry renamed;
      *renamed.mutable_put_volume() = encode_volume(state, *state.volumes.find(id));
      renamed.mutable_put_volume()->mutable_specification()->set_name(make_superseded_name(id));
      context_.add_volume_entry(id, std::move(renamed));
      has_queued = true;
    } else {
      granted_ids.insert(id);
    }
  }
  if (granted_ids.empty()) return has_queued;
  SequenceRanges ranges;
  for (const VolumeId id : granted_ids) ranges.add({to_integer(id) - 1, to_integer(id)});
  proto::LogEntry entry;
  encode_ranges(ranges, *entry.mutable_confirm_names()->mutable_volume_ids());
  context_.queue.add_entry(std::move(entry));
  return true;
}

void NameClaims::add_findings(proto::ClusterStatus& status) const {
  std::vector<std::string> names;
  names.reserve(ambiguous_names_.size());
  for (const auto& [name, cell] : ambiguous_names_)
    names.push_back(fmt::format("'{}' (cell {})", name, cell));
  if (names.empty()) return;
  add_finding(
      status, proto::VERDICT_CRITICAL, "ambiguous_name",
      fmt::format(
          "since its restore, cell {} has a volume whose name another cell also has or had: {}; "
          "run `buddy control confirm-names NAME --cell N` for the cell with the later volume",
          context_.state.get_cell(), format_names(names, kMaxListedNameCount)));
}

}  // namespace buddy
