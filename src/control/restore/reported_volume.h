#pragma once

// What the servers' durable state proves about one volume after a restore.
//
// A configuration is known to be committed from the backup or from a stored view. Only its members
// propose a successor, and a server stores a view before it acts on it. So the latest known
// configuration holds every acknowledged write if both members have kept their copies, and the
// candidate of their last proposal, if there is one, has stored no later view. An earlier proposal
// was not committed, or the last one would not have been granted.

#include <map>
#include <optional>

#include "common/result.h"
#include "control/state/cluster_state.h"
#include "rpc/control.pb.h"

namespace buddy {

class ReportedVolume {
 public:
  // Ignores a report whose view does not decode.
  void add_report(DiskId disk, const proto::CopyReport& report);
  bool has_report(DiskId disk) const { return reports_.contains(disk); }
  // There is a report.
  DiskId get_first_reporter() const { return reports_.begin()->first; }

  // Applies every reported view to `volume`, which is the restored record or has only an id.
  Volume merge_views(Volume volume) const;

  // The remaining methods take the result of merge_views.

  // The disks whose reports the proof or the coverage depends on.
  std::vector<DiskId> list_involved_disks(const Volume& volume) const;
  // The copy on `disk` still has the coverage that `volume` records for it.
  bool is_copy_intact(const Volume& volume, DiskId disk) const;
  // Fails, naming the missing evidence, unless no successor can have served a request. Both
  // members' copies are intact.
  Result<> check_no_successor(const ClusterState& state, const Volume& volume) const;

 private:
  struct Proposal {
    Epoch epoch{};
    DiskId proposer{};
    DiskId candidate{};
  };

  struct Report {
    Epoch promise{};
    Sequence last_sequence = 0;
    bool is_missing = false;
    bool has_parent_blocks = false;
    Proposal proposal;
    // A release deletes it.
    std::optional<Volume> view;

    bool has_view(Epoch epoch) const { return view && view->epoch == epoch; }
    bool is_unreleased_since(Epoch epoch) const {
      return !is_missing && (promise <= epoch || view);
    }
  };

  void remove_missing_parent_blocks(Volume& volume) const;
  std::optional<Proposal> find_last_proposal(const Volume& volume) const;

  std::map<DiskId, Report> reports_;
};

// For error messages.
std::string describe_disk(const ClusterState& state, DiskId disk);

}  // namespace buddy
