#pragma once

#include <functional>
#include <map>
#include <optional>

#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>

#include "common/identifiers.h"
#include "replication/control_sender.h"
#include "replication/reconfiguration/report_window.h"
#include "rpc/pair_report.h"

namespace buddy {

// Decides which replicas of an event loop are polled, and which may start a reconfiguration, so
// that the cost of a fault follows the events and the waiting clients, and not the number of
// copies.
//
// - Only active replicas are polled. A link's change activates those that use it.
// - Every attempt needs a permit of the loop's AttemptLimiter.
// - An attempt that can wait first needs one of its link's ReportWindow.
class ReplicaScheduler {
  using AutoUnlink = boost::intrusive::link_mode<boost::intrusive::auto_unlink>;
  using UncountedSize = boost::intrusive::constant_time_size<false>;
  struct PartnerGroup;

 public:
  // One replica's state. It must not outlive the scheduler.
  class Entry : public boost::intrusive::set_base_hook<AutoUnlink>,
                public boost::intrusive::list_base_hook<AutoUnlink> {
   public:
    // `on_admitted` runs when try_admit is worth repeating. It must not call an entry.
    Entry(ReplicaScheduler& scheduler, VolumeId volume, std::function<void()> on_admitted);

    void activate() {
      if (!set_base_hook::is_linked()) scheduler_.active_entries_.insert(*this);
    }
    void deactivate() { set_base_hook::unlink(); }
    // The other member, or 0.
    void set_partner(DiskId partner);

    // Whether an attempt for `report` may start. It lasts until the end of its proposal.
    bool try_admit(const PairReport& report, bool has_waiting_client);
    bool is_queued() const {
      return is_awaiting_registration_ || permit_.is_queued() ||
             (link_permit_ && link_permit_->is_queued());
    }
    void prioritize();
    // A queued entry stays queued.
    void finish_attempt();
    void cancel_admission();
    AttemptLimiter::Permit& get_permit() { return permit_; }
    // Call these before the attempt is finished.
    void record_refusal(Duration retry_delay);
    void record_commit();

   private:
    friend ReplicaScheduler;

    ReplicaScheduler& scheduler_;
    const VolumeId volume_;
    const std::function<void()> on_admitted_;
    AttemptLimiter::Permit permit_;
    // Both are set while there is a partner.
    PartnerGroup* group_ = nullptr;
    std::optional<AttemptLimiter::Permit> link_permit_;
    // It keeps link_permit_ while it waits for permit_.
    bool is_awaiting_permit_ = false;
    bool is_awaiting_registration_ = false;
  };

  explicit ReplicaScheduler(ControlSender& host) : host_(host) {}

  // The first active replica at or after `volume`.
  std::optional<VolumeId> find_next_active(VolumeId volume) const;
  size_t count_active_replicas() const { return active_entries_.size(); }
  void handle_link_change(DiskId peer);
  // See ReportWindow::set_saturated. Call it every kHeartbeatInterval.
  void set_saturated(bool is_saturated);
  // Whether the leader has answered this session's registration. The answer brings the views that
  // this server has missed, which make the reports of those volumes unnecessary. The caller then
  // activates all replicas.
  void set_registered(bool is_registered) { is_registered_ = is_registered; }

 private:
  struct PartnerGroup {
    explicit PartnerGroup(Runtime& runtime) : window(runtime) {}

    ReportWindow window;
    boost::intrusive::list<Entry, UncountedSize> entries;
  };

  struct VolumeKey {
    using type = VolumeId;  // NOLINT(readability-identifier-naming): Boost requires this name.
    VolumeId operator()(const Entry& entry) const { return entry.volume_; }
  };

  ControlSender& host_;
  AttemptLimiter limiter_;
  boost::intrusive::set<Entry, UncountedSize, boost::intrusive::key_of_value<VolumeKey>>
      active_entries_;
  std::map<DiskId, PartnerGroup> groups_;
  bool is_registered_ = true;
};

}  // namespace buddy
