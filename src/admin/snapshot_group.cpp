#include "admin/snapshot_group.h"

#include <set>

#include "admin/snapshot_requests.h"
#include "health/stall_bound.h"

namespace buddy {
namespace {

tl::unexpected<Error> append_to_error(Error error, std::string_view outcome) {
  return make_error(error.code, "{}; {}", error.message, outcome);
}

}  // namespace

Result<> validate_group(const std::vector<GroupMember>& members) {
  if (members.empty() || members.size() > kMaxGroupSize) {
    return make_error(ErrorCode::kInvalidArgument, "a group has {} snapshots, expected 1 to {}",
                      members.size(), kMaxGroupSize);
  }
  std::set<std::string_view> volumes;
  for (const GroupMember& member : members) {
    RETURN_IF_ERROR(validate_name("volume name", member.volume));
    RETURN_IF_ERROR(validate_name("snapshot name", member.snapshot));
    if (volumes.insert(member.volume).second) continue;
    return make_error(ErrorCode::kInvalidArgument, "volume '{}' occurs twice in the group",
                      member.volume);
  }
  return {};
}

const proto::SnapshotDescription* SnapshotGroupCreation::Member::find_snapshot() const {
  const auto& snapshots = description.snapshots();
  const auto found = std::ranges::find(snapshots, snapshot, &proto::SnapshotDescription::name);
  return found == snapshots.end() ? nullptr : &*found;
}

SnapshotGroupCreation::SnapshotGroupCreation(ClusterAdmin& admin,
                                             const std::vector<GroupMember>& members,
                                             std::chrono::system_clock::time_point time,
                                             const CallTimeouts& timeouts, Callback callback)
    : admin_(admin),
      group_id_(admin.get_cells().get_runtime().generate_random() | 1),
      time_(time),
      timeouts_(timeouts),
      callback_(std::move(callback)) {
  for (const GroupMember& member : members) members_.push_back({member});
  run_for_each(members_, &SnapshotGroupCreation::describe_volume,
               continue_with(&SnapshotGroupCreation::check_names));
}

void SnapshotGroupCreation::run_for_each(std::span<Member> members, Action action, Done done) {
  struct Progress {
    size_t remaining_count = 0;
    Done done;
    Result<> result{};
  };
  if (members.empty()) return done({});
  const auto progress = std::make_shared<Progress>(Progress{members.size(), std::move(done)});
  for (Member& member : members) {
    (this->*action)(member, [progress](Result<> result) {
      if (progress->result) progress->result = std::move(result);
      if (--progress->remaining_count == 0) progress->done(progress->result);
    });
  }
}

SnapshotGroupCreation::Done SnapshotGroupCreation::continue_with(
    void (SnapshotGroupCreation::*step)()) {
  return [this, step](const Result<>& result) {
    result ? (this->*step)() : callback_(tl::unexpected(result.error()));
  };
}

// No guest should wait for a hold if the request is certain to fail.
void SnapshotGroupCreation::check_names() {
  const proto::SnapshotDescription* first = members_.front().find_snapshot();
  bool is_one_group = first != nullptr && !first->group_id().empty();
  Result<> result;
  for (const Member& member : members_) {
    if (const Result<> known = check_snapshots_known(member.description); !known)
      return callback_(tl::unexpected(known.error()));
    const proto::SnapshotDescription* existing = member.find_snapshot();
    is_one_group = is_one_group && existing != nullptr && existing->group_id() == first->group_id();
    if (existing != nullptr && existing->is_pending()) {
      return callback_(make_error(ErrorCode::kUnavailable, "snapshot '{}@{}' is still pending",
                                  member.volume, member.snapshot));
    }
    if (existing != nullptr) {
      result = make_error(ErrorCode::kAlreadyExists, "snapshot '{}@{}' already exists",
                          member.volume, member.snapshot);
    } else if (member.description.snapshots_size() >= kMaxSnapshotsPerVolume) {
      result =
          make_error(ErrorCode::kOutOfRange, "volume '{}' already has the maximum of {} snapshots",
                     member.volume, kMaxSnapshotsPerVolume);
    }
  }
  if (is_one_group) return finish(/*is_new=*/false);
  if (!result) return callback_(tl::unexpected(result.error()));
  run_for_each(members_, &SnapshotGroupCreation::reach_primary,
               continue_with(&SnapshotGroupCreation::hold_volumes));
}

void SnapshotGroupCreation::hold_volumes() {
  run_for_each(members_, &SnapshotGroupCreation::hold_writes,
               continue_with(&SnapshotGroupCreation::take_snapshots));
}

void SnapshotGroupCreation::take_snapshots() {
  run_for_each(members_, &SnapshotGroupCreation::take_snapshot, [this](const Result<>& result) {
    result ? commit_group() : cancel_group(result.error());
  });
}

void SnapshotGroupCreation::commit_group() {
  commit_snapshot(members_.front(), [this](const Result<>& result) {
    if (result) return commit_others();
    if (result.error().code == ErrorCode::kNotFound) return cancel_group(result.error());
    callback_(append_to_error(
        result.error(), "the leaders will either keep all snapshots of the group or delete all"));
  });
}

void SnapshotGroupCreation::commit_others() {
  run_for_each(std::span(members_).subspan(1), &SnapshotGroupCreation::commit_snapshot,
               [this](const Result<>& result) {
                 if (result) return finish(/*is_new=*/true);
                 callback_(append_to_error(
                     result.error(), "the group is taken, and the leaders will publish the rest"));
               });
}

void SnapshotGroupCreation::finish(bool is_new) {
  SnapshotGroup group{.is_new = is_new};
  for (const Member& member : members_) {
    const proto::SnapshotDescription* snapshot = member.find_snapshot();
    if (snapshot == nullptr) {
      return callback_(make_error(ErrorCode::kNotFound, "snapshot '{}@{}' has been deleted",
                                  member.volume, member.snapshot));
    }
    group.snapshots.push_back(*snapshot);
  }
  callback_(std::move(group));
}

// Without a commit, the leaders would delete them later anyway.
void SnapshotGroupCreation::cancel_group(Error error) {
  run_for_each(members_, &SnapshotGroupCreation::cancel_snapshot,
               [this, error = std::move(error)](const Result<>&) {
                 callback_(append_to_error(error, "no snapshot of the group is kept"));
               });
}

void SnapshotGroupCreation::describe_volume(Member& member, const Done& done) {
  proto::AdminRequest request;
  request.mutable_show_volume()->set_name(member.volume);
  admin_.call(request, {timeouts_}, [&member, done](const Result<proto::AdminReply>& reply) {
    done(reply.and_then([&](const proto::AdminReply& shown) {
      member.description = shown.volume();
      return check_volume_id(member.volume, VolumeId{shown.volume().id()}, member.expected_volume);
    }));
  });
}

// The holds then need no lookup, connection or failover.
void SnapshotGroupCreation::reach_primary(Member& member, const Done& done) {
  const VolumeId volume{member.description.id()};
  std::unique_ptr<Client>& client = clients_[get_cell(volume)];
  if (!client) {
    auto created = admin_.get_cells().create_cell_client(get_cell(volume), kStallBound);
    if (!created) return done(tl::unexpected(created.error()));
    client = std::move(*created);
  }
  client->open_volume(member.volume, [=, &member](Result<std::shared_ptr<OpenVolume>> open) {
    const Result<> identity = open.and_then([&](const std::shared_ptr<OpenVolume>& opened) {
      return check_volume_id(member.volume, opened->get_info().id, volume);
    });
    if (!identity) return done(identity);
    member.open_volume = std::move(*open);
    proto::AttachmentChange inspection;
    inspection.mutable_inspect();
    member.open_volume->change_attachments(
        inspection, [done](const auto& result) { done(result.map([](const auto&) {})); });
  });
}

void SnapshotGroupCreation::hold_writes(Member& member, const Done& done) {
  member.open_volume->hold_writes([&member, done](const Result<uint64_t>& id) {
    done(id.map([&](uint64_t value) { member.hold_id = value; }));
  });
}

void SnapshotGroupCreation::take_snapshot(Member& member, const Done& done) {
  proto::AdminRequest request =
      make_create_snapshot_request(member.volume + "@" + member.snapshot, time_).value();
  proto::GroupMembership& group = *request.mutable_create_snapshot()->mutable_group();
  group.set_id(group_id_);
  group.set_hold_id(member.hold_id);
  group.set_deciding_volume(members_.front().description.id());
  group.set_deciding_volume_name(members_.front().volume);
  call_leader(member, std::move(request), timeouts_, done);
}

void SnapshotGroupCreation::commit_snapshot(Member& member, const Done& done) {
  call_leader(member, make_decision(member, /*is_commit=*/true), timeouts_, done);
}

void SnapshotGroupCreation::cancel_snapshot(Member& member, const Done& done) {
  call_leader(member, make_decision(member, /*is_commit=*/false), limit_to_survey(timeouts_), done);
}

proto::AdminRequest SnapshotGroupCreation::make_decision(const Member& member,
                                                         bool is_commit) const {
  proto::AdminRequest request;
  request.mutable_decide_snapshot()->set_volume(member.volume);
  request.mutable_decide_snapshot()->set_group_id(group_id_);
  request.mutable_decide_snapshot()->set_is_commit(is_commit);
  return request;
}

void SnapshotGroupCreation::call_leader(Member& member, proto::AdminRequest request,
                                        const CallTimeouts& timeouts, const Done& done) {
  const VolumeId volume{member.description.id()};
  request.set_expected_volume(to_integer(volume));
  admin_.get_cells().call_cell(get_cell(volume), std::move(request), timeouts,
                               [&member, done](const Result<proto::AdminReply>& reply) {
                                 done(reply.map([&](const proto::AdminReply& shown) {
                                   member.description = shown.volume();
                                 }));
                               });
}

}  // namespace buddy
