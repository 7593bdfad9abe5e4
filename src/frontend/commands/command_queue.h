#pragma once

#include <deque>
#include <functional>
#include <map>
#include <vector>

#include "frontend/commands/block_command.h"

namespace buddy {

enum class ExecutionStatus {
  kExecuted,
  // It waits for the volume's limits. If it is_allocating, the commands that are not overtake it,
  // unless they conflict. Otherwise all of the connection's later commands wait.
  kThrottled,
};

// The commands that one connection has received and not yet submitted. The queues of one
// ConnectionGroup release conflicting commands in their order of arrival.
//
// A connection whose peer has closed may have unread writes, which that client resends on another.
// So a write also waits until such a connection has been read to its end, or has been closed.
class CommandQueue {
 public:
  struct Group {
    std::vector<CommandQueue*> queues;
    uint64_t last_number = 0;
  };
  using Groups = std::map<const AttachedVolume*, Group>;

  // Resumes the input of `connection` when release_commands is to be repeated.
  CommandQueue(Runtime& runtime, Groups& groups, const AttachedVolume& volume,
               CommandConnection& connection, bool is_writable);
  CommandQueue(const CommandQueue&) = delete;
  CommandQueue& operator=(const CommandQueue&) = delete;
  ~CommandQueue();

  bool is_empty() const { return entries_.empty(); }
  bool is_full() const;

  // Call it before pushing commands from newly received input.
  void handle_input() { has_checked_peers_ = false; }
  void push(BlockCommand command);
  // Passes the commands that are due to `try_execute`.
  void release_commands(const std::function<ExecutionStatus(BlockCommand&)>& try_execute);
  // The connection accepts no more input. Discards the commands.
  void stop();

 private:
  struct Entry {
    BlockCommand command;
    uint64_t number = 0;
  };

  // Whether this queue has a command that `entry`, of any queue, must follow.
  bool has_predecessor(const Entry& entry) const;
  // Whether another queue has one.
  bool has_earlier_conflict(const Entry& entry) const;
  std::vector<CommandQueue*> list_abandoned_queues() const;
  bool must_await_abandoned_connections();
  void wake_other_queues();

  Groups& groups_;
  const Groups::iterator group_;
  CommandConnection& connection_;
  const bool is_writable_;
  std::deque<Entry> entries_;
  // Since the last input, no other connection has been found abandoned.
  bool has_checked_peers_ = false;
  // Another queue waits for this one's end, so this one's commands precede those of every other.
  bool is_awaited_ = false;
  const std::unique_ptr<Timer> wake_timer_;
  const std::unique_ptr<Timer> abandonment_timer_;
};

}  // namespace buddy
