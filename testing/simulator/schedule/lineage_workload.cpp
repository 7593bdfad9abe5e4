#include "simulator/schedule/lineage_workload.h"

#include "admin/snapshot_requests.h"
#include "checkers/violation.h"
#include "control/lineage/lineage_queries.h"
#include "replication/lineage/snapshot_list.h"

namespace buddy {
namespace {

using Reply = Result<proto::AdminReply>;

constexpr size_t kMaxVolumeCount = 4;
constexpr size_t kMaxSnapshotCount = 6;
constexpr Duration kMaxStepInterval = 150ms;
constexpr Duration kFinishTimeout = 10min;

// The next handle may use another path.
template <typename Entry>
void reopen_handle(Entry& entry) {
  entry.is_busy = true;
  entry.model->get_session().close_handle([&entry] { entry.is_busy = false; });
}

bool has_error(const Reply& reply, ErrorCode code) {
  return !reply && reply.error().code == code;
}

Result<> drop_value(const Reply& reply) {
  return reply.map([](const proto::AdminReply&) {});
}

}  // namespace

LineageWorkload::LineageWorkload(SimulatedCluster& cluster)
    : cluster_(cluster),
      random_(cluster.get_world().get_random()),
      client_(cluster),
      administrator_(client_.get_host(), cluster.get_controller_addresses(),
                     Deployment::get_credential()),
      step_event_(cluster.get_world(), nullptr, [this] { run_next_step(); }) {}

Result<> LineageWorkload::start() {
  RETURN_IF_ERROR(cluster_.execute_request(make_create_request("lineage-0", generate_size(0))));
  add_volume("lineage-0", {});
  resume();
  return {};
}

Result<> LineageWorkload::wait_until(std::string_view subject,
                                     const std::function<bool()>& condition) {
  if (cluster_.run_until(condition, kFinishTimeout)) return {};
  RETURN_IF_ERROR(Result<>(cluster_.get_verdict()));
  return make_violation("convergence: {} never finishes", subject);
}

Result<> LineageWorkload::pause(const std::function<void()>& on_poll) {
  step_event_.stop();
  RETURN_IF_ERROR(wait_until("a request on a snapshot or a clone", [&] {
    if (on_poll) on_poll();
    publish_snapshots();
    return is_idle();
  }));
  for (auto& [path, snapshot] : snapshots_) reopen_handle(snapshot);
  for (auto& [name, volume] : volumes_) reopen_handle(volume);
  return wait_until("a detach", [this] { return is_idle(); });
}

Result<> LineageWorkload::finish() {
  RETURN_IF_ERROR(pause());
  RETURN_IF_ERROR(repeat_deletions());
  RETURN_IF_ERROR(wait_until("the copy of a clone's parent",
                             [this] { return cluster_.get_state().clones.empty(); }));
  for (auto& [path, snapshot] : snapshots_) {
    snapshot.model->check_everything(snapshot.reference.size_bytes());
    reopen_handle(snapshot);
  }
  for (auto& [name, volume] : volumes_) {
    if (!cluster_.get_state().volume_ids.contains(name)) {
      return make_violation("snapshots: volume {} no longer exists", name);
    }
    volume.model->check_everything(get_record(name).size_bytes);
    reopen_handle(volume);
  }
  RETURN_IF_ERROR(wait_until("a read of a snapshot or a clone", [this] { return is_idle(); }));
  for (const auto& [path, snapshot] : snapshots_) {
    RETURN_IF_ERROR(check_members(*snapshot.model, VolumeId{snapshot.reference.volume()},
                                  snapshot.reference.sequence()));
  }
  for (const auto& [name, volume] : volumes_) {
    RETURN_IF_ERROR(check_members(*volume.model, get_record(name).id, kMaxSequence));
  }
  return {};
}

void LineageWorkload::run_next_step() {
  step_event_.start(random_.generate_between(0s, kMaxStepInterval));
  publish_snapshots();
  if (!snapshots_.empty() && random_.generate_bool(0.35)) {
    return run_snapshot_step(random_.select_element(snapshots_).first);
  }
  run_volume_step(random_.select_element(volumes_).first);
}

void LineageWorkload::run_volume_step(const std::string& name) {
  VolumeEntry& volume = volumes_.at(name);
  if (volume.is_busy) return;
  const uint64_t choice = random_.generate_below(100);
  if (choice < 3) return delete_volume(name);
  if (choice < 6) return reopen_handle(volume);
  if (choice < 18) {
    create_snapshot(name);
  } else if (choice < 22) {
    administrator_.submit_request(
        make_resize_request(name, generate_size(get_record(name).size_bytes)));
  } else if (choice < 25) {
    volume.model->get_session().advance_handover();
  } else if (choice < 30) {
    submit_stale_rollback();
  }
  volume.model->submit_random_requests();
}

void LineageWorkload::run_snapshot_step(const std::string& path) {
  SnapshotEntry& snapshot = snapshots_.at(path);
  if (snapshot.is_busy) return;
  const uint64_t choice = random_.generate_below(100);
  if (choice < 5) return reopen_handle(snapshot);
  if (choice < 15) return roll_back_volume(path);
  if (choice < 35) return clone_snapshot(path);
  if (choice < 55) return check_changes(random_.select_element(snapshots_).second, snapshot);
  snapshot.model->submit_random_requests();
  if (choice < 70) delete_snapshot(path);
}

bool LineageWorkload::is_idle() const {
  const auto is_entry_idle = [](const auto& entry) {
    return !entry.second.is_busy && entry.second.model->get_session().is_idle();
  };
  return administrator_.is_idle() && unfinished_clone_count_ == 0 &&
         std::ranges::all_of(volumes_, is_entry_idle) &&
         std::ranges::all_of(snapshots_, is_entry_idle);
}

uint64_t LineageWorkload::generate_size(uint64_t size_bytes) {
  const uint64_t max_growth_bytes =
      ContentModel::kMaxSizeBytes / (random_.generate_bool(0.2) ? 1 : 8);
  const uint64_t unit_bytes = random_.generate_bool(0.5) ? kBlockBytes : kSectorBytes;
  const uint64_t unit_count =
      divide_rounding_up(size_bytes + random_.generate_between(1, max_growth_bytes), unit_bytes);
  return std::min(unit_count * unit_bytes, ContentModel::kMaxSizeBytes);
}

const Volume& LineageWorkload::get_record(const std::string& name) const {
  return cluster_.get_volume(cluster_.get_state().volume_ids.at(name));
}

const proto::VolumeSnapshot* LineageWorkload::find_record(const std::string& path) const {
  return find_snapshot(get_record(snapshots_.at(path).volume_name).get_lineage(),
                       path.substr(path.find('@') + 1), &proto::VolumeSnapshot::name);
}

void LineageWorkload::add_volume(const std::string& name, ContentModel content) {
  volumes_[name].model =
      std::make_unique<ModelledVolume>(client_, name, get_record(name).id, std::move(content));
  volumes_[name].model->get_session().open_handle();
}

void LineageWorkload::create_snapshot(const std::string& volume_name) {
  if (snapshots_.size() == kMaxSnapshotCount) return;
  const std::string path = fmt::format("{}@s{:04}", volume_name, ++name_count_);
  snapshots_[path] = {volume_name, volumes_.at(volume_name).model->observe_content()};
  administrator_.submit_request(*make_create_snapshot_request(path, {}), [this, path](
                                                                             const Reply& reply) {
    if (has_error(reply, ErrorCode::kNoSpace)) {
      snapshots_.erase(path);
    } else if (has_error(reply, ErrorCode::kTimeout) && snapshots_.contains(path)) {
      // The snapshot is either cancelled or already taken.
      const auto* record = find_record(path);
      if (record == nullptr) {
        snapshots_.erase(path);
      } else if (is_pending(*record)) {
        client_.record_result(path, make_violation("it is still to be taken after its timeout"));
      }
    } else if (snapshots_.contains(path)) {
      client_.record_result(path, drop_value(reply));
    }
  });
}

// The control log is ahead of any reply, so this checks a shorter interval than a user could.
void LineageWorkload::publish_snapshots() {
  for (auto& [path, snapshot] : snapshots_) {
    if (snapshot.model) continue;
    const auto* record = find_record(path);
    if (record == nullptr || is_pending(*record)) continue;
    // The volume does not extend the copy.
    snapshot.candidates = std::make_shared<ContentCandidates>(std::move(*snapshot.candidates));
    const auto reference = resolve_snapshot(cluster_.get_state(), path);
    if (!reference) continue;
    client_.count_event("snapshot");
    snapshot.reference = *reference;
    snapshot.model = std::make_unique<ModelledVolume>(client_, path, VolumeId{reference->volume()});
    LineageSession& session = snapshot.model->get_session();
    session.open_handle();
    session.submit_request<Buffer>(
        LineageSession::Access::kRead, {0, reference->size_bytes() / kSectorBytes},
        [](AttachedVolume& handle, const auto& callback) {
          handle.read(0, handle.get_info().size_bytes, callback);
        },
        [this, &session, &entry = snapshot](const Result<Buffer>& data) {
          client_.record_result(
              session.get_name(),
              match_snapshot(*entry.candidates, *data).map([&](const ContentModel& content) {
                entry.model->get_content() = content;
                entry.is_busy = false;
              }));
        });
  }
}

void LineageWorkload::check_changes(const SnapshotEntry& earlier, const SnapshotEntry& later) {
  LineageSession& session = later.model->get_session();
  const Sequence since = earlier.reference.sequence();
  // The simulated guest has no metadata contexts.
  if (earlier.is_busy || earlier.volume_name != later.volume_name ||
      since > later.reference.sequence() || session.is_guest()) {
    return;
  }
  const auto check_runs = [this, &later, &session, earlier_content = earlier.model->get_content(),
                           first_candidate = earlier.candidates->front()](
                              const Result<std::vector<BlockStatus>>& runs) {
    client_.count_event("changes");
    uint64_t block = 0;
    for (const BlockStatus& run : *runs) {
      for (uint64_t offset = 0; offset < run.length_bytes; offset += kBlockBytes, ++block) {
        if (run.is_zero ? earlier_content.is_block_equal(later.model->get_content(), block)
                        : later.candidates->back().may_have_changed(first_candidate, block)) {
          continue;
        }
        client_.record_result(session.get_name(),
                              make_violation("block {} is reported as {}", block,
                                             run.is_zero ? "unchanged" : "changed"));
      }
    }
  };
  session.submit_request<std::vector<BlockStatus>>(
      LineageSession::Access::kRead, {0, later.reference.size_bytes() / kSectorBytes},
      [since](AttachedVolume& handle, const auto& callback) {
        dynamic_cast<OpenSnapshot&>(handle).get_changes(since, 0, handle.get_info().size_bytes,
                                                        callback);
      },
      check_runs);
}

void LineageWorkload::delete_snapshot(const std::string& path) {
  SnapshotEntry& snapshot = snapshots_.at(path);
  snapshot.is_busy = true;
  snapshot.model->get_session().set_deletion_pending(true);
  const auto on_reply = [=, this, &snapshot](const Reply& reply) {
    // A clone may still depend on it, or its volume be rolled back.
    if (has_error(reply, ErrorCode::kFailedPrecondition)) {
      snapshot.is_busy = false;
      return snapshot.model->get_session().set_deletion_pending(false);
    }
    client_.record_result(path, drop_value(reply));
    snapshots_.erase(path);
  };
  administrator_.submit_request(*make_delete_snapshot_request(path), on_reply);
}

void LineageWorkload::clone_snapshot(const std::string& path) {
  if (volumes_.size() + unfinished_clone_count_ == kMaxVolumeCount) return;
  const SnapshotEntry& snapshot = snapshots_.at(path);
  const std::string name = fmt::format("lineage-{}", ++name_count_);
  proto::AdminRequest request = *make_clone_request(path, name);
  if (random_.generate_bool(0.5)) {
    request.mutable_create_volumes()->mutable_volumes(0)->set_size_bytes(
        generate_size(snapshot.reference.size_bytes()));
  }
  ++unfinished_clone_count_;
  cluster_.get_administrator().submit_request(
      request, [=, this, content = snapshot.model->get_content()](const Reply& reply) {
        --unfinished_clone_count_;
        const auto parent = snapshots_.find(path);
        const bool may_be_deleted = parent == snapshots_.end() || parent->second.is_busy;
        // A creation fails without two servers, and may time out after it has been recorded.
        if (has_error(reply, ErrorCode::kUnavailable) || has_error(reply, ErrorCode::kNoSpace) ||
            (may_be_deleted && has_error(reply, ErrorCode::kNotFound))) {
          return;
        }
        if (!reply && !has_error(reply, ErrorCode::kTimeout))
          return client_.record_result(name, drop_value(reply));
        add_volume(name, content);
        client_.count_event("clone");
      });
}

void LineageWorkload::roll_back_volume(const std::string& path) {
  SnapshotEntry& snapshot = snapshots_.at(path);
  VolumeEntry& volume = volumes_.at(snapshot.volume_name);
  const auto is_pending = [&](const auto& entry) {
    return !entry.second.model && entry.second.volume_name == snapshot.volume_name;
  };
  if (volume.is_busy || std::ranges::any_of(snapshots_, is_pending)) return;
  volume.is_busy = snapshot.is_busy = true;
  LineageSession& session = volume.model->get_session();
  const auto on_reply = [=, this, &volume, &snapshot, &session](const Reply& reply) {
    volume.is_busy = snapshot.is_busy = false;
    if (session.has_competitor() && has_error(reply, ErrorCode::kAttachedElsewhere)) return;
    // The reservation has timed out or ended. Later reads check that the content is unchanged.
    if (has_error(reply, ErrorCode::kTimeout) || has_error(reply, ErrorCode::kFenced)) return;
    // A rollback that is refused for lack of space changes nothing either.
    if (has_error(reply, ErrorCode::kNoSpace)) return;
    client_.record_result(path, drop_value(reply));
    volume.model->get_content().roll_back(snapshot.model->get_content(),
                                          snapshot.candidates->front());
    client_.count_event("rollback");
  };
  const auto on_reserved = [=, this](const Result<proto::AdminRequest>& request) {
    if (!request) return on_reply(tl::unexpected(request.error()));
    administrator_.submit_request(*request, [=, this](const Reply& reply) {
      on_reply(reply);
      if (reply) stale_rollback_ = *request;
    });
  };
  session.close_handle([=, this] {
    reserve_volume(cluster_.get_control_client(), *make_rollback_request(path), on_reserved);
  });
}

void LineageWorkload::submit_stale_rollback() {
  if (!stale_rollback_) return;
  const std::string name = stale_rollback_->roll_back_volume().volume();
  administrator_.submit_request(*stale_rollback_, [=, this](const Reply& reply) {
    client_.count_event("stale_rollback");
    if (reply) client_.record_result(name, make_violation("a delayed rollback has succeeded"));
  });
  stale_rollback_.reset();
}

void LineageWorkload::delete_volume(const std::string& name) {
  const auto is_own = [&](const auto& entry) { return entry.second.volume_name == name; };
  if (volumes_.size() == 1 || std::ranges::any_of(snapshots_, is_own) ||
      std::ranges::any_of(volumes_, [](const auto& entry) { return entry.second.is_busy; })) {
    return;
  }
  volumes_.at(name).is_busy = true;
  deleted_volumes_.insert(get_record(name).id);
  const auto on_reply = [=, this](const Reply& reply) {
    client_.record_result(name, drop_value(reply));
    volumes_.erase(name);
  };
  volumes_.at(name).model->get_session().close_handle([=, this] {
    cluster_.get_administrator().submit_request(make_delete_request(name), on_reply);
  });
}

Result<> LineageWorkload::repeat_deletions() {
  for (const VolumeId id : deleted_volumes_) {
    if (cluster_.get_state().volumes.find(id) == nullptr) continue;
    client_.count_event("repeated_deletion");
    const Volume volume = cluster_.get_volume(id);
    for (const proto::VolumeSnapshot& snapshot : volume.get_lineage().snapshots()) {
      RETURN_IF_ERROR(cluster_.execute_request(
          *make_delete_snapshot_request(volume.name + "@" + snapshot.name())));
    }
    RETURN_IF_ERROR(cluster_.execute_request(make_delete_request(volume.name)));
  }
  return {};
}

Result<> LineageWorkload::check_members(ModelledVolume& model, VolumeId id, Sequence as_of) {
  const std::string& name = model.get_session().get_name();
  for (const DiskId Volume::*member : {&Volume::primary, &Volume::buddy}) {
    for (uint64_t block = 0; block < ContentModel::kMaxBlockCount; block += kMaxEntryBlocks) {
      Store* store = nullptr;
      const auto is_readable = [&] {
        const DiskId disk = cluster_.get_volume(id).*member;
        const std::vector<Store*> stores = cluster_.get_server(disk).list_stores();
        const auto found = std::ranges::find(stores, disk, &Store::get_disk_id);
        if (found == stores.end() || !cluster_.is_synchronized(id)) return false;
        store = *found;
        const CopyState& copy = *store->find_copy(id);
        return as_of == kMaxSequence ? copy.tail.empty() : has_snapshot(copy, as_of);
      };
      if (!cluster_.run_until(is_readable, kFinishTimeout)) {
        return make_violation("snapshots: {} is never on two complete members", name);
      }
      const auto result = std::make_shared<std::optional<ReadResult>>();
      store->read_blocks(
          id, block, std::min(kMaxEntryBlocks, ContentModel::kMaxBlockCount - block),
          [result](ReadResult read) { *result = std::move(read); }, as_of);
      const DiskId disk = store->get_disk_id();
      // A rebalancing move may release the copy meanwhile, and damage is the repair's concern.
      if (!cluster_.run_until([&] { return result->has_value(); }) ||
          !cluster_.get_volume(id).is_member(disk))
        continue;
      const ReadResult read = result->value_or(ReadResult());
      if (!read.damaged_blocks.empty()) continue;
      client_.count_event("member_read");
      client_.record_result(name + " on " + cluster_.get_server(disk).get_name(),
                            check_read({model.get_content()}, block * kSectorsPerBlock, read.data));
    }
  }
  return cluster_.get_verdict();
}

}  // namespace buddy
