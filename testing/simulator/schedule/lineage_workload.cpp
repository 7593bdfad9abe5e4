#include "simulator/schedule/lineage_workload.h"

#include "admin/snapshot_requests.h"
#include "checkers/violation.h"
#include "control/lineage/lineage_queries.h"
#include "replication/lineage/snapshot_list.h"

namespace buddy {
namespace {

constexpr uint64_t kSizeBytes = LineageWorkload::kBlockCount * kBlockBytes;
constexpr size_t kMaxVolumeCount = 4;
constexpr size_t kMaxSnapshotCount = 6;
constexpr Duration kMaxStepInterval = 150ms;
constexpr Duration kRetryDelay = 500ms;
constexpr Duration kFinishTimeout = 10min;

ClientOptions make_client_options(const SimulatedCluster& cluster) {
  return {.controller_addresses = cluster.get_controller_addresses(),
          .credential = derive_client_credential(Deployment::get_credential()),
          .io_timeout = 30min};
}

// Visits each block that `runs` describe, with whether its run is zero.
template <typename Visitor>
Result<> check_runs(const std::vector<BlockStatus>& runs, Visitor check_block) {
  uint64_t block = 0;
  for (const BlockStatus& run : runs) {
    for (uint64_t count = run.length_bytes / kBlockBytes; count > 0; --count) {
      RETURN_IF_ERROR(check_block(block++, run.is_zero));
    }
  }
  return {};
}

}  // namespace

LineageWorkload::LineageWorkload(SimulatedCluster& cluster)
    : cluster_(cluster),
      random_(cluster.get_world().get_random()),
      host_(cluster.get_world().add_host("lineage-client")),
      client_(create_client(host_, make_client_options(cluster))),
      snapshot_client_(create_snapshot_client(host_, make_client_options(cluster))),
      administrator_(host_, cluster.get_controller_addresses(), Deployment::get_credential()),
      retry_event_(cluster.get_world(), nullptr, [this] { std::exchange(retry_, {})(); }),
      step_event_(cluster.get_world(), nullptr, [this] { run_next_step(); }) {}

Result<> LineageWorkload::start() {
  RETURN_IF_ERROR(cluster_.execute_request(make_create_request("lineage-0", kSizeBytes)));
  volumes_["lineage-0"];
  step_event_.start(0s);
  return {};
}

Result<> LineageWorkload::finish() {
  is_stopped_ = true;
  const auto wait_until = [this](std::string_view subject,
                                 const std::function<bool()>& condition) -> Result<> {
    if (cluster_.run_until(condition, kFinishTimeout)) return {};
    RETURN_IF_ERROR(Result<>(cluster_.get_verdict()));
    return make_violation("convergence: {} never finishes", subject);
  };
  const auto is_idle = [this] { return !is_busy_; };
  RETURN_IF_ERROR(wait_until("a request on a snapshot or a clone", is_idle));
  RETURN_IF_ERROR(wait_until("a snapshot", [this] {
    publish_snapshots();
    return std::ranges::none_of(snapshots_,
                                [](const auto& entry) { return entry.second.is_pending; });
  }));
  RETURN_IF_ERROR(wait_until("the copy of a clone's parent",
                             [this] { return cluster_.get_state().clones.empty(); }));
  for (const auto& [path, snapshot] : snapshots_) {
    is_busy_ = true;
    read_snapshot(path);
    RETURN_IF_ERROR(wait_until("a read of a snapshot", is_idle));
    RETURN_IF_ERROR(check_members(path));
  }
  for (const auto& [name, volume] : volumes_) {
    is_busy_ = true;
    attach_volume(name, [this, name = name] { read_volume(name); });
    RETURN_IF_ERROR(wait_until("a read of a clone", is_idle));
    is_busy_ = true;
    detach_volume(name, [this] { finish_step(); });
    RETURN_IF_ERROR(wait_until("a detach", is_idle));
  }
  return {};
}

void LineageWorkload::run_next_step() {
  if (is_stopped_) return;
  is_busy_ = true;
  snapshot_handle_.reset();
  publish_snapshots();
  const std::string name = random_.select_element(volumes_).first;
  const std::string path = select_known_snapshot();
  const uint64_t choice = random_.generate_below(100);
  if (choice < 10) return create_snapshot(name);
  if (choice < 25 && !snapshots_.empty()) {
    const auto& [any_path, snapshot] = random_.select_element(snapshots_);
    return snapshot.is_pending ? finish_step() : read_snapshot(any_path);
  }
  if (choice < 45 && !path.empty()) {
    if (choice < 30) return check_changes(select_known_snapshot(), path);
    if (choice < 35) return delete_snapshot(path);
    if (choice < 40) return clone_snapshot(path);
    return choice < 43 ? roll_back_volume(path) : delete_clone(name);
  }
  attach_volume(name,
                [this, name, choice] { choice < 60 ? read_volume(name) : write_volume(name); });
}

void LineageWorkload::finish_step() {
  is_busy_ = false;
  step_event_.start(random_.generate_between(0s, kMaxStepInterval));
}

void LineageWorkload::record_failure(std::string_view subject, const Error& error) {
  cluster_.get_observations().record_result(
      make_violation("snapshots: {}: {}", subject, error.message));
}

template <typename Value>
void LineageWorkload::retry_operation(
    const std::string& subject,
    const std::function<void(AttachedVolume::Callback<Value>)>& operation,
    const std::function<void(Result<Value>&)>& on_success) {
  operation([=, this](Result<Value> result) {
    if (result) return on_success(result);
    // A disk may be full, or the only intact copy of a block absent. Neither may last.
    const ErrorCode code = result.error().code;
    if (!is_retryable(code) && !cluster_.get_observations().expected_errors.contains(code)) {
      return record_failure(subject, result.error());
    }
    retry_ = [=, this] { retry_operation(subject, operation, on_success); };
    retry_event_.start(kRetryDelay);
  });
}

void LineageWorkload::attach_volume(const std::string& name, const Continuation& continuation) {
  if (volumes_.at(name).handle) return continuation();
  retry_operation<std::shared_ptr<AttachedVolume>>(
      name, [=, this](auto callback) { client_->attach_volume(name, false, std::move(callback)); },
      [=, this](auto& handle) {
        volumes_.at(name).handle = std::move(*handle);
        continuation();
      });
}

void LineageWorkload::detach_volume(const std::string& name, const Continuation& continuation) {
  // An attach that has timed out may hold the volume too, until the next one replaces it.
  attach_volume(name, [=, this] {
    volumes_.at(name).handle->detach([=, this](const Result<>& result) {
      if (!result) return record_failure(name, result.error());
      volumes_.at(name).handle.reset();
      continuation();
    });
  });
}

std::string LineageWorkload::select_known_snapshot() {
  if (snapshots_.empty()) return {};
  const auto& [path, snapshot] = random_.select_element(snapshots_);
  return !snapshot.is_pending && snapshot.candidates.size() == 1 ? path : std::string();
}

// The control log is ahead of any reply, so this checks a shorter interval than a user could.
void LineageWorkload::publish_snapshots() {
  for (auto& [path, snapshot] : snapshots_) {
    if (!snapshot.is_pending || !resolve_snapshot(cluster_.get_state(), path)) continue;
    snapshot.is_pending = false;
    snapshot.change_numbers = volumes_.at(snapshot.volume_name).change_numbers;
    ++cluster_.get_observations().counters["lineage.snapshot"];
  }
}

void LineageWorkload::write_volume(const std::string& name) {
  const bool is_zero = random_.generate_bool(0.15);
  const uint64_t unit_sectors = is_zero || random_.generate_bool(0.6) ? kSectorsPerBlock : 1;
  const uint64_t total_units = kBlockCount * kSectorsPerBlock / unit_sectors;
  const uint64_t unit_count =
      random_.generate_between(1, random_.generate_bool(0.1) ? total_units / 2 : 3);
  const uint64_t first_sector =
      random_.generate_between(0, total_units - unit_count) * unit_sectors;
  const uint64_t sector_count = unit_count * unit_sectors;
  const WriteId write{is_zero ? 0 : change_count_ + 1};
  record_change(name, write, first_sector, sector_count);
  const auto submit = [=, &handle = *volumes_.at(name).handle](auto callback) {
    const uint64_t offset_bytes = first_sector * kSectorBytes;
    if (is_zero) return handle.write_zeroes(offset_bytes, sector_count * kSectorBytes, callback);
    handle.write(offset_bytes, generate_sectors(write, first_sector, sector_count), callback);
  };
  retry_operation<void>(name, submit, [this](auto& /*result*/) { finish_step(); });
}

void LineageWorkload::record_change(const std::string& name, WriteId write, uint64_t first_sector,
                                    uint64_t sector_count) {
  VolumeModel& volume = volumes_.at(name);
  volume.content.apply_write(write, first_sector, sector_count);
  ++change_count_;
  for (uint64_t sector = first_sector; sector < first_sector + sector_count; ++sector) {
    volume.change_numbers[sector / kSectorsPerBlock] = change_count_;
  }
  for (auto& [path, snapshot] : snapshots_) {
    if (snapshot.is_pending && snapshot.volume_name == name) {
      snapshot.candidates.push_back(volume.content);
    }
  }
}

void LineageWorkload::read_volume(const std::string& name) {
  const VolumeModel& volume = volumes_.at(name);
  const auto submit = [&volume](auto callback) { volume.handle->read(0, kSizeBytes, callback); };
  retry_operation<Buffer>(name, submit, [this, name, &volume](const Result<Buffer>& data) {
    const Result<> result = volume.content.check_data(0, *data);
    result ? check_block_status(name, volume.handle, volume.content)
           : record_failure(name, result.error());
  });
}

void LineageWorkload::check_block_status(const std::string& subject,
                                         const std::shared_ptr<AttachedVolume>& handle,
                                         const ContentModel& content) {
  handle->get_block_status(0, kSizeBytes, [=, this](const Result<std::vector<BlockStatus>>& runs) {
    const auto check_block = [&](uint64_t block, bool is_zero) -> Result<> {
      if (!is_zero || content.is_block_zero(block)) return {};
      return make_violation("block {} is reported as zero", block);
    };
    const Result<> result =
        runs.and_then([&](const auto& valid) { return check_runs(valid, check_block); });
    result ? finish_step() : record_failure(subject, result.error());
  });
}

void LineageWorkload::create_snapshot(const std::string& volume_name) {
  if (snapshots_.size() == kMaxSnapshotCount) return finish_step();
  const std::string path = fmt::format("{}@s{:04}", volume_name, ++name_count_);
  snapshots_[path] = {volume_name, {volumes_.at(volume_name).content}, change_count_};
  administrator_.submit_request(*make_create_snapshot_request(path, {}),
                                [this, path](const Result<proto::AdminReply>& reply) {
                                  if (reply || reply.error().code == ErrorCode::kTimeout) return;
                                  if (reply.error().code != ErrorCode::kNoSpace)
                                    return record_failure(path, reply.error());
                                  snapshots_.erase(path);
                                });
  finish_step();
}

void LineageWorkload::open_snapshot(
    const std::string& path,
    const std::function<void(const std::shared_ptr<OpenSnapshot>&)>& on_opened) {
  retry_operation<SnapshotInfo>(
      path,
      [=, this](auto callback) { snapshot_client_->look_up_snapshot(path, std::move(callback)); },
      [=, this](auto& info) {
        on_opened(snapshot_handle_ = snapshot_client_->open_snapshot(*info));
      });
}

void LineageWorkload::read_snapshot(const std::string& path) {
  const auto on_read = [this, path](const Result<Buffer>& data) {
    std::vector<ContentModel>& candidates = snapshots_.at(path).candidates;
    ContentModel content = candidates.front();
    for (size_t index = 1; index < candidates.size() && !content.check_data(0, *data); ++index) {
      content = candidates[index - 1].apply_partly(candidates[index], *data);
    }
    if (const Result<> result = content.check_data(0, *data); !result)
      return record_failure(path, result.error());
    candidates = {content};
    ++cluster_.get_observations().counters["lineage.snapshot_read"];
    check_block_status(path, snapshot_handle_, candidates.front());
  };
  open_snapshot(path, [=, this](const auto& handle) {
    retry_operation<Buffer>(
        path, [&snapshot = *handle](auto callback) { snapshot.read(0, kSizeBytes, callback); },
        on_read);
  });
}

Result<> LineageWorkload::check_members(const std::string& path) {
  const proto::SnapshotReference snapshot = *resolve_snapshot(cluster_.get_state(), path);
  const VolumeId id{snapshot.volume()};
  for (const DiskId Volume::*member : {&Volume::primary, &Volume::buddy}) {
    Store* store = nullptr;
    const auto is_listed = [&] {
      const DiskId disk = cluster_.get_volume(id).*member;
      const std::vector<Store*> stores = cluster_.get_server(disk).list_stores();
      const auto found = std::ranges::find(stores, disk, &Store::get_disk_id);
      store = found == stores.end() ? nullptr : *found;
      return cluster_.is_synchronized(id) && store != nullptr &&
             has_snapshot(*store->find_copy(id), snapshot.sequence());
    };
    if (!cluster_.run_until(is_listed, kFinishTimeout)) {
      return make_violation("snapshots: {} is never on two complete members", path);
    }
    const auto result = std::make_shared<std::optional<ReadResult>>();
    store->read_blocks(
        id, 0, kBlockCount, [result](ReadResult read) { *result = std::move(read); },
        snapshot.sequence());
    const DiskId disk = store->get_disk_id();
    // A rebalancing move may release the copy meanwhile, and damage is the repair's concern.
    if (!cluster_.run_until([&] { return result->has_value(); }) ||
        !cluster_.get_volume(id).is_member(disk))
      continue;
    const ReadResult read = result->value_or(ReadResult());
    if (!read.damaged_blocks.empty()) continue;
    ++cluster_.get_observations().counters["lineage.member_read"];
    if (const Result<> equal = snapshots_.at(path).candidates.front().check_data(0, read.data);
        !equal) {
      return make_violation("snapshots: {} on {}: {}", path, cluster_.get_server(disk).get_name(),
                            equal.error().message);
    }
  }
  return {};
}

void LineageWorkload::check_changes(const std::string& earlier_path,
                                    const std::string& later_path) {
  if (earlier_path.empty() ||
      snapshots_.at(earlier_path).volume_name != snapshots_.at(later_path).volume_name) {
    return finish_step();
  }
  const Sequence since = resolve_snapshot(cluster_.get_state(), earlier_path)->sequence();
  if (since > resolve_snapshot(cluster_.get_state(), later_path)->sequence()) return finish_step();
  const auto check_block = [&earlier = snapshots_.at(earlier_path),
                            &later = snapshots_.at(later_path)](uint64_t block,
                                                                bool is_unchanged) -> Result<> {
    const bool is_right =
        is_unchanged ? earlier.candidates.front().is_block_equal(later.candidates.front(), block)
                     : later.change_numbers[block] > earlier.first_change_number;
    if (is_right) return {};
    return make_violation("block {} is reported as {}", block,
                          is_unchanged ? "unchanged" : "changed");
  };
  const auto on_runs = [=, this](const Result<std::vector<BlockStatus>>& runs) {
    const Result<> result =
        runs.and_then([&](const auto& valid) { return check_runs(valid, check_block); });
    ++cluster_.get_observations().counters["lineage.changes"];
    result ? finish_step() : record_failure(later_path + " since " + earlier_path, result.error());
  };
  open_snapshot(later_path,
                [=](const auto& handle) { handle->get_changes(since, 0, kSizeBytes, on_runs); });
}

void LineageWorkload::delete_snapshot(const std::string& path) {
  administrator_.submit_request(
      *make_delete_snapshot_request(path), [this, path](const Result<proto::AdminReply>& reply) {
        // A clone may still depend on it.
        if (!reply && reply.error().code != ErrorCode::kFailedPrecondition)
          return record_failure(path, reply.error());
        if (reply) snapshots_.erase(path);
        finish_step();
      });
}

void LineageWorkload::clone_snapshot(const std::string& path) {
  if (volumes_.size() == kMaxVolumeCount) return finish_step();
  const std::string name = fmt::format("lineage-{}", ++name_count_);
  cluster_.get_administrator().submit_request(
      *make_clone_request(path, name), [=, this](const Result<proto::AdminReply>& /*reply*/) {
        // A creation fails without two servers, and may time out after it has been recorded.
        if (cluster_.get_state().volume_ids.contains(name)) {
          volumes_[name].content = snapshots_.at(path).candidates.front();
          ++cluster_.get_observations().counters["lineage.clone"];
        }
        finish_step();
      });
}

void LineageWorkload::roll_back_volume(const std::string& path) {
  const std::string name = snapshots_.at(path).volume_name;
  const auto is_pending = [&](const auto& entry) {
    return entry.second.is_pending && entry.second.volume_name == name;
  };
  if (std::ranges::any_of(snapshots_, is_pending)) return finish_step();
  const auto on_reply = [=, this](const Result<proto::AdminReply>& reply) {
    if (!reply) return record_failure(path, reply.error());
    VolumeModel& volume = volumes_.at(name);
    const SnapshotModel& snapshot = snapshots_.at(path);
    volume.content = snapshot.candidates.front();
    ++change_count_;
    for (uint64_t& number : volume.change_numbers) {
      if (number > snapshot.first_change_number) number = change_count_;
    }
    ++cluster_.get_observations().counters["lineage.rollback"];
    finish_step();
  };
  detach_volume(
      name, [=, this] { administrator_.submit_request(*make_rollback_request(path), on_reply); });
}

void LineageWorkload::delete_clone(const std::string& name) {
  const auto is_own = [&](const auto& entry) { return entry.second.volume_name == name; };
  if (volumes_.size() == 1 || std::ranges::any_of(snapshots_, is_own)) return finish_step();
  detach_volume(name, [=, this] {
    cluster_.get_administrator().submit_request(make_delete_request(name),
                                                [=, this](const Result<proto::AdminReply>& reply) {
                                                  if (!reply)
                                                    return record_failure(name, reply.error());
                                                  volumes_.erase(name);
                                                  finish_step();
                                                });
  });
}

}  // namespace buddy
