#pragma once

// A cell's side of name_directory.h.
//
// - A name is used only after the root has granted it, and released only once its volume's deletion
//   is applied and no claim has it.
// - Each session begins by listing all names, which also removes the entries of grants that an
//   earlier leader did not use.
// - An unconfirmed restore reports no name, because an absent server may have any. Afterwards, its
//   names are tentative. A volume whose name the root refuses is renamed.

#include <functional>
#include <list>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "control/cells/cell_link.h"
#include "control/leader_context.h"

namespace buddy {

class NameClaims final : public ReportSource {
 public:
  struct LinkHandlers {
    std::function<void()> request_report;
    std::function<std::string()> describe_failure;
  };

  NameClaims(LeaderContext& context, LinkHandlers link);

  // `id` is that of an administrative request, or any other random number.
  void begin_claim(uint64_t id, std::vector<std::string> names);
  bool has_claim(uint64_t id) const { return claims_.contains(id); }
  // True until the root has decided, or a timeout has passed.
  bool is_pending(uint64_t id) const;
  // Fails unless the claim has been granted, and includes `name`.
  Result<> check_granted(uint64_t id, const std::string& name) const;
  // The names stay held until everything queued is applied, and then if a volume has them.
  void end_claim(uint64_t id);
  // Fails with kUnavailable until the root has decided. A granted rack stays held for the term.
  Result<> claim_rack(const std::string& rack_name);
  // Runs `callback` once the root knows of every name that is unused now, and has decided on the
  // tentative ones, or after a timeout.
  void call_when_reported(std::function<void()> callback);

  void handle_state_changes(const StateChanges& changes);
  void add_findings(proto::ClusterStatus& status) const;

  void handle_new_session() override;
  void fill_report(proto::CellReport& report) override;
  bool handle_answer(const proto::CellReport& report, const proto::CellAnswer& answer) override;
  void handle_applied_answer() override;

 private:
  struct Claim {
    std::vector<std::string> names;  // Sorted.
    MonotonicTime deadline;
    // Of the last report that had the names.
    uint64_t report_epoch = 0;
    std::optional<Result<>> outcome;
  };

  struct Waiter {
    std::function<void()> callback;
    MonotonicTime deadline;
    // Of the last report that left no release unsent.
    uint64_t report_epoch = 0;
  };

  NameStatus get_status(const std::string& name) const;
  void fill_page(proto::CellReport& report) const;
  void add_changed_name(const std::string& name);
  void decide_claims(const proto::CellReport& report, const proto::CellAnswer& answer);
  // Returns whether it has queued log entries.
  bool decide_tentative_names(const proto::CellReport& report, const proto::CellAnswer& answer);
  void finish_waiters(uint64_t answered_epoch);

  LeaderContext& context_;
  LinkHandlers link_;
  std::map<uint64_t, Claim> claims_;
  std::map<std::string, uint64_t> rack_claim_ids_;
  // The names of granted claims, once for each.
  std::multiset<std::string> granted_names_;
  // This session has listed the names through this one. Empty once it has listed all.
  std::optional<std::string> listed_through_ = "";
  // Those whose status the root may not have. The reported ones are the last report's.
  std::set<std::string> changed_names_;
  std::vector<std::string> reported_names_;
  // Tentative names without a decision, which are reported again in turn.
  std::set<std::string> undecided_names_;
  std::string undecided_cursor_;
  std::string undecided_reason_;
  std::map<std::string, CellId> ambiguous_names_;
  bool was_restore_unconfirmed_;
  // A creation must see what FormerClientsFollower has queued for the last grants.
  bool are_former_clients_queued_ = false;
  std::list<Waiter> waiters_;
  std::unique_ptr<Timer> waiter_timer_;
};

}  // namespace buddy
