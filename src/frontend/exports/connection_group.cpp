#include "frontend/exports/connection_group.h"

#include "common/check.h"
#include "common/seeded_bug.h"

namespace buddy {
namespace {

using State = ConnectionGroup::State;

// A client may wait for the close, and must not hang while the volume is unavailable.
constexpr Duration kMaxReleaseWait = 3s;

}  // namespace

ConnectionGroupTable::ConnectionGroupTable(Runtime& runtime, MarkerTable& markers,
                                           std::function<void()> on_group_ended)
    : runtime_(runtime), markers_(markers), on_group_ended_(std::move(on_group_ended)) {}

ConnectionGroupTable::GroupList ConnectionGroupTable::list_groups(const OpenVolume& volume) const {
  const auto entry = groups_.find(&volume);
  return entry == groups_.end() ? GroupList() : entry->second;
}

ConnectionGroupTable::GroupList ConnectionGroupTable::list_all_groups() const {
  GroupList all;
  for (const auto& [volume, groups] : groups_) all.insert(all.end(), groups.begin(), groups.end());
  return all;
}

void ConnectionGroupTable::end_awaiting(const std::string& path) {
  awaited_paths_.extract(path);
  if (!is_awaited(path)) missed_paths_.erase(path);
}

void ConnectionGroupTable::watch_volume(OpenVolume& volume, const std::string& path) {
  volume.set_reconnect_handler([this, &volume, path] {
    if (is_awaited(path)) missed_paths_.insert(path);
    for (const auto& group : list_groups(volume)) request_reconnect(*group);
  });
}

std::shared_ptr<ConnectionGroup> ConnectionGroupTable::add_group(ConnectionGroup group) {
  CHECK(group.state == State::kOpening);
  CHECK(group.marker != nullptr || !group.name.needs_marker());
  if (group.volume != nullptr) watch_volume(*group.volume, group.name.path);
  GroupList& groups = groups_[group.volume.get()];
  return groups.emplace_back(std::make_shared<ConnectionGroup>(std::move(group)));
}

void ConnectionGroupTable::finish_group(const std::shared_ptr<ConnectionGroup>& group) {
  CHECK(group->state == State::kOpening || group->state == State::kOpen);
  CHECK(group->connections.empty());
  if (!group->attachment || group->is_transferred ||
      (group->is_broken && !is_bug_seeded("close_releases_attachment"))) {
    return remove_group(*group);
  }
  group->state = State::kReleasing;
  proto::AttachmentChange change;
  change.mutable_release()->set_generation(group->attachment->generation());
  group->release = std::make_unique<RetriedChange>(
      runtime_, std::bind_front(&OpenVolume::change_attachments, group->volume.get(), change),
      [this, releasing = group.get()] { remove_group(*releasing); });
}

void ConnectionGroupTable::close_connections(const ConnectionGroup& group,
                                             std::string_view reason) {
  for (PeerConnection* connection : std::vector(group.connections)) {
    connection->close_with_error(reason);
  }
}

void ConnectionGroupTable::request_reconnect(const ConnectionGroup& group) {
  close_connections(group,
                    fmt::format("volume '{}' asks its clients to reconnect", group.name.path));
}

void ConnectionGroupTable::remove_group(ConnectionGroup& group) {
  group.state = State::kEnded;
  group.release.reset();
  if (group.marker != nullptr) markers_.end_use(group.marker, group.may_client_return());
  const std::function<void()> on_ended = std::exchange(group.on_ended, nullptr);
  const auto entry = groups_.find(group.volume.get());
  std::erase_if(entry->second, [&](const auto& other) { return other.get() == &group; });
  if (entry->second.empty()) groups_.erase(entry);
  if (on_ended) on_ended();
  on_group_ended_();
}

ExportHandle::ExportHandle(Runtime& runtime, ConnectionGroupTable& groups,
                           std::shared_ptr<ConnectionGroup> group, PeerConnection& connection)
    : runtime_(runtime), groups_(groups), group_(std::move(group)), connection_(connection) {
  CHECK(group_->state == State::kOpen);
  CHECK(group_->connections.empty() || group_->process.has_value());
  group_->connections.push_back(&connection_);
  // Only a transferred group continues the connections of an earlier generation.
  WritePosition& start = group_->deliveries.start;
  if (group_->attachment && start.generation == 0) start = {group_->attachment->generation()};
}

bool ExportHandle::may_abort_connection() const {
  // An unidentified attachment survives only one break, and nbd-client's process has exited.
  if (!group_->process) return !group_->attachment || group_->name.has_token();
  return runtime_.get_process_state(*group_->process) == ProcessState::kRunning;
}

void ExportHandle::disconnect(const std::function<void()>& on_released) {
  group_->is_broken |= connection_.get_peer().is_reexporter;
  if (std::erase(group_->connections, &connection_) == 0 || !group_->connections.empty()) {
    return on_released();
  }
  if (is_bug_seeded("last_disconnect_releases_attachment")) group_->is_broken = false;
  release_timer_ = runtime_.create_timer([this] { std::exchange(group_->on_ended, nullptr)(); });
  release_timer_->start(kMaxReleaseWait);
  group_->on_ended = lifetime_.guard([this, on_released] {
    release_timer_->stop();
    on_released();
  });
  groups_.finish_group(group_);
}

void ExportHandle::handle_close() {
  if (std::erase(group_->connections, &connection_) == 0) return;
  group_->is_broken = true;
  if (group_->connections.empty()) groups_.finish_group(group_);
}

void ExportHandle::handle_transfer() {
  CHECK_EQ(std::erase(group_->connections, &connection_), 1U);
  group_->is_transferred = true;
  if (group_->connections.empty()) groups_.finish_group(group_);
}

}  // namespace buddy
