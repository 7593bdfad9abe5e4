#pragma once

// Takes snapshots of several volumes at one point in time.
//
// 1. Every primary begins a WriteHold, and returns its identifier.
// 2. Only then does each leader get its request, which names that hold. It accepts the snapshot
//    only if the primary has appended it under the hold, which thereby ends. So each snapshot has
//    exactly the writes that its log had between the two steps. It stays pending.
// 3. When all are taken, the first volume's snapshot is committed, which decides the group.
// 4. The others are committed.
//
// Nothing depends on this object's survival: a hold ends after kWriteHoldTimeout, and GroupDecider
// makes every uncommitted snapshot follow the first.

#include <chrono>

#include "admin/cluster_admin.h"

namespace buddy {

inline constexpr size_t kMaxGroupSize = 64;

struct GroupMember {
  std::string volume;
  std::string snapshot;
  VolumeId expected_volume{};  // Optional.
};

struct SnapshotGroup {
  std::vector<proto::SnapshotDescription> snapshots;  // In the order of the members.
  bool is_new = true;                                 // Otherwise all existed, in one group.
};

Result<> validate_group(const std::vector<GroupMember>& members);

// No callback runs inside the constructor, or may destroy this object. Before `callback`, it can
// only be destroyed together with `admin`.
class SnapshotGroupCreation {
 public:
  using Callback = std::function<void(Result<SnapshotGroup>)>;

  // `members` is valid.
  SnapshotGroupCreation(ClusterAdmin& admin, const std::vector<GroupMember>& members,
                        std::chrono::system_clock::time_point time, const CallTimeouts& timeouts,
                        Callback callback);

 private:
  struct Member : GroupMember {
    proto::VolumeDescription description{};  // From the last reply.
    std::shared_ptr<OpenVolume> open_volume{};
    uint64_t hold_id = 0;

    const proto::SnapshotDescription* find_snapshot() const;
  };

  using Done = std::function<void(Result<>)>;
  using Action = void (SnapshotGroupCreation::*)(Member&, const Done&);

  // Runs `action` for all of `members` at once, and then `done` with the first error.
  void run_for_each(std::span<Member> members, Action action, Done done);
  // Returns a Done that continues with `step`, or ends the creation with the error.
  Done continue_with(void (SnapshotGroupCreation::*step)());

  // The steps, in their order.
  void check_names();
  void hold_volumes();
  void take_snapshots();
  void commit_group();
  void commit_others();
  void finish(bool is_new);
  void cancel_group(Error error);

  // The actions.
  void describe_volume(Member& member, const Done& done);
  void reach_primary(Member& member, const Done& done);
  void hold_writes(Member& member, const Done& done);
  void take_snapshot(Member& member, const Done& done);
  void commit_snapshot(Member& member, const Done& done);
  void cancel_snapshot(Member& member, const Done& done);

  proto::AdminRequest make_decision(const Member& member, bool is_commit) const;
  void call_leader(Member& member, proto::AdminRequest request, const CallTimeouts& timeouts,
                   const Done& done);

  ClusterAdmin& admin_;
  const uint64_t group_id_;
  const std::chrono::system_clock::time_point time_;
  const CallTimeouts timeouts_;
  const Callback callback_;
  std::map<CellId, std::unique_ptr<Client>> clients_;
  std::vector<Member> members_;
};

}  // namespace buddy
