#pragma once

// What only an operator can establish after a restore, because no present disk has a trace of the
// contrary: that no server is missing, and that a name has not passed to a later volume.

#include <string>

#include "common/result.h"
#include "control/state/cluster_state.h"

namespace buddy {

// Whether another cell may have taken `name` from its volume, which has the identifier `id`.
bool is_name_tentative(const ClusterState& state, VolumeId id, const std::string& name);
// Whether the records tell which volume, if any, has `name`. The members of a recorded volume may
// have missed its deletion, and every server of its successor may be absent.
bool is_name_confirmed(const ClusterState& state, const std::string& name);
// Fails with the remedy unless is_name_confirmed.
Result<> check_name_confirmed(const ClusterState& state, const std::string& name);
// Adds the confirmation of `names` to `entry`. Fails if no recorded volume has one of them.
Result<> encode_name_confirmation(const ClusterState& state, const proto::NameSelection& names,
                                  proto::LogEntry& entry);

// See Disk::empty_start_term.
bool has_started_empty(const ClusterState& state, const Disk& disk);

// Fails unless each of request.expected_servers has a disk for each event loop in `loop_counts` and
// none with a later empty_start_term, or was removed after the restore.
Result<> check_expected_servers(const ClusterState& state, const proto::ConfirmRestore& request,
                                const std::map<std::string, uint32_t>& loop_counts);

// Whether the registering store has seen no leader after `restored_term`. False if that is 0.
bool is_from_before_restore(const proto::Register& registration, uint64_t restored_term);
// `message` registers a store that is not the latest recorded state of `disk`. Fails if the restore
// has continued from an outdated copy of that store, which therefore must not be quarantined.
Result<> check_no_skipped_changes(const Disk& disk, const proto::ServerMessage& message);

// Whether the last restore was confirmed without the disk, which has not been admitted since. Its
// terms may be those of an earlier restore that no other server knew of, so they prove no rollback
// of the log.
bool is_omitted_from_restore(const ClusterState& state, DiskId id);
// Fails if `message` registers such a disk with a position that the log lacks. Its epochs may
// equal those of other configurations in this history.
Result<> check_no_other_restore(const ClusterState& state, const proto::ServerMessage& message);

}  // namespace buddy
