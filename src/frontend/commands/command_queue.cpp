#include "frontend/commands/command_queue.h"

#include <algorithm>
#include <utility>

namespace buddy {
namespace {

// Bounds the cost of the conflict checks.
constexpr size_t kMaxCommandCount = 256;
// A client that has shut down only its sending side may never read the replies that its remaining
// commands wait for.
constexpr Duration kAbandonedConnectionTimeout = 1s;

}  // namespace

CommandQueue::CommandQueue(Runtime& runtime, Groups& groups, const AttachedVolume& volume,
                           CommandConnection& connection, bool is_writable)
    : groups_(groups),
      group_(groups.try_emplace(&volume).first),
      connection_(connection),
      is_writable_(is_writable),
      wake_timer_(runtime.create_timer([this] { connection_.resume_input(); })),
      abandonment_timer_(runtime.create_timer([this] {
        for (CommandQueue* queue : list_abandoned_queues()) {
          // Otherwise it waits only for the volume, and its client may await every reply.
          if (queue->connection_.get_unsent_bytes() == 0) continue;
          queue->connection_.close_with_error(
              "the client reads no replies, and writes on another connection");
        }
        connection_.resume_input();
      })) {
  group_->second.queues.push_back(this);
}

CommandQueue::~CommandQueue() {
  wake_other_queues();
  std::erase(group_->second.queues, this);
  if (group_->second.queues.empty()) groups_.erase(group_);
}

bool CommandQueue::is_full() const {
  return entries_.size() >= kMaxCommandCount;
}

void CommandQueue::push(BlockCommand command) {
  entries_.push_back({std::move(command), ++group_->second.last_number});
}

void CommandQueue::release_commands(
    const std::function<ExecutionStatus(BlockCommand&)>& try_execute) {
  // An index above 0 means that the first command is allocating and throttled.
  for (size_t index = 0; index < entries_.size();) {
    const auto next = entries_.begin() + index;
    if (index > 0 && (next->command.request.is_allocating() || has_predecessor(*next))) {
      ++index;
      continue;
    }
    if (!is_awaited_ && has_earlier_conflict(*next)) return;
    if (next->command.request.is_modification() && must_await_abandoned_connections()) return;
    // The execution may close the connection, which stops this queue.
    Entry entry = std::move(*next);
    entries_.erase(next);
    const uint64_t split_bytes = entry.command.split_bytes;
    const ExecutionStatus status = try_execute(entry.command);
    const bool is_executed = status == ExecutionStatus::kExecuted;
    if (is_executed || entry.command.split_bytes != split_bytes) wake_other_queues();
    if (is_executed || !connection_.is_open()) continue;
    const bool may_be_overtaken = entry.command.request.is_allocating();
    entries_.insert(entries_.begin() + index++, std::move(entry));
    if (!may_be_overtaken) return;
  }
}

void CommandQueue::stop() {
  entries_.clear();
  abandonment_timer_->stop();
  wake_other_queues();
}

bool CommandQueue::has_predecessor(const Entry& entry) const {
  return std::ranges::any_of(entries_, [&](const Entry& other) {
    return other.number < entry.number &&
           is_conflict(other.command.get_remainder(), entry.command.get_remainder());
  });
}

bool CommandQueue::has_earlier_conflict(const Entry& entry) const {
  return std::ranges::any_of(group_->second.queues, [&](const CommandQueue* queue) {
    return queue != this && queue->has_predecessor(entry);
  });
}

std::vector<CommandQueue*> CommandQueue::list_abandoned_queues() const {
  std::vector<CommandQueue*> queues;
  for (CommandQueue* queue : group_->second.queues) {
    // Closed connections go in the order of their age, so that no two wait for each other.
    if (queue == this && queue != group_->second.queues.back() && connection_.has_peer_closed())
      break;
    if (queue != this && queue->is_writable_ && queue->connection_.is_accepting_input() &&
        queue->connection_.has_peer_closed()) {
      queues.push_back(queue);
    }
  }
  return queues;
}

bool CommandQueue::must_await_abandoned_connections() {
  if (has_checked_peers_ || !is_writable_) return false;
  const std::vector<CommandQueue*> abandoned = list_abandoned_queues();
  for (CommandQueue* queue : abandoned) {
    if (!std::exchange(queue->is_awaited_, true)) queue->wake_timer_->start(Duration::zero());
  }
  has_checked_peers_ = abandoned.empty();
  if (has_checked_peers_) {
    abandonment_timer_->stop();
  } else if (!abandonment_timer_->is_started()) {
    abandonment_timer_->start(kAbandonedConnectionTimeout);
  }
  return !has_checked_peers_;
}

void CommandQueue::wake_other_queues() {
  for (CommandQueue* queue : group_->second.queues) {
    if (queue != this && !queue->is_empty()) queue->wake_timer_->start(Duration::zero());
  }
}

}  // namespace buddy
